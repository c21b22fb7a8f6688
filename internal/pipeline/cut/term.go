package cut

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/flushing"
	"github.com/spanfold/spanfold/internal/pipeline/cut/placement"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams/quota"
)

// term is the memory of one worker while it is the coordinator.
type term struct {
	// startRevision is that of the coordinator's record from which the term continues.
	startRevision meta.Revision
	poller        *polling.Poller
	reachability  *placement.Reachability
	placer        *placement.Placer
	director      *flushing.Director
	quotas        *quota.Allocator
}

// newTerm continues from the snapshot's latest cut, which had ended by the process uptime observedAt.
func newTerm(environment *state.Environment, heartbeats polling.Heartbeats, snapshot *state.Snapshot, observedAt time.Duration) *term {
	record := &snapshot.Coordinator
	return &term{
		startRevision: record.Revision, poller: polling.NewPoller(environment, heartbeats, record, observedAt),
		reachability: placement.NewReachability(environment, heartbeats), placer: placement.NewPlacer(),
		director: flushing.NewDirector(&polling.Result{Unreachable: record.Unreachable}),
		quotas:   quota.NewAllocator(environment.Scheduler.Uptime()),
	}
}

func (term *term) sendPolls(snapshot *state.Snapshot, startTime time.Duration) *polling.Round {
	return term.poller.SendPolls(snapshot, startTime, ruleset.BuildPollView(snapshot), term.addTeamDirectives(snapshot, term.director.BuildPolls(snapshot)))
}

func (term *term) pollNodes(snapshot *state.Snapshot, startTime time.Duration) *polling.Result {
	result := term.poller.CollectAnswers(term.sendPolls(snapshot, startTime))
	result.StartsTerm = snapshot.Coordinator.Revision == term.startRevision
	term.reachability.UpdateExclusion(snapshot, result)
	term.placer.MarkStalledWorkers(snapshot, result)
	term.director.ObservePoll(snapshot, result)
	return result
}

// hasUrgentChange reports whether next gives the nodes work that should not wait for the next tick.
func hasUrgentChange(previous, next *state.Coordinator) bool {
	return next.FlushCut != previous.FlushCut || next.ReleasedCut != previous.ReleasedCut ||
		!slices.Equal(next.Assignments, previous.Assignments) || !slices.Equal(next.Unreachable, previous.Unreachable) ||
		!slices.Equal(next.SlowWorkers, previous.SlowWorkers)
}
