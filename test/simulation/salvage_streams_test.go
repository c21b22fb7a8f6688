package simulation_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// streamSalvageRun sends traces of two spans, of which only the first is an error.
type streamSalvageRun struct {
	*errorTraceRun
	// sentCounts holds the number of acknowledged spans by window.
	sentCounts map[int64]uint64
	// expectsAllCounted is set if the lost writes have no results, so the partial windows must count every span too.
	expectsAllCounted bool
}

// newStreamSalvageRun adds two collectors, applies the counting rules, and sends traces for a minute.
func newStreamSalvageRun(cluster *cluster) *streamSalvageRun {
	run := &streamSalvageRun{errorTraceRun: &errorTraceRun{cluster: cluster}, sentCounts: map[int64]uint64{}}
	cluster.addMachine(state.RoleCollector)
	cluster.addMachine(state.RoleCollector)
	cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
	cluster.sleep(10 * time.Second)
	run.sendSpanPairs(time.Minute)
	return run
}

// sendSpanPairs sends each trace's second span one round after its first, to the next collector.
func (run *streamSalvageRun) sendSpanPairs(duration time.Duration) {
	sendSpan := func(traceIndex, spanIndex int) {
		span := testSpan{traceID: run.traceIDs[traceIndex], index: spanIndex, endTime: run.Now(), isError: spanIndex == 0}
		collectors := run.listMachines(state.RoleCollector)
		for index := traceIndex + spanIndex; ; index++ {
			if target := collectors[index%len(collectors)]; target.process != nil && run.exportSpans(target, []testSpan{span}) {
				break
			}
			run.sleep(time.Second)
		}
		run.sentCounts[run.settings.AlignToWindow(span.endTime.Unix())]++
	}
	for end := run.Elapsed() + duration; run.Elapsed() < end; {
		run.traceIDs = append(run.traceIDs, pcommon.TraceID{1, byte(len(run.traceIDs))})
		sendSpan(len(run.traceIDs)-1, 0)
		run.sleep(4 * time.Second)
		sendSpan(len(run.traceIDs)-1, 1)
	}
}

// checkSpansAreStoredOnce also fails if a window counts a span twice, or is sealed without one.
func (run *streamSalvageRun) checkSpansAreStoredOnce(t *testing.T) {
	for index, spanCount := range run.countStoredSpans() {
		if spanCount != 2 {
			t.Errorf("trace %d of %d has %d spans, expected 2", index, len(run.traceIDs), spanCount)
		}
	}
	var spanCount int64
	for _, block := range run.readSnapshot().ListObjects(state.CollectionBlocks) {
		spanCount += block.SpanCount
	}
	if expected := 2 * int64(len(run.traceIDs)); spanCount != expected {
		t.Errorf("the blocks have %d spans, expected %d", spanCount, expected)
	}
	var countedTotal uint64
	err := run.getQueryService().StreamResults(context.Background(), api.ResultQuery{}, func(row api.Result) error {
		if row.Rule == "total" {
			countedTotal += row.Count
		}
		sentCount := run.sentCounts[row.WindowStart]
		if row.Rule == "total" && (row.Count > sentCount || (row.State == api.StateSealed && row.Count != sentCount)) {
			t.Errorf("window %d is %s with count=%d, expected %d", row.WindowStart, row.State, row.Count, sentCount)
		}
		return nil
	})
	run.failures = append(run.failures, err)
	if expected := 2 * uint64(len(run.traceIDs)); countedTotal == 0 || (run.expectsAllCounted && countedTotal != expected) {
		t.Errorf("the rule total counts %d spans, expected %d", countedTotal, expected)
	}
}

// runStreamSalvages runs each history after the metadata's capture. A history returns after the recovery.
func runStreamSalvages(t *testing.T, histories map[string]func(run *streamSalvageRun, recoverFromLog func())) {
	for name, loseWrites := range histories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runShortMemorySeeds(t, max(*seedCount/100, 1), func(cluster *cluster) {
				run := newStreamSalvageRun(cluster)
				loseWrites(run, cluster.meta.CaptureLog())
				cluster.sleep(2 * time.Minute)
				cluster.waitUntil(10*time.Minute, cluster.checkAdoptionHasEnded)
				cluster.sleep(2 * time.Minute)
				run.checkSpansAreStoredOnce(t)
				cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
			})
		})
	}
}

func TestOlderMetadataKeepsSpansOfIntactStreams(t *testing.T) {
	t.Parallel()
	runStreamSalvages(t, map[string]func(run *streamSalvageRun, recoverFromLog func()){
		"current log": func(run *streamSalvageRun, recoverFromLog func()) {
			run.restartAcross(recoverFromLog)
			run.expectsAllCounted = true
		},
		"log from within the hold": func(run *streamSalvageRun, recoverFromLog func()) {
			run.sendSpanPairs(15 * time.Second)
			run.restartAcross(recoverFromLog)
		},
		"truncated streams": func(run *streamSalvageRun, recoverFromLog func()) {
			run.sendSpanPairs(2*time.Minute + run.DrawDuration(15*time.Second))
			run.restartAcross(recoverFromLog)
		},
		"unlisted streams": func(run *streamSalvageRun, recoverFromLog func()) {
			run.restartAllNodes()
			run.sendSpanPairs(2 * time.Minute)
			run.restartAcross(recoverFromLog)
		},
		"records only in parts": func(run *streamSalvageRun, recoverFromLog func()) {
			run.sendSpanPairs(time.Minute)
			run.maxCloseBytes = 1 << 20
			run.restartAcross(func() {})
			run.sleep(5 * time.Second)
			run.waitUntil(recoveryTimeout, run.checkStreamsAreCurrent)
			run.sleep(8 * time.Second) // The replicas delete their segments.
			run.restartAcross(recoverFromLog)
		},
		"store is behind": func(run *streamSalvageRun, recoverFromLog func()) {
			run.sendSpanPairs(time.Minute)
			run.setSlowStep(state.KindStore)
			run.sendSpanPairs(2 * time.Minute)
			run.restartAcross(func() {
				run.setSlowStep("")
				recoverFromLog()
			})
		},
		"collectors start late": func(run *streamSalvageRun, recoverFromLog func()) {
			run.restartAllNodes()
			run.sendSpanPairs(time.Minute)
			run.restartAcross(recoverFromLog)
			late := run.machines[len(run.machines)-2:]
			for _, target := range late {
				target.killNode()
			}
			run.sleep(7 * time.Minute)
			for _, target := range late {
				run.startNode(target)
			}
		},
		"unknown collectors start late": func(run *streamSalvageRun, recoverFromLog func()) {
			known := run.machines
			for range 3 {
				run.addMachine(state.RoleCollector)
			}
			late := run.machines[len(known):]
			run.sleep(10 * time.Second)
			for _, target := range known { // The added collectors then have streams only with each other.
				if len(target.roles) == 1 {
					target.killNode()
				}
			}
			run.sendSpanPairs(2 * time.Minute)
			run.restartAcross(recoverFromLog)
			for _, target := range late {
				target.killNode()
			}
			run.sleep(3 * time.Minute)
			for _, target := range late {
				run.startNode(target)
			}
		},
		"restarts during the salvage": func(run *streamSalvageRun, recoverFromLog func()) {
			run.restartAllNodes()
			run.sendSpanPairs(time.Minute)
			run.restartAcross(recoverFromLog)
			for range 4 {
				run.sleep(run.DrawDuration(15 * time.Second))
				run.restartAcross(func() {})
			}
		},
		"replica of an ended stream": func(run *streamSalvageRun, _ func()) {
			stale := run.machines[len(run.machines)-1]
			stale.killNode()
			run.sendSpanPairs(2 * time.Minute)
			recoverFromLog := run.meta.CaptureLog()
			run.sendSpanPairs(2 * time.Minute)
			run.restartAcross(recoverFromLog)
		},
	})
}

func TestOlderMetadataKeepsLastSpanOfEachCollector(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{0}}
		recoverFromLog := cluster.meta.CaptureLog()
		run.sendTraces(2 * time.Minute)
		run.traceIDs = []pcommon.TraceID{wholeTraceID}
		collectors := cluster.listMachines(state.RoleCollector)
		for index, target := range collectors {
			for !cluster.exportSpans(target, []testSpan{{traceID: wholeTraceID, index: index, endTime: cluster.Now(), isError: true}}) {
				cluster.sleep(time.Second)
			}
		}
		cluster.sleep(5 * time.Second)
		cluster.restartAcross(recoverFromLog)
		cluster.sleep(2 * time.Minute)
		cluster.waitUntil(10*time.Minute, cluster.checkAdoptionHasEnded)
		if spanCount := run.countStoredSpans()[0]; spanCount != len(collectors) {
			t.Errorf("the trace that was acknowledged 5 s before the stop has %d spans, expected %d", spanCount, len(collectors))
		}
	}, setShortTimeouts)
}

// checkStreamsAreCurrent fails until the streams of all earlier processes are closed.
func (cluster *cluster) checkStreamsAreCurrent() error {
	snapshot := cluster.readSnapshot()
	for _, stream := range snapshot.Streams {
		if !stream.IsClosed() && !snapshot.IsCurrent(stream.Owner) {
			return fmt.Errorf("stream %d of an earlier process is open", stream.ID)
		}
	}
	return nil
}

func TestIngestContinuesWhileSalvageAwaitsCollector(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{0}}
		run.sendTraces(time.Minute)
		cluster.restartAcross(cluster.meta.CaptureLog())
		absent := cluster.machines[len(cluster.machines)-1]
		absent.killNode()
		cluster.sleep(15 * time.Second)
		for index := range 30 {
			span := testSpan{traceID: pcommon.TraceID{2, byte(index)}, endTime: cluster.Now(), isError: true}
			if !cluster.exportSpans(cluster.machines[0], []testSpan{span}) {
				t.Errorf("request %d is refused, expected an acknowledgment", index)
			}
			cluster.sleep(15 * time.Second)
		}
		cluster.waitUntil(time.Minute, cluster.checkProblem(absent.id+" may have the last copy of a stream"))
		cluster.startNode(absent)
		cluster.waitUntil(20*time.Minute, cluster.checkAdoptionHasEnded)
		run.checkTracesAreStored()
	})
}
