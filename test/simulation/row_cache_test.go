package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

type rowScanner func(context.Context, query.RowSelection, func(merge.ResultKey, []byte) error) error

// listRows returns the sorted rows of a scan.
func listRows(scan rowScanner, selection query.RowSelection) (rows []string, err error) {
	err = scan(context.Background(), selection, func(key merge.ResultKey, value []byte) error {
		rows = append(rows, fmt.Sprintf("%d %q %x", key.WindowEnd, key.GroupKey, value))
		return nil
	})
	slices.Sort(rows)
	return rows, err
}

// cacheComparison compares cached scans with scans of the objects of the same snapshot.
type cacheComparison struct {
	*cluster
	rowCount int
}

// start compares on each process of the query node, until the run ends.
func (run *cacheComparison) start() {
	run.driver.Go(func() {
		for process := (*simulation.Process)(nil); ; run.sleep(time.Second) {
			if process == run.queryMachine.process || run.queryMachine.process == nil {
				continue
			}
			process = run.queryMachine.process
			owner, source := process, query.NewResultSource(run.getQueryService())
			for range 2 { // Concurrent queries have different snapshots.
				owner.Go(func() {
					for errors.Join(run.failures...) == nil {
						run.compareRules(owner, source)
						platform.Sleep(owner, run.DrawDuration(8*time.Second))
					}
				})
			}
		}
	})
}

// compareRules ignores the scans that fail, as they may during a fault.
func (run *cacheComparison) compareRules(process *simulation.Process, source *query.ResultSource) {
	snapshot, err := source.OpenSnapshot()
	if err != nil {
		return
	}
	defer snapshot.Release()
	platform.Sleep(process, drawElement(run.cluster, 0, 0, 0, 3*time.Second))
	for _, name := range slices.Sorted(maps.Keys(snapshot.Timeline.Versions)) {
		for _, rule := range snapshot.Timeline.Versions[name] {
			selection := query.RowSelection{Rule: rule, LastWindowEnd: snapshot.Coverage.Now - drawElement[int64](run.cluster, -100, 0, 30)}
			selection.FirstWindowEnd = drawElement(run.cluster, 0, selection.LastWindowEnd-60, selection.LastWindowEnd-600)
			if len(rule.Query.GroupBy) > 0 && run.DrawChance(0.5) {
				condition := query.LabelCondition{Candidates: drawElement(run.cluster, nil, []string{"1", "2", "3", "service-0"})}
				condition.Matches = func(label string) bool {
					return label != "1" && (condition.Candidates == nil || slices.Contains(condition.Candidates, label))
				}
				selection.Groups, selection.GroupsKey = query.GroupSelection{condition}, fmt.Sprint(condition.Candidates)
			}
			actual, cachedErr := listRows(snapshot.ScanRows, selection)
			expected, err := listRows(snapshot.ScanObjects, selection)
			if cachedErr != nil || err != nil {
				continue
			}
			if run.rowCount += len(expected); !slices.Equal(actual, expected) {
				run.failures = append(run.failures, fmt.Errorf("revision=%d rule=%s: the cached rows are %q, expected %q", snapshot.Revision, name, actual, expected))
			}
		}
	}
}

// runLateSpans sends spans of all kinds of rules to every window that still accepts them.
func runLateSpans(cluster *cluster) {
	const content = `groups: [{name: late, rules: [
		{record: count, expr: '{} | count_over_time() by (span.customer)'},
		{record: sum, expr: '{} | avg_over_time(duration) by (resource.service.name)'},
		{record: max, expr: '{} | max_over_time(duration) by (span.customer)'},
		{record: histogram, expr: '{} | histogram_over_time(duration) by (resource.service.name)'},
		{record: quantile, expr: '{} | quantile_over_time(duration, 0.5) by (span.customer)'},
		{record: distinct, expr: '{} | count_distinct_over_time(span.customer) by (resource.service.name)'}]}]`
	cluster.waitUntil(recoveryTimeout, func() error {
		_, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{Files: []api.RuleFile{{Content: content}}})
		return err
	})
	cluster.startFaults(time.Minute)
	for second := range 100 {
		var spans []testSpan
		for index := range 4 {
			spans = append(spans, testSpan{
				traceID: pcommon.TraceID{1, byte(second), byte(index)}, customer: cluster.Random.IntN(8), service: cluster.Random.IntN(3),
				duration: cluster.DrawDuration(time.Second), endTime: cluster.Now().Add(-cluster.DrawDuration(cluster.settings.Lateness)), isError: index == 0,
			})
		}
		cluster.startActivity(time.Duration(second)*time.Second, func() {
			cluster.exportSpans(drawElement(cluster, cluster.listMachines(state.RoleCollector)...), spans)
		})
	}
	cluster.checkPromises()
}

func TestCachedRowsEqualUncachedRows(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct {
		name      string
		run       func(*cluster)
		seedCount uint64
	}{
		{"late spans", runLateSpans, *seedCount / 10},
		{"faults and rule changes", runOverlappingFaults, *seedCount / 10},
		{"large rules", runLargeRulesUnderFaults, *seedCount / 50},
		{"abandoned windows", runAbandonment, 1},
		{"expiry", runUntilExpired, 1},
		{"accepted loss", runLossOfTwoWorkers, *seedCount / 25},
		{"long labels", runUpgradeWithLongLabels, 1},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			runSeedRange(t, max(scenario.seedCount, 1), addCacheComparison(scenario.run))
		})
	}
	t.Run("salvage", func(t *testing.T) { runShortMemorySeeds(t, 1, addCacheComparison(runRollbackAcrossCompaction)) })
}

func addCacheComparison(scenario func(*cluster)) func(*cluster) {
	return func(cluster *cluster) {
		comparison := &cacheComparison{cluster: cluster}
		comparison.start()
		if scenario(cluster); comparison.rowCount == 0 {
			cluster.failures = append(cluster.failures, errors.New("no row was compared"))
		}
	}
}
