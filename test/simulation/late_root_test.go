package simulation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
)

func runLateRoot(t *testing.T, startsAfterLoss bool) {
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
		traceID, startTime := pcommon.TraceID{2}, cluster.Now()
		sendSpan := func(index int) {
			now := cluster.Now()
			span := testSpan{traceID: traceID, index: index, endTime: now, duration: now.Sub(startTime), isError: true}
			for !cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{span}) {
				cluster.sleep(time.Second)
			}
		}
		runLossOfArchive(cluster, func() {
			partitionCount := cluster.readSnapshot().Settings.PartitionCount
			selectPartition := func(id otlp.TraceID) int { return digest.HashTrace(&id).SelectRange(partitionCount) }
			// The archive that is lost is that of the first trace of errorTraceRun.
			for selectPartition(otlp.TraceID(traceID)) != selectPartition(otlp.TraceID{1}) {
				traceID[1]++
			}
			sendSpan(1)
		})
		cluster.sleep(20 * time.Second)
		if startsAfterLoss {
			for _, loss := range cluster.readSnapshot().Losses {
				startTime = time.Unix(max(startTime.Unix(), loss.End+2), 0)
			}
			cluster.sleep(max(startTime.Sub(cluster.Now()), 0))
		}
		sendSpan(0)
		cluster.sleep(time.Minute)
		if actual := cluster.describeTrace(traceID); !strings.HasSuffix(actual, " 2") {
			cluster.failures = append(cluster.failures, fmt.Errorf("the trace is %q, expected 2 spans", actual))
		}
	})
}

func TestLateRootKeepsIntactSpansAfterLossOfSummary(t *testing.T) {
	t.Parallel()
	runLateRoot(t, false)
	runLateRoot(t, true)
}

func TestStatusDoesNotCoverSpanThatIsLostWithItsSummary(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(7 * time.Minute)
		sendTime := cluster.Now().Unix()
		cluster.sendUntilFinal(testSpan{traceID: wholeTraceID, index: 1, endTime: cluster.Now()})
		// Until decide has archived the trace again, its memory counts the second span, and the reason is data_loss.
		cluster.waitUntil(recoveryTimeout, func() error {
			isNew := func(stored *state.Object) bool { return stored.MinTime >= sendTime }
			if !slices.ContainsFunc(cluster.readSnapshot().ListObjects(state.CollectionArchive), isNew) {
				return fmt.Errorf("no archive object has MinTime >= %d", sendTime)
			}
			return nil
		})
		cluster.expectTrace(t, wholeTraceID, "complete 2")
		snapshot, writes := cluster.readSnapshot(), []meta.Write{state.BuildDiscardWrite()}
		for _, collection := range []state.Collection{state.CollectionArchive, state.CollectionBlocks} {
			for _, stored := range snapshot.ListObjects(collection) {
				if lost := *stored; lost.MinTime >= sendTime { // No node has a file of the new name.
					lost.Holders = []string{"removed"}
					writes = append(writes, meta.Write{Key: lost.Key}, meta.Write{Key: lost.Key + "0", Value: state.Encode(lost)})
				}
			}
		}
		_, err := cluster.meta.Commit(nil, writes)
		cluster.failures = append(cluster.failures, err)
		cluster.sleep(time.Minute)
		cluster.expectTrace(t, wholeTraceID, "incomplete 1")
		trace, err := cluster.getQueryService().GetTrace(t.Context(), wholeTraceID.String())
		if !slices.Equal(trace.Reasons, []string{api.ReasonUnverified}) {
			t.Errorf("the reasons are %v (error: %v), expected only unverified", trace.Reasons, err)
		}
	}, setShortTimeouts)
}
