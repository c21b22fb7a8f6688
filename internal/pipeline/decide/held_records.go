package decide

import (
	"iter"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/transport"
)

// The lookup of one pending trace decodes at most about this many records and bytes.
const (
	maxHeldRecordCount = 256
	maxHeldRecordBytes = 32 << 20
)

// FetchHeldRecords returns ranges that each begin with an unreduced record that holds a span of a trace.
func FetchHeldRecords(environment *state.Environment, id otlp.TraceID) ([]stream.Range, error) {
	return callPartition[[]stream.Range](environment, transport.MethodListHeldRecords, id, 0)
}

func (service *Service) handleHeldRecords(request summaryRequest) ([]stream.Range, error) {
	served, err := service.waitForPublication(request.Partition, catchUpTimeout, func(*verdictTable) bool { return true })
	if err != nil {
		return nil, err
	}
	return served.memory.listHeldRecords(request.TraceID), nil
}

// listHeldRecords scans 8 bytes for each span in the hold. An index by trace would cost every span instead.
func (memory *memory) listHeldRecords(id otlp.TraceID) (records []stream.Range) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	traceIndex, exists := memory.findTrace(id)
	if !exists {
		return nil
	}
	var byteCount int64
	for _, streamID := range slices.Sorted(maps.Keys(memory.streams)) {
		for _, held := range memory.streams[streamID].held {
			for record := range held.selectRecords(traceIndex) {
				records, byteCount = append(records, record), byteCount+record.End-record.Start
				if len(records) == maxHeldRecordCount || byteCount >= maxHeldRecordBytes {
					return records
				}
			}
		}
	}
	return records
}

// selectRecords yields each record with a span of a trace that is no duplicate, up to the next known record.
func (held heldRange) selectRecords(traceIndex uint32) iter.Seq[stream.Range] {
	return func(yield func(stream.Range) bool) {
		for spans := held.spans; len(spans) > 0; {
			first := spans[0]
			spans = spans[1:]
			if first.traceAndDuplicate != traceIndex<<1 {
				continue
			}
			for len(spans) > 0 && spans[0].recordOffset == first.recordOffset {
				spans = spans[1:]
			}
			record := stream.Range{ID: held.ID, Start: held.Start + int64(first.recordOffset), End: held.End}
			if len(spans) > 0 {
				record.End = held.Start + int64(spans[0].recordOffset)
			}
			if !yield(record) {
				return
			}
		}
	}
}
