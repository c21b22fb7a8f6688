package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// The headroom must let store finish the acknowledged spans, although their replicas and outputs share the disks.
// See journal/bug-full-disks-stop-lagging-store.md. Larger disks must end the stall.
func TestFullDisksLetLaggingStoreFinish(t *testing.T) {
	var violation error
	runScenario(t, func(cluster *cluster) {
		for _, target := range cluster.machines {
			target.disk.CapacityBytes = smallDiskBytes
		}
		cluster.restartAcross(func() {
			for _, target := range cluster.machines {
				target.roles = []string{state.RoleWorker, state.RoleCollector}
			}
		})
		scenario := newDiskScenario(cluster)
		cluster.setSlowStep(state.KindStore)
		for end := cluster.Elapsed() + 2*time.Minute; cluster.Elapsed() < end; cluster.sleep(100 * time.Millisecond) {
			_ = scenario.sendLargeSpan() // Full disks refuse it.
		}
		cluster.setSlowStep("")
		cluster.sleep(2 * time.Minute)
		violation = scenario.checkStoredSpanCount()
		for _, target := range cluster.machines {
			target.disk.CapacityBytes *= 10
		}
		cluster.waitUntil(recoveryTimeout, scenario.checkStoredSpanCount)
	}, setShortTimeouts)
	knownbug.ExpectFailure(t, violation)
}

func (scenario *diskScenario) checkStoredSpanCount() error {
	var spanCount int64
	for _, block := range scenario.readSnapshot().ListObjects(state.CollectionBlocks) {
		spanCount += block.SpanCount
	}
	if uint64(spanCount) != scenario.spanCount {
		return fmt.Errorf("the blocks have %d spans, expected %d", spanCount, scenario.spanCount)
	}
	return nil
}
