package simulation_test

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// runLongMissingPair sends each span again after two flushes, and restarts the worker that has an open log object.
func runLongMissingPair(cluster *cluster) {
	const flushCount, restartIndex, maxLogCount = 320, 290, 260
	run := startSettlingRun(cluster, maxFaultSettleDelay)
	pair, survivor, endFault := run.failPair(killGroup, false)
	run.isStopped = true
	interval := run.settings.FlushInterval
	for index := range flushCount {
		spans := []testSpan{{endTime: run.Now(), isError: index%4 == 0}}
		binary.BigEndian.PutUint64(spans[0].traceID[8:], run.Random.Uint64())
		run.exportSpans(survivor, spans)
		run.startActivity(2*interval, func() { run.exportSpans(survivor, spans) })
		for _, target := range run.machines {
			if index == restartIndex && target.id == run.readSnapshot().Coordinator.Assignments[0] {
				run.restartNode(target)
			}
		}
		run.sleep(interval)
	}
	logCount := len(run.readSnapshot().ListObjects(state.CollectionLog))
	run.expectTrue(logCount > 0 && logCount <= maxLogCount, "%d log objects, expected 1 to %d", logCount, maxLogCount)
	endFault()
	run.finishRun(pair...)
	run.expectTrace(hiddenErrorTraceID, api.TraceComplete, 2)
}

func TestLogObjectsAreBoundedWhilePairIsMissing(t *testing.T) {
	t.Parallel()
	created := newClusterWithHold(1, state.DefaultHold, setShortTimeouts, func(settings *state.Settings) {
		settings.FlushInterval = 2 * time.Second
	})
	if err := errors.Join(created.runToCompletion(runLongMissingPair)...); err != nil {
		t.Fatal(err)
	}
}
