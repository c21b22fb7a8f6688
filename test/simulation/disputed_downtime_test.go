package simulation_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// restartAfterDowntime stops all nodes for downtime, and returns that period.
func (cluster *cluster) restartAfterDowntime(downtime, clockOffset time.Duration) state.TimeRange {
	start := cluster.Now().Unix()
	for _, target := range cluster.machines {
		target.killNode()
	}
	cluster.sleep(downtime)
	for _, target := range cluster.machines {
		target.clockOffset = clockOffset
		cluster.startNode(target)
	}
	return state.TimeRange{Start: start, End: cluster.Now().Unix()}
}

// checkRecordedOutage allows for the time that the nodes need to start.
func (cluster *cluster) checkRecordedOutage(t *testing.T, expected state.TimeRange) {
	entries := cluster.readSnapshot().Coordinator.Interruptions
	if !slices.ContainsFunc(entries, func(entry state.Interruption) bool {
		return entry.IsOutage() && entry.Start <= expected.Start+2 && expected.End <= entry.End && entry.End < expected.End+25
	}) {
		t.Errorf("the interruptions are %v, expected an outage of %v", entries, expected)
	}
}

func TestClientBacklogBackdatesNoOutageOrRuleChange(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		const downtime = 15 * time.Minute
		outage := cluster.restartAfterDowntime(downtime, 0)
		cluster.startPinnedClient(cluster.machines[0], 40*time.Second, time.Second, -downtime)
		cluster.sleep(40 * time.Second)
		if step := cluster.readSnapshot().Coordinator.ClockStep; step == nil || !step.IsDisputed {
			t.Errorf("the clock step is %+v, expected a disputed one", step)
		}
		cluster.checkRecordedOutage(t, outage)
		cluster.checkRuleChangeIsPrompt(t, cluster.Now())
		results, err := query.NewResultSource(cluster.getQueryService()).OpenSnapshot()
		if cluster.failures = append(cluster.failures, err); err == nil {
			cluster.expectCurrentTime("the default time of a query", results.Coverage.Now, 5*time.Second)
			results.Release()
		}
		cluster.sleep(time.Minute)
		if stall, err := cluster.getQueryService().FindSearchStall(cluster.Now().Unix()); err != nil || stall.FailsEmptySearch {
			t.Errorf("the stall of a search is %+v with error %v, expected that an empty search succeeds", stall, err)
		}
	})
}

// See journal/bug-dispute-hides-search-stall.md.
func TestSearchInDisputeWarnsOfUnstoredSpans(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		const downtime = 15 * time.Minute
		cluster.sleep(time.Minute)
		cluster.startPinnedClient(cluster.machines[0], 5*time.Second, time.Second, 0)
		cluster.sleep(7 * time.Second)
		outage := cluster.restartAfterDowntime(downtime, 0)
		cluster.startPinnedClient(cluster.machines[0], time.Minute, time.Second, -downtime+10*time.Second)
		checkCount := 0
		for range 60 {
			cluster.sleep(time.Second)
			snapshot := cluster.readSnapshot()
			if !snapshot.Coordinator.HasDisputedDowntime() || snapshot.FindWatermark(state.KindStore).CoveredTime > outage.Start-7 {
				continue
			}
			checkCount++
			if stall, err := cluster.getQueryService().FindSearchStall(outage.Start); err != nil || !stall.FailsEmptySearch {
				t.Errorf("the stall of a search is %+v with error %v, expected that an empty search fails", stall, err)
			}
		}
		if checkCount == 0 {
			t.Error("the spans were stored before the dispute, expected some to wait")
		}
	})
}

func TestCorrectionOfClocksLeavesOnlyTheRealDowntime(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		outage := cluster.restartAfterDowntime(20*time.Second, oneDay)
		cluster.startPinnedClient(cluster.machines[0], 35*time.Second, time.Second, 0)
		cluster.sleep(35 * time.Second)
		file := api.RuleFile{Name: "new.yaml", Content: "groups: [{name: new, rules: [{record: new, expr: '{} | rate()'}]}]"}
		request := api.ApplyRequest{Files: []api.RuleFile{file}, RolloutSeconds: 40}
		response, err := cluster.getQueryService().ApplyRules(t.Context(), request)
		cluster.setClockOffset(0)
		cluster.sleep(5 * time.Second)
		cluster.checkRecordedOutage(t, outage)
		status, statusErr := cluster.getQueryService().GetStatus(t.Context())
		cluster.failures = append(cluster.failures, err, statusErr)
		for _, node := range status.Nodes {
			if slices.Contains(node.Roles, state.RoleCollector) && node.RuleSet != response.RuleSet {
				t.Errorf("node %s has rule set %d, expected %d", node.ID, node.RuleSet, response.RuleSet)
			}
		}
	})
}

func TestCorrectionOfClocksRemovesFalseOutageFromSealedWindows(t *testing.T) {
	t.Parallel()
	for _, clockOffset := range []time.Duration{90 * time.Second, oneDay} {
		t.Run(clockOffset.String(), func(t *testing.T) {
			runScenario(t, func(cluster *cluster) {
				const duration = 4 * time.Minute
				expected := cluster.restartAfterDowntime(20*time.Second, clockOffset)
				spanCount := cluster.startPinnedClient(cluster.machines[0], duration, 2*time.Second, 0)
				cluster.sleep(duration)
				cluster.setClockOffset(0)
				cluster.sleep(time.Minute)
				outages, err := state.ReadSealedOutages(cluster.meta)
				if err != nil || len(outages) != 1 || outages[0].Start > expected.Start+2 ||
					outages[0].End < expected.End || outages[0].End > expected.End+25 {
					t.Errorf("the sealed outages are %v with error %v, expected %v", outages, err, expected)
				}
				cluster.checkAdmittedSpanCount(spanCount)
			}, setMinuteLateness)
		})
	}
}

// See journal/bug-slow-clock-erases-outage.md. The slow clock is among the minority that answers a new coordinator.
func TestOneSlowClockErasesNoDisputedOutage(t *testing.T) {
	t.Parallel()
	for name, minorityDuration := range map[string]time.Duration{"in the dispute": 20 * time.Second, "as it lapses": 90 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(cluster *cluster) {
				const downtime = 5 * time.Minute
				expected := cluster.restartAfterDowntime(downtime, 0)
				cluster.startPinnedClient(cluster.machines[0], 2*time.Minute, 2*time.Second, -downtime+10*time.Second)
				cluster.sleep(2*time.Minute + 2*time.Second)
				if cluster.checkDowntimeIsUndisputed() == nil {
					t.Error("the downtime is undisputed, expected a dispute")
				}
				for _, target := range cluster.machines {
					target.killNode()
				}
				minority := cluster.listMachines(state.RoleWorker)[:2]
				minority[0].clockOffset = -15 * time.Minute
				for _, target := range minority {
					cluster.startNode(target)
				}
				cluster.sleep(minorityDuration)
				for _, target := range cluster.machines {
					if !slices.Contains(minority, target) {
						cluster.startNode(target)
					}
				}
				cluster.startPinnedClient(cluster.machines[0], 10*time.Second, time.Second, 0)
				cluster.sleep(150 * time.Second)
				outages, err := state.ReadSealedOutages(cluster.meta)
				if err != nil || len(outages) == 0 || outages[0].Start > expected.Start+2 || outages[0].End < expected.End {
					t.Errorf("the sealed outages are %v with error %v, expected %v", outages, err, expected)
				}
			}, setMinuteLateness)
		})
	}
}

// The cluster gets the same input as in TestClientBacklogBackdatesNoOutageOrRuleChange, where the clocks are right.
func TestRestartWithWrongClocksStallsNoResultOrRuleChange(t *testing.T) {
	var violation error
	runScenario(t, func(cluster *cluster) {
		cluster.restartAfterDowntime(0, 15*time.Minute)
		cluster.startPinnedClient(cluster.machines[0], 40*time.Second, time.Second, 0)
		cluster.sleep(40 * time.Second)
		file := api.RuleFile{Name: "new.yaml", Content: "groups: [{name: new, rules: [{record: new, expr: '{} | rate()'}]}]"}
		response, err := cluster.getQueryService().ApplyRules(t.Context(), api.ApplyRequest{Files: []api.RuleFile{file}})
		cluster.failures, violation = append(cluster.failures, err), cluster.checkDowntimeIsUndisputed()
		if delay := time.Unix(response.ActiveFrom, 0).Sub(cluster.Now()); delay > 2*cluster.settings.Window {
			violation = errors.Join(violation, fmt.Errorf("a rule change takes effect in %s, expected two windows", delay))
		}
	})
	knownbug.ExpectFailure(t, violation)
}
