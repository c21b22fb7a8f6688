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
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/cut/clustertime"
	"github.com/spanfold/spanfold/internal/pipeline/cut/placement"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// takeoverTimeout is how long the coordinator's record may stay unchanged before another worker writes it.
	takeoverTimeout = 5 * time.Second
	// A coordinator that has not attempted a tick for maxTickGap was paused, which is not uptime.
	maxTickGap = 20 * time.Second
	// resignationDelay is how long a coordinator that was isolated stays out of the election.
	resignationDelay = 3 * takeoverTimeout
)

// Coordinator is one worker's candidate for the coordinator role.
//
// There is no lease. Every tick commits by compare-and-swap on the coordinator's record, so of two
// workers that both act as coordinator, only one commits each cut.
type Coordinator struct {
	environment *state.Environment
	reader      *state.Reader
	// reports holds the latest answer of each node while this worker is the coordinator.
	reports atomic.Pointer[map[string]*state.Report]

	term *term // Nil while another worker is the coordinator.
	// observedRevision of the coordinator's record was first read at observedAt, and last read at confirmedAt.
	observedRevision        meta.Revision
	observedAt, confirmedAt time.Duration
	lastTickTime            time.Duration
	resignedUntil           time.Duration
}

// NewCoordinator returns a candidate that serves MethodGetNodeReports and MethodProbeNodes.
func NewCoordinator(environment *state.Environment) *Coordinator {
	coordinator := &Coordinator{environment: environment, reader: environment.NewReader()}
	transport.HandleJSON(environment.Network, transport.MethodGetNodeReports, func(struct{}) (map[string]*state.Report, error) {
		if reports := coordinator.reports.Load(); reports != nil {
			return *reports, nil
		}
		return nil, errors.New("this worker is not the coordinator")
	})
	placement.ServeProbes(environment)
	return coordinator
}

// RunTick commits the next cut if this worker is the coordinator, or should become it.
// observed is the worker's newest snapshot, read at the uptime observedAt.
func (coordinator *Coordinator) RunTick(observed *state.Snapshot, observedAt time.Duration) error {
	environment := coordinator.environment
	if coordinator.term == nil && !coordinator.shouldTakeOver(observed, observedAt) {
		return nil
	}
	// The time is noted before the stream list is read, so the list holds every stream with an append before it.
	startTime := environment.Scheduler.Uptime()
	if startTime-coordinator.lastTickTime > maxTickGap {
		coordinator.endTerm()
	}
	coordinator.lastTickTime = startTime
	snapshot, err := coordinator.reader.ReadAll()
	if err != nil {
		return err
	}
	isReplaced := snapshot.Coordinator.Leader != environment.Self.Process && snapshot.Coordinator.Revision != coordinator.observedRevision
	if isReplaced || !snapshot.IsCurrent(environment.Self.Process) {
		coordinator.endTerm()
		return nil
	}
	if coordinator.term == nil {
		// The wait for the previous coordinator counts as uptime, unless this process was paused or has an older record.
		observedAt := environment.Scheduler.Uptime()
		if snapshot.Coordinator.Revision == coordinator.observedRevision && observedAt-coordinator.observedAt < maxTickGap {
			observedAt = coordinator.observedAt
		}
		coordinator.term = newTerm(environment, snapshot, observedAt)
		environment.Logger.Info("becoming the coordinator", "previous", snapshot.Coordinator.Leader.ID)
	}
	poll := coordinator.term.pollNodes(snapshot, startTime)
	coordinator.reports.Store(&poll.Reports)
	if coordinator.term.reachability.IsIsolated(snapshot, poll) {
		coordinator.resignedUntil = environment.Scheduler.Uptime() + resignationDelay
		coordinator.term = nil // The reports stay, because status needs them if no other worker takes over.
		return errors.New("resigned as coordinator, because another worker may reach more nodes")
	}
	conditions, writes, err := clustertime.PlanSealedCorrection(environment, &snapshot.Coordinator, clustertime.ComputeClockTime(snapshot, poll))
	if err != nil {
		return err
	}
	failpoint.Reach(failpoint.CutBeforeCommit)
	defer failpoint.Reach(failpoint.CutAfterCommit)
	guard := state.Guard{Record: state.CoordinatorRecord, Revision: snapshot.Coordinator.Revision}
	conditions, writes = append(conditions, guard.Condition()), append(writes, planTick(snapshot, poll)...)
	if _, err = environment.Meta.Commit(conditions, writes); errors.Is(err, meta.ErrConflict) {
		coordinator.endTerm()
		return nil
	}
	return err
}

func (coordinator *Coordinator) endTerm() {
	coordinator.term = nil
	coordinator.reports.Store(nil)
}

func (coordinator *Coordinator) shouldTakeOver(snapshot *state.Snapshot, readAt time.Duration) bool {
	self, record := coordinator.environment.Self.Process, &snapshot.Coordinator
	// After a gap in the reads, the coordinator may have been unable to reach the metadata store too.
	if record.Revision != coordinator.observedRevision || readAt-coordinator.confirmedAt > takeoverTimeout {
		coordinator.observedRevision, coordinator.observedAt = record.Revision, readAt
	}
	coordinator.confirmedAt = readAt
	if readAt < coordinator.resignedUntil {
		return false
	}
	return record.Leader == self || !snapshot.IsCurrent(record.Leader) || readAt-coordinator.observedAt >= takeoverTimeout
}
