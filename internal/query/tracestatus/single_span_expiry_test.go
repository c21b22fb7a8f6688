package tracestatus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func TestFoldedSiblingOfASingleSpanIsNotCalledExpired(t *testing.T) {
	const tracesExpiredBefore = 1000 // The retention of single spans is longer, and has deleted nothing.
	snapshot := &state.Snapshot{Cursors: map[state.Kind][]state.Cursor{state.KindStore: {{}}}}
	snapshot.Settings.PartitionCount, snapshot.Cursors[state.KindStore][0].Cut = 1, 5
	evidence := Evidence{
		summary:       &decide.Summary{FirstSeen: tracesExpiredBefore - 10, LastCut: 5, SpanCount: 2},
		admittedCount: 1, reason: traceblock.ReasonRulesUnavailable,
	}
	var violation error
	if actual := evidence.compareCounts(snapshot, tracesExpiredBefore).Reasons; slices.Contains(actual, api.ReasonExpired) {
		violation = fmt.Errorf("reasons are %q, expected %q", actual, api.ReasonNotKept)
	}
	knownbug.ExpectFailure(t, violation)
}
