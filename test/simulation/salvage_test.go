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
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// errorTraceRun sends error traces of one span each.
type errorTraceRun struct {
	*cluster
	traceIDs []pcommon.TraceID
	spanAge  time.Duration
}

func (run *errorTraceRun) sendTraces(duration time.Duration) {
	for end := run.Elapsed() + duration; run.Elapsed() < end; run.sleep(15 * time.Second) {
		run.traceIDs = append(run.traceIDs, pcommon.TraceID{1, byte(len(run.traceIDs))})
		span := testSpan{traceID: run.traceIDs[len(run.traceIDs)-1], endTime: run.Now().Add(-run.spanAge), isError: true}
		for !run.exportSpans(run.machines[0], []testSpan{span}) {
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
		lines = append(lines, fmt.Sprint(id, " ", run.describeTrace(id)))
	}
	slices.Sort(lines)
	return append(lines, fmt.Sprint(windowsErr, resultsErr))
}

// rollBackAcrossCompaction continues from a log whose objects have since been merged, and perhaps uploaded. It calls
// whileStopped before that, and returns the description of the log's data after and before the rollback.
func rollBackAcrossCompaction(cluster *cluster, whileStopped func()) (actual, expected []string) {
	return (&errorTraceRun{cluster: cluster}).rollBackMetadata(whileStopped)
}

func (run *errorTraceRun) rollBackMetadata(whileStopped func()) (actual, expected []string) {
	cluster := run.cluster
	cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
	cluster.sleep(10 * time.Second)
	run.sendTraces(time.Minute)
	// The later traces are near enough to the loss to become incomplete.
	traceCount := len(run.traceIDs)
	run.sendTraces(3*time.Minute + cluster.DrawDuration(time.Minute))
	old := cluster.readSnapshot()
	expected = run.describeData(old.FindSealedBoundary(), traceCount)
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
	return run.describeData(old.FindSealedBoundary(), traceCount), expected
}

func runRollbackAcrossCompaction(cluster *cluster) {
	if actual, expected := rollBackAcrossCompaction(cluster, func() {}); !slices.Equal(actual, expected) {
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
	runShortMemorySeeds(t, max(*seedCount/50, 1), runRollbackAcrossCompaction)
}

func TestOlderMetadataKeepsDataThatWasUploadedSince(t *testing.T) {
	runShortMemorySeeds(t, max(*seedCount/100, 1), func(cluster *cluster) {
		cluster.startBucket(2 * time.Minute)
		runRollbackAcrossCompaction(cluster)
	})
}

func TestWindowsWithoutSalvagedRowsBecomePartial(t *testing.T) {
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
		actual, expected := rollBackAcrossCompaction(cluster, func() {
			for _, target := range cluster.machines {
				image := target.disk.CaptureImage()
				for path := range image {
					if strings.HasPrefix(path, fmt.Sprintf("objects/results.%d.", cluster.settings.PartitionCount-1)) {
						delete(image, path)
					}
				}
				target.disk.Restore(image)
			}
		})
		isPartial := func(line string) bool { return strings.Contains(line, " partial ") }
		if slices.ContainsFunc(expected, isPartial) || !slices.ContainsFunc(actual, isPartial) {
			cluster.failures = append(cluster.failures, fmt.Errorf("the data is %q, expected partial windows", actual))
		}
	})
}

// The old metadata does not list the workers that joined later, so the salvage cannot wait for them.
func TestOlderMetadataKeepsDataOfUnknownWorkersThatStartLate(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, violation) })
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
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
		actual, expected := rollBackAcrossCompaction(cluster, func() {
			for _, added := range cluster.machines[oldCount:] {
				cluster.network.Cuts[simulation.Link{From: added.id, To: simulation.MetaAddress}]++
			}
			cluster.Schedule(5*time.Minute, func() { clear(cluster.network.Cuts) })
		})
		if !slices.Equal(actual, expected) {
			violation = fmt.Errorf("the old data has %d lines, expected %d unchanged ones", len(actual), len(expected))
		}
	})
}

func TestOlderMetadataKeepsBlocksOfOnlyRejectedSpans(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, violation) })
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
		actual, expected := (&errorTraceRun{cluster: cluster, spanAge: time.Hour}).rollBackMetadata(func() {})
		isAbsent := func(line string) bool { return strings.HasSuffix(line, " 404") }
		if slices.ContainsFunc(actual, isAbsent) && !slices.ContainsFunc(expected, isAbsent) {
			violation = fmt.Errorf("the old data is %q, expected every trace", actual)
		}
	})
}
