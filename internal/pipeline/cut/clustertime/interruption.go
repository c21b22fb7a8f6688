package clustertime

import (
	"cmp"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// maxInterruptionCount bounds Coordinator.Interruptions.
const maxInterruptionCount = 64

// recordInterruptions adds what the poll has shown to record.Interruptions. previousTime is the previous ClusterTime.
func recordInterruptions(record *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result, previousTime int64) {
	previousTickTime := previousTime + record.TimeLagSeconds
	record.TimeLagSeconds = estimateTimeLag(record, poll)
	now, previousEntries := record.ClusterTime+record.TimeLagSeconds, record.Interruptions
	if previousTickTime-now >= minStepSeconds { // The lag came from wrong clocks.
		previousTickTime = previousTime
	}
	outage := findOutage(record, snapshot, poll, previousTickTime, now)
	pauseStart := previousTime
	if record.FindOngoingOutage() == nil {
		pauseStart = min(pauseStart, outage.Start)
	}
	record.Interruptions, record.SilentSince = nil, 0
	if outage.IsBrief() && !hasAcceptingCollector(poll.Reports) && hasAcceptingCollector(poll.LastReports) {
		record.SilentSince = outage.Start // The next polls show whether an outage has begun.
	} else if outage.IsOngoing || !record.IsNew {
		addOutage(record, outage, poll)
	}
	record.IsNew = record.IsNew && !hasAcceptingCollector(poll.LastReports)
	for _, entry := range previousEntries {
		if entry.IsOngoing {
			continue // outage replaces it.
		}
		if entry.IsOutage() {
			entry.Start, entry.End = min(entry.Start, now), min(entry.End, now) // The clock may have stepped back.
			addOutage(record, entry, poll)
			continue
		}
		// No retry succeeds during an outage. Stopping the refusing collectors, for example to enlarge their
		// disks, must not close the refused windows. The refusal's age only pauses: if each outage reset it, recurring
		// outages would close no window.
		if outage.IsOngoing && entry.End+state.MaxRetryDelaySeconds >= pauseStart {
			entry.End += max(record.ClusterTime-pauseStart, 0)
		}
		entry.Start, entry.End = min(entry.Start, record.ClusterTime), min(entry.End, record.ClusterTime)
		record.Interruptions.Add(entry)
	}
	for id, report := range poll.Reports {
		for _, refusal := range report.Refusals {
			end := record.ClusterTime - state.ToSeconds(refusal.Age)
			record.Interruptions.Add(state.Interruption{
				Cause: refusal.Cause, Collectors: []string{id}, Start: min(refusal.Window, end), End: end,
			})
		}
	}
}

// estimateTimeLag returns the value of Coordinator.TimeLagSeconds. Like ComputeClockTime, it trusts the earliest clock.
func estimateTimeLag(record *state.Coordinator, poll *polling.Result) int64 {
	if record.HasDisputedDowntime() {
		return record.ClockStep.GetSeconds()
	}
	if !record.AwaitsClocks || len(poll.Reports) == 0 || record.ClockStep != nil && record.ClockStep.IsSuspect() {
		return 0
	}
	earliestTime := int64(math.MaxInt64)
	for _, report := range poll.Reports {
		earliestTime = min(earliestTime, report.WallTime)
	}
	return max(max(earliestTime, record.FindConfirmedTime()+record.MajorityStepSeconds)-record.ClusterTime, 0)
}

// findOutage returns the latest period in which no poll has found a collector that accepts spans. Without a fault, that
// is at most the time since the previous tick, and so brief. A longer time without ticks is an outage too, unless
// a collector has been ready for requests throughout, as it is while only the metadata store is down.
func findOutage(
	record *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result, previousTime, now int64,
) state.Interruption {
	outage := state.Interruption{Cause: state.CauseNoCollector, Start: cmp.Or(record.SilentSince, previousTime)}
	switch ongoing := record.FindOngoingOutage(); {
	case ongoing != nil:
		outage = *ongoing
	case record.Refusal != "":
		outage.Cause = state.CauseWorkersFull
	case now-previousTime > state.SettleDelaySeconds || record.AwaitsClocks:
		outage.Cause = state.CauseDowntime
	}
	outage.Start, outage.End = min(outage.Start, now), now
	isInService := func(node *state.Node) bool {
		return node.HasRole(state.RoleCollector) && !snapshot.IsDraining(node.ID)
	}
	outage.IsOngoing = !hasAcceptingCollector(poll.LastReports) && slices.ContainsFunc(snapshot.Nodes, isInService)
	if !outage.IsOngoing {
		for _, report := range poll.Reports {
			outage.End = min(outage.End, now-state.ToSeconds(report.ActiveDuration))
		}
	}
	return outage
}

// addOutage adds the parts of outage in which no collector has reported to be ready, except the brief past ones.
func addOutage(record *state.Coordinator, outage state.Interruption, poll *polling.Result) {
	var readyTimes []state.TimeRange
	for _, report := range poll.Reports {
		readyTimes = append(readyTimes, report.UnpolledReadiness...)
	}
	slices.SortFunc(readyTimes, func(left, right state.TimeRange) int { return cmp.Compare(left.Start, right.Start) })
	addPart := func(part state.Interruption) {
		if part.IsOngoing || !part.IsBrief() {
			record.Interruptions.Add(part)
		}
	}
	for _, ready := range readyTimes {
		if ready.Start < outage.End && outage.Start < ready.End {
			addPart(state.Interruption{Cause: outage.Cause, Start: outage.Start, End: ready.Start})
			outage.Start = min(ready.End, outage.End)
		}
	}
	addPart(outage)
}

func hasAcceptingCollector(reports map[string]*state.Report) bool {
	for _, report := range reports {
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
