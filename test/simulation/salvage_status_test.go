package simulation_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// describeLateErrorAfterRollback returns the reasons and the folded span count of a trace that precedes the lost
// windows, and whose block was merged in the lost writes. The other spans of that time have spanAges.
func describeLateErrorAfterRollback(t *testing.T, spanAges []time.Duration, whileStopped func(*cluster)) (description string) {
	failures := newClusterWithHold(*firstSeed+1, state.DefaultHold, setShortTimeouts).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sleep(cluster.Now().Truncate(5 * time.Minute).Add(9*time.Minute + 30*time.Second).Sub(cluster.Now()))
		cluster.sendUntilFinal(testSpan{traceID: lateErrorTraceID, endTime: cluster.Now()})
		cluster.sleep(50 * time.Second)
		cluster.sendUntilFinal(testSpan{traceID: lateErrorTraceID, index: 1, endTime: cluster.Now(), isError: true})
		run := &errorTraceRun{cluster: cluster, spanAges: spanAges}
		run.sendTraces(2 * time.Minute)
		recoverFromLog := cluster.meta.CaptureLog()
		run.sendTraces(5 * time.Minute)
		cluster.restartAcross(func() {
			whileStopped(cluster)
			recoverFromLog()
		})
		cluster.sleep(time.Minute)
		trace, err := cluster.getQueryService().GetTrace(t.Context(), lateErrorTraceID.String())
		description = fmt.Sprint(trace.Reasons, trace.FoldedSpanCount, err, len(cluster.readSnapshot().BlockLosses))
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
	return description
}

const expectedLateError = "[late_error] 1 <nil> 0"

func TestSalvagedBlocksDoNotAffectTheirTraces(t *testing.T) {
	t.Parallel()
	if actual := describeLateErrorAfterRollback(t, []time.Duration{0}, func(*cluster) {}); actual != expectedLateError {
		t.Errorf("the trace has %q, expected %q", actual, expectedLateError)
	}
}

func TestBlocksThatWereNotSalvagedAreLost(t *testing.T) {
	t.Parallel()
	deleteMergedBlocks := func(cluster *cluster) { cluster.deleteFiles("objects/blocks.0.compact") }
	if actual := describeLateErrorAfterRollback(t, []time.Duration{0}, deleteMergedBlocks); actual[len(actual)-1] != '1' {
		t.Errorf("the trace has %q, expected 1 loss of blocks", actual)
	}
}

// See journal/bug-salvage-reports-false-data-loss.md.
func TestSalvagedBlocksWithRejectedSpansDoNotAffectTheirTraces(t *testing.T) {
	t.Parallel()
	var violation error
	if actual := describeLateErrorAfterRollback(t, []time.Duration{0, time.Hour}, func(*cluster) {}); actual != expectedLateError {
		violation = fmt.Errorf("the trace has %q, expected %q", actual, expectedLateError)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestSalvageKeepsSummariesThatWereArchivedSince(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(2 * time.Minute)
		if len(cluster.readSnapshot().ListObjects(state.CollectionArchive)) > 0 {
			t.Error("the archive has an object, expected the summary in the log")
		}
		recoverFromLog := cluster.meta.CaptureLog()
		cluster.sleep(cluster.settings.MaxClockSkew + 3*time.Minute)
		cluster.restartAcross(recoverFromLog)
		cluster.sleep(time.Minute)
		cluster.expectTrace(t, wholeTraceID, "incomplete 1")
		// Only a trace that is otherwise complete gets unverified for the later loss. Without its summary, it has old_root.
		cluster.expectFoldedCount(t, wholeTraceID, "[unverified] 0")
	}, setShortTimeouts)
}

func TestSalvageKeepsRowsOfLargeWindowsThatWereFinalizedSince(t *testing.T) {
	t.Parallel()
	for _, lostDuration := range []time.Duration{time.Minute, 7 * time.Minute} { // The longer one includes a compaction.
		t.Run(lostDuration.String(), func(t *testing.T) {
			t.Parallel()
			runShortMemorySeeds(t, max(*seedCount/100, 1), func(cluster *cluster) {
				run := startLargeRuleRun(cluster, time.Minute)
				cluster.largeRules.LargeRuleBytes = 8
				cluster.restartAcross(func() {})
				cluster.setSlowStep(state.KindLarge)
				run.sendSpans(30 * time.Second)
				cluster.sleep(2*time.Minute + cluster.settings.Window)
				cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
				if len(cluster.readSnapshot().LargeWindows) == 0 {
					t.Error("no sealed window has shards")
				}
				recoverFromLog := cluster.meta.CaptureLog()
				cluster.setSlowStep("")
				cluster.waitUntil(recoveryTimeout, func() error {
					if len(cluster.readSnapshot().LargeWindows) > 0 {
						return errors.New("a window has shards")
					}
					return nil
				})
				cluster.sleep(lostDuration)
				cluster.restartAcross(recoverFromLog)
				cluster.sleep(time.Minute)
				cluster.failures = append(cluster.failures, run.checkSettledRows())
			})
		})
	}
}
