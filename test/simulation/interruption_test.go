package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// selectWindows returns a query of the windows that start within duration from now.
func (cluster *cluster) selectWindows(duration time.Duration) api.ResultQuery {
	return api.ResultQuery{Start: new(cluster.Now().Unix()), End: new(cluster.Now().Add(duration).Unix())}
}

// startIsolation cuts all links of target, in both directions, for duration. Its clients still reach it.
func (cluster *cluster) startIsolation(target *machine, duration time.Duration) {
	addCuts := func(count int) {
		for _, other := range append([]*machine{{id: simulation.MetaAddress}}, cluster.machines...) {
			if other != target {
				cluster.network.Cuts[simulation.Link{From: target.id, To: other.id}] += count
				cluster.network.Cuts[simulation.Link{From: other.id, To: target.id}] += count
			}
		}
	}
	addCuts(1)
	cluster.startActivity(duration, func() { addCuts(-1) })
}

func TestOnlyOutagesOfAllCollectorsStayWithSealedWindows(t *testing.T) {
	t.Parallel()
	const duration = 3 * time.Minute
	stopMachines := func(cluster *cluster, targets ...*machine) {
		for _, target := range targets {
			target.killNode()
			cluster.startActivity(duration, func() { cluster.startNode(target) })
		}
	}
	for name, test := range map[string]struct {
		startFault func(*cluster)
		expected   string
	}{
		"all nodes": {func(cluster *cluster) { stopMachines(cluster, cluster.machines...) }, "(downtime)"},
		"all collectors": {func(cluster *cluster) {
			stopMachines(cluster, cluster.listMachines(state.RoleCollector)...)
		}, "interrupted at all collectors"},
		"full disks": {func(cluster *cluster) {
			for _, target := range cluster.machines {
				target.disk.FullCount++
				cluster.startActivity(duration, func() { target.disk.FullCount-- })
			}
		}, "interrupted at all collectors"},
		"one isolated collector": {func(cluster *cluster) {
			cluster.startIsolation(cluster.machines[len(cluster.machines)-1], duration)
		}, ""},
		// The coordinator cannot tell it from a dead collector, so its refusals hold no window open.
		"the client's collector is isolated": {func(cluster *cluster) {
			cluster.startIsolation(cluster.machines[0], duration)
		}, "spans were rejected"},
		"only the metadata store": {func(cluster *cluster) {
			cluster.meta.OutageCount++
			cluster.startActivity(50*time.Second, func() { cluster.meta.OutageCount-- })
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCustomers(t, 2, 1, func(cluster *cluster) {
				cluster.addMachine(state.RoleCollector)
				cluster.startPinnedClient(cluster.machines[0], duration+time.Minute, 5*time.Second, 0)
				cluster.sleep(20 * time.Second)
				during := cluster.selectWindows(duration)
				test.startFault(cluster)
				cluster.sleep(duration + 30*time.Second)
				after := cluster.selectWindows(20 * time.Second)
				cluster.sleep(4 * time.Minute)
				if boundary := cluster.readSnapshot().FindSealedBoundary(); boundary < *after.End {
					t.Errorf("the sealed boundary is %d, expected at least %d", boundary, *after.End)
				}
				cluster.failures = append(cluster.failures,
					cluster.checkWarnings(during, test.expected), cluster.checkWarnings(after, ""))
				files, err := cluster.saveBackup()
				cluster.replaceCluster(0)
				cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
				cluster.failures = append(cluster.failures, err, cluster.checkWarnings(during, test.expected))
			})
		})
	}
}

func TestRefusalWarnsUntilRetriesAreMerged(t *testing.T) {
	t.Parallel()
	runWithCustomers(t, 2, 1, func(cluster *cluster) {
		cluster.addMachine(state.RoleCollector)
		cluster.sleep(2 * time.Minute)
		target, query := cluster.machines[0], cluster.selectWindows(time.Minute)
		target.disk.FullCount++
		cluster.sleep(30 * time.Second)
		expectedCount := cluster.startPinnedClient(target, 10*time.Second, time.Second, 0)
		cluster.startActivity(2*time.Minute, func() { target.disk.FullCount-- })
		cluster.sleep(5 * time.Second)
		query.Rule = "usage"
		cluster.waitUntil(recoveryTimeout, func() error {
			warningErr := cluster.checkWarnings(query, "a collector refuses spans")
			var actualCount uint64
			err := cluster.getQueryService().StreamResults(t.Context(), query, func(result api.Result) error {
				actualCount += result.Count
				return nil
			})
			if err != nil || actualCount == expectedCount {
				return err
			}
			cluster.failures = append(cluster.failures, warningErr)
			return fmt.Errorf("the windows hold %d spans, expected %d", actualCount, expectedCount)
		})
		cluster.waitForWarning(query, "")
	})
}

func TestSpansOfNextYearCauseNoWarning(t *testing.T) {
	t.Parallel()
	runWithCustomers(t, 2, 1, func(cluster *cluster) {
		var spans []testSpan
		for index := range time.Duration(2100) {
			endTime := cluster.Now().Add(365*oneDay + index*time.Minute)
			spans = append(spans, testSpan{traceID: pcommon.TraceID{9}, endTime: endTime})
		}
		cluster.exportSpans(cluster.machines[0], spans)
		cluster.sleep(3 * time.Minute)
		status, err := cluster.getQueryService().GetStatus(t.Context())
		if len(status.RejectedSpansByService) == 0 {
			t.Errorf("the status has no rejected spans, with error %v", err)
		}
		cluster.failures = append(cluster.failures, cluster.checkWarnings(api.ResultQuery{}, ""))
	})
}

func TestStartOrderAfterDowntimeChangesNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ firstDelay, otherDelay, clientOffset time.Duration }{
		"workers first":            {20 * time.Second, 20 * time.Second, 0},
		"workers long before":      {4 * time.Minute, 4 * time.Minute, 0},
		"most collectors are late": {0, 3 * time.Minute, 0},
		"slow client":              {0, 0, -4 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			setLateness := func(settings *state.Settings) { settings.Lateness = 10 * time.Minute }
			runScenario(t, func(cluster *cluster) {
				for range 4 {
					cluster.addMachine(state.RoleCollector) // The workers are a minority.
				}
				cluster.sleep(10 * time.Second)
				target, queuedSpan := cluster.machines[0], testSpan{traceID: pcommon.TraceID{1}}
				queuedSpan.endTime = cluster.Now().Add(-9 * time.Minute)
				for _, stopped := range cluster.machines {
					stopped.killNode()
					delay := test.otherDelay
					if slices.Contains(stopped.roles, state.RoleWorker) {
						stopped.roles, delay = []string{state.RoleWorker}, 0
					} else if stopped == target {
						delay = test.firstDelay
					}
					cluster.startActivity(6*time.Minute+delay, func() { cluster.startNode(stopped) })
				}
				cluster.sleep(6*time.Minute + test.firstDelay + 15*time.Second)
				cluster.exportSpans(target, []testSpan{queuedSpan})
				spanCount := cluster.startPinnedClient(target, time.Minute, time.Second, test.clientOffset)
				cluster.sleep(15 * time.Second)
				cluster.checkRuleChangeIsPrompt(t, cluster.Now())
				cluster.checkAdmittedSpanCount(1 + spanCount)
			}, setLateness)
		})
	}
}
