package traceblock

import (
	"encoding/binary"
	"math"
)

// extremes describes the spans of a row group or block, other than those with ReasonOutOfWindow.
type extremes struct{ firstStartUnixNanos, lastEndUnixNanos, maxDurationNanos uint64 }

const extremesBytes = 24

var emptyExtremes = extremes{firstStartUnixNanos: math.MaxUint64}

func (bounds *extremes) include(other extremes) {
	bounds.firstStartUnixNanos = min(bounds.firstStartUnixNanos, other.firstStartUnixNanos)
	bounds.lastEndUnixNanos = max(bounds.lastEndUnixNanos, other.lastEndUnixNanos)
	bounds.maxDurationNanos = max(bounds.maxDurationNanos, other.maxDurationNanos)
}

// mayOverlap reports false if times selects none of the spans.
func (bounds extremes) mayOverlap(times TimeBounds) bool {
	return bounds.lastEndUnixNanos >= times.MinEndUnixNanos && bounds.firstStartUnixNanos <= times.MaxStartUnixNanos
}

func measureSpan(startUnixNanos, endUnixNanos uint64) extremes {
	start := min(startUnixNanos, endUnixNanos)
	return extremes{firstStartUnixNanos: start, lastEndUnixNanos: endUnixNanos, maxDurationNanos: endUnixNanos - start}
}

func (bounds *extremes) appendEncoded(buffer []byte) []byte {
	for _, field := range [...]uint64{bounds.firstStartUnixNanos, bounds.lastEndUnixNanos, bounds.maxDurationNanos} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	return buffer
}

func decodeExtremes(encoded []byte) extremes {
	return extremes{
		firstStartUnixNanos: binary.BigEndian.Uint64(encoded), lastEndUnixNanos: binary.BigEndian.Uint64(encoded[8:]),
		maxDurationNanos: binary.BigEndian.Uint64(encoded[16:]),
	}
}
