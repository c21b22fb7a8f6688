package traceblock

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	testEnvelopeHash = "0123456789abcdef"
	// validTraceRow holds the spans "one" (error, window 60) and "two" (sample, window -1).
	validTraceRow = "\x01" + "\x81" + testEnvelopeHash + "\x78\x03one" + "\x03\x01\x03two"
)

func encodeEmptyEnvelopeRow() []byte { return new(otlp.Envelope).AppendEncoded([]byte{formatVersion}) }

// writeRawBlock returns a block with one row for the zero trace ID and one for testEnvelopeHash.
func writeRawBlock(traceRow, envelopeRow []byte) []byte {
	writer := sortedtable.NewWriter(sortedtable.Options{})
	writer.Add(append([]byte("t"), make([]byte, 16)...), traceRow)
	writer.Add([]byte("v"+testEnvelopeHash), envelopeRow)
	return writer.Finish()
}

func collectReaderErrors(t *testing.T, block []byte) []error {
	t.Helper()
	readers := openBlocks(t, block)
	_, findError := FindTrace(readers[0], otlp.TraceID{})
	_, mergeError := Merge(readers, codec.CompressionZstd, nil)
	return []error{findError, mergeError, ScanTraces(readers[0], func(otlp.TraceID, []StoredSpan) error { return nil })}
}

func TestDecodingMatchesSpecification(t *testing.T) {
	expected := []testSpan{{encoded: "one", reason: ReasonError, windowStart: 60}, {encoded: "two", reason: ReasonSample, windowStart: -1}}
	checkBlocks(t, expected, writeRawBlock([]byte(validTraceRow), encodeEmptyEnvelopeRow()))
}

func TestReasonNumbersAndNames(t *testing.T) {
	const expected = "[none error rule sample rules_unavailable cardinality out_of_window reason_7]"
	if actual := fmt.Sprintf("%v", []Reason{0, 1, 2, 3, 4, 5, 6, 7}); actual != expected {
		t.Errorf("names are %s, expected %s", actual, expected)
	}
}

func TestCorruptionErrorsNameTheCause(t *testing.T) {
	for traceRow, expected := range map[string]string{
		"":                                 "is empty",
		"\x02" + validTraceRow[1:]:         "format version 2",
		"\x01\x01\x78\x03one":              "does not begin with an envelope hash",
		validTraceRow[:10]:                 "truncated",
		validTraceRow[:22]:                 "truncated",
		validTraceRow + "\x07\x00\x00":     "unknown reason 7",
		"\x01\x81fedcba9876543210\x78\x00": "no row",
	} {
		for _, actual := range collectReaderErrors(t, writeRawBlock([]byte(traceRow), encodeEmptyEnvelopeRow())) {
			if !errors.Is(actual, ErrCorrupt) || !strings.Contains(actual.Error(), expected) {
				t.Errorf("row %q: error is %v, expected %q", traceRow, actual, expected)
			}
		}
	}
}

func FuzzReaders(f *testing.F) {
	f.Add([]byte(validTraceRow), encodeEmptyEnvelopeRow())
	f.Fuzz(func(t *testing.T, traceRow, envelopeRow []byte) {
		for _, actual := range collectReaderErrors(t, writeRawBlock(traceRow, envelopeRow)) {
			if actual != nil && !errors.Is(actual, ErrCorrupt) {
				t.Fatalf("error is %v, expected nil or ErrCorrupt", actual)
			}
		}
	})
}
