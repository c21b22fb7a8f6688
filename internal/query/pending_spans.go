package query

import (
	"errors"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	// maxPendingBytes bounds the spans that a lookup adds to the stored ones. The others appear once they are stored.
	maxPendingBytes = 8 << 20
	// Outputs have no index, and hold a span for about a second. So at most maxOutputBytes of them are searched, and
	// only for a kept trace with at most maxOutputSpanCount unstored spans.
	maxOutputBytes     = 32 << 20
	maxOutputSpanCount = 1000
)

// readPendingSpans returns the spans of a trace that are not in the blocks of snapshot, as far as they are readable
// now. A span moves from a stream to an output and then to a block, so the streams are read first. Spans may repeat.
// unstoredCount is the number of kept spans that the blocks lack.
func (service *Service) readPendingSpans(
	snapshot *state.Snapshot, id otlp.TraceID, unstoredCount int, reader *teams.Reader,
) ([]traceblock.StoredSpan, error) {
	spans, heldErr := service.readHeldSpans(id)
	var outputErr error
	if len(spans) < unstoredCount && unstoredCount <= maxOutputSpanCount {
		var reduced []traceblock.StoredSpan
		reduced, outputErr = service.readOutputSpans(snapshot, id)
		spans = append(spans, reduced...)
	}
	if err := traceblock.MaskSpans(reader, spans); err != nil {
		return nil, err
	}
	budget := traceblock.Budget{MaxSpanCount: math.MaxInt, MaxBytes: maxPendingBytes}
	count := 0
	for count < len(spans) && budget.ChargeSpans(spans[count:count+1]) == nil {
		count++
	}
	return spans[:count], errors.Join(heldErr, outputErr)
}

// readHeldSpans returns the spans of a trace that are in unreduced records, even if it also returns an error.
func (service *Service) readHeldSpans(id otlp.TraceID) ([]traceblock.StoredSpan, error) {
	records, err := decide.FetchHeldRecords(service.environment, id)
	if len(records) == 0 {
		return nil, err
	}
	recordsByStream := map[state.StreamID][]stream.Range{}
	for _, record := range records {
		recordsByStream[record.ID] = append(recordsByStream[record.ID], record)
	}
	snapshot, err := service.environment.ReadCurrentSnapshot()
	if err != nil {
		return nil, err
	}
	streams := slices.DeleteFunc(slices.Clone(snapshot.Streams), func(source *state.Stream) bool {
		return recordsByStream[source.ID] == nil
	})
	batches := make([]*digest.Spans, len(streams))
	err = platform.RunParallel(service.environment.Scheduler, len(streams), readConcurrency, func(index int) error {
		batches[index] = digest.NewSpans()
		targets := service.digests.ListSources(snapshot, streams[index])
		return service.digests.FetchHeldSpans(targets, id, recordsByStream[streams[index].ID], batches[index])
	})
	return restoreSpans(batches), err
}

// restoreSpans stops at maxPendingBytes, because rows that share a large value are far larger as spans.
func restoreSpans(batches []*digest.Spans) (spans []traceblock.StoredSpan) {
	byteCount := 0
	for _, held := range batches {
		batch := held.Batch
		for index := 0; index < len(batch.Rows) && byteCount < maxPendingBytes; index++ {
			row := &batch.Rows[index]
			span := traceblock.StoredSpan{Envelope: new(batch.GetEnvelope(row))}
			span.Encoded = batch.AppendSpanMessage(nil, row)
			spans, byteCount = append(spans, span), byteCount+len(span.Encoded)
		}
	}
	return spans
}

// readOutputSpans returns the spans of a trace in the current outputs that store had not consumed in stored.
func (service *Service) readOutputSpans(stored *state.Snapshot, id otlp.TraceID) ([]traceblock.StoredSpan, error) {
	snapshot, err := service.environment.ReadCurrentSnapshot()
	if err != nil {
		return nil, err
	}
	snapshot = snapshot.WithOutputs()
	findPartition := func(output *state.Output) int {
		return digest.HashTrace(&id).SelectPartition(snapshot.Settings.GetLayout()) % output.CountStorePartitions()
	}
	var outputs []*state.Output
	var byteCount int64
	for _, output := range snapshot.Outputs {
		partition := findPartition(output)
		size := output.MeasureStoreItems(partition)
		if isStored := partition < len(stored.Cursors.Store) && stored.Cursors.Store[partition].HasConsumed(output); !isStored && byteCount+size <= maxOutputBytes {
			outputs, byteCount = append(outputs, output), byteCount+size
		}
	}
	found := make([][]traceblock.StoredSpan, len(outputs))
	err = platform.RunParallel(service.environment.Scheduler, len(outputs), readConcurrency, func(index int) error {
		located := task.LocateItems(snapshot, outputs[index], state.KindStore, findPartition(outputs[index]))
		encoded, err := service.objects.Read(located.Object, located.Offset, located.Size)
		if err != nil {
			return err
		}
		return task.ScanItems(encoded, func(_ int64, item task.Item) error {
			if item.Time != 0 {
				return nil
			}
			spans, err := traceblock.FindTraceInItem(item.Data, id)
			found[index] = append(found[index], spans...)
			return err
		})
	})
	return slices.Concat(found...), err
}
