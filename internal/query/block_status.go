package query

import (
	"errors"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/query/tracestatus"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// The traces of one batch share a read of the catalog, and the pages of the folded index.
const maxBatchTraceCount, maxBatchBytes = 4096, 4 << 20

// traceBatch holds the traces of a block that await their status.
type traceBatch struct {
	evidence []tracestatus.Evidence
	traces   []batchedTrace
	spans    []traceblock.StoredSpan
	// encodedSpans backs the Encoded fields of spans, because the scan reuses its buffer for each trace.
	encodedSpans []byte
}

type batchedTrace struct {
	id        otlp.TraceID
	summary   *decide.Summary
	spanCount int
}

// addTrace reports whether the batch is full. A full batch aliases spans, so a large trace is not copied.
func (batch *traceBatch) addTrace(
	id otlp.TraceID, summary *decide.Summary, evidence tracestatus.Evidence, spans []traceblock.StoredSpan,
) bool {
	batch.evidence = append(batch.evidence, evidence)
	batch.traces = append(batch.traces, batchedTrace{id: id, summary: summary, spanCount: len(spans)})
	for index, span := range spans {
		start := len(batch.encodedSpans)
		if start+len(span.Encoded) > maxBatchBytes {
			batch.spans = append(batch.spans, spans[index:]...)
			return true
		}
		batch.encodedSpans = append(batch.encodedSpans, span.Encoded...)
		span.Encoded = slices.Clip(batch.encodedSpans[start:])
		batch.spans = append(batch.spans, span)
	}
	return len(batch.traces) == maxBatchTraceCount
}

// StatusVisitor receives the status of a trace, and spans that are valid until it returns.
type StatusVisitor func(api.Trace, []traceblock.StoredSpan) error

// flushBatch visits the traces of batch, and empties it. It fails if the folded index is unreadable: a forwarded
// status cannot be corrected later, so a retry is better than the reason unverified.
func (service *Service) flushBatch(snapshot *state.Snapshot, batch *traceBatch, visit StatusVisitor) error {
	statuses, err := service.searcher.StatusChecker().ComputeStatuses(snapshot, batch.evidence)
	if err != nil {
		return err
	}
	spans := batch.spans
	for index, status := range statuses {
		trace := batch.traces[index]
		if batch.evidence[index].HasForgottenCounts {
			if status, err = service.computeStatusFromAllBlocks(snapshot, trace); err != nil {
				return err
			}
		}
		// A later span of a trace that is not kept can be folded, and then no forwarded span corrects the status.
		if status.Status == api.TraceComplete && !trace.summary.KeepReason.KeepsTrace() {
			status.Status, status.Reasons, status.VerifiedSince = api.TraceIncomplete, []string{api.ReasonNotKept}, 0
		}
		if err := visit(status, spans[:trace.spanCount]); err != nil {
			return err
		}
		spans = spans[trace.spanCount:]
	}
	*batch = traceBatch{batch.evidence[:0], batch.traces[:0], batch.spans[:0], batch.encodedSpans[:0]}
	return nil
}

// computeStatusFromAllBlocks also counts the single spans from before the summary, which countStoredSpans omits.
func (service *Service) computeStatusFromAllBlocks(snapshot *state.Snapshot, trace batchedTrace) (api.Trace, error) {
	evidence := tracestatus.NewEvidence(trace.id, trace.summary)
	var span otlp.Span
	err := service.searcher.StreamSpans(snapshot, trace.id, trace.summary, func(spans []traceblock.StoredSpan) error {
		for _, stored := range spans {
			if err := evidence.AddSpan(stored, &span); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return api.Trace{}, err
	}
	statuses, err := service.searcher.StatusChecker().ComputeStatuses(snapshot, []tracestatus.Evidence{evidence})
	return statuses[0], err
}

// ScanBlockStatuses calls visit for each trace of a block, with its spans in that block and the status
// of the whole trace. snapshot holds the records that GetTrace reads, and the blocks, for each relative of the block's partition.
func (service *Service) ScanBlockStatuses(
	snapshot *state.Snapshot, block *state.Object, readSummary decide.SummaryReader, visit StatusVisitor,
) error {
	table, err := service.objects.OpenTableForScan(block, block.SelectWhole())
	if err != nil {
		return err
	}
	layout := snapshot.Settings.GetLayout()
	otherBlocks := layout.SelectObjects(snapshot.Objects, layout.GetObjectRange(block.Name, &block.Contents))
	otherBlocks = slices.DeleteFunc(otherBlocks, func(other *state.Object) bool { return other == block })
	slices.SortStableFunc(otherBlocks, func(left, right *state.Object) int { return int(right.FindMaxFirstSeen() - left.FindMaxFirstSeen()) })
	var batch traceBatch
	others := &otherBlockReader{objects: service.objects, blocks: otherBlocks}
	defer others.releaseFinders()
	err = traceblock.ScanTraces(table, func(id otlp.TraceID, spans []traceblock.StoredSpan) error {
		summary, err := readSummary(id, snapshot.Coordinator.ReleasedCut)
		if err != nil {
			return err
		}
		evidence, err := others.countStoredSpans(spans, id, &summary)
		evidence.IsTooLarge = errors.Is(err, traceblock.ErrBudgetExceeded)
		if err != nil && !evidence.IsTooLarge {
			return err
		}
		// An export that lags beyond the trace memory would otherwise need a lookup for each single span.
		evidence.SkipsForgottenCounts = summary.LastCut == 0
		isFull := batch.addTrace(id, &summary, evidence, spans)
		if !isFull {
			return nil
		}
		return service.flushBatch(snapshot, &batch, visit)
	})
	if err != nil {
		return err
	}
	return service.flushBatch(snapshot, &batch, visit)
}
