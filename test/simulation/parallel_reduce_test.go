package simulation_test

import (
	"fmt"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/state"
)

// With World.WorkerCount, even a flush of a few records runs in rounds, with about one record per chunk.
func runWithReduceWorkers(scenario func(*cluster)) func(*cluster) {
	return func(cluster *cluster) {
		cluster.WorkerCount = 3
		scenario(cluster)
	}
}

func TestParallelReduceKeepsPromisesUnderFaults(t *testing.T) {
	t.Parallel()
	runSeedRange(t, min(*seedCount, 8), runWithReduceWorkers(runOverlappingFaults))
}

func TestParallelReduceStoresSpansOverBudget(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, runWithReduceWorkers(func(cluster *cluster) { runCardinalityOverflow(cluster, false) }))
}

// The first span makes the estimates plan chunks of many bytes and few spans, so the workers must stop early.
func TestParallelReduceRepeatsDiscardedChunks(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, runWithReduceWorkers(func(cluster *cluster) {
		ruleFile := "groups:\n- name: a\n  rules:\n"
		for index := range 100 {
			ruleFile += fmt.Sprintf("  - {record: a%d, expr: '{} | rate() by (span.payload)'}\n", index)
		}
		cluster.startWithRuleFile(ruleFile)
		collector, first := cluster.listMachines(state.RoleCollector)[0], cluster.buildPayloadSpan(0, 3)
		first.payload = cluster.generateRandomBytes(3000)
		cluster.exportSpans(collector, []testSpan{first})
		cluster.sleep(2 * cluster.settings.FlushInterval)
		for recordIndex := range 12 {
			spans := make([]testSpan, 80)
			for index := range spans {
				traceID := pcommon.TraceID{1, byte(recordIndex), byte(index)}
				spans[index] = testSpan{traceID: traceID, endTime: cluster.Now(), isError: index%4 == 0}
			}
			cluster.exportSpans(collector, spans)
		}
		cluster.checkPromises()
	}))
}
