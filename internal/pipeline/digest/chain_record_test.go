package digest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const testStreamID = 7

// testStream is a stream in memory, with the state of its writer.
type testStream struct {
	spans     ChainSpans
	writer    ChainWriter
	cache     ChainCache
	data      []byte
	positions []int64
	payloads  [][]byte
	// standalonePayloads holds the same spans as payloads.
	standalonePayloads [][]byte
	increment          *Increment
	readCount          int
}

func (written *testStream) addSpan(span *otlp.Span) error {
	written.spans.Admissions = append(written.spans.Admissions, Admission{Flags: Flags(span.SpanID[0] & 3)})
	return written.spans.Batch.ValidateAndAppendSpan(span)
}

func listIndexes(increment *Increment) (indexes []uint32) {
	for index := increment.FirstRow; index < len(increment.Spans.Admissions); index++ {
		indexes = append(indexes, uint32(index))
	}
	return indexes
}

func (written *testStream) appendPayload(payload []byte) {
	written.positions, written.payloads = append(written.positions, int64(len(written.data))), append(written.payloads, payload)
	written.data = append(binary.LittleEndian.AppendUint64(written.data, uint64(len(payload))), payload...)
}

func (written *testStream) appendChained() []byte {
	written.increment = written.spans.TakeIncrement()
	payload := written.writer.AppendRecord(nil, written.increment, listIndexes(written.increment), 60)
	if written.increment.FirstRow == 0 {
		written.increment.Chain.ID, written.increment.Chain.Start = testStreamID, int64(len(written.data))
	}
	written.cache.Add(written.increment, 0)
	written.appendPayload(payload)
	return payload
}

func (written *testStream) readRecords(positions stream.Range) (stream.Records, error) {
	written.readCount++
	return stream.DecodePart(positions.Start, written.data[positions.Start:positions.End])
}

// writeTestStream returns chains of about 10 records, with standalone records and rejected requests in between.
func writeTestStream(tb testing.TB, recordCount int) *testStream {
	tb.Helper()
	written, requests := &testStream{}, generateRequests(tb, 200)
	var scanner otlp.Scanner
	for index, request := range requests[:recordCount] {
		written.spans.BeginRecord(time.Duration(index) * time.Second)
		if spanCount := len(written.spans.Admissions); index%3 == 0 {
			otlptest.CheckNoError(tb, scanner.ValidateExceptAttributes(requests[len(requests)-1-index], written.addSpan))
			written.spans.Truncate(spanCount)
		}
		otlptest.CheckNoError(tb, scanner.ValidateExceptAttributes(request, written.addSpan))
		written.appendChained()
		standalone := new(RecordWriter).AppendRecord(nil, &written.increment.Spans, listIndexes(written.increment), 60)
		if written.standalonePayloads = append(written.standalonePayloads, standalone); index%4 == 1 {
			written.appendPayload(standalone)
			written.standalonePayloads = append(written.standalonePayloads, standalone)
		}
	}
	return written
}

func formatSpans(spans *Spans) (lines []string) {
	for index := range spans.Batch.Rows {
		batch, row := spans.Batch, &spans.Batch.Rows[index]
		lines = append(lines, fmt.Sprint(spans.Admissions[index], string(batch.AppendSpanMessage(nil, row)), string(batch.GetValue(row.Resource)),
			string(batch.GetValue(batch.GetScope(row)))))
	}
	return lines
}

func TestChainedRecordsAreReadInAnyOrder(t *testing.T) {
	written, random := writeTestStream(t, 35), rand.New(rand.NewPCG(1, 2))
	partialCache := &ChainCache{chains: map[chainKey]cachedChain{}}
	for key, cached := range written.cache.chains {
		if key.start == 0 {
			partialCache.chains[key] = cached
		}
	}
	for name, cache := range map[string]*ChainCache{"no cache": nil, "partial cache": partialCache, "full cache": &written.cache} {
		reader, actual, expected := StreamReader{ReadRecords: written.readRecords, Cache: cache}, NewSpans(), NewSpans()
		written.readCount = 0
		for step, index := 0, 0; step < 300; step++ {
			selectSpans := []SpanSelector{nil, selectQuarterOfTraces}[step/7%2]
			otlptest.CheckNoError(t, reader.ReadSpans(testStreamID, written.positions[index], written.payloads[index], actual, selectSpans))
			otlptest.CheckNoError(t, new(StreamReader).ReadSpans(0, 0, written.standalonePayloads[index], expected, selectSpans))
			if step%5 == 4 {
				if !slices.Equal(formatSpans(actual), formatSpans(expected)) {
					t.Fatalf("%s: the spans of the 5 reads up to record %d differ from those of standalone records", name, index)
				}
				actual.Reset()
				expected.Reset()
			}
			if isSequential := step < len(written.payloads); isSequential && written.readCount > 0 {
				t.Fatalf("%s: the sequential read of record %d has read earlier records", name, index)
			} else if index++; !isSequential && random.IntN(2) == 0 {
				index += len(written.payloads) + random.IntN(15) - 7
			}
			index %= len(written.payloads)
		}
		if (written.readCount == 0) != (cache == &written.cache) {
			t.Errorf("%s: the reader has read earlier records %d times", name, written.readCount)
		}
	}
}

func TestDigestsNeedNoEarlierRecord(t *testing.T) {
	written := writeTestStream(t, 5)
	for index, payload := range written.payloads {
		var actual, expected Encoder
		otlptest.CheckNoError(t, new(RecordReader).VisitDigests(payload, actual.Add))
		otlptest.CheckNoError(t, new(RecordReader).VisitDigests(written.standalonePayloads[index], expected.Add))
		if len(actual.Encoded) == 0 || !bytes.Equal(actual.Encoded, expected.Encoded) {
			t.Errorf("the digests of record %d differ from those of the standalone record", index)
		}
	}
}

func TestRecordWithAnotherDictionaryIsRefused(t *testing.T) {
	written := writeTestStream(t, 5)
	if err := new(RecordReader).ReadSpans(written.payloads[1], NewSpans()); !errors.Is(err, errChainedRecord) {
		t.Errorf("the error without a chain is %v, expected %v", err, errChainedRecord)
	}
	omitted, changed := &testStream{}, &testStream{}
	for index, payload := range written.payloads {
		if index != 1 {
			omitted.appendPayload(payload)
		}
		changed.appendPayload(bytes.Clone(payload))
	}
	changed.data[len(changed.payloads[0])/4] ^= 1 // In an ID, so the record itself is decoded.
	for name, damaged := range map[string]*testStream{"omitted record": omitted, "changed record": changed} {
		reader, last := StreamReader{ReadRecords: damaged.readRecords}, len(damaged.payloads)-1
		err := reader.ReadSpans(testStreamID, damaged.positions[last], damaged.payloads[last], NewSpans(), nil)
		if err == nil || !strings.Contains(err.Error(), "extends a dictionary") {
			t.Errorf("%s: the error is %v, expected one about the dictionary", name, err)
		}
	}
}

func TestDecodedRecordIsReusedOnlyIfUnchanged(t *testing.T) {
	written := writeTestStream(t, 2)
	reader := StreamReader{ReadRecords: written.readRecords}
	readRecord := func(index int, payload []byte) int {
		otlptest.CheckNoError(t, reader.ReadSpans(testStreamID, written.positions[index], payload, NewSpans(), nil))
		return len(reader.decodedRecords)
	}
	changed := bytes.Clone(written.payloads[0])
	changed[len(changed)/4] ^= 1 // In an ID, so the record itself is decoded.
	actual := [...]int{readRecord(1, written.payloads[1]), readRecord(0, written.payloads[0]), readRecord(0, changed)}
	if expected := [...]int{2, 2, 1}; actual != expected {
		t.Errorf("the reader has %d decoded records after each read, expected %d", actual, expected)
	}
}

func TestRecordWithoutLinkIsRead(t *testing.T) {
	payload, actual, expected := writeTestStream(t, 1).standalonePayloads[0], NewSpans(), NewSpans()
	otlptest.CheckNoError(t, new(StreamReader).ReadSpans(1, 0, append([]byte{unlinkedRecordVersion}, payload[2:]...), actual, nil))
	otlptest.CheckNoError(t, new(RecordReader).ReadSpans(payload, expected))
	if !slices.Equal(formatSpans(actual), formatSpans(expected)) {
		t.Error("the spans of version 3 differ from those of version 4")
	}
}

func TestSharedEnvelopeCountsInEstimate(t *testing.T) {
	written, envelope := &testStream{}, &otlp.Envelope{Resource: make([]byte, 100_000)}
	for range 2 {
		written.spans.BeginRecord(0)
		written.spans.AppendSpan(&otlp.Span{Envelope: envelope}, Admission{})
		written.appendChained()
	}
	if payload := written.payloads[1]; len(payload) > 200 || EstimateStandaloneBytes(payload) < len(envelope.Resource) {
		t.Errorf("the record has %d bytes and the estimate %d, expected at most 200 and at least %d",
			len(payload), EstimateStandaloneBytes(payload), len(envelope.Resource))
	}
}

func TestChainCacheIsBoundedAndEvicts(t *testing.T) {
	written, name := &testStream{}, make([]byte, 1<<20)
	for index := range 100 {
		name[0]++
		written.spans.BeginRecord(0)
		written.spans.AppendSpan(&otlp.Span{Envelope: &otlp.Envelope{}, Name: name}, Admission{})
		if written.appendChained(); written.spans.Batch.Size() > maxChainBatchBytes+2*len(name) {
			t.Fatalf("the chain has %d bytes after %d records", written.spans.Batch.Size(), index+1)
		}
	}
	chains := written.cache.chains
	if count := len(chains); count < 2 || count > maxChainCacheBytes/maxChainBatchBytes || chains[chainKey{id: testStreamID}].batch == nil {
		t.Fatalf("the cache has %d chains, expected the oldest 2 to %d", count, maxChainCacheBytes/maxChainBatchBytes)
	}
	count := len(chains)
	written.cache.EvictEvaluated(testStreamID, written.positions[7])
	written.cache.EvictEvaluated(testStreamID+1, int64(len(written.data)))
	if written.cache.EvictOlderThan(maxChainDuration); len(chains) != count {
		t.Errorf("the cache has %d chains before the first was evaluated, expected %d", len(chains), count)
	}
	written.cache.EvictEvaluated(testStreamID, written.positions[8])
	if len(chains) != count-1 {
		t.Errorf("the cache has %d chains after the first was evaluated, expected %d", len(chains), count-1)
	}
	if written.cache.EvictOlderThan(2 * maxChainDuration); len(chains) != 0 {
		t.Errorf("the cache has %d expired chains", len(chains))
	}
}

// FuzzChainedRecord replaces the second record of a chain.
func FuzzChainedRecord(f *testing.F) {
	written := writeTestStream(f, 2)
	f.Add(written.payloads[1])
	f.Fuzz(func(t *testing.T, payload []byte) {
		reader, spans := StreamReader{ReadRecords: func(stream.Range) (stream.Records, error) {
			return stream.Records{}, errors.New("no earlier record")
		}}, NewSpans()
		otlptest.CheckNoError(t, reader.ReadSpans(testStreamID, 0, written.payloads[0], spans, nil))
		if reader.ReadSpans(testStreamID, written.positions[1], payload, spans, nil) == nil && len(spans.Admissions) != len(formatSpans(spans)) {
			t.Error("the numbers of admissions and rows differ")
		}
	})
}
