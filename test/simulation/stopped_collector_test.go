package simulation_test

import (
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

func TestClusterIsRedundantWithoutCleanlyStoppedCollector(t *testing.T) {
	runSeedRange(t, max(*seedCount/50, 1), func(cluster *cluster) {
		cluster.addMachine(state.RoleCollector)
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.startTraffic(time.Minute)
		cluster.sleep(30*time.Second + cluster.DrawDuration(time.Second))
		stopped, machines := cluster.machines[0], cluster.machines
		restartGracefully(cluster, stopped, func() {
			cluster.machines = slices.Clone(machines[1:])
			cluster.sleep(10 * time.Second)
			cluster.waitUntil(10*time.Second, cluster.checkRedundant)
			cluster.checkPromises()
			cluster.machines = machines
		})
	})
}

// Reduce, the other replica and the collector's own loop may each commit a stream's record during its close.
func TestStoppedCollectorDeregistersAfterConflicts(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		stopped := cluster.machines[0]
		cluster.startPinnedClient(stopped, 10*time.Second, time.Second, 0)
		cluster.sleep(15 * time.Second)
		for _, stream := range cluster.readSnapshot().Streams {
			if isUnfinalizedOn(stream, stopped.id) {
				stopped.streamConflictCount += 2
			}
		}
		restartGracefully(cluster, stopped, func() {
			if cluster.readSnapshot().FindNode(stopped.id) != nil {
				t.Errorf("%s is registered after its stop", stopped.id)
			}
		})
	})
}

// A metadata member that stops together with the collector fails the call in flight.
func TestStoppedCollectorDeregistersAfterFailedCommit(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		stopped := cluster.machines[0]
		stopped.streamConflictCount, stopped.streamCommitError = 1, io.EOF
		restartGracefully(cluster, stopped, func() {
			if cluster.readSnapshot().FindNode(stopped.id) != nil || stopped.streamConflictCount > 0 {
				t.Errorf("%s is registered after its stop, or no commit has failed: streamConflictCount=%d", stopped.id, stopped.streamConflictCount)
			}
		})
	})
}

func TestStoppedCollectorDeregistersAfterMetadataOverload(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		stopped := cluster.machines[0]
		for _, target := range cluster.machines { // The other replicas close its streams too.
			target.streamConflictCount, target.streamCommitError = math.MaxInt, meta.ErrOverloaded
			cluster.startActivity(20*time.Second, func() { target.streamConflictCount = 0 })
		}
		restartGracefully(cluster, stopped, func() {
			if cluster.readSnapshot().FindNode(stopped.id) != nil || stopped.streamConflictCount > 0 {
				t.Errorf("%s is registered after its stop, or has stopped during the overload", stopped.id)
			}
		})
	})
}

func TestCleanStopOfAllCollectorsIsAnOutage(t *testing.T) {
	runSeedRange(t, 1, func(cluster *cluster) {
		for _, worker := range cluster.listMachines(state.RoleWorker) {
			cluster.restartNode(worker, func() { worker.roles = worker.roles[:1] })
		}
		cluster.addMachine(state.RoleCollector)
		cluster.sleep(20 * time.Second)
		for _, target := range cluster.listMachines(state.RoleCollector) {
			cluster.startActivity(0, func() { restartGracefully(cluster, target, func() { cluster.sleep(time.Hour) }) })
		}
		if cluster.sleep(30 * time.Second); cluster.readSnapshot().Coordinator.FindOngoingOutage() == nil {
			t.Error("no outage is ongoing, expected one that keeps the clients' retries admissible")
		}
	})
}

func TestUnreachableCollectorLeavesAfterAnHourAndJoinsAgain(t *testing.T) {
	runSeedRange(t, 1, func(cluster *cluster) {
		cluster.retention = state.Retention{TraceRetention: 3 * time.Hour, SpanRetention: 3 * time.Hour, ResultRetention: 3 * time.Hour}
		for _, worker := range cluster.listMachines(state.RoleWorker) {
			cluster.restartNode(worker, func() {})
		}
		cluster.addMachine(state.RoleCollector)
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.startTraffic(time.Minute)
		cluster.sleep(30 * time.Second)
		isolated, machines, restartCount := cluster.machines[0], cluster.machines, 0
		isolated.node.RequestRestart = func(error) { restartCount++ }
		reconnect := isolateGroup(cluster, []*machine{isolated})
		cluster.machines = slices.Clone(machines[1:])
		if cluster.sleep(59 * time.Minute); cluster.readSnapshot().FindNode(isolated.id) == nil {
			t.Errorf("%s was removed within 59 minutes, expected an hour", isolated.id)
		}
		cluster.waitUntil(2*time.Minute, cluster.checkRedundant)
		if epochs, err := state.ReadDiskEpochs(cluster.meta, isolated.id); epochs != nil || err != nil || restartCount > 0 {
			t.Errorf("epochs=%v error=%v restartCount=%d, expected none of them", epochs, err, restartCount)
		}
		cluster.machines = machines
		reconnect()
		if cluster.sleep(30 * time.Second); restartCount == 0 {
			t.Errorf("%s has not requested a restart within 30 s of its reconnection", isolated.id)
		}
		cluster.restartNode(isolated, func() {})
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.startTraffic(20 * time.Second)
		cluster.checkPromises()
	})
}
