package roles

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// maxDeregistrationAttempts allows for the streams that other collectors register with a stopping one, and for the
	// deregistration of its deregistrationPlan.Remaining.
	maxDeregistrationAttempts = 16
	planTimeout               = 3 * time.Second
	// maxStopRetryDelay is below the timeout of a metadata call, so a stop without a quorum waits for no second one.
	maxStopRetryDelay = 2 * time.Second
	maxStopRetryCount = 2
	// overloadRetryTimeout keeps a stop, with its last attempt, within the 120 s that the Helm chart and the systemd unit allow.
	overloadRetryTimeout = 90 * time.Second
	// The delay after an overload is random, below a limit that doubles from initialOverloadBackoff to maxOverloadBackoff.
	initialOverloadBackoff, maxOverloadBackoff = 2 * time.Second, 8 * time.Second
)

// stopRetrier repeats the steps of one stop, which share deadline and isOverloaded.
type stopRetrier struct {
	environment *state.Environment
	// deadline is the uptime after which no backoff begins.
	deadline time.Duration
	// isOverloaded is true after the first meta.ErrOverloaded.
	isOverloaded bool
}

func newStopRetrier(environment *state.Environment) *stopRetrier {
	return &stopRetrier{environment: environment, deadline: environment.Scheduler.Uptime() + overloadRetryTimeout}
}

// runStep repeats step after a prompt failure, as of a metadata member that is stopping too. The next call goes to
// another member. It repeats step with backoff after any failure once the store is overloaded, and after meta.ErrTimeout
// if the polls show that the store has committed other transactions during that attempt.
func (retrier *stopRetrier) runStep(step func() error) error {
	scheduler, view := retrier.environment.Scheduler, &retrier.environment.View
	startTime, backoff := scheduler.Uptime(), initialOverloadBackoff
	for retryCount := 0; ; retryCount++ {
		startRevision := view.Get().Revision
		err := step()
		retrier.isOverloaded = retrier.isOverloaded || errors.Is(err, meta.ErrOverloaded)
		isSlow := errors.Is(err, meta.ErrTimeout) && view.Get().Revision > startRevision
		switch now := scheduler.Uptime(); {
		case err == nil:
			return nil
		case (retrier.isOverloaded || isSlow) && now < retrier.deadline:
			platform.Sleep(scheduler, min(time.Duration(scheduler.GenerateRandom()%uint64(backoff)), retrier.deadline-now))
			backoff = min(2*backoff, maxOverloadBackoff)
		case retryCount >= maxStopRetryCount || now-startTime >= maxStopRetryDelay:
			return err
		}
	}
}

// deregistrationPlan is what a collector needs to know of the other nodes' records to delete its own.
type deregistrationPlan struct {
	// Streams holds the streams that depend on the collector's disk at Revision.
	Streams  []state.StreamID `json:"streams,omitempty"`
	Revision meta.Revision    `json:"revision"`
	// Remaining is another running collector. It is nil if the record must stay.
	Remaining *state.Process `json:"remaining,omitempty"`
}

// planDeregistration keeps the record of a draining node for the operator's "node remove". It also keeps that of the
// last running collector. Without any, no outage would be recorded, and the clients' retries would be rejected.
func planDeregistration(snapshot *state.Snapshot, process state.Process) deregistrationPlan {
	plan := deregistrationPlan{Revision: snapshot.Revision}
	for _, stream := range snapshot.Streams {
		if !stream.IsClosed() && (stream.Owner.ID == process.ID || stream.Peer.ID == process.ID) {
			plan.Streams = append(plan.Streams, stream.ID)
		}
	}
	// All collectors name the same one. If they stop in a random order, it changes only a logarithmic number of times.
	index := slices.IndexFunc(snapshot.Nodes, func(other *state.Node) bool {
		return other.ID != process.ID && other.HasRole(state.RoleCollector) && snapshot.IsPeerCandidate(other)
	})
	if index >= 0 && snapshot.IsCurrent(process) && !snapshot.IsDraining(process.ID) {
		plan.Remaining = &snapshot.Nodes[index].Process
	}
	return plan
}

// deleteRecord needs a plan for process with a Remaining collector.
func (plan deregistrationPlan) deleteRecord(store meta.Store, process state.Process) error {
	conditions := append(process.ListHolderConditions(), plan.Remaining.ListHolderConditions()...)
	_, err := store.Commit(conditions, []meta.Write{{Key: process.Guard().Record.Key()}, {Key: state.FormatDiskEpochsKey(process.ID)}})
	return err
}

// serveDeregistrationPlans answers from the worker's snapshot.
func (node *Node) serveDeregistrationPlans() {
	transport.HandleJSON(node.environment.Network, transport.MethodPlanDeregistration, func(process state.Process) (deregistrationPlan, error) {
		if node.isStopping.Load() {
			return deregistrationPlan{}, errors.New("this worker is stopping")
		}
		snapshot, err := node.environment.ReadCurrentSnapshot()
		if err != nil {
			return deregistrationPlan{}, err
		}
		return planDeregistration(snapshot, process), nil
	})
}

// fetchDeregistrationPlan asks the node's combiner. Without one, which is normal only in a small zone, or if that
// fails, it reads all records.
func (node *Node) fetchDeregistrationPlan() (deregistrationPlan, error) {
	environment, self := node.environment, node.environment.Self.Process
	if combiner := environment.View.Get().FindWorker(environment.View.GetCombiner()); combiner != nil {
		plan, err := transport.CallJSON[deregistrationPlan](environment.Network, combiner.FormatTarget(), transport.MethodPlanDeregistration, planTimeout, self)
		if err == nil {
			return plan, nil
		}
	}
	snapshot, err := environment.NewReader().Read(
		state.KindNode.Range(), state.KindDrain.Range(), state.KindStream.Range(), state.CoordinatorRecord.Range())
	if err != nil {
		return deregistrationPlan{}, err
	}
	return planDeregistration(snapshot, self), nil
}

// deregisterCollector deletes the record of a stopping collector once nothing depends on its disk, so the cluster
// does not wait for its return. It then closes any stream that was registered just before the deletion.
func (node *Node) deregisterCollector() error {
	environment := node.environment
	if node.collector == nil || !environment.Self.IsOnlyCollector() || node.isFormerWorker {
		return nil
	}
	for range maxDeregistrationAttempts {
		plan, err := node.fetchDeregistrationPlan()
		switch {
		case err != nil:
		case len(plan.Streams) > 0:
			err = node.streams.CloseListedStreams(plan.Streams, plan.Revision)
		case plan.Remaining == nil:
			return nil
		default:
			err = plan.deleteRecord(environment.Meta, environment.Self.Process)
		}
		if err != nil && !errors.Is(err, meta.ErrConflict) {
			return err
		}
	}
	return fmt.Errorf("other collectors have stopped, or registered streams with it, during %d attempts", maxDeregistrationAttempts)
}
