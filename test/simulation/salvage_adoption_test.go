package simulation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/state"
)

func TestSalvageKeepsSpansThatWereStoredAfterTheLog(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.startBucket(time.Minute)
		run := &errorTraceRun{cluster: cluster, traceIDs: []pcommon.TraceID{wholeTraceID}}
		cluster.sendErrorRoot(wholeTraceID, 0)
		recoverFromLog := cluster.meta.CaptureLog()
		cluster.sleep(5 * time.Minute)
		cluster.waitUntil(15*time.Minute, cluster.checkUploaded)
		run.checkTracesAreStored()
		cluster.restartAcross(recoverFromLog)
		cluster.sleep(2 * time.Minute)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		run.checkTracesAreStored()
		trace, err := cluster.getQueryService().GetTrace(t.Context(), wholeTraceID.String())
		if !slices.Equal(trace.Reasons, []string{api.ReasonDataLoss}) {
			t.Errorf("the trace has the reasons %v with error %v, expected only data_loss", trace.Reasons, err)
		}
	}, setShortTimeouts)
}

func (cluster *cluster) checkAdoptionHasEnded() error {
	if cluster.readSnapshot().MayAdoptObjects() {
		return errors.New("a partition awaits its salvage or adoption")
	}
	return nil
}

// checkTracesAreStoredOnce also fails unless the blocks have no other span, a search finds each trace with an admitted
// span, which half of them have, and those from firstLostIndex on are incomplete.
func (run *errorTraceRun) checkTracesAreStoredOnce(t *testing.T, firstLostIndex int) {
	run.checkTracesAreStored()
	var spanCount int64
	for _, block := range run.readSnapshot().ListObjects(state.CollectionBlocks) {
		spanCount += block.SpanCount
	}
	if spanCount != int64(len(run.traceIDs)) {
		t.Errorf("the blocks have %d spans, expected %d", spanCount, len(run.traceIDs))
	}
	for _, id := range run.traceIDs[firstLostIndex:] {
		if trace, err := run.getQueryService().GetTrace(t.Context(), id.String()); trace.Status != api.TraceIncomplete {
			t.Errorf("trace %s has the status %q with error %v, expected incomplete", id, trace.Status, err)
		}
	}
	searcher, err := run.getQueryService().GetSearcher()
	run.failures = append(run.failures, err)
	times := search.TimeRange{Start: run.Now().Unix() - 30*60, End: run.Now().Unix()}
	found, err := searcher.SearchTraces(t.Context(), search.TraceQuery{Filter: "{}", Times: times, Limit: len(run.traceIDs)})
	if admittedCount := len(run.traceIDs) / 2; err != nil || len(found.Traces) != admittedCount {
		t.Errorf("the search found %d traces with error %v, expected %d", len(found.Traces), err, admittedCount)
	}
}

func TestAdoptionStoresEachSpanOnce(t *testing.T) {
	t.Parallel()
	// Each function runs in the writes that recoverFromLog loses, and returns after the recovery.
	for name, loseWrites := range map[string]func(run *errorTraceRun, recoverFromLog func()){
		"remaining stream": func(run *errorTraceRun, recoverFromLog func()) {
			run.machines[0].killNode()
			run.sleep(8 * time.Minute)
			run.restartAcross(recoverFromLog)
		},
		"retry": func(run *errorTraceRun, recoverFromLog func()) {
			retried := testSpan{traceID: wholeTraceID, endTime: run.Now().Add(50 * time.Second), isError: true}
			run.traceIDs = append(run.traceIDs, retried.traceID, lateErrorTraceID)
			run.sendUntilFinal(retried, testSpan{traceID: lateErrorTraceID, endTime: run.Now().Add(-time.Hour), isError: true})
			run.sleep(time.Minute)
			run.restartAcross(recoverFromLog)
			run.sleep(40 * time.Second)
			run.sendUntilFinal(retried)
		},
		"same log twice": func(run *errorTraceRun, recoverFromLog func()) {
			run.sleep(time.Minute)
			run.restartAcross(recoverFromLog)
			run.waitUntil(10*time.Minute, run.checkAdoptionHasEnded)
			run.restartAcross(recoverFromLog)
		},
		"restarts": func(run *errorTraceRun, recoverFromLog func()) {
			run.sleep(time.Minute)
			run.restartAcross(recoverFromLog)
			for range 4 {
				run.sleep(run.DrawDuration(time.Minute))
				run.restartAcross(func() {})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runShortMemorySeeds(t, max(*seedCount/100, 1), func(cluster *cluster) {
				run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{0, time.Hour}}
				cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
				cluster.sleep(10 * time.Second)
				run.sendTraces(time.Minute)
				recoverFromLog, firstLostIndex := cluster.meta.CaptureLog(), len(run.traceIDs)-len(run.spanAges)
				if name != "remaining stream" {
					run.sendTraces(time.Minute)
				}
				loseWrites(run, recoverFromLog)
				cluster.waitUntil(10*time.Minute, cluster.checkAdoptionHasEnded)
				cluster.sleep(2 * time.Minute)
				run.checkTracesAreStoredOnce(t, firstLostIndex)
				cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
			})
		})
	}
}
