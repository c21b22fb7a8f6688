package simulation_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// runPowerLossAtAcknowledgment tests that an acknowledged span is durable on the peer. All collectors commit
// continuously, so replicated records arrive during the fdatasync of other streams. At the instant of one
// acknowledgment, every machine loses power and the acknowledging collector also loses its disk.
func runPowerLossAtAcknowledgment(cluster *cluster) {
	for len(cluster.listMachines(state.RoleCollector)) < 3 {
		cluster.addMachine(state.RoleCollector)
	}
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
	for range 5 {
		cluster.sleep(15 * time.Second)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		remainingCount := 10 + cluster.Random.IntN(20)
		for _, target := range cluster.listMachines(state.RoleCollector) {
			cluster.startActivity(0, func() {
				for remainingCount > 0 {
					cluster.sleep(cluster.DrawDuration(2 * time.Millisecond))
					span := testSpan{endTime: cluster.Now(), isError: true}
					binary.BigEndian.PutUint64(span.traceID[8:], cluster.Random.Uint64())
					if !cluster.exportSpans(target, []testSpan{span}) {
						cluster.sleep(100 * time.Millisecond)
						continue
					}
					if remainingCount--; remainingCount == 0 {
						cutAllPower(cluster, nil, nil)
						target.disk.Restore(nil)
					}
				}
			})
		}
		for cluster.runningCount > 0 {
			cluster.sleep(time.Second)
		}
	}
	cluster.checkPromises()
}

func TestAcknowledgedSpanSurvivesPowerLossAndLostDisk(t *testing.T) {
	t.Parallel()
	runSeeds(t, runPowerLossAtAcknowledgment)
}
