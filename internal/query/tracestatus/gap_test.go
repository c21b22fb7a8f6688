package tracestatus

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

func TestSampledTraceAfterGapIsQualified(t *testing.T) {
	for gapEnd, expected := range map[int64]string{
		firstSeen - 9:                "incomplete[backup_gap] 0",
		firstSeen - 10:               "complete[] 4990",
		firstSeen - retentionSeconds: "complete[] 0",
	} {
		snapshot := newSnapshot(1, &state.Gap{Start: 1, End: gapEnd, WindowsEnd: gapEnd})
		environment := &state.Environment{Settings: snapshot.Settings, Scheduler: platform.NewSystemScheduler()}
		environment.View.Update(&state.View{
			TraceRetentionSeconds: retentionSeconds, ExpiredBefore: firstSeen - retentionSeconds,
		})
		evidence := NewEvidence(otlp.TraceID{1}, &decide.Summary{LastCut: 1, FirstSeen: firstSeen})
		evidence.firstWindow, evidence.lastWindow = firstSeen, firstSeen
		checker := NewChecker(environment, object.NewClient(environment, nil))
		statuses, err := checker.ComputeStatuses(snapshot, []Evidence{evidence})
		actual := fmt.Sprint(statuses[0].Status, statuses[0].Reasons, statuses[0].VerifiedSince)
		if actual != expected || err != nil {
			t.Errorf("gapEnd=%d: the status is %q (%v), expected %q", gapEnd, actual, err, expected)
		}
	}
}
