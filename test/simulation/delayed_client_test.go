package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

func setMinuteLateness(settings *state.Settings) { settings.Lateness = time.Minute }

func (cluster *cluster) checkDowntimeIsUndisputed() error {
	if coordinator := cluster.readSnapshot().Coordinator; coordinator.HasDisputedDowntime() {
		return fmt.Errorf("the clock step is %+v, expected no dispute", coordinator.ClockStep)
	}
	return nil
}

// runDelayedClient sends spans that are previousDelay late before downtime, and 45 s late after it.
func (cluster *cluster) runDelayedClient(previousDelay time.Duration) (violation error) {
	cluster.startPinnedClient(cluster.machines[0], 10*time.Second, time.Second, -previousDelay)
	cluster.sleep(12 * time.Second)
	cluster.restartAfterDowntime(70*time.Second, 0)
	cluster.startPinnedClient(cluster.machines[0], 40*time.Second, time.Second, -45*time.Second)
	cluster.sleep(40 * time.Second)
	return cluster.checkDowntimeIsUndisputed()
}

func TestClientWithConstantDelayConfirmsDowntime(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.failures = append(cluster.failures, cluster.runDelayedClient(45*time.Second))
		if step := cluster.readSnapshot().Coordinator.ClockStep; step != nil {
			t.Errorf("the clock step is %+v, expected none", step)
		}
		cluster.checkAdmittedSpanCount(50)
	}, setMinuteLateness)
}

// The cluster gets the same input after a shorter downtime, with current clients and clocks that are 45 s ahead.
func TestClientWithNewDelayConfirmsDowntime(t *testing.T) {
	var violation error
	runScenario(t, func(cluster *cluster) { violation = cluster.runDelayedClient(0) }, setMinuteLateness)
	knownbug.ExpectFailure(t, violation)
}

func TestDisputeOfDowntimeLapsesWithoutRequests(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.restartAfterDowntime(10*time.Minute, 0)
		cluster.startPinnedClient(cluster.machines[0], 30*time.Second, time.Second, -9*time.Minute)
		if cluster.sleep(time.Minute); cluster.checkDowntimeIsUndisputed() == nil {
			t.Error("the downtime is undisputed, expected a dispute")
		}
		cluster.sleep(time.Minute)
		cluster.failures = append(cluster.failures, cluster.checkDowntimeIsUndisputed())
		coordinator := cluster.readSnapshot().Coordinator
		cluster.expectCurrentTime("the cluster time", coordinator.ClusterTime, 5*time.Second)
		if maxFloor := cluster.Now().Add(-10 * time.Minute).Unix(); coordinator.Floor > maxFloor {
			t.Errorf("the floor is %d without a confirmation, expected at most %d", coordinator.Floor, maxFloor)
		}
	}, setMinuteLateness)
}
