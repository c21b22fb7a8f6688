package traceblock

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// testSpan is a comparable form of everything that a block stores about a span.
type testSpan struct {
	traceID     otlp.TraceID
	envelope    [4]string
	encoded     string
	reason      Reason
	windowStart int64
}

func newAttribute(key string, value *commonpb.AnyValue) *commonpb.KeyValue {
	return &commonpb.KeyValue{Key: key, Value: value}
}

func newStringValue(text string) *commonpb.AnyValue {
	return &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: text}}
}

// encodeSpan returns the canonical encoding, by which the tests compare spans.
func encodeSpan(span *tracepb.Span) string {
	encoded, err := proto.Marshal(span)
	if err != nil {
		panic(err)
	}
	return string(encoded)
}

// generateSpans returns spans whose trace IDs differ in both halves. Their values are constant, frequent, rare and
// unique. modify may be nil.
func generateSpans(seed uint64, spanCount, traceCount, envelopeCount int, modify func(int, *tracepb.Span)) []testSpan {
	random := rand.New(rand.NewPCG(seed, 0))
	generateSpanID := func() []byte { return binary.BigEndian.AppendUint64(nil, 1+random.Uint64N(uint64(spanCount))) }
	generateTime := func() uint64 { return random.Uint64() >> random.IntN(65) }
	spans := make([]testSpan, spanCount)
	for index := range spans {
		traceNumber, envelopeNumber := 1+random.IntN(traceCount), random.IntN(envelopeCount)
		traceID := otlp.TraceID{0: byte(traceNumber % 7), 14: byte(traceNumber >> 8), 15: byte(traceNumber)}
		span := &tracepb.Span{
			TraceId: traceID[:], SpanId: generateSpanID(), Kind: tracepb.Span_SpanKind(random.IntN(4) - 1),
			StartTimeUnixNano: generateTime(), EndTimeUnixNano: generateTime(), Flags: random.Uint32N(2),
		}
		for _, position := range random.Perm(4)[:random.IntN(5)] {
			value := newStringValue(fmt.Sprintf("%0100d", random.IntN([]int{1, 5, 300, 1 << 30}[position])))
			span.Attributes = append(span.Attributes, newAttribute(fmt.Sprint("key", position), value))
		}
		if random.IntN(5) > 0 {
			span.Name, span.ParentSpanId = fmt.Sprint("name", random.IntN(9)), generateSpanID()
		}
		if random.IntN(9) == 0 {
			span.Status = &tracepb.Status{Code: tracepb.Status_StatusCode(random.IntN(4) - 1)}
			span.Events = []*tracepb.Span_Event{{Name: "exception", TimeUnixNano: generateTime()}}
			span.Links = []*tracepb.Span_Link{{SpanId: generateSpanID()}}
			span.Attributes = append(span.Attributes, newAttribute("key0", nil)) // The key may repeat.
		}
		if modify != nil {
			modify(index, span)
		}
		spans[index] = testSpan{
			traceID: traceID, encoded: encodeSpan(span), reason: Reason(random.IntN(int(ReasonCount))),
			windowStart: random.Int64N(4)*1_000_000_000 - 1_000_000_000,
		}
		spans[index].envelope[envelopeNumber%4] = fmt.Sprintf("%0200d", envelopeNumber/4)
	}
	return spans
}

// computeSampleRatio returns 0, 0.25 or 0.5, depending on the trace.
func (span testSpan) computeSampleRatio() float32 { return float32(span.traceID[15]%3) / 4 }

func (span testSpan) buildEnvelope() *otlp.Envelope {
	return &otlp.Envelope{
		Resource: []byte(span.envelope[0]), Scope: []byte(span.envelope[1]),
		ResourceSchemaURL: []byte(span.envelope[2]), ScopeSchemaURL: []byte(span.envelope[3]),
	}
}

// buildItems distributes spans over itemCount items of up to two chunks.
func buildItems(t testing.TB, spans []testSpan, itemCount int) [][]byte {
	t.Helper()
	builder, batch := NewBuilder(itemCount), spanbatch.NewBatch()
	for chunk := range slices.Chunk(spans, len(spans)/2+1) {
		var keptRows []KeptRow
		for index, span := range chunk {
			decoded := otlp.Span{Envelope: span.buildEnvelope()}
			checkNoError(t, decoded.Decode([]byte(span.encoded)))
			batch.AppendSpan(&decoded)
			keptRows = append(keptRows, KeptRow{uint32(index), uint16(index % itemCount), span.reason, span.windowStart, span.computeSampleRatio()})
		}
		builder.AddRows(batch, keptRows)
		batch.Reset()
	}
	size, items := builder.Size(), builder.Finish()
	if expected := len(slices.Concat(items...)); size != expected || builder.Size() != 0 {
		t.Fatalf("Finish changed the size from %d to %d, expected from %d to 0", size, builder.Size(), expected)
	}
	return items
}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildBlock(t testing.TB, items ...[]byte) []byte {
	t.Helper()
	block, err := BuildBlock(items, func(Reason, int64) {})
	checkNoError(t, err)
	return block
}

func buildBlocks(t testing.TB, spans []testSpan, blockCount int) (blocks [][]byte) {
	t.Helper()
	for _, item := range buildItems(t, spans, blockCount) {
		blocks = append(blocks, buildBlock(t, item))
	}
	return blocks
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
	block, err := Merge(openBlocks(t, blocks...), visit)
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
		var message tracepb.Span
		if err := proto.Unmarshal(span.Encoded, &message); err != nil {
			panic(err)
		}
		spans[index] = testSpan{traceID, fields, encodeSpan(&message), span.Reason, span.WindowStart}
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

// checkBlocks verifies that scans and lookups agree, and that blocks hold exactly expected.
func checkBlocks(t *testing.T, expected []testSpan, blocks ...[]byte) {
	t.Helper()
	var actual []testSpan
	for _, reader := range openBlocks(t, blocks...) {
		var previousID []byte
		finder := TraceFinder{Block: reader}
		err := ScanTraces(reader, func(traceID otlp.TraceID, stored []StoredSpan) error {
			if bytes.Compare(previousID, traceID[:]) >= 0 {
				return fmt.Errorf("trace %s follows trace %x", traceID, previousID)
			}
			previousID = traceID[:]
			var found []StoredSpan
			err := finder.VisitTrace(traceID, func(batch []StoredSpan) error {
				found = append(found, batch...)
				return nil
			})
			if traceID[15]%4 == 0 { // The next lookup starts without caches.
				finder.Release()
			}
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
	enlargeSpan := func(index int, span *tracepb.Span) {
		span.Name = strings.Repeat(fmt.Sprintf("%04d", index), []int{16 << 10, 0, 32 << 10, maxGroupBytes / 4}[index%4])
	}
	addUniqueKey := func(index int, span *tracepb.Span) {
		span.Attributes = append(span.Attributes, newAttribute(fmt.Sprint("unique", index), newStringValue("")))
	}
	for _, testCase := range []struct {
		name       string
		spans      []testSpan
		inputCount int
	}{
		{"many traces", generateSpans(2, 6000, 300, 2000, nil), 2},
		{"no spans", nil, 3},
		{"one span", generateSpans(3, 1, 1, 1, nil), 3},
		{"several buffers of large spans", generateSpans(1, MaxRunBytes>>17, 40, 3, enlargeSpan), 3},
		{"large trace with many resources", generateSpans(4, 20_000, 1, 160_000, nil), 3},
		{"many keys", generateSpans(8, 3000, 10, 3, addUniqueKey), 3},
		{"many inputs", generateSpans(9, 1500, 30, 20, nil), 600},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			checkBlocks(t, testCase.spans, buildBlock(t, buildItems(t, testCase.spans, testCase.inputCount)...))
			checkBlocks(t, testCase.spans, mergeBlocks(t, buildBlocks(t, testCase.spans, testCase.inputCount), nil))
		})
	}
}

// The input has 256 MiB of distinct names, and compresses to less than 1 MiB.
func TestMemoryIsBoundedForCompressibleInput(t *testing.T) {
	const maxHeapBytes = 7 * maxBufferBytes
	var items, blocks [][]byte
	for seed := range uint64(64) {
		spans := generateSpans(seed, 64, 1000, 1, func(index int, span *tracepb.Span) {
			span.Name = fmt.Sprint(seed, index) + strings.Repeat("x", 64<<10)
		})
		items = append(items, buildItems(t, spans, 1)...)
		blocks = append(blocks, buildBlock(t, items[seed]))
	}
	callCount := 0
	checkHeap := func() {
		callCount++
		if callCount%1000 != 0 {
			return
		}
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second one empties the pools.
		runtime.ReadMemStats(&statistics)
		if statistics.HeapAlloc > maxHeapBytes {
			t.Fatalf("the heap has %d bytes at call %d, expected at most %d", statistics.HeapAlloc, callCount, maxHeapBytes)
		}
	}
	_, err := BuildBlock(items, func(Reason, int64) { checkHeap() })
	checkNoError(t, err)
	_, err = mergeInputs(openBlocks(t, blocks...), func(otlp.TraceID, Reason, int64) bool {
		checkHeap()
		return true
	})
	checkNoError(t, err)
}

func TestPartialBuildsStoreEachSpanOnce(t *testing.T) {
	const spanBytes = 64 << 10
	spans := generateSpans(3, 5*MaxRunBytes/2/spanBytes, 500, 1, func(index int, span *tracepb.Span) {
		span.Name = fmt.Sprint(index) + strings.Repeat("x", spanBytes)
	})
	var blocks [][]byte
	for item := slices.Concat(buildItems(t, spans, 20)...); len(item) > 0; {
		built, err := BuildBlockOfPrefix([][]byte{item}, true, func(Reason, int64) {})
		checkNoError(t, err)
		if built.IsPartial != (built.ItemBytes < len(item)) || built.DecodedBytes > MaxRunBytes*9/8 {
			t.Fatalf("of %d bytes: IsPartial=%t ItemBytes=%d DecodedBytes=%d", len(item), built.IsPartial, built.ItemBytes, built.DecodedBytes)
		}
		blocks, item = append(blocks, built.Block), item[built.ItemBytes:]
	}
	if len(blocks) != 3 {
		t.Errorf("the block count is %d, expected 3", len(blocks))
	}
	checkBlocks(t, spans, mergeBlocks(t, blocks, nil))
}

func TestMergeOmitsSpansAndUnreferencedResources(t *testing.T) {
	spans := generateSpans(5, 2000, 100, 1000, nil)
	blocks := append(buildBlocks(t, spans[500:], 3), buildLegacyBlock(spans[:500]))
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

	expectedResources, resourceCount := map[[2]string]bool{}, 0
	for _, span := range expected {
		expectedResources[[2]string{span.envelope[0], span.envelope[2]}] = true
	}
	checkNoError(t, ScanHeaders(openBlocks(t, merged)[0], PartResource, func(*otlp.Span) error {
		resourceCount++
		return nil
	}))
	if resourceCount != len(expectedResources) {
		t.Errorf("resource count is %d, expected %d", resourceCount, len(expectedResources))
	}
	if actual := mergeBlocks(t, blocks, func(otlp.TraceID, Reason, int64) bool { return false }); actual != nil {
		t.Errorf("block without spans has %d bytes, expected nil", len(actual))
	}
}

func TestFindAbsentTrace(t *testing.T) {
	blocks := buildBlocks(t, generateSpans(6, 100, 20, 5, nil), 1)
	for _, reader := range openBlocks(t, nil, blocks[0], mergeBlocks(t, blocks, nil)) {
		if actual, err := FindTrace(reader, otlp.TraceID{3, 1}); len(actual) != 0 || err != nil {
			t.Errorf("found %d spans with error %v, expected none", len(actual), err)
		}
	}
}

func TestScanTracesStopsAtVisitError(t *testing.T) {
	reader := openBlocks(t, buildBlocks(t, generateSpans(7, 100, 20, 5, nil), 1)...)[0]
	visitCount := 0
	actual := ScanTraces(reader, func(otlp.TraceID, []StoredSpan) error {
		visitCount++
		return io.ErrClosedPipe
	})
	if !errors.Is(actual, io.ErrClosedPipe) || visitCount != 1 {
		t.Errorf("error is %v after %d traces, expected io.ErrClosedPipe after 1", actual, visitCount)
	}
}

type countingReader struct {
	io.ReaderAt
	readCount int
}

func (reader *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	reader.readCount++
	return reader.ReaderAt.ReadAt(buffer, offset)
}

func TestCachesSaveReadsAndPreserveSpans(t *testing.T) {
	spans := generateSpans(10, 5000, 500, 400, nil)
	item := buildItems(t, spans, 1)[0]
	block := buildBlock(t, item)
	source := &countingReader{ReaderAt: bytes.NewReader(block)}
	table, err := sortedtable.Open(source, int64(len(block)))
	checkNoError(t, err)
	id := slices.MinFunc(spans, func(left, right testSpan) int {
		return compareTraceIDs(&left.traceID, &right.traceID)
	}).traceID
	expected := countOccurrences(slices.DeleteFunc(spans, func(span testSpan) bool { return span.traceID != id }))
	checkTrace := func(found []StoredSpan, err error) {
		t.Helper()
		if err != nil || !maps.Equal(countOccurrences(convertSpans(id, found)), expected) {
			t.Fatalf("found %d spans with error %v, expected %d others", len(found), err, len(expected))
		}
	}
	checkTrace(FindTraceInItem(item, id))
	finder, budget := TraceFinder{Block: table, Cache: NewPageCache()}, Budget{MaxSpanCount: 1000, MaxBytes: 1 << 20}
	for _, expectedReadCount := range []int{2, 1} {
		source.readCount = 0
		checkTrace(budget.FindTrace(finder, id))
		if source.readCount != expectedReadCount {
			t.Errorf("a lookup took %d reads, expected %d", source.readCount, expectedReadCount)
		}
	}
}
