package cut

import (
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/flushing"
	"github.com/spanfold/spanfold/internal/pipeline/cut/placement"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	pollTimeout = 1500 * time.Millisecond
	// An unreachable node gets probeTimeout instead, so it does not slow the ticks, except at every fullProbeInterval-th poll.
	probeTimeout      = 200 * time.Millisecond
	fullProbeInterval = 8
	// A node that has missed absentPolls no longer counts toward the majority of clocks.
	absentPolls = 300
)

// term is the memory of one worker while it is the coordinator.
type term struct {
	environment *state.Environment
	// uptimeOffset converts process uptime to coordinator uptime. A term continues from the last
	// committed cut, so coordinator uptime never runs faster than real time.
	uptimeOffset time.Duration
	// startRevision is that of the coordinator's record from which the term continues.
	startRevision meta.Revision
	previous      *polling.Result
	// unlistedAnswer holds for each stream that the previous poll did not list: it had no append yet, and read that floor.
	unlistedAnswer polling.StreamAnswer
	reachability   *placement.Reachability
	director       *flushing.Director
}

// newTerm continues from the snapshot's latest cut, which had ended by the process uptime observedAt.
func newTerm(environment *state.Environment, snapshot *state.Snapshot, observedAt time.Duration) *term {
	record := &snapshot.Coordinator
	missedPolls := map[string]int{record.Leader.ID: polling.MaxMissedPolls - 1}
	for _, id := range record.Unreachable {
		missedPolls[id] = polling.MaxMissedPolls
	}
	previous := &polling.Result{MissedPolls: missedPolls}
	return &term{
		environment: environment, uptimeOffset: record.Latest.Uptime - observedAt, startRevision: record.Revision,
		previous: previous, reachability: placement.NewReachability(environment), director: flushing.NewDirector(previous),
	}
}

func (term *term) pollNodes(snapshot *state.Snapshot, startTime time.Duration) *polling.Result {
	environment := term.environment
	view, polls := ruleset.BuildPollView(snapshot), term.director.BuildPolls(snapshot)
	answers := make([]*state.Report, len(snapshot.Nodes))
	// A failed poll only leaves its answer empty.
	_ = platform.RunParallel(environment.Scheduler, len(answers), len(answers), func(index int) (err error) {
		node := snapshot.Nodes[index]
		poll := polls[index]
		poll.Incarnation, poll.View = node.Incarnation, view
		timeout := pollTimeout
		if missedCount := term.previous.MissedPolls[node.ID]; missedCount >= polling.MaxMissedPolls && missedCount%fullProbeInterval != 0 {
			timeout = probeTimeout
		}
		answers[index], err = transport.CallJSON[*state.Report](environment.Network, node.FormatTarget(), transport.MethodPoll, timeout, poll)
		return err
	})
	result := &polling.Result{
		Leader: environment.Self.Process, WallTime: environment.Scheduler.Now().Unix(),
		StartsTerm:  snapshot.Coordinator.Revision == term.startRevision,
		StartUptime: startTime + term.uptimeOffset, EndUptime: environment.Scheduler.Uptime() + term.uptimeOffset,
		Reports: map[string]*state.Report{}, LastReports: map[string]*state.Report{}, Streams: map[state.StreamID]polling.StreamAnswer{},
	}
	missedPolls, unansweredPolls := map[string]int{}, map[state.StreamID]int{}
	for index, report := range answers {
		id := snapshot.Nodes[index].ID
		if report != nil {
			result.Reports[id], result.LastReports[id] = report, report
			for _, stream := range report.Streams {
				result.Streams[stream.ID] = polling.StreamAnswer{StreamReport: stream, StartUptime: result.StartUptime, CoveredTime: snapshot.Coordinator.ClusterTime}
			}
		} else if missedPolls[id] = term.previous.MissedPolls[id] + 1; missedPolls[id] >= polling.MaxMissedPolls {
			result.Unreachable = append(result.Unreachable, id)
			if missedPolls[id] >= absentPolls {
				result.AbsentCount++
			}
		} else if previous := term.previous.LastReports[id]; previous != nil {
			result.LastReports[id] = previous
		}
	}
	for _, stream := range snapshot.Streams {
		if _, isAnswered := result.Streams[stream.ID]; !isAnswered {
			unansweredPolls[stream.ID] = term.previous.UnansweredPolls[stream.ID] + 1
			answer, wasListed := term.previous.Streams[stream.ID]
			if !wasListed {
				answer = term.unlistedAnswer
			}
			result.Streams[stream.ID] = answer
		}
	}
	result.MissedPolls, result.UnansweredPolls = missedPolls, unansweredPolls
	term.unlistedAnswer = polling.StreamAnswer{StreamReport: state.StreamReport{ConfirmedFloor: snapshot.Coordinator.Floor}, StartUptime: result.StartUptime, CoveredTime: snapshot.Coordinator.ClusterTime}
	result.UnreadyPolls = map[string]int{}
	for id, report := range result.LastReports {
		if view.FindWorker(id) != nil && !report.CanRunTasks {
			result.UnreadyPolls[id] = term.previous.UnreadyPolls[id] + 1
		}
	}
	term.reachability.UpdateExclusion(snapshot, result)
	term.director.ObservePoll(snapshot, result)
	term.previous = result
	return result
}
