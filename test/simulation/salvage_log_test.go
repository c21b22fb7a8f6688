package simulation_test

import (
	"errors"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/state"
)

// The lost writes archive the first trace's log object. The second trace is in a later one, which is intact.
func TestSalvageKeepsSummariesOfIntactLogObjects(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		loggedTraceID := pcommon.TraceID{7, 7}
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(2 * time.Minute)
		cluster.sendErrorRoot(loggedTraceID, 0)
		cluster.sleep(2 * time.Minute)
		old := cluster.readSnapshot().ListObjects(state.CollectionLog)
		recoverFromLog := cluster.meta.CaptureLog()
		cluster.waitUntil(cluster.settings.MaxClockSkew, func() error {
			if len(cluster.readSnapshot().ListObjects(state.CollectionArchive)) == 0 {
				return errors.New("the archive has no object")
			}
			return nil
		})
		cluster.sleep(30 * time.Second)
		if latest := cluster.readSnapshot(); latest.FindObject(old[0].Name) != nil || latest.FindObject(old[len(old)-1].Name) == nil {
			t.Errorf("%d of %d log objects remain, expected the last but not the first", len(latest.ListObjects(state.CollectionLog)), len(old))
		}
		cluster.restartAcross(recoverFromLog)
		cluster.sleep(time.Minute)
		cluster.expectTrace(t, loggedTraceID, "incomplete 1")
		// Only a trace that is otherwise complete gets unverified for the later loss.
		cluster.expectFoldedCount(t, loggedTraceID, "[unverified] 0")
		cluster.sendUntilFinal(testSpan{traceID: loggedTraceID, index: 1, endTime: cluster.Now()})
		cluster.sleep(2 * time.Minute)
		run := &errorTraceRun{cluster: cluster, traceIDs: []pcommon.TraceID{loggedTraceID}}
		if actual := run.countStoredSpans()[0]; actual != 2 {
			t.Errorf("the trace has %d stored spans after a later one, expected 2", actual)
		}
	}, setShortTimeouts, func(settings *state.Settings) { settings.MaxClockSkew = 5 * time.Minute })
}
