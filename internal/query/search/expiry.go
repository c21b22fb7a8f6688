package search

import (
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// expiry is the trace retention at one snapshot, in Unix seconds.
type expiry struct {
	// Spans stored before expiredBefore may have been deleted.
	expiredBefore int64
	// A trace that has a span from visibleFrom or later is never hidden. The PromQL API lists only the exemplars of such spans.
	visibleFrom int64
}

func (searcher *Searcher) findExpiry(snapshot *state.Snapshot) expiry {
	view := searcher.environment.View.Get()
	retentionSeconds := view.ExpiryFloor - view.ExpiredBefore
	expiredBefore := snapshot.Coordinator.FindExpiryFloor() - retentionSeconds // The view may be older than the snapshot.
	return expiry{expiredBefore: expiredBefore, visibleFrom: expiredBefore + retentionSeconds/state.RetentionDivisor}
}

// hidesTrace reports whether the remaining spans of a trace, found in blocks, expire with its first ones.
func (limits expiry) hidesTrace(summary *decide.Summary, blocks []*state.Object, found [][]traceblock.StoredSpan) bool {
	var admittedCount uint64
	for index, spans := range found {
		if len(spans) > 0 && blocks[index].MinTime >= limits.visibleFrom {
			return false
		}
		for _, span := range spans {
			if span.Reason == traceblock.ReasonOutOfWindow {
				continue
			}
			// The MinTime of a merged block can be a day before the storage of span.
			if admittedCount++; span.WindowStart >= limits.visibleFrom {
				return false
			}
		}
	}
	return summary.FirstSeen < limits.expiredBefore && admittedCount < summary.SpanCount
}
