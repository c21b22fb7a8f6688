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

const boundsKeyBytes = 1 + 8 + 8

// GetWindowBounds reads no page. For a block without a bounds row it returns the widest bounds.
func GetWindowBounds(block *sortedtable.Reader) WindowBounds {
	key := block.GetLastKey()
	if len(key) != boundsKeyBytes || key[0] != boundsKeyPrefix && key[0] != legacyBoundsKeyPrefix {
		return WindowBounds{First: math.MinInt64, Last: math.MaxInt64}
	}
	return WindowBounds{First: int64(binary.BigEndian.Uint64(key[1:])), Last: int64(binary.BigEndian.Uint64(key[9:]))}
}

func (bounds WindowBounds) encodeKey() []byte {
	key := binary.BigEndian.AppendUint64([]byte{boundsKeyPrefix}, uint64(bounds.First))
	return binary.BigEndian.AppendUint64(key, uint64(bounds.Last))
}
