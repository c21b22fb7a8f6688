package tracestatus

import (
	"fmt"
	"math"
	"testing"

	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func TestForgottenCountsProveOnlyWhatTheyCover(t *testing.T) {
	forgotten := decide.Summary{FirstSeen: math.MaxUint32}
	current := decide.Summary{FirstSeen: firstSeen, LastCut: 1, SpanCount: 1}
	returned := decide.Summary{FirstSeen: firstSeen + 1, LastCut: 1} // With a rejected span.
	reindexed := decide.Summary{FirstSeen: firstSeen + 1, LastCut: 1, IndexedSince: firstSeen + 1}
	for name, testCase := range map[string]struct {
		summary       decide.Summary
		spanCount     uint64
		expiredBefore int64
		blockLosses   []*state.Loss
		expected      string
	}{
		"all spans are stored":                     {forgotten, 1, 0, nil, "complete[]"},
		"a span is folded":                         {forgotten, 2, 0, nil, "incomplete[not_kept]"},
		"the summary has the same spans":           {current, 1, 0, nil, "complete[]"},
		"a later error may have expired":           {forgotten, 1, firstSeen + 1, nil, "incomplete[old_root]"},
		"a later error may have been lost":         {forgotten, 1, 0, []*state.Loss{{End: firstSeen + 1}}, "incomplete[old_root]"},
		"the trace has returned":                   {returned, 1, 0, nil, "complete[]"},
		"an error between may have expired":        {returned, 1, firstSeen + 1, nil, "incomplete[unverified]"},
		"an error between may have been lost":      {returned, 1, 0, []*state.Loss{{End: firstSeen + 1}}, "incomplete[unverified]"},
		"a fingerprint between may have been lost": {reindexed, 1, 0, nil, "incomplete[unverified]"},
	} {
		evidence := Evidence{
			summary: &testCase.summary, admittedCount: 1, reason: traceblock.ReasonCardinality,
			hasRoot: true, rootStart: firstSeen,
		}
		snapshot, view := newSnapshot(0), &state.View{ExpiredBefore: testCase.expiredBefore}
		snapshot.BlockLosses = testCase.blockLosses
		evidence.addForgottenCounts(snapshot, view, []decide.ForgottenCount{{FirstSeen: firstSeen, SpanCount: testCase.spanCount}})
		trace := evidence.compareCounts(snapshot, view)
		if actual := fmt.Sprint(trace.Status, trace.Reasons); actual != testCase.expected {
			t.Errorf("%s: the status is %s, expected %s", name, actual, testCase.expected)
		}
	}
}
