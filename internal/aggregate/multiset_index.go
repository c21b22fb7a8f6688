package aggregate

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"
)

// checkpointBytes is the approximate distance between two checkpoints of an indexedMultiset.
const checkpointBytes = 256

// multisetPosition is the state of a multisetReader between two entries.
type multisetPosition struct {
	offset     int
	key, count uint64 // The last key before the position, and the number of values before it.
}

// indexedMultiset counts the values up to a key without decoding more than checkpointBytes.
type indexedMultiset struct {
	data []byte
	// checkpoints is in ascending order, and ends with the end of data. It omits those that base has passed.
	checkpoints []multisetPosition
	// base is a lower bound of all further results of seekKey, and probe is its latest result.
	base, probe multisetPosition
}

// indexMultiset validates data, which must not be empty.
func indexMultiset(data []byte) (indexedMultiset, error) {
	set := indexedMultiset{data: data, checkpoints: make([]multisetPosition, 0, len(data)/checkpointBytes+1)}
	for reader := (multisetReader{data: data}); len(reader.data) > 0; {
		if reader.skipBytes(checkpointBytes); reader.err != nil {
			return set, reader.err
		}
		set.checkpoints = append(set.checkpoints, multisetPosition{offset: len(data) - len(reader.data), key: reader.entry.key, count: reader.totalCount})
	}
	return set, nil
}

// skipBytes skips the entries of at least byteCount bytes, or all that remain. It leaves entry.payload undefined.
func (reader *multisetReader) skipBytes(byteCount int) {
	for remainingBytes := max(len(reader.data)-byteCount, 0); len(reader.data) > remainingBytes; {
		if reader.skipShortEntries(remainingBytes); len(reader.data) > remainingBytes {
			reader.readEntry()
		}
	}
}

// sumBytes returns the sum of the bytes of word, none of which exceeds 127.
func sumBytes(word uint64) uint64 {
	const evenBytes, laneOnes = 0x00ff00ff00ff00ff, 0x0001000100010001
	return (word + word>>8) & evenBytes * laneOnes >> 48
}

// skipShortEntries skips the entries of 8 bytes at a time, while more than remainingBytes remain. It stops before the
// first entry, a delta of over 4 bytes, or a possible overflow, which it leaves to readEntry.
func (reader *multisetReader) skipShortEntries(remainingBytes int) {
	const lowBits, highBits, maxWordSum = 0x0101010101010101, 0x8080808080808080, 1 << 30
	data, key, count := reader.data, reader.entry.key, reader.totalCount
	for len(data) > max(remainingBytes, 9) && count > 0 && max(key, count) < math.MaxUint64-maxWordSum {
		word := binary.LittleEndian.Uint64(data)
		// The lowest bit of zeros marks the first byte that is 0. A repetition or an overlong varint has one.
		lastBytes, zeros := ^word&highBits, (word-lowBits)&^word&highBits
		lastBytes &= (zeros&-zeros - 1)
		bitCount := bits.Len64(lastBytes)
		// A byte is in the mask secondBytes if at least one byte of its varint precedes it, and so on.
		digits, secondBytes := word&^highBits&(1<<bitCount-1), (word&highBits<<1)*0xff
		thirdBytes := secondBytes & (secondBytes << 8)
		fourthBytes := thirdBytes & (thirdBytes << 8)
		if bitCount == 0 || fourthBytes&(fourthBytes<<8) != 0 {
			break
		}
		size, valueCount := bitCount/8, uint64(bits.OnesCount64(lastBytes))
		if data[size] == 0 { // The last entry has a repetition count.
			if data[size+1] >= 0x80 {
				break
			}
			size, valueCount = size+2, valueCount+uint64(data[size+1])
		}
		key += sumBytes(digits) + (1<<7-1)*sumBytes(digits&secondBytes) +
			(1<<14-1<<7)*sumBytes(digits&thirdBytes) + (1<<21-1<<14)*sumBytes(digits&fourthBytes)
		data, count = data[size:], count+valueCount
	}
	reader.data, reader.entry.key, reader.totalCount = data, key, count
}

// seekKey sets probe to the position after the last value whose key is at most maxKey, or to base if that is later.
func (set *indexedMultiset) seekKey(maxKey uint64) {
	set.probe = set.base
	if len(set.checkpoints) > 0 && set.checkpoints[0].key <= maxKey {
		set.probe = set.checkpoints[sort.Search(len(set.checkpoints), func(index int) bool { return set.checkpoints[index].key > maxKey })-1]
	}
	reader := multisetReader{data: set.data[set.probe.offset:], entry: sortEntry{key: set.probe.key}, totalCount: set.probe.count}
	for reader.readEntry() && reader.entry.key <= maxKey {
		set.probe = multisetPosition{offset: len(set.data) - len(reader.data), key: reader.entry.key, count: reader.totalCount}
	}
}

// indexedMultisets is the sum of multisets with the same type of key.
type indexedMultisets []indexedMultiset

// seekKey calls seekKey of each multiset, and returns the number of values before the probes.
func (sets indexedMultisets) seekKey(maxKey uint64) (count uint64) {
	for index := range sets {
		sets[index].seekKey(maxKey)
		count += sets[index].probe.count
	}
	return count
}

// advanceBases moves each base to its probe.
func (sets indexedMultisets) advanceBases() {
	for index := range sets {
		set := &sets[index]
		set.base = set.probe
		set.checkpoints = set.checkpoints[sort.Search(len(set.checkpoints), func(index int) bool { return set.checkpoints[index].offset > set.base.offset }):]
	}
}

// countSkipped returns the number of values before the bases.
func (sets indexedMultisets) countSkipped() (count uint64) {
	for index := range sets {
		count += sets[index].base.count
	}
	return count
}
