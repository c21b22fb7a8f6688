package aggregate

import (
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// encodedValueBytes is the usual size of a quantile value in a run.
const encodedValueBytes = 3

// valueChunk is the quantile values that one group has added to one or more rows.
type valueChunk struct {
	// The values are the keys [start, end) of a valueStore. The floats precede the others from floatEnd on, and the wide
	// integers follow from wideStart on. The key of a wide integer is its offset in wideValues.
	start, floatEnd, wideStart, end uint32
	// previous is the rows' earlier chunk, and next the chunk that was last added after this one. Either may be noIndex.
	previous, next uint32
	// isShared is set once a second row has had this chunk as its last.
	isShared bool
}

// valueStore holds the quantile values of a table. The state of a row is the index of its last chunk. Rows that have
// received the same shared groups have the same last chunk, so their values are stored, sorted and encoded once.
type valueStore struct {
	chunks     []valueChunk
	keys       []uint64
	wideValues []byte // The length-prefixed appendNumberKey of each wide integer.
	// sharedValueCount counts the values that rows have without a copy of their own. They take space in the runs.
	sharedValueCount int
	// sharedBodies holds the encoded values of shared chunks during a flush.
	sharedBodies map[uint32][]byte
}

// addGroup returns the last chunk of a row after the values of input have been added.
func (store *valueStore) addGroup(lastChunk uint32, input *groupInput) uint32 {
	added := &input.summary.values // Its next is the chunk that rows without a previous one have received.
	if input.summary.claimPart(partValues) {
		input.gatherArguments()
		*added = store.appendValues(input)
	} else {
		store.sharedValueCount += int(added.end - added.start)
	}
	next := &added.next
	if lastChunk != noIndex {
		next = &store.chunks[lastChunk].next
	}
	if *next != noIndex && store.chunks[*next].start == added.start {
		store.chunks[*next].isShared = true
		return *next
	}
	created := *added
	created.previous, created.next, *next = lastChunk, noIndex, uint32(len(store.chunks))
	return pushElement(&store.chunks, created)
}

func (store *valueStore) appendValues(input *groupInput) valueChunk {
	start, count := len(store.keys), len(input.integers)+len(input.numbers)
	if start+count > cap(store.keys) {
		store.keys = slices.Grow(store.keys, start+count)
	}
	store.keys = store.keys[:start+count]
	keys, floatCount, wideCount := store.keys[start:], 0, 0
	for index, integer := range input.integers {
		keys[index] = encodeIntegerKey(integer)
	}
	for index, number := range input.numbers {
		// The integers so far are keys[floatCount:integerEnd].
		switch integerEnd := index - wideCount; {
		case number.Wide != nil:
			wideCount++
			keys[count-wideCount] = uint64(len(store.wideValues))
			pushBytes(&store.wideValues, insertLengthPrefix(appendNumberKey(nil, number), 0))
		case number.Normalize().IsFloat:
			keys[integerEnd] = keys[floatCount]
			keys[floatCount] = encodeFloatKey(number.Float)
			floatCount++
		default:
			keys[integerEnd] = encodeIntegerKey(number.Normalize().Int)
		}
	}
	end := uint32(start + count)
	return valueChunk{start: uint32(start), floatEnd: uint32(start + floatCount), wideStart: end - uint32(wideCount), end: end, next: noIndex}
}

// appendBody encodes the values of a row.
func (store *valueStore) appendBody(dst []byte, lastChunk uint32, buffers *flushBuffers) []byte {
	isShared := store.chunks[lastChunk].isShared
	if isShared {
		if body, isEncoded := store.sharedBodies[lastChunk]; isEncoded {
			return append(dst, body...)
		}
	}
	var wideEntries []wideEntry
	floats, integers := buffers.floatKeys[:0], buffers.integerKeys[:0]
	for index := lastChunk; index != noIndex; index = store.chunks[index].previous {
		chunk := &store.chunks[index]
		floats = append(floats, store.keys[chunk.start:chunk.floatEnd]...)
		integers = append(integers, store.keys[chunk.floatEnd:chunk.wideStart]...)
		for _, offset := range store.keys[chunk.wideStart:chunk.end] {
			decoder := codec.NewDecoder(store.wideValues[offset:])
			wideEntries = append(wideEntries, wideEntry{key: decoder.ReadBytes(), count: 1})
		}
	}
	buffers.floatKeys, buffers.integerKeys = floats, integers
	start := len(dst)
	dst = appendWideMultiset(dst, wideEntries)
	dst = insertLengthPrefix(buffers.valueSorter.appendSortedKeys(dst, floats, &buffers.entries), len(dst))
	dst = buffers.valueSorter.appendSortedKeys(dst, integers, &buffers.entries)
	if isShared && len(floats)+len(integers) > maxInsertionSortLength {
		if store.sharedBodies == nil {
			store.sharedBodies = map[uint32][]byte{}
		}
		store.sharedBodies[lastChunk] = slices.Clone(dst[start:])
	}
	return dst
}

func (store *valueStore) measureSize() int {
	return measureBytes(store.chunks) + measureBytes(store.keys) + len(store.wideValues) + encodedValueBytes*store.sharedValueCount
}

func (store *valueStore) reset() {
	*store = valueStore{chunks: recycleBuffer(store.chunks), keys: recycleBuffer(store.keys), wideValues: recycleBuffer(store.wideValues)}
}
