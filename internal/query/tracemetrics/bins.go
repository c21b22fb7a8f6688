package tracemetrics

import (
	"math"
	"math/bits"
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
	bins  []bin
	slots []int32 // Indexes in bins plus 1. Its length is a power of two.
	// droppedBits is the number of low bits that are 0 in each bin.Bits.
	droppedBits   uint8
	hasNumbers    bool
	maxExactCount int
}

func newBinTable(hasNumbers, mayBeExact bool) binTable {
	table := binTable{slots: make([]int32, 16), hasNumbers: hasNumbers, maxExactCount: maxBinCount}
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

func (table *binTable) findSlot(target *bin) *int32 {
	high, low := bits.Mul64(target.Bits^0xa0761d6478bd642f, target.Cell^0xe7037ed1a0b428db)
	for hash := (high ^ low) * 0x9e3779b97f4a7c15 >> 32; ; hash++ {
		slot := &table.slots[hash&uint64(len(table.slots)-1)]
		if *slot == 0 || table.bins[*slot-1].Bits == target.Bits && table.bins[*slot-1].Cell == target.Cell {
			return slot
		}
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
	if 2*len(table.bins) > len(table.slots) {
		table.slots = make([]int32, 2*len(table.slots))
		table.reinsertBins()
	}
	return len(table.bins) <= maxBinCount
}

func (table *binTable) insertBin(added bin) (isNew bool) {
	added.Bits &^= 1<<table.droppedBits - 1
	slot := table.findSlot(&added)
	if *slot == 0 {
		table.bins = append(table.bins, added)
		*slot = int32(len(table.bins))
		return true
	}
	target := &table.bins[*slot-1]
	target.Weight, target.SampledWeight = target.Weight+added.Weight, target.SampledWeight+added.SampledWeight
	return false
}

// roundValues raises droppedBits.
func (table *binTable) roundValues(droppedBits uint8) {
	if droppedBits > table.droppedBits {
		table.droppedBits = droppedBits
		clear(table.slots)
		table.reinsertBins()
	}
}

// reinsertBins requires empty slots.
func (table *binTable) reinsertBins() {
	previous := table.bins
	table.bins = table.bins[:0]
	for _, moved := range previous {
		table.insertBin(moved)
	}
}
