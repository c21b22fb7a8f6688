// Package polling holds what the coordinator's polls have learned from the nodes.
package polling

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// MaxMissedPolls consecutive polls without an answer make a node unreachable.
const MaxMissedPolls = 3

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
	// Reports holds this poll's answers, and LastReports the latest answer of each reachable node.
	Reports, LastReports map[string]*state.Report
	Streams              map[state.StreamID]StreamAnswer
	// The maps count consecutive polls.
	MissedPolls, UnreadyPolls map[string]int
	UnansweredPolls           map[state.StreamID]int
	Unreachable               []string
	AbsentCount               int
	// ExcludedNode gets no partitions, and with ExcludesStreams no streams.
	ExcludedNode    string
	ExcludesStreams bool
}

// IsSilent reports whether an open stream has not answered this poll.
func (poll *Result) IsSilent(stream *state.Stream) bool {
	return !stream.HasFinalPosition() && poll.Streams[stream.ID].StartUptime != poll.StartUptime
}

// IsDecideServing is false while the worker of some partition does not answer, or is loading it.
func (poll *Result) IsDecideServing(snapshot *state.Snapshot) bool {
	return !slices.ContainsFunc(snapshot.Coordinator.Assignments, func(id string) bool {
		return poll.Reports[id] == nil || poll.Reports[id].IsLoadingPartition
	})
}

// IsDead reports whether a node is unreachable, or cannot do its work although it answers.
func (poll *Result) IsDead(id string) bool {
	report := poll.LastReports[id]
	return slices.Contains(poll.Unreachable, id) || report != nil && report.DiskIsFailing
}

// IsExcluded reports whether heartbeats have confirmed so many broken links to a node that it must have no streams.
func (poll *Result) IsExcluded(id string) bool {
	return poll.ExcludesStreams && id == poll.ExcludedNode
}
