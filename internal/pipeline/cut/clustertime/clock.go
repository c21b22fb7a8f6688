package clustertime

import (
	"cmp"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// minStepSeconds is the smallest jump of the clocks that needs the clients' confirmation.
	minStepSeconds = state.MinStepSeconds
	// downtimeVoteSeconds is well below the hold, so confirming downtime delays no result.
	downtimeVoteSeconds = 5
	// The vote on any other step lasts for the lateness, within these bounds.
	minVoteSeconds, maxVoteSeconds = 60, 600
)

func countElapsedSeconds(previous *state.Coordinator, poll *polling.Result) int64 {
	return state.ToSeconds(poll.EndUptime) - state.ToSeconds(previous.Latest.Uptime)
}

// mayFollowDowntime reports whether the coordinator uptime may have lost time that the cluster time still lacks.
func mayFollowDowntime(previous *state.Coordinator, poll *polling.Result) bool {
	return previous.Revision != 0 && (poll.StartsTerm || previous.AwaitsClocks)
}

// ComputeClockTime returns the latest wall-clock time that a majority of the nodes has reached.
// Where that depends on nodes that did not answer, it follows the coordinator uptime, so wrong
// clocks do not become a majority because other nodes are down.
func ComputeClockTime(snapshot *state.Snapshot, poll *polling.Result) int64 {
	previous, clockTime := &snapshot.Coordinator, poll.WallTime
	if previous.ClusterTime != 0 {
		clockTime = previous.FindClockTime() + countElapsedSeconds(previous, poll)
	}
	// The first nodes that start propose the time, so that clients can confirm it before most nodes run.
	if mayFollowDowntime(previous, poll) && len(poll.Reports) > 0 {
		earliestTime := int64(math.MaxInt64)
		for _, report := range poll.Reports {
			earliestTime = min(earliestTime, report.WallTime)
		}
		clockTime = previous.FindConfirmedTime() + previous.MajorityStepSeconds + countElapsedSeconds(previous, poll)
		if earliestTime-clockTime >= minStepSeconds {
			clockTime = earliestTime
		}
	}
	minTime, maxTime := findClockRange(snapshot, poll)
	return max(minTime, min(clockTime, maxTime))
}

func sortWallTimes(poll *polling.Result) (wallTimes []int64) {
	for _, report := range poll.Reports {
		wallTimes = append(wallTimes, report.WallTime)
	}
	slices.Sort(wallTimes)
	return wallTimes
}

// computeMedianLag returns the value of Coordinator.MedianLagSeconds. It omits the clocks that are a step ahead of
// the proposed time. Of two medians it takes the later, because a change must not take effect early.
func computeMedianLag(record *state.Coordinator, poll *polling.Result) int64 {
	isAhead := func(wallTime int64) bool { return wallTime > record.FindClockTime()+minStepSeconds }
	wallTimes := slices.DeleteFunc(sortWallTimes(poll), isAhead)
	if !record.AwaitsClocks || len(wallTimes) == 0 {
		return 0
	}
	return max(wallTimes[len(wallTimes)/2]-record.ClusterTime, 0)
}

// findClockRange bounds the latest wall-clock time that a majority of the nodes has reached, whatever the clocks
// of the nodes that did not answer show.
func findClockRange(snapshot *state.Snapshot, poll *polling.Result) (minTime, maxTime int64) {
	wallTimes := sortWallTimes(poll)
	nodeCount := len(snapshot.Nodes) - poll.AbsentCount
	majority := nodeCount/2 + 1
	maxTime = math.MaxInt64
	if index := nodeCount - majority; index >= 0 && index < len(wallTimes) {
		maxTime = wallTimes[index]
	}
	if index := len(wallTimes) - majority; index >= 0 {
		minTime = wallTimes[index]
	}
	return minTime, maxTime
}

// hasClockMajority reports whether most nodes have answered with a time near clockTime.
func hasClockMajority(snapshot *state.Snapshot, poll *polling.Result, clockTime int64) bool {
	agreeingCount := 0
	for _, report := range poll.Reports {
		if max(report.WallTime-clockTime, clockTime-report.WallTime) < minStepSeconds {
			agreeingCount++
		}
	}
	return 2*agreeingCount > len(snapshot.Nodes)-poll.AbsentCount
}

// updateClusterTime sets the record's ClusterTime and ClockStep from the time of the nodes' clocks.
func updateClusterTime(
	record, previous *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result, clockTime int64,
) {
	peakTime := max(previous.PeakTime, previous.ClusterTime)
	step := findClockStep(previous, poll, clockTime)
	updateRequestDelays(record, snapshot, poll, step)
	if step != nil && countVotes(step, snapshot.Settings, poll) {
		raiseFloorLag(record, snapshot.Settings, step)
		step = nil
	}
	record.ClusterTime, record.ClockStep, record.PeakTime = clockTime, step, 0
	hasMajority := hasClockMajority(snapshot, poll, clockTime)
	record.AwaitsClocks = mayFollowDowntime(previous, poll) && !hasMajority
	switch {
	case step == nil || !step.MayBeDowntime:
		record.MajorityStepSeconds = 0
	case hasMajority:
		record.MajorityStepSeconds = step.GetSeconds()
	default:
		record.MajorityStepSeconds = min(previous.MajorityStepSeconds, step.GetSeconds())
	}
	isOnlyProposed := record.AwaitsClocks && previous.ClusterTime == previous.FindConfirmedTime()
	if step != nil && (step.IsSuspect() || isOnlyProposed) {
		record.ClusterTime = step.ConfirmedTime
	}
	record.MedianLagSeconds = computeMedianLag(record, poll)
	if peakTime > record.ClusterTime {
		record.PeakTime = peakTime
	}
}

// updateRequestDelays counts the poll's requests while the time is certain, and gives step, unless nil, their median.
func updateRequestDelays(record *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result, step *state.ClockStep) {
	var added state.RequestDelays
	for _, report := range poll.Reports {
		added.Add(report.RequestDelays)
	}
	if step == nil && !mayFollowDowntime(&snapshot.Coordinator, poll) {
		record.RequestDelays.AddTick(added)
	}
	// A collector measures delays from its latest poll, so they are too short after a pause of the coordinator.
	if step == nil && !poll.StartsTerm && countElapsedSeconds(&snapshot.Coordinator, poll) < downtimeVoteSeconds {
		lowerFloorLag(record, snapshot.Settings, added)
	}
	switch {
	case step == nil:
	case record.RequestDelays != state.RequestDelays{}:
		step.ClientDelaySeconds = record.RequestDelays.FindMedianSeconds(snapshot.Settings.Lateness)
	default:
		step.ClientDelaySeconds = estimateClientDelay(snapshot, step)
	}
}

// estimateClientDelay stands in for the median if no delay was counted, as after an upgrade from 0.3.0. The age of the
// newest window is only a lower bound. A client's queue drains and a usual delay lasts, so the estimate rises with the
// age of the step. It ends at the lateness, which the vote on a long downtime allows anyway.
func estimateClientDelay(snapshot *state.Snapshot, step *state.ClockStep) int64 {
	delaySeconds := max(step.ClientDelaySeconds, step.ConfirmedTime-step.Start)
	if window := snapshot.FindLastDecidedWindow(); window != 0 {
		delaySeconds = max(delaySeconds, step.ConfirmedTime-window-snapshot.Settings.WindowSeconds())
	}
	return min(delaySeconds, state.ToSeconds(snapshot.Settings.Lateness))
}

// findClockStep returns the unconfirmed step from the previous tick's confirmed time to clockTime, or nil.
func findClockStep(previous *state.Coordinator, poll *polling.Result, clockTime int64) *state.ClockStep {
	elapsedSeconds := countElapsedSeconds(previous, poll)
	continuesFrom := func(previousTime int64) bool {
		difference := clockTime - previousTime - elapsedSeconds
		return -minStepSeconds < difference && difference < minStepSeconds
	}
	previousTime := previous.FindConfirmedTime()
	if continuesFrom(previousTime) {
		return nil
	}
	mayBeDowntime := mayFollowDowntime(previous, poll) && clockTime > previousTime
	step := state.ClockStep{Start: previousTime, MayBeDowntime: mayBeDowntime}
	if continuesFrom(previous.FindClockTime()) {
		step = *previous.ClockStep
	}
	step.ConfirmedTime, step.ClockTime = previousTime+elapsedSeconds, clockTime
	return &step
}

// countVotes adds the poll's votes to step, and reports whether they confirm it. The nodes' clocks cannot
// decide that, because they share their source. A vote starts with its first request, and repeats if it fails.
func countVotes(step *state.ClockStep, settings state.Settings, poll *polling.Result) (isConfirmed bool) {
	for _, report := range poll.Reports {
		step.VoteSum += report.ClockVoteSum
		if report.ClockVoteSum != 0 {
			step.VoteStart = cmp.Or(step.VoteStart, step.ConfirmedTime)
		}
	}
	voteSeconds := min(max(state.ToSeconds(settings.Lateness), minVoteSeconds), maxVoteSeconds)
	if step.MayBeDowntime {
		// Clients that have delivered their queues may be idle, and then win no vote.
		if step.VoteStart == 0 && step.ConfirmedTime >= step.DisputeTime+voteSeconds {
			step.IsDisputed = false
		}
		voteSeconds = downtimeVoteSeconds
	}
	if step.VoteStart == 0 || step.ConfirmedTime < step.VoteStart+voteSeconds {
		return false
	}
	isConfirmed = step.VoteSum > 0
	step.IsDisputed, step.DisputeTime, step.VoteSum, step.VoteStart = !isConfirmed, step.ConfirmedTime, 0, 0
	return isConfirmed
}
