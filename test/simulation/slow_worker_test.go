package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// The slow collector's stream moves to the slow worker.
func TestStreamsOfSlowWorkerAreTakenOver(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		const faultDuration = 4 * time.Minute
		cluster.separateRoles()
		workerID, faultTime := cluster.readSnapshot().Coordinator.Assignments[0], cluster.Now().Unix()
		for index, target := range cluster.machines {
			target.isReduceSlow = index == 0 || target.id == workerID
		}
		for _, target := range cluster.listMachines(state.RoleCollector) {
			cluster.startPinnedClient(target, faultDuration, 5*time.Second, 0)
		}
		cluster.sleep(faultDuration)
		if actual, expected := cluster.readSnapshot().FindSealedBoundary(), faultTime+60; actual < expected {
			t.Errorf("the sealed boundary is %d while one worker is slow, expected at least %d", actual, expected)
		}
		for _, target := range cluster.machines {
			target.isReduceSlow = false // The blocked flushes must not count their spans again.
		}
		cluster.checkPromises()
	}, setShortTimeouts)
}

func TestWindowsSealWhileManyCollectorsAreSlow(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		const slowCount = 33
		healthy := cluster.machines[0]
		for range slowCount {
			cluster.addMachine(state.RoleCollector)
		}
		cluster.sleep(10 * time.Second)
		slow, faultTime := cluster.machines[len(cluster.machines)-slowCount:], cluster.Now().Unix()
		for _, target := range slow {
			target.isReduceSlow = true
			cluster.startPinnedClient(target, time.Second, time.Second, 0)
		}
		cluster.startPinnedClient(healthy, 30*time.Second, 5*time.Second, 0)
		cluster.waitUntil(4*time.Minute, func() error {
			if actual := cluster.readSnapshot().FindSealedBoundary(); actual <= faultTime {
				return fmt.Errorf("the sealed boundary is %d, expected one after %d", actual, faultTime)
			}
			return nil
		})
		for _, target := range slow {
			target.isReduceSlow = false
		}
		cluster.checkPromises()
	}, setShortTimeouts)
}
