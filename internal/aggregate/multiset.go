package aggregate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// A multiset is a list of sortEntry{key, multiplicity} in ascending key order. It is encoded as
// varint deltas between keys; a delta of 0 is followed by the number of repetitions of the last key.

const signBit = 1 << 63

// encodeIntegerKey maps an int64 to a key of the same order.
func encodeIntegerKey(value int64) uint64 { return uint64(value) ^ signBit }

func decodeIntegerKey(key uint64) int64 { return int64(key ^ signBit) }

// multisetWriter encodes one multiset. The zero value is usable.
type multisetWriter struct {
	lastKey uint64
	hasKeys bool
}

// appendEntries encodes sorted entries, combining equal keys. Keys must exceed those of earlier calls.
func (writer *multisetWriter) appendEntries(dst []byte, entries []sortEntry) []byte {
	for index := 0; index < len(entries); {
		key, multiplicity := entries[index].key, entries[index].payload
		for index++; index < len(entries) && entries[index].key == key; index++ {
			multiplicity += entries[index].payload
		}
		if writer.hasKeys {
			dst = binary.AppendUvarint(dst, key-writer.lastKey)
		} else {
			dst = binary.AppendVarint(dst, decodeIntegerKey(key))
		}
		if multiplicity > 1 {
			dst = binary.AppendUvarint(append(dst, 0), multiplicity-1)
		}
		writer.lastKey, writer.hasKeys = key, true
	}
	return dst
}

// appendMultiset sorts entries and encodes them.
func appendMultiset(dst []byte, sorter *radixSorter, entries []sortEntry) []byte {
	sorter.sortEntries(entries)
	var writer multisetWriter
	return writer.appendEntries(dst, entries)
}

var errMultisetOverflow = errors.New("multiset key or multiplicity overflows 64 bits")

// multisetReader decodes a multiset. Set data before the first use.
type multisetReader struct {
	data       []byte
	entry      sortEntry
	totalCount uint64 // Sum of the multiplicities read so far.
	err        error
}

// readEntry sets entry. It returns false at the end or after an error.
func (reader *multisetReader) readEntry() bool {
	data := reader.data
	if len(data) == 0 {
		return false
	}
	delta, size := binary.Uvarint(data)
	if size <= 0 {
		return reader.setError(codec.ErrTruncated)
	}
	entry := sortEntry{key: reader.entry.key + delta, payload: 1}
	if reader.totalCount == 0 {
		entry.key = encodeIntegerKey(int64(delta>>1) ^ -int64(delta&1))
	} else if entry.key <= reader.entry.key {
		return reader.setError(errMultisetOverflow)
	}
	if size < len(data) && data[size] == 0 {
		repetitionCount, countSize := binary.Uvarint(data[size+1:])
		if countSize <= 0 {
			return reader.setError(codec.ErrTruncated)
		}
		entry.payload, size = repetitionCount+1, size+1+countSize
	}
	if reader.totalCount+entry.payload <= reader.totalCount {
		return reader.setError(errMultisetOverflow)
	}
	reader.data, reader.entry, reader.totalCount = data[size:], entry, reader.totalCount+entry.payload
	return true
}

func (reader *multisetReader) setError(err error) bool {
	reader.data, reader.err = nil, err
	return false
}

func checkValueCount(actual, expected uint64) error {
	if actual != expected {
		return fmt.Errorf("multiset has %d values, expected the span count %d", actual, expected)
	}
	return nil
}

// lookaheadLength is the number of decoded entries per input of a merge.
const lookaheadLength = 128

type multisetInput struct {
	reader    multisetReader
	lookahead []sortEntry
}

// multisetMerger merges any number of multisets in one pass. Each round decodes a bounded lookahead
// of every input and radix-sorts the entries that no unread entry can precede. Its memory therefore
// depends on the number of inputs and not on their length.
type multisetMerger struct {
	inputs []multisetInput
	batch  []sortEntry
	sorter radixSorter
}

// appendMerged appends the sum of multisets, and returns its number of values.
func (merger *multisetMerger) appendMerged(dst []byte, multisets [][]byte) (merged []byte, valueCount uint64, err error) {
	merger.inputs = resizeBuffer(merger.inputs, len(multisets))
	for index, data := range multisets {
		input := &merger.inputs[index]
		input.reader, input.lookahead = multisetReader{data: data}, input.lookahead[:0]
	}
	var writer multisetWriter
	for hasMore := true; hasMore; {
		var maxKey uint64
		maxKey, hasMore = merger.fillLookaheads()
		merger.collectBatch(maxKey)
		merger.sorter.sortEntries(merger.batch)
		dst = writer.appendEntries(dst, merger.batch)
	}
	for index := range merger.inputs {
		reader := &merger.inputs[index].reader
		if reader.err != nil {
			return nil, 0, reader.err
		}
		valueCount += reader.totalCount
	}
	return dst, valueCount, nil
}

// fillLookaheads reports whether unread entries remain. All of them have keys above maxKey.
func (merger *multisetMerger) fillLookaheads() (maxKey uint64, hasMore bool) {
	maxKey = math.MaxUint64
	for index := range merger.inputs {
		input := &merger.inputs[index]
		for len(input.lookahead) < lookaheadLength && input.reader.readEntry() {
			input.lookahead = append(input.lookahead, input.reader.entry)
		}
		if len(input.reader.data) > 0 {
			maxKey, hasMore = min(maxKey, input.reader.entry.key), true
		}
	}
	return maxKey, hasMore
}

// collectBatch moves the entries with keys up to maxKey from the lookaheads to batch.
func (merger *multisetMerger) collectBatch(maxKey uint64) {
	merger.batch = merger.batch[:0]
	for index := range merger.inputs {
		input, length := &merger.inputs[index], 0
		for length < len(input.lookahead) && input.lookahead[length].key <= maxKey {
			length++
		}
		merger.batch = append(merger.batch, input.lookahead[:length]...)
		input.lookahead = slices.Delete(input.lookahead, 0, length)
	}
}
