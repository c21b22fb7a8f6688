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
)

// runScenario runs scenario on one cluster that has rules, and at least two nodes that are only collectors.
func runScenario(t *testing.T, scenario func(*cluster), overrides ...func(*state.Settings)) {
	t.Parallel()
	failures := newClusterWithHold(1, state.DefaultHold, overrides...).runToCompletion(func(cluster *cluster) {
		cluster.addMachine(state.RoleCollector)
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		cluster.sleep(10 * time.Second)
		scenario(cluster)
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

// startPinnedClient sends one span at each interval to target, and retries each until its reply is final.
// It returns the number of spans.
func (cluster *cluster) startPinnedClient(target *machine, duration, interval, clockOffset time.Duration) uint64 {
	for index := range duration / interval {
		cluster.startActivity(index*interval, func() {
			span := testSpan{endTime: cluster.Now().Add(clockOffset)}
			span.traceID = pcommon.TraceID(fmt.Appendf(nil, "%016x", cluster.Random.Uint64()))
			for !cluster.exportSpans(target, []testSpan{span}) {
				cluster.sleep(cluster.settings.Lateness / 3)
			}
		})
	}
	return uint64(duration / interval)
}

// checkAdmittedSpanCount waits for the clients, and compares the unique spans of all windows.
func (cluster *cluster) checkAdmittedSpanCount(expected uint64) {
	for cluster.runningCount > 0 {
		cluster.sleep(time.Second)
	}
	cluster.waitUntil(time.Minute, func() error { return cluster.compareAdmittedSpanCount(expected) })
}

func (cluster *cluster) compareAdmittedSpanCount(expected uint64) error {
	windows, err := cluster.getQueryService().ListWindows(context.Background(), nil, nil)
	var actual uint64
	for _, window := range windows {
		actual += window.Audit.Unique
	}
	if actual != expected {
		return errors.Join(fmt.Errorf("the windows hold %d spans, expected %d", actual, expected), err)
	}
	return nil
}

func TestRefusedSpansStayAdmissible(t *testing.T) {
	t.Parallel()
	const refusalDuration = 3 * time.Minute
	fillDisks := func(cluster *cluster, targets ...*machine) {
		for _, target := range targets {
			cluster.startActivity(0, func() { incrementDuring(&target.disk.FullCount, func() { cluster.sleep(refusalDuration) }) })
		}
	}
	for name, refuseSpans := range map[string]func(*cluster){
		"all disks are full":           func(cluster *cluster) { fillDisks(cluster, cluster.machines...) },
		"one collector's disk is full": func(cluster *cluster) { fillDisks(cluster, cluster.machines[0]) },
		"all collectors are isolated": func(cluster *cluster) {
			for _, target := range cluster.listMachines(state.RoleCollector) {
				cluster.startIsolation(target, refusalDuration)
			}
		},
		"one disk is full and the coordinator is isolated": func(cluster *cluster) {
			fillDisks(cluster, cluster.machines[0])
			cluster.startActivity(20*time.Second, func() {
				leaderID := cluster.readSnapshot().Coordinator.Leader.ID
				index := slices.IndexFunc(cluster.machines, func(other *machine) bool { return other.id == leaderID })
				cluster.startIsolation(cluster.machines[index], time.Minute)
			})
		},
		"the full collector restarts": func(cluster *cluster) {
			fillDisks(cluster, cluster.machines[0])
			cluster.startActivity(refusalDuration, func() {
				cluster.machines[0].killNode()
				cluster.startNode(cluster.machines[0])
			})
		},
		"the refusing collectors are stopped": func(cluster *cluster) {
			fillDisks(cluster, cluster.listMachines(state.RoleCollector)...)
			for _, target := range cluster.listMachines(state.RoleCollector) {
				cluster.startActivity(time.Minute, target.killNode)
				cluster.startActivity(refusalDuration, func() { cluster.startNode(target) })
			}
		},
		"all collectors are down": func(cluster *cluster) {
			for _, target := range cluster.listMachines(state.RoleCollector) {
				target.killNode()
				cluster.startActivity(refusalDuration, func() { cluster.startNode(target) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(cluster *cluster) {
				refuseSpans(cluster)
				var spanCount uint64
				for _, target := range cluster.listMachines(state.RoleCollector) {
					spanCount += cluster.startPinnedClient(target, refusalDuration, 10*time.Second, 0)
				}
				cluster.startActivity(refusalDuration-time.Minute, func() {
					var warnings []string
					query := api.ResultQuery{Rule: "total"}
					query.VisitWarning = func(warning api.Warning) { warnings = append(warnings, warning.Text) }
					err := cluster.getQueryService().StreamResults(context.Background(), query, func(api.Result) error { return nil })
					if !strings.Contains(fmt.Sprint(warnings, err), "collector") {
						t.Errorf("the results have the warnings %q and the error %v, expected the refusal", warnings, err)
					}
				})
				cluster.checkAdmittedSpanCount(spanCount)
				cluster.checkPromises()
			})
		})
	}
}
