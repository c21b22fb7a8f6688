package cut

import (
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// maxInterruptionCount bounds Coordinator.Interruptions.
const maxInterruptionCount = 64

// recordInterruptions adds what the poll has shown to record.Interruptions. previousTime is the previous ClusterTime.
func recordInterruptions(record *state.Coordinator, snapshot *state.Snapshot, poll *pollResult, previousTime int64) {
	now, previousEntries := record.ClusterTime, record.Interruptions
	outage := findOutage(record, snapshot, poll, previousTime)
	record.Interruptions = nil
	if outage.IsOngoing || !outage.IsBrief() && !record.IsNew {
		record.Interruptions.Add(outage)
	}
	record.IsNew = record.IsNew && !hasAcceptingCollector(poll)
	for _, entry := range previousEntries {
		if entry.IsOngoing {
			continue // outage replaces it.
		}
		// No retry succeeds during an outage. Stopping the refusing collectors, for example to enlarge their
		// disks, must not close the refused windows.
		if outage.IsOngoing && !entry.IsOutage() && entry.End+state.MaxRetryDelaySeconds >= outage.Start {
			entry.End = now
		}
		entry.Start, entry.End = min(entry.Start, now), min(entry.End, now) // The clock may have stepped back.
		record.Interruptions.Add(entry)
	}
	for id, report := range poll.reports {
		for _, refusal := range report.Refusals {
			end := now - state.ToSeconds(refusal.Age)
			record.Interruptions.Add(state.Interruption{
				Cause: refusal.Cause, Collectors: []string{id}, Start: min(refusal.Window, end), End: end,
			})
		}
	}
}

// findOutage returns the latest period in which no collector is known to have accepted spans. Without a fault, that
// is at most the time since the previous tick, and so brief. A longer time without ticks is an outage too, unless
// a collector has been ready for requests throughout, as it does while only the metadata store is down.
func findOutage(
	record *state.Coordinator, snapshot *state.Snapshot, poll *pollResult, previousTime int64,
) state.Interruption {
	now := record.ClusterTime
	outage := state.Interruption{Cause: state.CauseNoCollector, Start: previousTime}
	switch ongoing := record.FindOngoingOutage(); {
	case ongoing != nil:
		outage = *ongoing
	case record.Refusal != "":
		outage.Cause = state.CauseWorkersFull
	case now-previousTime > state.SettleDelaySeconds || record.AwaitsClocks:
		outage.Cause = state.CauseDowntime
	}
	outage.Start, outage.End = min(outage.Start, now), now
	outage.IsOngoing = !hasAcceptingCollector(poll) && slices.ContainsFunc(snapshot.Nodes, func(node *state.Node) bool {
		return node.HasRole(state.RoleCollector) && !snapshot.IsDraining(node.ID)
	})
	wasReported := max(outage.Start, outage.ReportedUntil) >= previousTime
	if outage.IsOngoing && wasReported && hasAnsweringCollector(snapshot, poll) {
		outage.ReportedUntil = now
	}
	if !outage.IsOngoing {
		for _, report := range poll.reports {
			outage.End = min(outage.End, now-state.ToSeconds(report.ActiveDuration))
		}
	}
	return outage
}

func hasAcceptingCollector(poll *pollResult) bool {
	for _, report := range poll.lastReports {
		if report.Accepting {
			return true
		}
	}
	return false
}

// pruneInterruptions removes the closed entries, except the outages that merge has yet to store with their windows.
// It runs after updateFloor, whose delayed crossings outlast the entries.
func pruneInterruptions(record *state.Coordinator, snapshot *state.Snapshot) {
	record.Interruptions = slices.DeleteFunc(record.Interruptions, func(entry state.Interruption) bool {
		if entry.Cause == state.CauseMissing && entry.End == record.ClusterTime {
			return false // After a backward clock step, the merged time is ahead of an entry that is still extended.
		}
		isOpen := entry.IsOpen(snapshot.FindProgress(state.KindMerge).CoveredTime)
		return !isOpen && (!entry.IsOutage() || entry.IsBrief() || entry.End < snapshot.FindSealedBoundary())
	})
	record.Interruptions.LimitCount(maxInterruptionCount)
}
