package tracestatus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func TestFoldedSiblingOfASingleSpanIsNotCalledExpired(t *testing.T) {
	evidence := Evidence{
		summary:       &decide.Summary{FirstSeen: firstSeen, LastCut: 1, SpanCount: 2},
		admittedCount: 1, reason: traceblock.ReasonRulesUnavailable,
	}
	for expected, view := range map[string]*state.View{
		api.ReasonNotKept: {ExpiredBefore: firstSeen + 1},
		api.ReasonExpired: {SpansExpiredBefore: firstSeen + 1},
	} {
		if actual := evidence.compareCounts(newSnapshot(0), view).Reasons; !slices.Equal(actual, []string{expected}) {
			t.Errorf("reasons are %q, expected %q", actual, expected)
		}
	}
}

func TestCountOfFoldedSpansIncludesNoDeletedSingleSpan(t *testing.T) {
	const spanRetention = 1000
	type deletion struct{ storageTime, floor int64 }
	regular, duringRefusal := deletion{firstSeen, firstSeen + spanRetention + 1}, deletion{firstSeen, firstSeen + 100}
	later := deletion{firstSeen + 500, firstSeen + 500 + spanRetention + 1}
	for name, testCase := range map[string]struct {
		deletions  []deletion
		keptWindow int64
		expected   string
	}{
		"kept before the deletion":       {[]deletion{regular}, firstSeen + 200, "[late_error] 1"},
		"kept after the deletion":        {[]deletion{regular}, regular.floor, "[expired] 0"},
		"in the hold at the deletion":    {[]deletion{regular}, regular.floor - 20, "[unverified] 0"},
		"delivered after a refusal":      {[]deletion{duringRefusal}, firstSeen + 200, "[unverified] 0"},
		"expiry continues after refusal": {[]deletion{duringRefusal, later, later}, firstSeen + 200, "[unverified] 0"},
		"refusal before the trace":       {[]deletion{{100, 110}, regular}, firstSeen + 200, "[late_error] 1"},
	} {
		snapshot := newSnapshot(0)
		snapshot.Settings.Hold = state.DefaultHold
		snapshot.Nodes = []*state.Node{{Retention: state.Retention{SpanRetention: spanRetention * time.Second}}}
		var ofPartition, expiry state.TraceExpiry
		for _, current := range testCase.deletions {
			snapshot.Coordinator.Floor = current.floor
			ofPartition.IncludeSingleSpans(&state.Object{Contents: state.Contents{MaxTime: current.storageTime}}, snapshot)
		}
		expiry.IncludeBounds(ofPartition)
		expiry.IncludeBounds(state.TraceExpiry{})
		view := &state.View{
			SpansExpiredBefore: snapshot.FindSpanCutoff(), SpansDeletedBefore: expiry.SingleSpansBefore,
			KeepDelays: expiry.KeepDelays,
		}
		evidence := Evidence{
			summary:       &decide.Summary{FirstSeen: firstSeen, LastCut: 1, SpanCount: 2, KeepReason: traceblock.ReasonError},
			admittedCount: 1, firstKeptWindow: testCase.keptWindow,
		}
		trace := evidence.compareCounts(snapshot, view)
		if actual := fmt.Sprint(trace.Reasons, trace.FoldedSpanCount); actual != testCase.expected {
			t.Errorf("%s: the reasons and count are %s, expected %s", name, actual, testCase.expected)
		}
	}
}
