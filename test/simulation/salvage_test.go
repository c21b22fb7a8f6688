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
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// errorTraceRun sends error traces of one span each.
type errorTraceRun struct {
	*cluster
	traceIDs []pcommon.TraceID
	// spanAges has the age of the span of each trace that is sent at one time.
	spanAges []time.Duration
}

func (run *errorTraceRun) sendTraces(duration time.Duration) {
	for end := run.Elapsed() + duration; run.Elapsed() < end; run.sleep(15 * time.Second) {
		var spans []testSpan
		for _, age := range run.spanAges {
			id := pcommon.TraceID{1, byte(len(run.traceIDs))}
			run.traceIDs = append(run.traceIDs, id)
			spans = append(spans, testSpan{traceID: id, endTime: run.Now().Add(-age), isError: true})
		}
		for !run.exportSpans(run.machines[0], spans) {
			run.sleep(time.Second)
		}
	}
}

// describeData returns the windows and sealed rows before boundary, and the first traceCount traces.
func (run *errorTraceRun) describeData(boundary int64, traceCount int) (lines []string) {
	service := run.getQueryService()
	windows, windowsErr := service.ListWindows(context.Background(), nil, nil)
	for _, window := range windows {
		if window.WindowStart < boundary {
			lines = append(lines, fmt.Sprint(window.WindowStart, " ", window.State, " ", window.Audit.Unique))
		}
	}
	resultsErr := service.StreamResults(context.Background(), api.ResultQuery{}, func(row api.Result) error {
		if row.WindowStart < boundary && row.State == api.StateSealed {
			lines = append(lines, string(state.Encode(row)))
		}
		return nil
	})
	for _, id := range run.traceIDs[:traceCount] {
		trace, err := service.GetTrace(context.Background(), id.String())
		// The later loss gives a trace that is otherwise complete this reason, and no other.
		if slices.Equal(trace.Reasons, []string{api.ReasonUnverified}) {
			trace.Status = api.ReasonUnverified
		}
		description := formatTraceReply(trace, err)
		lines = append(lines, fmt.Sprint(id, " ", description))
	}
	slices.Sort(lines)
	return append(lines, fmt.Sprint(windowsErr, resultsErr))
}

// countStoredSpans returns the number of spans of each trace, or 0 for one that is not in a block.
func (run *errorTraceRun) countStoredSpans() []int {
	counts := make([]int, len(run.traceIDs))
	for index, id := range run.traceIDs {
		trace, err := run.getQueryService().GetTrace(context.Background(), id.String())
		if err == nil && trace.Status != api.TracePending {
			counts[index] = strings.Count(string(trace.Trace), `"spanId"`)
		}
	}
	return counts
}

// rollBackAcrossCompaction continues from a log whose objects have since been merged, and perhaps uploaded. It calls
// whileStopped before that, and returns the description of the log's data after and before the rollback.
func rollBackAcrossCompaction(cluster *cluster, whileStopped func()) (actual, expected []string) {
	return (&errorTraceRun{cluster: cluster, spanAges: []time.Duration{0}}).rollBackMetadata(whileStopped)
}

func (run *errorTraceRun) rollBackMetadata(whileStopped func()) (actual, expected []string) {
	cluster := run.cluster
	cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
	cluster.sleep(10 * time.Second)
	run.sendTraces(time.Minute)
	// The later traces are near enough to the loss to become incomplete.
	traceCount := len(run.traceIDs)
	run.sendTraces(3*time.Minute + cluster.DrawDuration(time.Minute))
	var old *state.Snapshot
	var spanCounts []int
	// A window that seals during the queries would be in the log, but not in expected.
	for old == nil || old.FindSealedBoundary() != cluster.readSnapshot().FindSealedBoundary() {
		old = cluster.readSnapshot()
		expected = run.describeData(old.FindSealedBoundary(), traceCount)
		spanCounts = run.countStoredSpans()
	}
	for index, line := range expected { // Any trace may have had further spans in the lost writes.
		expected[index] = strings.Replace(line, " "+api.TraceComplete+" ", " "+api.ReasonUnverified+" ", 1)
	}
	recoverFromLog := cluster.meta.CaptureLog()
	if cluster.DrawChance(0.5) { // This worker keeps some inputs of the forgotten merges.
		cluster.listMachines(state.RoleWorker)[0].killNode()
	}
	run.sendTraces(11 * time.Minute)
	oldName := old.ListObjects(state.CollectionResults)[0].Name
	if cluster.readSnapshot().FindObject(oldName) != nil && cluster.bucket == nil {
		cluster.failures = append(cluster.failures, fmt.Errorf("no results of revision %d were merged", old.Revision))
	}
	nodes := append(slices.Clone(cluster.machines), cluster.queryMachine)
	for _, target := range nodes {
		target.killNode()
	}
	cluster.sleep(simulation.MaxMessageDelay)
	whileStopped()
	recoverFromLog()
	for _, target := range nodes { // The first workers collect garbage before the last one has started.
		cluster.startNode(target)
		cluster.sleep(cluster.DrawDuration(30 * time.Second))
	}
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	cluster.sleep(time.Minute)
	actual = run.describeData(old.FindSealedBoundary(), traceCount)
	for index, actualCount := range run.countStoredSpans()[:len(spanCounts)] {
		if spanCounts[index] == 1 && actualCount != 1 {
			actual = append(actual, fmt.Sprintf("trace %d has %d spans, expected 1", index, actualCount))
		}
	}
	return actual, expected
}

func runRollbackAcrossCompaction(cluster *cluster) {
	cluster.compareOldData(rollBackAcrossCompaction(cluster, func() {}))
}

func (cluster *cluster) compareOldData(actual, expected []string) {
	if !slices.Equal(actual, expected) {
		isExpected := func(line string) bool { return slices.Contains(expected, line) }
		cluster.failures = append(cluster.failures, fmt.Errorf("the old data has %d lines, expected %d; new: %q",
			len(actual), len(expected), slices.DeleteFunc(slices.Clone(actual), isExpected)))
	}
}

// runShortMemorySeeds is runSeedRange for clusters in which a trace soon leaves decide's memory.
func runShortMemorySeeds(t *testing.T, count uint64, scenario func(*cluster)) {
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			created := newClusterWithHold(seed, state.DefaultHold, func(settings *state.Settings) {
				settings.TraceMemory, settings.Lateness = 10*time.Second, 5*time.Second
			})
			if err := errors.Join(created.runToCompletion(scenario)...); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestOlderMetadataKeepsDataThatWasCompactedSince(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, max(*seedCount/50, 1), runRollbackAcrossCompaction)
}

func TestOlderMetadataKeepsDataThatWasUploadedSince(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, max(*seedCount/100, 1), func(cluster *cluster) {
		cluster.startBucket(2 * time.Minute)
		runRollbackAcrossCompaction(cluster)
	})
}

func TestWindowsWithoutSalvagedRowsBecomePartial(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
		actual, expected := rollBackAcrossCompaction(cluster, func() {
			// The seed determines which partitions have rows.
			var prefix string
			for partition := range cluster.settings.PartitionCount {
				if results := state.CollectionResults.SelectPartition(partition); len(cluster.readSnapshot().ListObjects(results)) > 0 {
					prefix = fmt.Sprintf("objects/%s.", results)
				}
			}
			cluster.deleteFiles(prefix)
		})
		isPartial := func(line string) bool { return strings.Contains(line, " partial ") }
		if slices.ContainsFunc(expected, isPartial) || !slices.ContainsFunc(actual, isPartial) {
			cluster.failures = append(cluster.failures, fmt.Errorf("the data is %q, expected partial windows", actual))
		}
	})
}

// rollBackAcrossNewWorkers moves all objects to two workers that the old metadata lacks. After the rollback they
// cannot register for 5 minutes, after which it calls afterDelay. It calls whileStopped before the rollback.
func rollBackAcrossNewWorkers(cluster *cluster, whileStopped func(), afterDelay func(added []*machine)) (actual, expected []string) {
	oldWorkers, oldCount := cluster.listMachines(state.RoleWorker), len(cluster.machines)
	cluster.startActivity(6*time.Minute, func() {
		cluster.addMachine(state.RoleWorker)
		cluster.addMachine(state.RoleWorker)
		for _, worker := range oldWorkers {
			cluster.waitUntil(time.Minute, func() error {
				_, err := cluster.getQueryService().DrainNode(context.Background(), worker.id)
				return err
			})
		}
	})
	return rollBackAcrossCompaction(cluster, func() {
		whileStopped()
		for _, added := range cluster.machines[oldCount:] {
			cluster.network.Cuts[simulation.Link{From: added.id, To: simulation.MetaAddress}]++
		}
		cluster.startActivity(5*time.Minute, func() { afterDelay(cluster.machines[oldCount:]) })
	})
}

func TestOlderMetadataKeepsDataOfUnknownWorkersThatStartLate(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
		cluster.compareOldData(rollBackAcrossNewWorkers(cluster, func() {}, func([]*machine) { clear(cluster.network.Cuts) }))
	})
}

func TestRemovalOfUnknownWorkersEndsSalvage(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
		// A worker that was down during the drain may have every old object, and then the salvage needs no other.
		deleteRemainingBlocks := func() { cluster.deleteFiles("objects/blocks.") }
		rollBackAcrossNewWorkers(cluster, deleteRemainingBlocks, func(added []*machine) {
			for _, worker := range added {
				worker.killNode()
				cluster.waitUntil(time.Minute, cluster.checkProblem("may have the last copy of an object"))
				if cluster.removeLostNode(worker, false) == nil {
					cluster.failures = append(cluster.failures, fmt.Errorf("expected %s to need --accept-data-loss", worker.id))
				}
				cluster.failures = append(cluster.failures, cluster.removeLostNode(worker, true))
			}
			cluster.machines = cluster.machines[:len(cluster.machines)-len(added)]
		})
	})
}

func TestOlderMetadataKeepsBlocksOfOnlyRejectedSpans(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
		run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{time.Hour}}
		cluster.compareOldData(run.rollBackMetadata(func() {}))
	})
}

// Before an upload, the rejected spans are split from the kept traces.
func TestOlderMetadataKeepsBothPartsOfSplitBlocks(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
		cluster.startBucket(2 * time.Minute)
		run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{0, time.Hour}}
		cluster.compareOldData(run.rollBackMetadata(func() {}))
	})
}

func TestSalvagedBlocksDoNotAffectEarlierTraces(t *testing.T) {
	runWithRetention(t, buildRetention(16*time.Minute, time.Minute), func(cluster *cluster, sendSpans func(...testSpan)) {
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sleep(10 * time.Second)
		sendSpans(testSpan{traceID: lateErrorTraceID, endTime: cluster.Now()})
		cluster.sleep(time.Minute)
		sendSpans(testSpan{traceID: lateErrorTraceID, index: 1, endTime: cluster.Now(), isError: true})
		cluster.sleep(5 * time.Minute)
		// With a rejected span, no count proves that a block was salvaged.
		run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{0, time.Hour}}
		run.sendTraces(time.Minute)
		recoverFromLog := cluster.meta.CaptureLog()
		run.sendTraces(4 * time.Minute)
		cluster.restartAcross(recoverFromLog)
		cluster.sleep(time.Minute)
		trace, err := cluster.getQueryService().GetTrace(t.Context(), lateErrorTraceID.String())
		if len(cluster.readSnapshot().BlockLosses) == 0 {
			t.Error("no block was discarded, expected those that have been merged since")
		}
		if err != nil || !slices.Contains(trace.Reasons, api.ReasonLateError) || trace.FoldedSpanCount != 1 {
			t.Errorf("the trace is %+v with error %v, expected late_error and 1 folded span", trace, err)
		}
	})
}
