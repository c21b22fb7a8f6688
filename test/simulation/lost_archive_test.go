package simulation_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func runLossOfArchive(cluster *cluster, sendOtherSpans func()) {
	cluster.startBucket(5 * time.Second)
	cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
	cluster.sleep(10 * time.Second)
	run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{0}}
	sendOtherSpans()
	run.sendTraces(time.Second)
	cluster.sleep(6 * time.Minute)
	var lost []*machine
	for _, id := range cluster.readSnapshot().ListObjects(state.CollectionArchive)[0].Holders {
		lost = append(lost, cluster.getMachine(id))
		cluster.getMachine(id).killNode()
		cluster.addMachine(state.RoleWorker)
	}
	cluster.machines = slices.DeleteFunc(cluster.machines, func(target *machine) bool { return target.process == nil })
	cluster.sleep(20 * time.Second)
	cluster.failures = append(cluster.failures, cluster.removeLostNode(lost[0], false))
	if err := cluster.removeLostNode(lost[1], false); !strings.Contains(fmt.Sprint(err), "summaries of kept traces") {
		cluster.failures = append(cluster.failures, err, errors.New("expected a refusal that names the summaries"))
	}
	cluster.failures = append(cluster.failures, cluster.removeLostNode(lost[1], true))
	cluster.waitUntil(time.Minute, func() error {
		if actual := cluster.describeTrace(run.traceIDs[0]); actual != "incomplete 1" {
			return fmt.Errorf("the trace is %q, expected its span from the bucket", actual)
		}
		return nil
	})
}

func TestIntactTraceIsFoundAfterLossOfItsSummary(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, 1, func(cluster *cluster) { runLossOfArchive(cluster, func() {}) })
}
