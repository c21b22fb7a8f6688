package tracestatus

import (
	"slices"
	"testing"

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
