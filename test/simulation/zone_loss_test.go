package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// The zone leaves about 20 backlogs, and the two remaining workers can take 8.
func TestCollectorsReduceTheBacklogsOfALargeZone(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, func(cluster *cluster) {
		run := startSettlingRunWithCollectors(cluster, maxFaultSettleDelay, 30)
		zone := drawElement(cluster, cluster.machines...).zone
		lost := slices.DeleteFunc(slices.Clone(cluster.machines), func(other *machine) bool {
			return other.zone != zone
		})
		run.sleep(settlingFaultStart + run.DrawDuration(10*time.Second))
		endFault := drawElement(cluster, killGroup, pauseGroup, isolateGroup)(cluster, lost)
		isKept := map[state.StreamID]bool{}
		for end := run.Elapsed() + settlingFaultLength/2; run.Elapsed() < end; run.sleep(time.Second) {
			snapshot := run.readSnapshot()
			run.expectTrue(!snapshot.Coordinator.GetRelease().IsUnconfirmed, "every span is stored raw")
			for _, stream := range snapshot.Streams {
				if stream.State == state.StreamFinalized {
					isKept[stream.ID] = true
				}
				reducer := snapshot.FindNode(snapshot.FindReducer(stream))
				run.expectTrue(reducer.HasRole(state.RoleCollector), "a worker reduces stream %d", stream.ID)
			}
		}
		run.expectTrue(len(isKept) > 0, "no collector has kept a backlog")
		for _, stream := range run.readSnapshot().Streams {
			run.expectTrue(!isKept[stream.ID], "stream %d is not reduced", stream.ID)
		}
		endFault()
		run.finishRun(lost...)
	})
}
