package simulation_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// A lookup needs the partition's summary, and a stopping worker exits before another one has loaded that. See journal/promises.md.
func TestLookupsSucceedWhileWorkersRestart(t *testing.T) {
	var violation error
	runScenario(t, func(cluster *cluster) {
		for !cluster.exportSpans(cluster.machines[0], []testSpan{{traceID: wholeTraceID, endTime: cluster.Now(), isError: true}}) {
			cluster.sleep(time.Second)
		}
		cluster.sleep(time.Minute)
		lookUpTrace := func() error {
			_, err := cluster.getQueryService().GetTrace(t.Context(), wholeTraceID.String())
			return err
		}
		for _, worker := range cluster.listMachines(state.RoleWorker) {
			if worker == cluster.queryMachine {
				continue
			}
			cluster.failures = append(cluster.failures, lookUpTrace())
			restartGracefully(cluster, worker, func() { violation = cmp.Or(violation, lookUpTrace()) })
			cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
			cluster.sleep(10 * time.Second)
		}
	})
	knownbug.ExpectFailure(t, violation)
}
