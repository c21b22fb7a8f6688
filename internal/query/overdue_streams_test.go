package query

import (
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestOneLateAnswerIsNotOverdue(t *testing.T) {
	for ageSeconds, expectedCount := range map[int64]int{2: 0, 10: 1} {
		record := &state.Coordinator{ClusterTime: 1000, UnansweredStreams: []state.StreamID{1}}
		record.Latest.CoveredTime = record.ClusterTime - ageSeconds
		if actual := listOverdueStreams(record); len(actual) != expectedCount {
			t.Errorf("ageSeconds=%d: the overdue streams are %v, expected %d", ageSeconds, actual, expectedCount)
		}
	}
}
