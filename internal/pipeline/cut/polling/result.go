// Package polling polls the nodes for the coordinator, and finds out which of them are dead.
package polling

import (
	"cmp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// StreamAnswer is the latest report of a stream. Its poll began at the coordinator uptime StartUptime,
// after the cluster time CoveredTime. The zero value means that nothing is known.
type StreamAnswer struct {
	state.StreamReport
	StartUptime time.Duration
	CoveredTime int64
}

// Result is what one tick learned from the nodes.
type Result struct {
	Leader state.Process
	// StartUptime and EndUptime are in coordinator uptime.
	StartUptime, EndUptime time.Duration
	WallTime               int64
	// StartsTerm is true unless this term has committed the previous cut, so uptime may have been lost since.
	StartsTerm bool
	// Reports holds the prompt answers since the previous tick, and LastReports the latest answer of each reachable node.
	Reports, LastReports map[string]*state.Report
	Streams              map[state.StreamID]StreamAnswer
	// SilentTicks counts, by node ID, the consecutive ticks without an answer, which a slow node has too.
	SilentTicks map[string]int
	// Unreachable is the next Coordinator.Unreachable. Failed holds the reachable nodes that cannot do their work.
	Unreachable, Failed []string
	AbsentCount         int
	// ExcludedNode gets no partitions, and with ExcludesStreams no streams.
	ExcludedNode    string
	ExcludesStreams bool

	// hasLateAnswer is true for a stream whose answer is new, but to the poll of an earlier tick.
	hasLateAnswer map[state.StreamID]bool
	// previousStreams is Streams of the term's previous tick.
	previousStreams map[state.StreamID]StreamAnswer
}

// CountAddedSpans returns by how much the SpanCount of a stream has risen since the term's previous tick.
func (poll *Result) CountAddedSpans(id state.StreamID) int64 {
	return poll.Streams[id].SpanCount - poll.previousStreams[id].SpanCount
}

// IsSilent reports whether an open stream has no new answer.
func (poll *Result) IsSilent(stream *state.Stream) bool {
	return !stream.HasFinalPosition() && poll.Streams[stream.ID].StartUptime != poll.StartUptime && !poll.hasLateAnswer[stream.ID]
}

// IsDecideServing is false while the worker of some partition is unreachable, or is loading it.
func (poll *Result) IsDecideServing(snapshot *state.Snapshot) bool {
	return !slices.ContainsFunc(snapshot.Coordinator.Assignments, func(id string) bool {
		return poll.LastReports[id] == nil || poll.LastReports[id].IsLoadingPartition
	})
}

// findMedians returns the lower and the upper median of getValue over the workers that have reported a CPU sample, or 0 and 0.
func findMedians[Value cmp.Ordered](poll *Result, getValue func(*state.Report) Value) (lower, upper Value) {
	var values []Value
	for _, report := range poll.LastReports {
		if report.CPU.ProbeDuration > 0 {
			values = append(values, getValue(report))
		}
	}
	if len(values) == 0 {
		return lower, upper
	}
	slices.Sort(values)
	return values[(len(values)-1)/2], values[len(values)/2]
}

// FindMedianProbeDuration returns the lower median over the workers that have reported one, or 0.
func (poll *Result) FindMedianProbeDuration() time.Duration {
	lower, _ := findMedians(poll, func(report *state.Report) time.Duration { return report.CPU.ProbeDuration })
	return lower
}

// FindMedianLoadPercent returns the upper median over the workers that have reported one, or 0.
func (poll *Result) FindMedianLoadPercent() int {
	_, upper := findMedians(poll, func(report *state.Report) int { return report.CPU.LoadPercent })
	return upper
}

// IsDead reports whether a node is unreachable, or cannot do its work although it answers.
func (poll *Result) IsDead(id string) bool {
	_, isUnreachable := slices.BinarySearch(poll.Unreachable, id)
	return isUnreachable || slices.Contains(poll.Failed, id)
}

// IsExcluded reports whether heartbeats have confirmed so many broken links to a node that it must have no streams.
func (poll *Result) IsExcluded(id string) bool {
	return poll.ExcludesStreams && id == poll.ExcludedNode
}
