package state

import "time"

// minVoteTolerance is how far an end time may always trail the clocks and still support a large forward step.
const minVoteTolerance = 10 * time.Minute

// ComputeVoteToleranceSeconds returns how far at most an end time trails the clocks if it supports a forward step.
func ComputeVoteToleranceSeconds(lateness time.Duration) int64 {
	return ToSeconds(max(lateness, minVoteTolerance))
}

// ClockStep is a jump of most nodes' wall clocks, relative to the coordinator uptime, that the clients'
// spans have not confirmed yet. Downtime, a correction and a fault of the clocks all look like that.
type ClockStep struct {
	// Start is the cluster time before the jump.
	Start int64 `json:"start"`
	// ConfirmedTime continues from Start with the coordinator uptime. ClockTime is what most clocks show.
	ConfirmedTime int64 `json:"confirmed_time"`
	ClockTime     int64 `json:"clock_time"`
	// MayBeDowntime is true for a forward jump while no coordinator was running.
	MayBeDowntime bool `json:"may_be_downtime,omitempty"`
	// ClientDelaySeconds is how late most requests arrived before the downtime, or an estimate of that.
	// It is at most the lateness.
	ClientDelaySeconds int64 `json:"client_delay_seconds,omitempty"`
	// IsDisputed is true once a vote has ended against the step. A dispute of downtime lapses without further votes.
	IsDisputed bool `json:"is_disputed,omitempty"`
	// DisputeTime is the ConfirmedTime at which the latest vote ended against the step, or 0.
	DisputeTime int64 `json:"dispute_time,omitempty"`
	// VoteSum adds the votes of the requests since the ConfirmedTime VoteStart, which is 0 before the first vote.
	VoteSum   int64 `json:"vote_sum,omitempty"`
	VoteStart int64 `json:"vote_start,omitempty"`
}

// GetSeconds returns the size of the step, which is negative for a backward one.
func (step *ClockStep) GetSeconds() int64 { return step.ClockTime - step.ConfirmedTime }

// IsSuspect reports whether the clocks are probably wrong. The cluster time then ignores the step.
func (step *ClockStep) IsSuspect() bool { return !step.MayBeDowntime || step.IsDisputed }

// ComputeVote returns 1 if a request whose newest span ends at endTime supports the step, -1 if it
// contradicts the step, and 0 if it is so old that it fits both times. An end time far from both contradicts a forward
// step, which would close its window: after downtime, the correct time lies between the confirmed one and a wrong one.
func (step *ClockStep) ComputeVote(endTime int64, lateness time.Duration) int64 {
	isForward := step.GetSeconds() > 0
	threshold := step.ClockTime - min(step.GetSeconds()/2, ComputeVoteToleranceSeconds(lateness))
	if step.MayBeDowntime { // A span that keeps half of the usual margin to the floor is no reason to wait.
		threshold = min(threshold, step.ClockTime-(ToSeconds(lateness)+step.ClientDelaySeconds)/2)
	}
	switch {
	case isForward && endTime <= min(step.Start, threshold):
		return 0
	case isForward == (endTime > threshold):
		return 1
	default:
		return -1
	}
}

// HasDisputedDowntime reports whether the requests contradict a step that may be downtime. Wrong clocks cause that, but so
// do clients that deliver their queues in order. Whatever must not be dated too early therefore uses the clocks' time.
func (coordinator *Coordinator) HasDisputedDowntime() bool {
	return coordinator.ClockStep != nil && coordinator.ClockStep.MayBeDowntime && coordinator.ClockStep.IsDisputed
}

// HasHadDisputedDowntime is HasDisputedDowntime, but includes a dispute that has lapsed.
func (coordinator *Coordinator) HasHadDisputedDowntime() bool {
	step := coordinator.ClockStep
	return step != nil && step.MayBeDowntime && (step.IsDisputed || step.DisputeTime != 0)
}

// FindConfirmedTime returns the time that irreversible decisions use: closing a window, and fixing its rule versions.
func (coordinator *Coordinator) FindConfirmedTime() int64 {
	if coordinator.ClockStep != nil {
		return coordinator.ClockStep.ConfirmedTime
	}
	return coordinator.ClusterTime
}

// FindClockTime returns the latest wall-clock time that most nodes had reached at the latest tick.
func (coordinator *Coordinator) FindClockTime() int64 {
	if coordinator.ClockStep != nil {
		return coordinator.ClockStep.ClockTime
	}
	return coordinator.ClusterTime
}

// FindAdmissionTime returns the later of the times that may be right, so that the spans of both are admitted.
func (view *View) FindAdmissionTime() int64 {
	if view.ClockStep != nil {
		return max(view.ClusterTime, view.ClockStep.ClockTime)
	}
	return view.ClusterTime
}
