package traceblock

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"strings"
	"testing"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	testEnvelopeHash = "0123456789abcdef"
	// validTraceRow is of version 1, with spans named "one" (error, window 60) and "two" (sample, window -1).
	validTraceRow = "\x01" + "\x81" + testEnvelopeHash + "\x78\x05\x2a\x03one" + "\x03\x01\x05\x2a\x03two"
)

func encodeEmptyEnvelopeRow() []byte { return new(otlp.Envelope).AppendEncoded([]byte{legacyVersion}) }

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
	firstID, _, _ := parseGroupKey(readers[0].GetPageKey(0))
	_, findError := FindTrace(readers[0], firstID)
	_, mergeError := Merge(readers, nil)
	return []error{findError, mergeError, ScanTraces(readers[0], func(otlp.TraceID, []StoredSpan) error { return nil })}
}

func TestVersion1MatchesSpecification(t *testing.T) {
	expected := []testSpan{
		{encoded: "\x2a\x03one", reason: ReasonError, windowStart: 60},
		{encoded: "\x2a\x03two", reason: ReasonSample, windowStart: -1},
	}
	checkBlocks(t, expected, writeRawBlock([]byte(validTraceRow), encodeEmptyEnvelopeRow()))
}

func TestReasonNumbersAndNames(t *testing.T) {
	const expected = "[none error rule sample rules_unavailable cardinality out_of_window missing_collector reason_8]"
	if actual := fmt.Sprintf("%v", []Reason{0, 1, 2, 3, 4, 5, 6, 7, 8}); actual != expected {
		t.Errorf("names are %s, expected %s", actual, expected)
	}
}

func TestCorruptionErrorsNameTheCause(t *testing.T) {
	for traceRow, expected := range map[string]string{
		"":                                 "truncated",
		"\x02" + validTraceRow[1:]:         "format version is 2",
		"\x01\x01\x78\x03one":              "does not begin with an envelope hash",
		validTraceRow[:10]:                 "truncated",
		validTraceRow[:22]:                 "truncated",
		validTraceRow + "\x08\x00\x00":     "unknown reason 8",
		"\x01\x81fedcba9876543210\x78\x00": "no row",
	} {
		for _, actual := range collectReaderErrors(t, writeRawBlock([]byte(traceRow), encodeEmptyEnvelopeRow())) {
			if !errors.Is(actual, ErrCorrupt) || !strings.Contains(actual.Error(), expected) {
				t.Errorf("row %q: error is %v, expected %q", traceRow, actual, expected)
			}
		}
	}
}

func FuzzVersion1(f *testing.F) {
	f.Add([]byte(validTraceRow), encodeEmptyEnvelopeRow())
	f.Fuzz(func(t *testing.T, traceRow, envelopeRow []byte) {
		for _, actual := range collectReaderErrors(t, writeRawBlock(traceRow, envelopeRow)) {
			if actual != nil && !errors.Is(actual, ErrCorrupt) {
				t.Fatalf("error is %v, expected nil or ErrCorrupt", actual)
			}
		}
	})
}

// rewriteBlock returns block without its Bloom filter, and with each row's value replaced.
func rewriteBlock(t testing.TB, block []byte, replaceValue func(key, value []byte) []byte) []byte {
	writer := sortedtable.NewWriter(sortedtable.Options{PageBytes: 1})
	checkNoError(t, visitRows(openBlocks(t, block)[0].Scan(nil, nil), func(key, value []byte) error {
		writer.Add(key, replaceValue(key, bytes.Clone(value)))
		return nil
	}))
	return writer.Finish()
}

// buildUncompressedBlock has uncompressed frames, so that a changed byte reaches the decoders of the streams.
func buildUncompressedBlock(t testing.TB) []byte {
	shortenValues := func(index int, span *tracepb.Span) {
		for _, attribute := range span.Attributes {
			attribute.Value = newStringValue(fmt.Sprint(index % 3))
		}
	}
	block := buildBlocks(t, generateSpans(12, 20, 2, 2, shortenValues), 1)[0]
	return rewriteBlock(t, block, func(key, value []byte) []byte {
		if key[0] != groupKeyPrefix {
			return value
		}
		var reader frameReader
		input, writer := codec.NewDecoder(value[2:]), frameWriter{output: value[:2:2]}
		checkNoError(t, reader.reset(&input))
		for index := range reader.streams {
			writer.addStream(reader.readStream(index), codec.CompressionNone)
		}
		writer.finishFrame(codec.CompressionNone)
		return writer.output
	})
}

// checkChangedBlock XORs mask into the values of block, from offset on. It reports whether a reader failed.
func checkChangedBlock(t *testing.T, block []byte, offset int, mask []byte) (hasFailed bool) {
	changed := rewriteBlock(t, block, func(_, value []byte) []byte {
		if offset >= 0 && offset < len(value) {
			subtle.XORBytes(value[offset:], value[offset:], mask)
		}
		offset -= len(value)
		return value
	})
	predicate := Predicate{Field: Field{PartAttributeOrResource, "key1"}, Compute: func(*otlp.Span) bool { return true }}
	table := openBlocks(t, changed)[0]
	condition := &Condition{Operator: OperatorOr, Operands: []Condition{
		{Operator: OperatorEqual, Key: KeyServiceName}, {Operator: OperatorDuration, MinDurationNanos: 1},
		{Operator: OperatorPresent, Key: Key{NamespaceSpan, "key1"}, RequiredTexts: [][]byte{[]byte("1")}}, {Operator: OperatorPresent, Key: KeyKind},
	}}
	selection, scanError := SelectGroups(table, condition, 0, nil)
	if scanError == nil {
		options := ScanOptions{Projection: fullProjection, CheckProgress: func() error { return nil }}
		scanError = selection.ScanSpans(options, func(cursor *Cursor) error {
			predicate.Evaluate(cursor)
			cursor.LoadSpan()
			return nil
		})
	}
	_, namesError := ReadNames(table)
	_, indexError := AddBlockIndex(changed, []NamedBlock{{Table: table}})
	for _, actual := range append(collectReaderErrors(t, changed), scanError, namesError, indexError) {
		if actual != nil && !errors.Is(actual, ErrCorrupt) {
			t.Fatalf("error is %v, expected nil or ErrCorrupt", actual)
		}
		hasFailed = hasFailed || actual != nil
	}
	return hasFailed
}

func TestNoChangedByteCausesPanic(t *testing.T) {
	block, failureCount := buildUncompressedBlock(t), 0
	for offset := range block {
		for _, mask := range []byte{1, 0x20, 0x80} {
			if checkChangedBlock(t, block, offset, []byte{mask}) {
				failureCount++
			}
		}
	}
	if checkChangedBlock(t, block, 0, nil) || failureCount == 0 {
		t.Errorf("%d changes were detected, expected some, and none in the unchanged block", failureCount)
	}
}

func FuzzReaders(f *testing.F) {
	block := buildUncompressedBlock(f)
	f.Add(uint16(200), []byte{1})
	f.Fuzz(func(t *testing.T, offset uint16, mask []byte) {
		checkChangedBlock(t, block, int(offset)%len(block), mask)
	})
}
