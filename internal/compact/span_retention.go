package compact

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// hasExpiringSpans reports whether stored will be rewritten when it reaches the span retention.
func (current policy) hasExpiringSpans(stored *state.Object) bool {
	return current.collection == state.CollectionBlocks && !stored.HasOnlyKeptTraces
}

// selectBlockWithExpiredSpans returns at most one block, of a list in time order, whose span-scoped keeps are all before cutoff.
func (current policy) selectBlockWithExpiredSpans(objects []*state.Object, cutoff int64) []*state.Object {
	if index := slices.IndexFunc(objects, current.hasExpiringSpans); index >= 0 && objects[index].MaxTime < cutoff {
		return objects[index : index+1]
	}
	return nil
}

// removeExpiredSpans returns a block without the span-scoped keeps of traces that are not kept. Those of a
// kept trace stay, so the trace expires whole. It updates contents.SpanCount, and contents.PeakTime, so that a lookup
// still selects the block if decide had forgotten the trace before it was kept.
func removeExpiredSpans(
	tables []*sortedtable.Reader, contents *state.Contents,
	hasForgottenKeep func(otlp.TraceID) bool, readSummary func(otlp.TraceID) (decide.Summary, error),
) ([]byte, error) {
	var summaryID otlp.TraceID // The zero ID is invalid, so it is in no block.
	var summary decide.Summary
	var summaryErr error
	block, err := traceblock.Merge(tables, func(id otlp.TraceID, reason traceblock.Reason, _ int64) bool {
		if reason.KeepsTrace() || summaryErr != nil {
			return summaryErr == nil
		}
		if id != summaryID {
			summaryID = id
			summary, summaryErr = readSummary(id)
		}
		isRetained := (summary.KeepReason.KeepsTrace() && summary.LastCut != 0) || hasForgottenKeep(id)
		if !isRetained {
			contents.SpanCount--
		} else if summary.LastCut != 0 && summary.FirstSeen > contents.FindMaxFirstSeen() {
			contents.PeakTime = summary.FirstSeen
		}
		return isRetained
	})
	return block, cmp.Or(summaryErr, err)
}
