package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// assignTwoHosts restarts the machines on two hosts, of which the first has two workers and a collector.
func (cluster *cluster) assignTwoHosts() (first, second []*machine) {
	cluster.addMachine(state.RoleCollector)
	workers := cluster.listMachines(state.RoleWorker)
	for _, target := range cluster.machines {
		if target == cluster.machines[0] || target == workers[0] || target == workers[1] {
			target.host, first = "first", append(first, target)
		} else {
			target.host, second = "second", append(second, target)
		}
		target.killNode()
		cluster.startNode(target)
	}
	return first, second
}

// checkCopiesAreSeparate fails if one host has both copies of a stream or object.
func (cluster *cluster) checkCopiesAreSeparate() error {
	snapshot := cluster.readSnapshot()
	sharesHost := func(left, right string) bool { return snapshot.FindNode(left).Host == snapshot.FindNode(right).Host }
	for _, stream := range snapshot.Streams {
		if !stream.IsClosed() && sharesHost(stream.Owner.ID, stream.Peer.ID) {
			return fmt.Errorf("stream %d is on %s and %s, expected two hosts", stream.ID, stream.Owner.ID, stream.Peer.ID)
		}
	}
	for _, object := range snapshot.Objects {
		if sharesHost(object.Holders[0], object.Holders[1]) {
			return fmt.Errorf("object %s is on %v, expected two hosts", object.Name, object.Holders)
		}
	}
	return nil
}

func TestCopiesLeaveSharedHostBeforeStatusIsRedundant(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/33, 1), func(cluster *cluster) {
		first, second := cluster.assignTwoHosts()
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sleep(3 * time.Minute) // The reviews of peers become rare.
		cluster.startTraffic(3 * time.Minute)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		for _, target := range second {
			cluster.startActivity(0, func() { restartGracefully(cluster, target, func() { cluster.sleep(70 * time.Second) }) })
		}
		cluster.sleep(time.Minute)
		cluster.failures = append(cluster.failures, cluster.checkProblem("host first has both copies")())
		cluster.waitUntil(time.Minute+maxStreamReduceDelay, cluster.checkRedundant)
		cluster.failures = append(cluster.failures, cluster.checkCopiesAreSeparate())
		for _, target := range first {
			target.killNode()
			target.disk.Restore(nil)
			cluster.startNode(target)
		}
		cluster.checkPromises()
	})
}

// maxStreamReduceDelay is the time for which a finalized stream may stay on its replicas.
const maxStreamReduceDelay = 90 * time.Second

func TestWorkersOnOneOfSeveralHostsAreNotRedundant(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		for _, worker := range cluster.listMachines(state.RoleWorker) {
			cluster.restartNode(worker, func() { worker.host = "shared" })
		}
		cluster.sleep(time.Minute)
		cluster.expectNotRedundant()
		for _, target := range cluster.machines {
			cluster.restartNode(target, func() { target.host = "shared" })
		}
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	})
}
