// Package cut is step 2: the coordinator polls every node at each tick, and commits the next cut.
//
// One cut per flush interval gets a record, and passes through these states:
//
//	held      Decide commits it at once.
//	flushed   Reduce evaluates the rules up to it. Its spans stay in the streams.
//	released  Reduce stores or folds its spans, once the releasing cut is decided.
//	deleted   A later cut is reduced in every stream, or takes its place.
//
// The releasing cut holds every span that was acknowledged within the hold after the released one, because each open
// stream has answered a poll that began after that time. So no span is folded before all errors that can keep it are
// known (promise P2). Likewise a window is closed only by a cut in which each open stream has confirmed a later floor.
//
// A stream is responsive, late or missing; see flushing/late.go. Timeouts decide that, so it changes neither of these two
// arguments. It only lets windows settle with a warning, and lets cuts be released unconfirmed, which folds nothing.
package cut

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/clustertime"
	"github.com/spanfold/spanfold/internal/pipeline/cut/placement"
	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams/usage"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// ElectionInterval is the time between two calls of Coordinator.RunTick.
	ElectionInterval = 200 * time.Millisecond
	// A coordinator that has not attempted a tick for maxTickGap was paused, which is not uptime.
	maxTickGap = 20 * time.Second
)

var errNotCoordinator = errors.New("this worker is not the coordinator")

// Coordinator is one worker's candidate for the coordinator role.
//
// There is no lease. Every tick commits by compare-and-swap on the coordinator's record, so of two
// workers that both act as coordinator, only one commits each cut.
type Coordinator struct {
	environment *state.Environment
	// reports holds the latest answer of each node while this worker is the coordinator.
	reports    atomic.Pointer[map[string]*state.Report]
	teamLedger atomic.Pointer[usage.Ledger]
	cutAge     cutAgeTracker

	election     election
	term         *term // Nil while another worker is the coordinator.
	lastTickTime time.Duration
}

// NewCoordinator returns a candidate that serves the calls for the coordinator, its witnesses and its relays.
func NewCoordinator(environment *state.Environment, heartbeats polling.Heartbeats) *Coordinator {
	coordinator := &Coordinator{environment: environment, election: election{self: &environment.Self, heartbeats: heartbeats}}
	transport.HandleJSON(environment.Network, transport.MethodGetNodeReports, func(struct{}) (map[string]*state.Report, error) {
		if reports := coordinator.reports.Load(); reports != nil {
			return omitStreams(*reports), nil
		}
		return nil, errNotCoordinator
	})
	transport.HandleJSON(environment.Network, transport.MethodGetTeamUsage, coordinator.summarizeTeamUsage)
	placement.ServeProbes(environment)
	polling.ServeRelayedPolls(environment, heartbeats)
	return coordinator
}

// omitStreams returns copies of reports without the streams, which status does not read.
func omitStreams(reports map[string]*state.Report) map[string]*state.Report {
	copies := make(map[string]*state.Report, len(reports))
	for id, report := range reports {
		copies[id] = new(*report)
		copies[id].Streams = nil
	}
	return copies
}

// RunTick waits for the next tick and commits its cut, if this worker is the coordinator or should become it.
// observed is the worker's newest snapshot, read at the uptime observedAt.
func (coordinator *Coordinator) RunTick(observed *state.Snapshot, observedAt time.Duration) error {
	environment, election := coordinator.environment, &coordinator.election
	coordinator.cutAge.observeCut(observed.Coordinator.Latest.Cut, environment.Scheduler.Uptime())
	if coordinator.term == nil {
		if !election.shouldTakeOver(observed, observedAt, environment.Scheduler.Uptime()) {
			return nil
		}
		if isClaimed, err := election.claimRole(environment, observed); !isClaimed {
			return err
		}
	}
	platform.Sleep(environment.Scheduler, coordinator.lastTickTime+state.Tick-environment.Scheduler.Uptime())
	// The time is noted before the stream list is read, so the list holds every stream with an append before it.
	startTime := environment.Scheduler.Uptime()
	if startTime-coordinator.lastTickTime > maxTickGap {
		coordinator.endTerm()
	}
	coordinator.lastTickTime = startTime
	snapshot, err := environment.ReadCurrentSnapshot()
	if err != nil {
		return err
	}
	isReplaced := snapshot.Coordinator.Leader != environment.Self.Process && snapshot.Coordinator.Revision != election.observedRevision
	if isReplaced || !snapshot.IsCurrent(environment.Self.Process) {
		coordinator.endTerm()
		return nil
	}
	if coordinator.term == nil {
		// The wait for the previous coordinator counts as uptime, unless this process was paused or has an older record.
		observedAt := environment.Scheduler.Uptime()
		if snapshot.Coordinator.Revision == election.observedRevision && observedAt-election.observedAt < maxTickGap {
			observedAt = election.observedAt
		}
		coordinator.term = newTerm(environment, election.heartbeats, snapshot, observedAt)
		environment.Logger.Info("becoming the coordinator", "previous", snapshot.Coordinator.Leader.ID)
	}
	poll := coordinator.term.pollNodes(snapshot, startTime)
	coordinator.term.observeTeamUsage(environment, snapshot, poll)
	coordinator.teamLedger.Store(coordinator.term.quotas.Ledger)
	coordinator.reports.Store(&poll.LastReports)
	if coordinator.term.reachability.IsIsolated(snapshot, poll) {
		election.resignRole(environment, snapshot)
		coordinator.term = nil // The reports stay, because status needs them if no other worker takes over.
		return errors.New("resigned as coordinator, because another worker may reach more nodes")
	}
	next, err := coordinator.commitTick(snapshot, poll)
	if errors.Is(err, meta.ErrConflict) {
		coordinator.endTerm()
		return nil
	}
	if err != nil || !hasUrgentChange(&snapshot.Coordinator, next) {
		return err
	}
	startTime = environment.Scheduler.Uptime()
	if snapshot, err = environment.ReadCurrentSnapshot(); err == nil && snapshot.Coordinator.Leader == environment.Self.Process {
		coordinator.term.sendPolls(snapshot, startTime)
	}
	return err
}

func (coordinator *Coordinator) commitTick(snapshot *state.Snapshot, poll *polling.Result) (*state.Coordinator, error) {
	environment := coordinator.environment
	conditions, writes, err := clustertime.PlanSealedCorrection(environment, &snapshot.Coordinator, clustertime.ComputeClockTime(snapshot, poll))
	if err != nil {
		return nil, err
	}
	failpoint.Reach(failpoint.CutBeforeCommit)
	defer failpoint.Reach(failpoint.CutAfterCommit)
	guard := state.Guard{Record: state.CoordinatorRecord, Revision: snapshot.Coordinator.Revision}
	next, tickWrites := planTick(snapshot, poll, coordinator.term.placer)
	writes = append(append(writes, tickWrites...), next.BuildWrites()...)
	if _, err = environment.Meta.Commit(append(conditions, guard.Condition()), writes); err != nil {
		return nil, err
	}
	logChanges(environment.Logger, &snapshot.Coordinator, next, poll)
	return next, nil
}

func (coordinator *Coordinator) endTerm() {
	coordinator.term = nil
	coordinator.reports.Store(nil)
	coordinator.teamLedger.Store(nil)
}
