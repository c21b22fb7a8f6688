package tracemetrics

import (
	"math"
	"math/bits"
	"slices"
)

// The values of quantiles are exact until a table has too many. Then their mantissas are cut to 6 bits, which errs by
// up to 0.8%, and if necessary to as few as 2.
const (
	firstDroppedBits, maxDroppedBits = 52 - 6, 52 - 2
	// maxEstimatedBinCount is the number of bins at which an estimate rounds its values.
	maxEstimatedBinCount = 4096
)

// bin is a distinct value of one cell: the result of encodeOrdered, or the hash of a text.
type bin struct {
	Cell, Bits            uint64
	Weight, SampledWeight float64
}

// binTable is a hash table with open addressing, because a span's update must take only a few nanoseconds.
type binTable struct {
	bins []bin
	// slots have a hash in the high 32 bits, and an index in bins plus 1. So only a hit reads bins, which outgrow the caches.
	slots []uint64 // Its length is a power of two.
	// droppedBits is the number of low bits that are 0 in each bin.Bits.
	droppedBits   uint8
	hasNumbers    bool
	maxExactCount int
}

func newBinTable(hasNumbers, mayBeExact bool) binTable {
	table := binTable{slots: make([]uint64, 16), hasNumbers: hasNumbers, maxExactCount: maxBinCount}
	if hasNumbers && !mayBeExact {
		table.maxExactCount = maxEstimatedBinCount
	}
	return table
}

// encodeOrdered returns bits that have the order of the values.
func encodeOrdered(value float64) uint64 {
	encoded := math.Float64bits(value + 0) // The sum has no negative zero.
	return encoded ^ (uint64(int64(encoded)>>63) | 1<<63)
}

func decodeOrdered(encoded uint64) float64 {
	return math.Float64frombits(encoded ^ (uint64(int64(^encoded)>>63) | 1<<63))
}

// findRange returns the lowest and the highest value that a bin can stand for.
func (table *binTable) findRange(target bin) (lowest, highest float64) {
	lowest, highest = decodeOrdered(target.Bits), decodeOrdered(target.Bits|(1<<table.droppedBits-1))
	if math.IsNaN(lowest) {
		return highest, highest
	} else if math.IsNaN(highest) {
		return lowest, lowest
	}
	return lowest, highest
}

func (table *binTable) findSlot(target *bin) (slot *uint64, hash uint64) {
	high, low := bits.Mul64(target.Bits^0xa0761d6478bd642f, target.Cell^0xe7037ed1a0b428db)
	hash = (high ^ low) * 0x9e3779b97f4a7c15 >> 32
	for position := hash; ; position++ {
		if slot = &table.slots[position&uint64(len(table.slots)-1)]; *slot == 0 {
			return slot, hash
		}
		if *slot>>32 == hash {
			if stored := &table.bins[uint32(*slot)-1]; stored.Bits == target.Bits && stored.Cell == target.Cell {
				return slot, hash
			}
		}
	}
}

// reserveBins makes room for binCount bins in total.
func (table *binTable) reserveBins(binCount int) {
	if 2*binCount <= len(table.slots) {
		return
	}
	previous := table.slots
	table.slots = make([]uint64, 1<<bits.Len(uint(2*binCount-1)))
	table.bins = slices.Grow(table.bins, len(table.slots)/2+1-len(table.bins))
	mask := uint64(len(table.slots) - 1)
	for _, slot := range previous {
		if slot == 0 {
			continue
		}
		position := slot >> 32 & mask
		for table.slots[position] != 0 {
			position = (position + 1) & mask
		}
		table.slots[position] = slot
	}
}

// addBin reports false if the table is full.
func (table *binTable) addBin(added bin) bool {
	if !table.insertBin(added) {
		return true
	}
	if table.hasNumbers && len(table.bins) > table.maxExactCount {
		table.roundValues(firstDroppedBits)
	}
	for table.hasNumbers && len(table.bins) > maxBinCount && table.droppedBits < maxDroppedBits {
		table.roundValues(table.droppedBits + 1)
	}
	table.reserveBins(len(table.bins))
	return len(table.bins) <= maxBinCount
}

func (table *binTable) insertBin(added bin) (isNew bool) {
	added.Bits &^= 1<<table.droppedBits - 1
	slot, hash := table.findSlot(&added)
	if *slot == 0 {
		table.bins = append(table.bins, added)
		*slot = hash<<32 | uint64(len(table.bins))
		return true
	}
	target := &table.bins[uint32(*slot)-1]
	target.Weight, target.SampledWeight = target.Weight+added.Weight, target.SampledWeight+added.SampledWeight
	return false
}

// roundValues raises droppedBits.
func (table *binTable) roundValues(droppedBits uint8) {
	if droppedBits <= table.droppedBits {
		return
	}
	previous := table.bins
	table.droppedBits, table.bins = droppedBits, table.bins[:0]
	clear(table.slots)
	for _, moved := range previous {
		table.insertBin(moved)
	}
}
