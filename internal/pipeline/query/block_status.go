package query

import (
	"cmp"
	"errors"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/search"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// ScanBlockStatuses calls visit for each trace of a block, with its spans in that block and the status
// of the whole trace. snapshot holds the records that GetTrace reads.
func (service *Service) ScanBlockStatuses(snapshot *state.Snapshot, block *state.Object, readSummary decide.SummaryReader, visit func(api.Trace, []traceblock.StoredSpan) error) error {
	table, err := service.objects.OpenTableForScan(block, block.SelectWhole())
	if err != nil {
		return err
	}
	otherBlocks := slices.DeleteFunc(slices.Clone(snapshot.Objects), func(other *state.Object) bool { return other == block })
	slices.SortStableFunc(otherBlocks, func(left, right *state.Object) int { return int(right.FindMaxFirstSeen() - left.FindMaxFirstSeen()) })
	return traceblock.ScanTraces(table, func(id otlp.TraceID, spans []traceblock.StoredSpan) error {
		summary, err := readSummary(id, snapshot.Coordinator.ReleasedCut)
		if err != nil {
			return err
		}
		stored, err := service.countStoredSpans(spans, otherBlocks, id, summary)
		if errors.Is(err, traceblock.ErrBudgetExceeded) {
			keepReason := cmp.Or(summary.KeepReason, spans[0].Reason).String()
			return visit(api.Trace{Status: api.TraceIncomplete, Reasons: []string{api.ReasonTooLarge}, KeepReason: keepReason}, spans)
		}
		if err != nil {
			return err
		}
		stored.mayHaveExpired = summary.FirstSeen < service.environment.View.Get().ExpiredBefore
		status := computeStatus(snapshot, id, summary, stored)
		// A later span of a trace that is not kept can be folded, and then no forwarded span corrects the status.
		if status.Status == api.TraceComplete && !summary.KeepReason.KeepsTrace() {
			status.Status, status.Reasons = api.TraceIncomplete, []string{api.ReasonNotKept}
		}
		return visit(status, spans)
	})
}

// countStoredSpans counts spans, and then searches blocks, newest first, until it has all that summary counts.
// It retains no span. It fails with traceblock.ErrBudgetExceeded, or a trace that never ends would delay each block further.
func (service *Service) countStoredSpans(spans []traceblock.StoredSpan, blocks []*state.Object, id otlp.TraceID, summary decide.Summary) (storedTrace, error) {
	trace, budget := newStoredTrace(), search.NewTraceBudget()
	if summary.KeepReason.KeepsTrace() && summary.SpanCount > uint64(budget.MaxSpanCount) {
		return trace, traceblock.ErrBudgetExceeded
	}
	var span otlp.Span
	countBatch := func(batch []traceblock.StoredSpan) error {
		for _, stored := range batch {
			if err := trace.countSpan(stored, &span); err != nil {
				return err
			}
		}
		return budget.ChargeSpans(batch)
	}
	err := countBatch(spans)
	for _, block := range blocks {
		if err != nil || block.FindMaxFirstSeen() < summary.FirstSeen || (trace.admittedCount >= summary.SpanCount && !summary.HasOutOfWindowSpan) {
			break
		}
		table, openErr := service.objects.OpenTableForLookup(block, block.SelectWhole())
		if openErr != nil {
			return trace, openErr
		}
		err = traceblock.VisitTrace(table, id, countBatch)
	}
	return trace, err
}
