package clustertime

import (
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// maxAppendCuts exceeds the cuts from a change of the admission time until a stream that answers every poll
// has reported all that it admitted before. A slower append ends its stream.
const maxAppendCuts = 30

// PlanLosses opens a loss if the metadata has continued from an old state since the previous tick, and otherwise
// ends each open loss whose bound is known. No window closes without a tick, so none seals before its loss is open.
func PlanLosses(snapshot *state.Snapshot, poll *polling.Result) (writes []meta.Write) {
	if snapshot.MayLackWritesAfter(snapshot.Coordinator.Revision) {
		// The old state may also list objects and stream records that were deleted later.
		return []meta.Write{snapshot.BuildOpenLoss(state.LossOfMetadata).BuildWrite(), state.BuildDiscardWrite()}
	}
	for _, loss := range snapshot.Losses {
		if loss.End != state.OpenEnd {
			continue
		}
		// A removed node is polled only from snapshots before its removal, and so before this one.
		ended := *loss
		ended.End = snapshot.FindAdmissionBound()
		if loss.Cause == state.LossOfMetadata {
			// The forgotten polls had times up to the present. The cluster time does not show that time: it
			// continues from the old state until enough nodes have started. A later poll ends the forgotten streams.
			minTime, maxTime := findClockRange(snapshot, poll)
			if maxTime-minTime >= minStepSeconds {
				continue
			}
			ended.End = max(ended.End, snapshot.Settings.ComputeAdmissionBound(maxTime))
		}
		writes = append(writes, ended.BuildWrite())
	}
	return writes
}

// updateAdmissionPeak maintains the invariant of FindMaxPolledTime in next, whose cut and times are final.
// A peak that never expired would extend every later loss to the time that wrong clocks once showed.
func updateAdmissionPeak(next *state.Coordinator, snapshot *state.Snapshot) {
	previous := &snapshot.Coordinator
	peak := state.AdmissionPeak{Time: previous.FindMaxPolledTime(), Cut: previous.AdmissionPeak.Cut}
	if peak != previous.AdmissionPeak || len(next.UnansweredStreams) > 0 {
		peak.Cut = next.Latest.Cut + maxAppendCuts
	}
	next.AdmissionPeak = state.AdmissionPeak{}
	if peak.Time > next.FindMaxPolledTime() && peak.Cut > snapshot.FindWatermark(state.KindDecide).Cut {
		next.AdmissionPeak = peak
	}
}
