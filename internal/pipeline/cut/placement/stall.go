package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// If more than one in workersPerStall workers, and more than one, make no progress, the cause is not theirs.
	workersPerStall = 8
	suspectDuration = state.ProgressTimeout / 2
	// stallMemory is the time without a stall after which the timeout returns to state.ProgressTimeout.
	stallMemory = time.Hour
	// computingTimeout replaces suspectDuration for a worker that computes. Usually that is overloaded, and the load of
	// its partitions would overload the next worker (journal/slow-workers.md).
	computingTimeout = 10 * time.Minute
)

// stallDetector doubles the timeout with each stalled worker, because the task may take that long on any worker.
type stallDetector struct {
	recentCount int
	markedAt    time.Duration
	// suspectTicks counts, by worker ID, the consecutive ticks with a report of a stall of suspectDuration in which it
	// does not compute. An outage of the metadata store stalls every task, and has no ticks.
	suspectTicks map[string]int
}

// MarkStalledWorkers adds to poll.Failed the workers whose tasks make no progress although those of the others do.
func (placer *Placer) MarkStalledWorkers(snapshot *state.Snapshot, poll *polling.Result) {
	stalls, now := &placer.stalls, poll.EndUptime
	if now-stalls.markedAt > stallMemory {
		stalls.recentCount = 0
	}
	ownerIDs := slices.AppendSeq(slices.Clone(snapshot.Coordinator.Assignments), maps.Values(snapshot.Coordinator.Delegates))
	slices.Sort(ownerIDs)
	ownerIDs = slices.Compact(ownerIDs)
	timeout, previousTicks := state.ProgressTimeout<<stalls.recentCount, stalls.suspectTicks
	stalls.suspectTicks = map[string]int{}
	var stalledIDs []string
	for _, id := range ownerIDs {
		// An owner without a report counts too, because the others may be waiting for its partitions.
		if report := poll.LastReports[id]; report == nil {
			stalls.suspectTicks[id] = 0
		} else if report.StalledDuration >= suspectDuration {
			stalls.suspectTicks[id] = 0
			if !isComputing(report) || report.StalledDuration >= computingTimeout {
				stalls.suspectTicks[id] = previousTicks[id] + 1
			}
		}
		if suspectDuration+time.Duration(stalls.suspectTicks[id])*state.Tick >= timeout {
			stalledIDs = append(stalledIDs, id)
		}
	}
	if len(stalledIDs) == 0 || len(stalls.suspectTicks) > max(len(ownerIDs)/workersPerStall, 1) {
		return
	}
	stalls.recentCount, stalls.markedAt = stalls.recentCount+1, now
	poll.Failed = append(poll.Failed, stalledIDs...)
	for _, id := range stalledIDs {
		placer.avoidedUntil[id] = now + avoidanceDuration
	}
}
