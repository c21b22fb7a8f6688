package search

import (
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// expiry is the trace retention at one snapshot, in Unix seconds.
type expiry struct {
	// Spans that arrived before expiredBefore have reached the retention.
	expiredBefore int64
	// A trace that has lasted longTraceSeconds is never hidden. The PromQL API lists only the exemplars that are that
	// much newer than expiredBefore.
	longTraceSeconds int64
	// storageDelaySeconds is the normal time from a span's arrival to its storage.
	storageDelaySeconds int64
}

func (searcher *Searcher) findExpiry(snapshot *state.Snapshot) expiry {
	retentionSeconds := searcher.environment.View.Get().TraceRetentionSeconds
	return expiry{
		expiredBefore:       snapshot.Coordinator.FindRetentionTimes().Traces - retentionSeconds,
		longTraceSeconds:    retentionSeconds / state.RetentionDivisor,
		storageDelaySeconds: state.ToSeconds(snapshot.Settings.GetChange().Lowest.Hold + snapshot.Settings.FlushInterval),
	}
}

// hidesTrace reports whether the remaining spans of a trace, found in blocks, expire with its first ones, which
// they do only once each has reached the retention itself. The single spans of a trace that is not kept have their own retention.
func (limits expiry) hidesTrace(summary *decide.Summary, blocks []*state.Object, found [][]traceblock.StoredSpan) bool {
	if summary.FirstSeen >= limits.expiredBefore {
		return false
	}
	var admittedCount uint64
	var span otlp.Span
	isKept := summary.KeepReason.KeepsTrace()
	visibleFrom := min(summary.FirstSeen+limits.longTraceSeconds, limits.expiredBefore)
	for index, spans := range found {
		if len(spans) > 0 && limits.estimateLastArrival(summary, blocks[index]) >= visibleFrom {
			return false
		}
		for _, stored := range spans {
			if stored.Reason == traceblock.ReasonOutOfWindow {
				continue
			}
			isKept = isKept || stored.Reason.KeepsTrace()
			// The MinTime of a merged block can be a day before the storage of span. The caller reports an invalid span.
			if admittedCount++; span.Decode(stored.Encoded) != nil || int64(span.EndUnixNanos/1e9) >= visibleFrom {
				return false
			}
		}
	}
	return isKept && admittedCount < summary.SpanCount
}

// estimateLastArrival returns the time at which the last span of a trace in block arrived. The end time of a late or
// rejected span does not show it, so it counts the cuts, which are a tick or more apart, from the start of block.
func (limits expiry) estimateLastArrival(summary *decide.Summary, block *state.Object) int64 {
	elapsedSeconds := max(summary.LastCut-block.PrecedingCut, 0) * state.ToSeconds(state.Tick)
	return min(block.MinTime+elapsedSeconds, block.MaxTime) - limits.storageDelaySeconds
}
