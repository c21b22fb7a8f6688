package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func (cluster *cluster) expectNotRedundant() {
	if cluster.checkRedundant() == nil {
		cluster.failures = append(cluster.failures, errors.New("the cluster is redundant, expected that it is not"))
	}
}

// checkHoldsNothing returns a check that the catalog lists no copy on target.
func (cluster *cluster) checkHoldsNothing(target *machine) func() error {
	return func() error {
		for _, object := range cluster.readSnapshot().Objects {
			if slices.Contains(object.Holders, target.id) {
				return fmt.Errorf("%s still holds %s", target.id, object.Name)
			}
		}
		return nil
	}
}

func TestCopiesOfFormerWorkersAreReportedAndMoved(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		newDiskScenario(cluster).sendLargeSpans(90)
		cluster.addMachine(state.RoleCollector)
		formerWorkers := cluster.listMachines(state.RoleWorker)[1:]
		// The collector has unreduced streams.
		for _, target := range append(formerWorkers, cluster.listMachines(state.RoleCollector)[0]) {
			cluster.restartNode(target, func() { target.roles = []string{state.RoleQuery} })
		}
		cluster.sleep(3 * time.Minute)
		cluster.expectNotRedundant()
		for _, expected := range []string{"runs without the worker role", "objects need 2 nodes", "need a new copy"} {
			cluster.failures = append(cluster.failures, cluster.checkProblem(expected)())
		}
		cluster.addMachine(state.RoleWorker)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		for _, target := range formerWorkers {
			cluster.restartNode(target, func() { target.disk.Restore(nil) })
		}
		cluster.checkPromises()
	})
}

func TestFormerWorkerWithEmptyDiskIsNotRedundant(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		newDiskScenario(cluster).sendLargeSpans(60)
		cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
		workers := cluster.listMachines(state.RoleWorker)
		holderID := cluster.readSnapshot().ListObjects(state.CollectionBlocks)[0].Holders[0]
		for _, worker := range workers {
			worker.disk.FullCount++ // No worker can take the copies.
		}
		for _, worker := range workers {
			if worker.id == holderID {
				cluster.restartNode(worker, func() { worker.roles = []string{state.RoleQuery} }, func() { worker.disk.Restore(nil) })
			}
		}
		cluster.waitUntil(recoveryTimeout, cluster.checkProblem(holderID+": runs without the worker role"))
		cluster.sleep(time.Minute)
		cluster.expectNotRedundant()
		for _, worker := range workers {
			worker.disk.FullCount--
		}
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.checkPromises()
	})
}

func TestReadOnlyDiskIsReportedAndReplaced(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		scenario := newDiskScenario(cluster)
		cluster.addMachine(state.RoleCollector)
		// The collector's disk fails while the cluster is idle.
		for _, role := range []string{state.RoleCollector, state.RoleWorker} {
			target := cluster.listMachines(role)[0]
			target.disk.IsReadOnly = true
			cluster.waitUntil(time.Minute, cluster.checkProblem(target.id+": check that the disk is writable: read-only"))
			cluster.expectNotRedundant()
			scenario.sendLargeSpans(90)
			cluster.waitUntil(recoveryTimeout, cluster.checkHoldsNothing(target))
			cluster.restartNode(target, func() { target.disk.IsReadOnly = false })
			cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		}
		cluster.checkPromises()
	})
}

func TestStatusReportsOldestVerification(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		checkAge := func(minSeconds, maxSeconds int64) {
			status, err := cluster.getQueryService().GetStatus(context.Background())
			if actual := status.ClusterTime - status.CopiesVerifiedAt; actual < minSeconds || actual > maxSeconds {
				err = errors.Join(err, fmt.Errorf("verified %d s ago, expected %d to %d", actual, minSeconds, maxSeconds))
			}
			cluster.failures = append(cluster.failures, err)
		}
		newDiskScenario(cluster).sendLargeSpans(1)
		cluster.sleep(200 * time.Second)
		checkAge(100, 220)
		cluster.restartAllNodes()
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		checkAge(0, 99)
	})
}
