package simulation_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/meta"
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

// The cursor changes between the new owner's replay and its first commit, as after a last commit of the former owner.
func TestConflictDuringTakeoverCausesNoSecondLoad(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.separateRoles()
		var logs strings.Builder
		cluster.logOutput = &logs
		workers := cluster.listMachines(state.RoleWorker)
		for _, worker := range workers {
			cluster.restartNode(worker)
		}
		cluster.startPinnedClient(cluster.machines[0], 2*time.Minute, time.Second, 0)
		cluster.sleep(time.Minute)
		ownerID := cluster.readSnapshot().Coordinator.Assignments[0]
		for _, worker := range workers {
			worker.slowStep = state.KindDecide
		}
		logs.Reset()
		owner := workers[slices.IndexFunc(workers, func(worker *machine) bool { return worker.id == ownerID })]
		owner.killNode()
		countLoads := func() int { return strings.Count(logs.String(), "loaded a partition") }
		cluster.measureTimeUntil(time.Minute, func(*state.Coordinator) bool { return countLoads() > 0 })
		cursor := cluster.readSnapshot().Cursors.Decide[0]
		_, err := cluster.meta.Commit(nil, []meta.Write{{Key: state.KindDecide.FormatName(0).Key(), Value: state.Encode(cursor)}})
		for _, worker := range workers {
			worker.slowStep = ""
		}
		cluster.sleep(20 * time.Second)
		if cut := cluster.readSnapshot().Cursors.Decide[0].Cut; err != nil || countLoads() != 1 || cut <= cursor.Cut {
			t.Errorf("%d loads have led from cut %d to %d (error: %v), expected one load and a later cut", countLoads(), cursor.Cut, cut, err)
		}
		cluster.startNode(owner)
		cluster.checkPromises()
	}, setShortTimeouts)
}
