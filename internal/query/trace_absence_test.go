package query

import (
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
)

func TestExpiredSingleSpanIsNotReportedAsFolded(t *testing.T) {
	summary := decide.Summary{FirstSeen: 100, LastCut: 1, SpanCount: 1}
	for expected, testCase := range map[string]struct {
		spansExpiredBefore int64
		blockLosses        []*state.Loss
	}{
		"its 1 spans were folded": {100, nil},
		"--span-retention":        {101, nil},
		"loss was accepted":       {100, []*state.Loss{{Cause: state.LossOfBlocks, End: 101}}},
	} {
		snapshot := &state.Snapshot{BlockLosses: testCase.blockLosses}
		actual := explainAbsence(snapshot, &state.View{SpansExpiredBefore: testCase.spansExpiredBefore}, summary)
		if !strings.Contains(actual, expected) {
			t.Errorf("the explanation is %q, expected it to contain %q", actual, expected)
		}
	}
}
