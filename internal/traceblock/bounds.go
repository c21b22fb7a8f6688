package traceblock

import (
	"encoding/binary"
	"math"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// WindowBounds holds the lowest and highest window start of a block's spans, other than those with
// ReasonOutOfWindow, whose times are arbitrary. First exceeds Last if the block has no other span.
type WindowBounds struct{ First, Last int64 }

var emptyBounds = WindowBounds{First: math.MaxInt64, Last: math.MinInt64}

// GetWindowBounds reads no page. For a block without a bounds row it returns the widest bounds.
func GetWindowBounds(block *sortedtable.Reader) WindowBounds {
	key := findBoundsKey(block)
	if key == nil {
		return WindowBounds{First: math.MinInt64, Last: math.MaxInt64}
	}
	return WindowBounds{First: int64(binary.BigEndian.Uint64(key[1:])), Last: int64(binary.BigEndian.Uint64(key[9:]))}
}

// findBoundsKey returns the key of the bounds row, or nil.
func findBoundsKey(block *sortedtable.Reader) []byte {
	if key := block.GetLastKey(); len(key) == len(rowKey{}) && key[0] == boundsKeyPrefix {
		return key
	}
	return nil
}

// addBounds adds the bounds row after the envelopes. A block without envelopes stays empty.
func (writer *blockWriter) addBounds(bounds WindowBounds) {
	if writer.key[0] != envelopeKeyPrefix {
		return
	}
	writer.key[0] = boundsKeyPrefix
	binary.BigEndian.PutUint64(writer.key[1:], uint64(bounds.First))
	binary.BigEndian.PutUint64(writer.key[9:], uint64(bounds.Last))
	writer.table.Add(writer.key[:], []byte{formatVersion})
}
