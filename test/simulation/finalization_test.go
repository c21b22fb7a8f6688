package simulation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func (cluster *cluster) waitForStream(description string, matches func(*state.Stream) bool) {
	cluster.waitUntil(recoveryTimeout, func() error {
		if !slices.ContainsFunc(cluster.readSnapshot().Streams, matches) {
			return errors.New("no stream is " + description)
		}
		return nil
	})
}

// runFinalization kills a collector for good. It then passes the other replica of its stream to affectSurvivor.
func runFinalization(cluster *cluster, affectSurvivor func(*machine, state.StreamID)) {
	cluster.maxCloseBytes = 0
	for _, restarted := range cluster.machines {
		restarted.roles = restarted.roles[:1]
		restarted.killNode()
		cluster.startNode(restarted)
	}
	cluster.addMachine(state.RoleCollector)
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
	cluster.sleep(5 * time.Second)
	cluster.startProbe(15 * time.Second)
	cluster.sleep(15 * time.Second)
	killed := cluster.listMachines(state.RoleCollector)[0]
	killed.killNode()
	var finalized *state.Stream
	cluster.waitForStream("finalized but not closed", func(stream *state.Stream) bool {
		finalized = stream
		return stream.Owner.ID == killed.id && stream.State == state.StreamFinalized
	})
	affectSurvivor(cluster.machines[slices.IndexFunc(cluster.machines, func(candidate *machine) bool { return candidate.id == finalized.Peer.ID })], finalized.ID)
	lastEndTime := cluster.Now().Unix()
	isRunning := func(candidate *machine) bool { return candidate.node != nil }
	if !slices.ContainsFunc(cluster.listMachines(state.RoleCollector), isRunning) {
		cluster.addMachine(state.RoleCollector) // No window closes while no collector accepts spans.
	}
	cluster.waitUntil(recoveryTimeout, func() error {
		if cluster.readSnapshot().FindSealedBoundary() <= lastEndTime {
			return errors.New("the last window is not sealed")
		}
		return nil
	})
	for _, stopped := range cluster.machines {
		if stopped.node == nil {
			cluster.startNode(stopped)
		}
	}
	cluster.checkPromises()
}

func TestFinalizedStreamIsReducedFromOneReplica(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 3, func(cluster *cluster) { runFinalization(cluster, func(*machine, state.StreamID) {}) })
}

func TestShutdownClosesFinalizedStream(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 3, func(cluster *cluster) {
		runFinalization(cluster, func(survivor *machine, id state.StreamID) {
			survivor.process.Go(survivor.node.Stop)
			cluster.waitForStream("closed", func(stream *state.Stream) bool { return stream.ID == id && stream.IsClosed() })
			cluster.sleep(5 * time.Second)
			survivor.killNode()
		})
	})
}

func TestFinalizedStreamIsReadAtItsReplicasNewAddress(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 3, func(cluster *cluster) {
		runFinalization(cluster, func(survivor *machine, id state.StreamID) {
			// A stream that is still open needs the dead collector once the survivor has restarted, and blocks all releases.
			cluster.waitUntil(recoveryTimeout, func() error {
				deadID := cluster.listMachines(state.RoleCollector)[0].id
				if slices.ContainsFunc(cluster.readSnapshot().Streams, func(stream *state.Stream) bool {
					return stream.Owner.ID == survivor.id && stream.Peer.ID == deadID && !stream.HasFinalPosition()
				}) {
					return errors.New("a stream of the survivor is open on the dead collector")
				}
				return nil
			})
			survivor.killNode()
			survivor.address = "moved"
			cluster.startNode(survivor)
			// The timeout is below the 90 s after which the stream would be copied.
			cluster.waitUntil(70*time.Second, func() error {
				if cluster.readSnapshot().FindStream(id) != nil {
					return errors.New("the finalized stream is not reduced")
				}
				return nil
			})
		})
	})
}
