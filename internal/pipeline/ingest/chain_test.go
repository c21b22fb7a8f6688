package ingest

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// memoryStream is a recordAppender that takes every record.
type memoryStream struct {
	mutex sync.Mutex
	data  []byte
	chain *stream.Chain
}

func (target *memoryStream) addRecord(payload []byte, chain *stream.Chain) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if chain != nil && chain != target.chain {
		target.chain, chain.Start = chain, int64(len(target.data))
	}
	target.data = append(binary.LittleEndian.AppendUint64(target.data, uint64(len(payload))), payload...)
}

func (target *memoryStream) Append(payload []byte, _ int, _ int64) error {
	target.addRecord(payload, nil)
	return nil
}

func (target *memoryStream) AppendToChain(record stream.ChainedRecord, _ int64) error {
	target.addRecord(record.Payload, record.Chain)
	record.HandleEnqueue(true)
	return nil
}

func (target *memoryStream) readRecords(positions stream.Range) (stream.Records, error) {
	return stream.DecodePart(positions.Start, target.data[positions.Start:positions.End])
}

func TestParallelGroupsFormOneDecodableChain(t *testing.T) {
	const callerCount, requestsPerCaller = 8, 300
	var target memoryStream
	groups := grouper{scheduler: platform.NewSystemScheduler(), appender: &target, chains: new(digest.ChainCache), maxParserCount: 4}
	requests, results, expected := make([]mockRequest, callerCount*requestsPerCaller), make(chan error, callerCount*requestsPerCaller), map[string]int{}
	random := rand.New(rand.NewPCG(1, 1))
	for index := range requests {
		requests[index] = mockRequest{byteCount: 1<<random.IntN(25) + random.IntN(20), results: results}
		if index%3 == 0 {
			requests[index].failure = otlp.ErrMalformed // Its value stays in the dictionary.
		} else {
			expected[strconv.Itoa(requests[index].byteCount)]++
		}
	}
	for caller := range callerCount {
		go func() {
			for index, request := range requests[caller*requestsPerCaller:][:requestsPerCaller] {
				if groups.addRequest(request); index%10 == 0 {
					groups.closeOpenGroups()
				}
			}
		}()
	}
	for range requests {
		if err := <-results; !errors.Is(err, otlp.ErrMalformed) {
			otlptest.CheckNoError(t, err)
		}
	}
	records, err := target.readRecords(stream.Range{End: int64(len(target.data))})
	if err != nil || target.chain == nil {
		t.Fatalf("the stream has the chain %v and the error %v, expected a chain", target.chain, err)
	}
	for name, cache := range map[string]*digest.ChainCache{"disk": nil, "memory": groups.chains} {
		reader, spans, actual := digest.StreamReader{ReadRecords: target.readRecords, Cache: cache}, digest.NewSpans(), map[string]int{}
		for position, payload := range records.All() {
			otlptest.CheckNoError(t, reader.ReadSpans(0, position, payload, spans, nil))
		}
		for index := range spans.Batch.Rows {
			actual[string(spans.Batch.FindFixedValue(&spans.Batch.Rows[index], spanbatch.ColumnName))]++
		}
		if !maps.Equal(actual, expected) {
			t.Errorf("the span counts by name from %s are %v, expected %v", name, actual, expected)
		}
	}
}
