package task

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

func TestCommitIsDue(t *testing.T) {
	outputs, progress := []*state.Output{{}}, state.Progress{Cut: 6}
	for name, test := range map[string]struct {
		offer             Offer
		waitedFor         time.Duration
		committedRevision meta.Revision
		expected          bool
	}{
		"no input":                {},
		"a new watermark":         {offer: Offer{Watermark: state.Watermark{Cut: 6}}, expected: true},
		"new progress":            {offer: Offer{Progress: progress}},
		"new and urgent progress": {offer: Offer{Progress: progress, IsProgressUrgent: true}, expected: true},
		"old and urgent progress": {offer: Offer{Progress: state.Progress{Cut: 5}, IsProgressUrgent: true}},
		"recent outputs":          {offer: Offer{Outputs: outputs}, waitedFor: 9 * time.Second},
		"old outputs":             {offer: Offer{Outputs: outputs}, waitedFor: 10 * time.Second, expected: true},
		"an old snapshot":         {offer: Offer{IsUrgent: true}, committedRevision: 1},
	} {
		scheduler := simulation.NewWorld(0).NewProcess()
		consumer := &Consumer{
			Environment: &state.Environment{Scheduler: scheduler}, Step: state.KindMerge,
			committedRevision: test.committedRevision, waitingSince: scheduler.Uptime() - test.waitedFor,
		}
		snapshot := &state.Snapshot{
			Settings: state.Settings{FlushInterval: 10 * time.Second},
			Cursors:  state.Cursors{Merge: []state.MergeCursor{{ConsumerCursor: state.ConsumerCursor{StepCursor: state.StepCursor{Watermark: state.Watermark{Cut: 5}}}}}},
		}
		if actual := consumer.isDue(snapshot, test.offer); actual != test.expected {
			t.Errorf("%s: isDue is %t, expected %t", name, actual, test.expected)
		}
	}
}
