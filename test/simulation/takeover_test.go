package simulation_test

import (
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/state"
)

// The copies are in the first cut that the partition's next worker decides, before it has read their windows.
func TestTakeoverDeduplicatesSpansOfEarlierWindows(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		var spans []testSpan
		for index := range 4 {
			spans = append(spans, testSpan{traceID: pcommon.TraceID{7, byte(index)}, endTime: cluster.Now()})
			cluster.sendUntilFinal(spans[index])
			cluster.sleep(40 * time.Second)
		}
		cluster.sleep(time.Minute)
		for _, target := range cluster.machines {
			if target.id == cluster.readSnapshot().Coordinator.Assignments[0] {
				target.killNode()
				defer cluster.startNode(target)
			}
		}
		for _, span := range spans {
			cluster.startActivity(0, func() { cluster.sendUntilFinal(span) })
		}
		for _, span := range spans {
			if audit := cluster.readFinalWindow(span.endTime).Audit; audit.Unique != 1 || audit.Duplicate == 0 {
				t.Errorf("the audit of the window of %s is %+v, expected one unique span and its duplicates", span.endTime, audit)
			}
		}
	}, func(settings *state.Settings) {
		settings.Window, settings.Lateness, settings.PartitionCount = 10*time.Second, 5*time.Minute, 1
	})
}
