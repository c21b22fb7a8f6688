package simulation_test

import (
	"math"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

func newTooManyRequestsError() error {
	return etcdstore.ClassifyError(status.Error(codes.Unknown, "etcdserver: too many requests"))
}

// expectDeregistration stops target, and expects that it leaves neither its record nor an open stream.
func expectDeregistration(t *testing.T, cluster *cluster, target *machine, downtime time.Duration) {
	restartGracefully(cluster, target, func() {
		snapshot := cluster.readSnapshot()
		if snapshot.FindNode(target.id) != nil {
			t.Errorf("%s is registered after its stop", target.id)
		}
		for _, stream := range snapshot.Streams {
			if isUnfinalizedOn(stream, target.id) {
				t.Errorf("stream %d is open after the stop of %s", stream.ID, target.id)
			}
		}
		cluster.sleep(downtime)
	})
}

func TestMassStopDeregistersEveryCollectorAtLimitedCommitRate(t *testing.T) {
	runLoadedCluster(t, clusterSize{collectorCount: 24, workerCount: 6, spanRate: 24}, func(run *loadedCluster) {
		const remainingCount, commitsPerSecond, duration = 6, 10, time.Minute
		run.sleep(warmUpDuration)
		commitCounts, refusalCount := map[time.Duration]int{}, 0
		for _, target := range run.collectors[remainingCount:] {
			target.checkCommit = func(*simulation.Process) error {
				second := run.driver.Uptime().Truncate(time.Second)
				if commitCounts[second]++; commitCounts[second] <= commitsPerSecond {
					return nil
				}
				refusalCount++
				return newTooManyRequestsError()
			}
			run.startActivity(0, func() { expectDeregistration(t, run.cluster, target, duration) })
		}
		run.sleep(duration)
		for _, target := range run.collectors {
			target.checkCommit = nil
		}
		if run.sleep(2 * duration); refusalCount == 0 {
			t.Errorf("no commit has exceeded commitsPerSecond=%d", commitsPerSecond)
		}
	})
}

func TestStoppedCollectorDeregistersAfterTimeoutsOfProgressingStore(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		stopped := cluster.machines[0]
		stopped.checkCommit = func(process *simulation.Process) error {
			platform.Sleep(process, 3*time.Second)
			return etcdstore.ClassifyError(status.Error(codes.DeadlineExceeded, "context deadline exceeded"))
		}
		cluster.startActivity(20*time.Second, func() { stopped.checkCommit = nil })
		expectDeregistration(t, cluster, stopped, 0)
	})
}

func TestStoppedCollectorDeregistersAfterLongOverloadOfOneStep(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		stopped := cluster.machines[0]
		stopped.checkCommit = func(*simulation.Process) error { return newTooManyRequestsError() }
		for _, target := range cluster.machines { // The other replicas close its streams too.
			target.streamConflictCount, target.streamCommitError = math.MaxInt, newTooManyRequestsError()
			cluster.startActivity(50*time.Second, func() { target.streamConflictCount, target.checkCommit = 0, nil })
		}
		expectDeregistration(t, cluster, stopped, 0)
	})
}
