package roles

import (
	"errors"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// departureDelay is how long a collector is unreachable before the coordinator removes it. A crashed instance of an
// autoscaled group never returns, and its record would be polled, and keep the cluster from being redundant, for good.
const departureDelay = time.Hour

const registrationCheckInterval = 10 * time.Second

// ErrDeregistered is the cause of Node.RequestRestart.
var ErrDeregistered = errors.New("this collector was removed while it was unreachable, and joins again")

// departureTracker removes the collectors that have ended without deregisterCollector.
type departureTracker struct {
	worker *worker
	// unreachableSince holds uptimes. Every worker tracks them, because it may become the coordinator.
	unreachableSince map[state.Process]time.Duration
}

// removeDepartedCollector removes at most one collector.
func (tracker *departureTracker) removeDepartedCollector(snapshot *state.Snapshot) error {
	environment, previous := tracker.worker.node.environment, tracker.unreachableSince
	now := environment.Scheduler.Uptime()
	tracker.unreachableSince = map[state.Process]time.Duration{}
	var departed []state.Process
	for _, id := range snapshot.Coordinator.Unreachable {
		if node := snapshot.FindNode(id); node != nil && node.IsOnlyCollector() {
			since, isTracked := previous[node.Process]
			if !isTracked {
				since = now
			}
			if tracker.unreachableSince[node.Process] = since; now-since >= departureDelay {
				departed = append(departed, node.Process)
			}
		}
	}
	// A salvage needs every collector's replicas, and a former worker may have copies.
	heldCounts := tracker.worker.objects.CountHeldObjects()
	if len(departed) == 0 || tracker.worker.findCoordinatorSnapshot() == nil || snapshot.MayAdoptObjects() || heldCounts == nil {
		return nil
	}
	for _, process := range departed {
		_, mayHoldObjects := heldCounts[process.ID]
		plan := planDeregistration(snapshot, process)
		if mayHoldObjects || len(plan.Streams) > 0 || plan.Remaining == nil {
			continue
		}
		err := plan.deleteRecord(environment.Meta, process)
		if err == nil {
			environment.Logger.Warn("removed a collector that stayed unreachable", "node", process.ID, "duration", departureDelay)
		} else if errors.Is(err, meta.ErrConflict) {
			return nil
		}
		return err
	}
	return nil
}

// checkRegistration calls RequestRestart if the coordinator has removed this collector, which was only cut off.
// A node that an operator has removed with its disk stays out of the cluster.
func (node *Node) checkRegistration() error {
	environment, previousRevision := node.environment, node.checkedRevision
	node.checkedRevision = environment.View.Get().Revision
	if node.checkedRevision != previousRevision || node.isStopping.Load() || node.RequestRestart == nil {
		return nil // Only a registered node gets polls.
	}
	// Other loops report an unreadable metadata store.
	if recordCount, err := environment.Meta.CountKeys(environment.Self.Guard().Record.Range()); err == nil && recordCount == 0 {
		if removed, err := state.ReadRemovedNode(environment.Meta, environment.Self.ID); err == nil && removed.Revision < environment.Self.Incarnation {
			node.RequestRestart(ErrDeregistered)
		}
	}
	return nil
}
