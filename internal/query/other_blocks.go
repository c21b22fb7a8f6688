package query

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/query/tracestatus"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// maxFinderCount bounds the blocks whose row group and dictionary pages are held. Most traces are in adjacent blocks.
const maxFinderCount = 4

// otherBlockReader looks up the traces of one block, in trace ID order, in the other blocks of its partition.
type otherBlockReader struct {
	objects *object.Client
	blocks  []*state.Object           // Newest first.
	finders []*traceblock.TraceFinder // The most recently used is last.
}

func (others *otherBlockReader) releaseFinders() {
	for _, finder := range others.finders {
		finder.Release()
	}
}

func (others *otherBlockReader) visitTrace(
	block *state.Object, id otlp.TraceID, visit func([]traceblock.StoredSpan) error,
) error {
	table, err := others.objects.OpenTableForLookup(block, block.SelectWhole())
	if err != nil || !traceblock.MayContainTrace(table, id) {
		return err
	}
	finder := &traceblock.TraceFinder{Block: table, BlockName: block.Name}
	index := slices.IndexFunc(others.finders, func(held *traceblock.TraceFinder) bool {
		return held.BlockName == block.Name
	})
	if index >= 0 {
		finder = others.finders[index]
		others.finders = slices.Delete(others.finders, index, index+1)
	} else if len(others.finders) == maxFinderCount {
		others.finders[0].Release()
		others.finders = slices.Delete(others.finders, 0, 1)
	}
	others.finders = append(others.finders, finder)
	return finder.VisitTrace(id, visit)
}

// countStoredSpans counts spans, and then searches blocks, newest first, until it has all that summary counts.
// It retains no span. It fails with traceblock.ErrBudgetExceeded, or a trace that never ends would delay each
// block further.
func (others *otherBlockReader) countStoredSpans(
	spans []traceblock.StoredSpan, id otlp.TraceID, summary *decide.Summary,
) (tracestatus.Evidence, error) {
	evidence, budget := tracestatus.NewEvidence(id, summary), search.NewTraceBudget()
	if summary.KeepReason.KeepsTrace() && summary.SpanCount > uint64(budget.MaxSpanCount) {
		return evidence, traceblock.ErrBudgetExceeded
	}
	var span otlp.Span
	countBatch := func(batch []traceblock.StoredSpan) error {
		for _, stored := range batch {
			if err := evidence.AddSpan(stored, &span); err != nil {
				return err
			}
		}
		return budget.ChargeSpans(batch)
	}
	err := countBatch(spans)
	for _, block := range others.blocks {
		hasAllSpans := evidence.AdmittedCount() >= summary.SpanCount && !summary.HasOutOfWindowSpan
		if err != nil || block.FindMaxFirstSeen() < summary.FirstSeen || hasAllSpans {
			break
		}
		err = others.visitTrace(block, id, countBatch)
	}
	return evidence, err
}
