package otlp

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// TraceID identifies a trace. The zero value is not a valid ID.
type TraceID [16]byte

// SpanID identifies a span within its trace. The zero value means no span.
type SpanID [8]byte

// String returns the ID as 32 lower-case hexadecimal digits.
func (id TraceID) String() string { return hex.EncodeToString(id[:]) }

// String returns the ID as 16 lower-case hexadecimal digits.
func (id SpanID) String() string { return hex.EncodeToString(id[:]) }

// ParseTraceID parses 1 to 32 hexadecimal digits of either case. Shorter text is
// padded with leading zeros, which Jaeger, Zipkin and Tempo omit.
func ParseTraceID(text string) (TraceID, error) {
	var id TraceID
	const digitCount = 2 * len(id)
	if text == "" || len(text) > digitCount {
		return TraceID{}, fmt.Errorf("trace ID %q has length %d, expected 1 to %d hexadecimal digits", text, len(text), digitCount)
	}
	if _, err := hex.Decode(id[:], []byte(strings.Repeat("0", digitCount-len(text))+text)); err != nil {
		return TraceID{}, fmt.Errorf("trace ID %q is not hexadecimal: %w", text, err)
	}
	return id, nil
}
