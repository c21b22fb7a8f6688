package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// runLossOfTwoWorkers destroys both holders of a log object while spans are in every step.
func runLossOfTwoWorkers(cluster *cluster) {
	service := cluster.getQueryService()
	cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
	cluster.sleep(10 * time.Second)
	run := &restoreRun{cluster: cluster, spanCounts: map[int64]uint64{}}
	run.sendSpans(2*time.Minute + cluster.DrawDuration(10*time.Second))
	lostIDs := drawElement(cluster, cluster.readSnapshot().ListObjects(state.CollectionLog)...).Holders
	cluster.machines = slices.DeleteFunc(cluster.machines, func(target *machine) bool {
		if slices.Contains(lostIDs, target.id) {
			target.killNode()
		}
		return target.process == nil
	})
	for range lostIDs {
		cluster.addMachine(state.RoleWorker)
	}
	run.sendSpans(20 * time.Second)
	removeNode := func(id string, acceptsDataLoss bool) error {
		return service.RemoveNode(context.Background(), id, api.RemoveRequest{DiskLost: true, AcceptDataLoss: acceptsDataLoss})
	}
	cluster.failures = append(cluster.failures, removeNode(lostIDs[0], false))
	if err := removeNode(lostIDs[1], false); !strings.Contains(fmt.Sprint(err), "--accept-data-loss") {
		cluster.failures = append(cluster.failures, err, errors.New("expected the last copy to need --accept-data-loss"))
	}
	cluster.failures = append(cluster.failures, removeNode(lostIDs[1], true))

	run.sendSpans(20 * time.Second)
	isOfStream := func(loss *state.Loss) bool { return loss.Cause == state.LossOfStream }
	if slices.ContainsFunc(cluster.readSnapshot().Losses, isOfStream) {
		cluster.sleep(maxAdmissionLead)
	}
	run.sendSpans(70 * time.Second)
	traceID := pcommon.TraceID{2}
	if cluster.exportSpans(cluster.machines[0], []testSpan{{traceID: traceID, endTime: cluster.Now(), isError: true}}) {
		run.spanCounts[cluster.settings.AlignToWindow(cluster.Now().Unix())]++
	}
	cluster.waitUntil(recoveryTimeout, run.checkWindows)
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	_, backupErr := cluster.saveBackup()
	cluster.failures = append(cluster.failures, run.checkResults(), backupErr)
	if actual := cluster.describeTrace(traceID); !strings.HasSuffix(actual, "complete 1") {
		cluster.failures = append(cluster.failures, fmt.Errorf("a new error trace is %q, expected one stored span", actual))
	}
	if cluster.readSnapshot().DiscardRevision != 0 {
		cluster.failures = append(cluster.failures, errors.New("the acceptance remains, and would cover later losses"))
	}
}

func TestClusterContinuesAfterAcceptedLossOfTwoWorkers(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/25, 1), runLossOfTwoWorkers)
}
