// Package traceblock stores kept spans by column, in trace ID order (docs/formats/trace-block.md).
//
// Reduce encodes the kept rows of a flush as items (Builder), store sorts items into a block (BuildBlock), and
// compaction merges blocks (Merge). All three move dictionary codes; only a reader restores protobuf.
//
// A block is a sorted table of row groups and dictionary pages. A row group has a few hundred spans, so that a
// lookup decodes little. Resources, scopes and the values that several row groups use are in the dictionaries.
// An attribute index (SelectGroups) lets a search skip row groups.
package traceblock

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// ErrCorrupt is wrapped by every error that an invalid row or item causes. An invalid table produces
// sortedtable.ErrCorrupt instead.
var ErrCorrupt = errors.New("corrupt trace block")

var errInvalidReference = errors.New("a count or a reference is out of range")

// wrapCorruption does not wrap err itself, because otlp.ErrMalformed would classify it as the fault of a client.
func wrapCorruption(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrCorrupt, err.Error())
}

const (
	formatVersion = 2 // The first byte of every item, row group and dictionary page.
	// indexVersion is the version of a block that has an attribute index. It begins the values of its other rows.
	indexVersion = 3

	groupKeyPrefix      = 'g'
	dictionaryKeyPrefix = 'h'
	indexKeyPrefix      = 'i'
	// The bounds row is the last row, so the page index holds its key, which identifies the block's version.
	boundsKeyPrefix = 'x'
	// traceKeyPrefix begins the keys of the Bloom filter.
	traceKeyPrefix = 't'

	traceIDBytes = len(otlp.TraceID{})
)

func appendTraceKey(key []byte, id otlp.TraceID) []byte {
	return append(append(key, traceKeyPrefix), id[:]...)
}

// appendGroupKey puts the last trace ID first, so that the table's index finds the first row group of a trace.
func appendGroupKey(key []byte, first, last otlp.TraceID) []byte {
	return append(append(append(key, groupKeyPrefix), last[:]...), first[:]...)
}

func parseGroupKey(key []byte) (first, last otlp.TraceID, isGroup bool) {
	if len(key) != 1+2*traceIDBytes || key[0] != groupKeyPrefix {
		return first, last, false
	}
	return otlp.TraceID(key[1+traceIDBytes:]), otlp.TraceID(key[1:]), true
}

func scanGroups(block *sortedtable.Reader) sortedtable.Iterator {
	return block.Scan(nil, []byte{dictionaryKeyPrefix})
}

func visitRows(rows sortedtable.Iterator, visit func(key, value []byte) error) error {
	for rows.Next() {
		if err := visit(rows.Key(), rows.Value()); err != nil {
			return err
		}
	}
	return rows.Err()
}

func compareTraceIDs(left, right *otlp.TraceID) int {
	leftWord, rightWord := binary.BigEndian.Uint64(left[:]), binary.BigEndian.Uint64(right[:])
	if leftWord == rightWord {
		leftWord, rightWord = binary.BigEndian.Uint64(left[8:]), binary.BigEndian.Uint64(right[8:])
	}
	return cmp.Compare(leftWord, rightWord)
}

// annotation is what a block records about a span besides its spanbatch.Row. The batches of this package ignore a
// row's own resource and scope, so a merge never holds those in memory.
type annotation struct {
	windowStart int64
	headers     headerIndexes
	sampleRatio float32
	reason      Reason
}

// headerIndexes holds an index in resourceDictionary and one in scopeDictionary.
type headerIndexes [2]uint32

// resetTable returns a zeroed slice of the given length, which reuses the memory of table.
func resetTable[Element any](table []Element, length int) []Element {
	return append(table[:0], make([]Element, length)...)
}

// maxRetainedBufferBytes is the largest capacity of a stream's buffer that is reused.
const maxRetainedBufferBytes = 512 << 10

func truncateBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferBytes {
		return nil
	}
	return buffer[:0]
}

// extendSlice adds an element and returns it. It has its old contents, so that its buffers can be reused.
func extendSlice[Element any](slice *[]Element) *Element {
	*slice = slices.Grow(*slice, 1)[:len(*slice)+1]
	return &(*slice)[len(*slice)-1]
}
