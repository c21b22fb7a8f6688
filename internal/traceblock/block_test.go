package traceblock

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// testSpan is a comparable form of everything that a block stores about a span.
type testSpan struct {
	traceID     otlp.TraceID
	envelope    [4]string
	encoded     string
	reason      Reason
	windowStart int64
}

// generateSpans returns spans whose trace IDs differ in both halves. Blocks do not decode span bodies.
func generateSpans(seed uint64, spanCount, traceCount, envelopeCount int) []testSpan {
	random := rand.New(rand.NewPCG(seed, 0))
	spans := make([]testSpan, spanCount)
	for index := range spans {
		traceNumber, envelopeNumber := random.IntN(traceCount), random.IntN(envelopeCount)
		spans[index] = testSpan{
			traceID:     otlp.TraceID{0: byte(traceNumber % 7), 14: byte(traceNumber >> 8), 15: byte(traceNumber)},
			encoded:     fmt.Sprintf("span %d", random.IntN(spanCount)),
			reason:      Reason(random.IntN(int(ReasonCount))),
			windowStart: random.Int64N(4_000_000_000) - 1_000_000_000,
		}
		spans[index].envelope[envelopeNumber%4] = fmt.Sprintf("%0200d", envelopeNumber/4)
	}
	return spans
}

func buildBlocks(builder *Builder, spans []testSpan) [][]byte {
	for index, span := range spans {
		envelope := &otlp.Envelope{
			Resource: []byte(span.envelope[0]), Scope: []byte(span.envelope[1]),
			ResourceSchemaURL: []byte(span.envelope[2]), ScopeSchemaURL: []byte(span.envelope[3]),
		}
		encoded := []byte(span.encoded)
		builder.Add(index%len(builder.partitions), &otlp.Span{Envelope: envelope, Encoded: encoded, TraceID: span.traceID}, span.reason, span.windowStart)
		clear(encoded) // The Builder must have copied its arguments.
		clear(envelope.Resource)
	}
	return builder.Finish()
}

func openBlocks(t testing.TB, blocks ...[]byte) []*sortedtable.Reader {
	t.Helper()
	readers := make([]*sortedtable.Reader, len(blocks))
	for index, block := range blocks {
		var err error
		if readers[index], err = sortedtable.OpenBytes(block); err != nil {
			t.Fatal(err)
		}
	}
	return readers
}

func mergeBlocks(t testing.TB, blocks [][]byte, visit func(otlp.TraceID, Reason, int64) bool) []byte {
	t.Helper()
	block, err := Merge(openBlocks(t, blocks...), codec.CompressionZstd, visit)
	if err != nil {
		t.Fatal(err)
	}
	return block
}

func convertSpans(traceID otlp.TraceID, stored []StoredSpan) []testSpan {
	spans := make([]testSpan, len(stored))
	for index, span := range stored {
		envelope := span.Envelope
		fields := [4]string{string(envelope.Resource), string(envelope.Scope), string(envelope.ResourceSchemaURL), string(envelope.ScopeSchemaURL)}
		spans[index] = testSpan{traceID, fields, string(span.Encoded), span.Reason, span.WindowStart}
	}
	return spans
}

func countOccurrences(spans []testSpan) map[testSpan]int {
	counts := make(map[testSpan]int, len(spans))
	for _, span := range spans {
		counts[span]++
	}
	return counts
}

// checkBlocks verifies that ScanTraces and FindTrace agree, and that blocks hold exactly expected.
func checkBlocks(t *testing.T, expected []testSpan, blocks ...[]byte) {
	t.Helper()
	var actual []testSpan
	for _, reader := range openBlocks(t, blocks...) {
		var previousID []byte
		err := ScanTraces(reader, func(traceID otlp.TraceID, stored []StoredSpan) error {
			if bytes.Compare(previousID, traceID[:]) >= 0 {
				return fmt.Errorf("trace %s follows trace %x", traceID, previousID)
			}
			previousID = traceID[:]
			found, err := FindTrace(reader, traceID)
			scanned := convertSpans(traceID, stored)
			if err == nil && !slices.Equal(convertSpans(traceID, found), scanned) {
				return fmt.Errorf("trace %s: %d found spans differ from %d scanned spans", traceID, len(found), len(scanned))
			}
			actual = append(actual, scanned...)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if !maps.Equal(countOccurrences(actual), countOccurrences(expected)) {
		t.Fatalf("%d stored spans differ from the %d expected spans", len(actual), len(expected))
	}
}

func TestBuildAndMergePreserveSpans(t *testing.T) {
	largeSpans := generateSpans(1, 12, 2, 3)
	for index := range largeSpans {
		largeSpans[index].encoded = string(bytes.Repeat([]byte{byte(index)}, []int{64 << 10, 0, chunkBytes, chunkBytes + 1}[index%4]))
	}
	builder := NewBuilder(3)
	for _, testCase := range []struct {
		name  string
		spans []testSpan
	}{
		{"many traces", generateSpans(2, 3000, 300, 2000)},
		{"no spans", nil},
		{"one span", generateSpans(3, 1, 1, 1)},
		{"large spans", largeSpans},
		{"large trace", generateSpans(4, 100_000, 1, 3000)},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			blocks := buildBlocks(builder, testCase.spans)
			checkBlocks(t, testCase.spans, blocks...)
			checkBlocks(t, testCase.spans, mergeBlocks(t, blocks, nil))
		})
	}
}

func TestFinishResetsBuilder(t *testing.T) {
	builder := NewBuilder(2)
	for _, sequences := range [][]uint64{{1, 1, 2}, {2, 2, 1}} {
		var expected []testSpan
		for _, sequence := range sequences {
			resource := fmt.Sprint("resource ", sequence)
			builder.Add(1, &otlp.Span{Envelope: &otlp.Envelope{Resource: []byte(resource), Sequence: sequence}}, ReasonError, 60)
			expected = append(expected, testSpan{envelope: [4]string{resource}, reason: ReasonError, windowStart: 60})
		}
		sizeBeforeFinish := builder.Size()
		blocks := builder.Finish()
		if sizeBeforeFinish == 0 || builder.Size() != 0 || blocks[0] != nil {
			t.Errorf("size went from %d to %d and block 0 is %x, expected a reset to 0 and nil", sizeBeforeFinish, builder.Size(), blocks[0])
		}
		checkBlocks(t, expected, blocks[1])
	}
}

func TestMergeOmitsSpansAndUnreferencedEnvelopes(t *testing.T) {
	spans := generateSpans(5, 2000, 100, 1000)
	blocks := buildBlocks(NewBuilder(4), spans)
	visitCount := 0
	merged := mergeBlocks(t, blocks, func(_ otlp.TraceID, reason Reason, windowStart int64) bool {
		visitCount++
		return reason == ReasonError && windowStart > 0
	})
	if visitCount != len(spans) {
		t.Errorf("visit count is %d, expected %d", visitCount, len(spans))
	}
	expected := slices.DeleteFunc(spans, func(span testSpan) bool { return span.reason != ReasonError || span.windowStart <= 0 })
	checkBlocks(t, expected, merged)

	expectedEnvelopes := make(map[[4]string]bool)
	for _, span := range expected {
		expectedEnvelopes[span.envelope] = true
	}
	envelopeRowCount := 0
	for rows := scanEnvelopeRows(openBlocks(t, merged)[0]); rows.Next(); {
		envelopeRowCount++
	}
	if envelopeRowCount != len(expectedEnvelopes) {
		t.Errorf("envelope row count is %d, expected %d", envelopeRowCount, len(expectedEnvelopes))
	}
	if actual := mergeBlocks(t, blocks, func(otlp.TraceID, Reason, int64) bool { return false }); actual != nil {
		t.Errorf("block without spans has %d bytes, expected nil", len(actual))
	}
}

func TestFindAbsentTrace(t *testing.T) {
	blocks := buildBlocks(NewBuilder(1), generateSpans(6, 100, 20, 5))
	for _, reader := range openBlocks(t, nil, blocks[0], mergeBlocks(t, blocks, nil)) {
		if actual, err := FindTrace(reader, otlp.TraceID{3, 1}); len(actual) != 0 || err != nil {
			t.Errorf("found %d spans with error %v, expected none", len(actual), err)
		}
	}
}

func TestScanTracesStopsAtVisitError(t *testing.T) {
	reader := openBlocks(t, buildBlocks(NewBuilder(1), generateSpans(7, 100, 20, 5))...)[0]
	visitCount := 0
	actual := ScanTraces(reader, func(otlp.TraceID, []StoredSpan) error {
		visitCount++
		return io.ErrClosedPipe
	})
	if !errors.Is(actual, io.ErrClosedPipe) || visitCount != 1 {
		t.Errorf("error is %v after %d traces, expected io.ErrClosedPipe after 1", actual, visitCount)
	}
}
