package simulation_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

// The selector of team "second" always overlaps with firstSelector.
const firstSelector = `{ resource.service.name = "service-0" }`

func (cluster *cluster) applyTeamsFile(secondPattern string) error {
	content := fmt.Sprintf(`teams: [{name: first, selector: '%s'}, {name: second, selector: '{ resource.service.name =~ "%s" }'}]`, firstSelector, secondPattern)
	_, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{
		Teams: &api.RuleFile{Name: "teams.yaml", Content: content}, RolloutSeconds: drawElement[int64](cluster, 0, 40),
	})
	return err
}

func (cluster *cluster) drawTeamGroups() (groups []string) {
	for _, team := range []string{"first", "second"} {
		groups = append(groups, fmt.Sprintf("- {name: %s, rules: [{record: %[1]s_spans, expr: '{} | count_over_time() by (span.customer)'}, "+
			"{record: %[1]s_callers, join_windows: 1, expr: '{ root.span.customer = nil || duration > %dms } | count_over_time() "+
			"by (parent.span.customer, parent.resource.service.name)'}, {keep: %[1]s_vip, expr: '{ span.customer < 8 }'}]}", team, drawElement(cluster, 200, 500)))
	}
	return groups
}

func TestTeamsRulesAreExactUnderOverlappingFaults(t *testing.T) {
	t.Parallel()
	runSeedRange(t, (*seedCount+9)/10, func(cluster *cluster) {
		cluster.history = verify.NewHistory(verify.Options{
			Concurrency: 1, TraceMemory: cluster.settings.TraceMemory, EarlierSelectors: map[string][]string{"second": {firstSelector}},
		})
		cluster.drawExtraRules = cluster.drawTeamGroups
		for index, pattern := range []string{"service-[01]", "service-.", "service-[02]"} {
			cluster.startActivity(time.Duration(index)*cluster.DrawDuration(trafficDuration), func() {
				cluster.waitUntil(recoveryTimeout, func() error { return cluster.applyTeamsFile(pattern) })
			})
		}
		runOverlappingFaults(cluster)
	})
}

func TestTeamsSurviveRestore(t *testing.T) {
	runWithSettings(t, 1, func(*state.Settings) {}, func(cluster *cluster) {
		cluster.failures = append(cluster.failures, cluster.applyTeamsFile("service-."), cluster.applyAsTeam("second", `{record: own, expr: '{} | rate()'}`))
		cluster.sleep(3 * time.Minute)
		files, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		cluster.replaceCluster(time.Minute)
		cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
		cluster.failures = append(cluster.failures, cluster.applyAsTeam("second", `{record: own, expr: '{} | count_over_time()'}`))
		list, listErr := cluster.getQueryService().ListTeams()
		set, err := cluster.getQueryService().GetRuleSet(context.Background(), list.RuleSet)
		index := slices.IndexFunc(set.Rules, func(rule api.Rule) bool { return rule.Name == "own" })
		if err := errors.Join(listErr, err); err != nil || len(list.Teams) != 2 || index < 0 || set.Rules[index].ExcludedSelectorCount != 1 {
			t.Errorf("the teams are %+v and the rules %+v, with the error %v; expected 2 teams, and a rule of the second", list, set.Rules, err)
		}
	})
}

func (cluster *cluster) applyAsTeam(team, ruleList string) error {
	_, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{
		Files: []api.RuleFile{{Name: "rules.yaml", Content: fmt.Sprintf("groups: [{name: %s, rules: [%s]}]", team, ruleList)}},
		Team:  team, Prune: true, IsTeamScoped: true,
	})
	return err
}

const (
	// Each second has budgetTraceCount traces of budgetTraceSpanCount spans, which is 12 times budgetSpanCount per minute.
	budgetSpanCount, budgetTraceCount, budgetTraceSpanCount = 500, 20, 5
	// Only the root of a trace has broadCustomer or, in one trace per 10 seconds, narrowCustomer.
	broadCustomer, narrowCustomer = 1, 2
)

// runWithBudget gives the team "sales", which is not listed, a small budget.
func runWithBudget(t *testing.T, scenario func(*cluster)) {
	runWithSettings(t, 1, func(settings *state.Settings) { settings.SampleRatio, settings.TraceMemory = 0, 15*time.Minute }, func(cluster *cluster) {
		var request api.SettingsRequest
		request.TeamRawBudgets = map[string]int64{"sales": budgetSpanCount}
		cluster.changeSettings(request)
		scenario(cluster)
	})
}

// sendBudgetTraffic spreads each trace over the collectors, and returns the traces by the customer of their root.
func (cluster *cluster) sendBudgetTraffic(duration time.Duration) map[int][]pcommon.TraceID {
	tracesByCustomer, start := map[int][]pcommon.TraceID{}, cluster.Now()
	for second := range duration / time.Second {
		var requests [budgetTraceSpanCount][]testSpan
		for traceIndex := range budgetTraceCount {
			var id pcommon.TraceID
			binary.BigEndian.PutUint64(id[8:], cluster.Random.Uint64())
			customer := broadCustomer
			if traceIndex == 0 && second%10 == 0 {
				customer = narrowCustomer
			}
			tracesByCustomer[customer] = append(tracesByCustomer[customer], id)
			for index := range requests {
				requests[index] = append(requests[index], testSpan{traceID: id, index: index, customer: customer, endTime: cluster.Now()})
				customer = otherCustomer
			}
		}
		for _, spans := range requests {
			cluster.sendUntilFinal(spans...)
		}
		cluster.sleep(max(start.Add((second+1)*time.Second).Sub(cluster.Now()), 0))
	}
	return tracesByCustomer
}

// countStoredSpans requires each trace to be whole or absent.
func (cluster *cluster) countStoredSpans(ids []pcommon.TraceID) (spanCount int) {
	for _, id := range ids {
		switch actual := cluster.describeTrace(id); actual {
		case fmt.Sprint("complete ", budgetTraceSpanCount):
			spanCount += budgetTraceSpanCount
		case "404":
		default:
			cluster.failures = append(cluster.failures, fmt.Errorf("trace %s is %q, expected it to be whole or absent", id, actual))
		}
	}
	return spanCount
}

func TestRawBudgetBoundsWholeTraces(t *testing.T) {
	t.Parallel()
	const narrowRule = `{keep: narrow, expr: '{ span.customer = 2 }'}`
	for name, broadRules := range map[string]string{
		"keep":        `{keep: broad, expr: '{ span.customer = 1 }'}, {keep: broad2, expr: '{ span.customer = 1 && name != "" }'}`,
		"sample":      `{sample: broad, ratio: 1, expr: '{ span.customer = 1 }'}`,
		"trace bound": `{keep: broad, expr: '{ span.customer = 1 && trace:spanCount > 2 }'}`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithBudget(t, func(cluster *cluster) {
				cluster.failures = append(cluster.failures, cluster.applyAsTeam("sales", broadRules+", "+narrowRule))
				cluster.sleep(10 * time.Second)
				const minuteCount = 8
				traces := cluster.sendBudgetTraffic(minuteCount * time.Minute)
				status, err := cluster.getQueryService().GetRulesStatus(context.Background())
				if err != nil || len(status.Limited) == 0 || status.Limited[0].Name != "broad" || status.Limited[0].RawBudget != budgetSpanCount {
					t.Errorf("the limited rules are %+v with the error %v, expected the rule broad", status.Limited, err)
				}
				cluster.sleep(time.Minute)
				broadCount, narrowCount := cluster.countStoredSpans(traces[broadCustomer]), cluster.countStoredSpans(traces[narrowCustomer])
				t.Logf("stored %d and %d spans", broadCount, narrowCount)
				if total := broadCount + narrowCount; total < minuteCount*budgetSpanCount*3/4 || total > (minuteCount+3)*budgetSpanCount {
					t.Errorf("%d spans are stored, expected about %d", total, (minuteCount+2)*budgetSpanCount)
				}
				if expected := len(traces[narrowCustomer]) * budgetTraceSpanCount * 3 / 4; narrowCount < expected {
					t.Errorf("the narrow rule stored %d spans, expected at least %d", narrowCount, expected)
				}
			})
		})
	}
}

func TestRenamingRulesDoesNotRenewRawBudget(t *testing.T) {
	runWithBudget(t, func(cluster *cluster) {
		const minuteCount = 6
		var ids []pcommon.TraceID
		for index := range 3 * minuteCount {
			cluster.failures = append(cluster.failures, cluster.applyAsTeam("sales", fmt.Sprintf(`{keep: r%d, expr: '{ span.customer = 1 }'}`, index)))
			ids = append(ids, cluster.sendBudgetTraffic(20 * time.Second)[broadCustomer]...)
		}
		cluster.sleep(time.Minute)
		spanCount := cluster.countStoredSpans(ids)
		t.Logf("stored %d spans", spanCount)
		if maxCount := 2 * (minuteCount + 2) * budgetSpanCount; spanCount == 0 || spanCount > maxCount {
			t.Errorf("%d spans are stored, expected 1 to %d", spanCount, maxCount)
		}
	})
}

func TestKeepRuleObeysItsLimitAndExpiry(t *testing.T) {
	runWithBudget(t, func(cluster *cluster) {
		cluster.sleep(time.Second - time.Duration(cluster.Now().Nanosecond()))
		expiry := cluster.Now().Add(70 * time.Second).UTC().Format(time.RFC3339)
		cluster.failures = append(cluster.failures, cluster.applyPolicy(
			`{keep: broad, max_spans_per_minute: 1000, expr: '{ span.customer = 1 }'}, {keep: narrow, expires: `+expiry+`, expr: '{ span.customer = 2 }'}`, false))
		cluster.sleep(15 * time.Second)
		traces := cluster.sendBudgetTraffic(6 * time.Minute)
		cluster.sleep(time.Minute)
		broadCount, narrowCount := cluster.countStoredSpans(traces[broadCustomer]), cluster.countStoredSpans(traces[narrowCustomer])
		t.Logf("stored %d and %d spans", broadCount, narrowCount)
		if broadCount < 5000 || broadCount > 9000 || narrowCount != 6*budgetTraceSpanCount {
			t.Errorf("the rules stored %d and %d spans, expected about 8000, and %d", broadCount, narrowCount, 6*budgetTraceSpanCount)
		}
	})
}

func TestOverflowsStayWithinRawBudgetAndStopNoRule(t *testing.T) {
	runWithBudget(t, func(cluster *cluster) {
		const minuteCount = 5
		ruleList := `{record: small, expr: '{} | rate()'}, {keep: narrow, expr: '{ span.customer = 2 }'}`
		for index := range 5 {
			ruleList += fmt.Sprintf(`, {record: large%d, max_groups: 1, expr: '{} | rate() by (trace:id)'}`, index)
		}
		cluster.failures = append(cluster.failures, cluster.applyAsTeam("sales", ruleList))
		cluster.sleep(2 * time.Minute)
		traces := cluster.sendBudgetTraffic(minuteCount * time.Minute)
		cluster.sleep(time.Minute)
		status, err := cluster.getQueryService().GetRulesStatus(context.Background())
		if err != nil || len(status.Suspended)+len(status.Limited) > 0 {
			t.Errorf("the rules %+v are suspended and %+v limited, with the error %v; expected none", status.Suspended, status.Limited, err)
		}
		if actual, expected := cluster.countStoredSpans(traces[narrowCustomer]), len(traces[narrowCustomer])*budgetTraceSpanCount; actual != expected {
			t.Errorf("the keep rule stored %d spans, expected %d", actual, expected)
		}
		countsByRule := map[string]uint64{}
		cluster.failures = append(cluster.failures, cluster.getQueryService().StreamResults(context.Background(), api.ResultQuery{}, func(result api.Result) error {
			countsByRule[result.Rule] += result.Count
			return nil
		}))
		for _, name := range []string{"small", "large0", "large4"} {
			if expected := uint64(minuteCount * 60 * budgetTraceCount * budgetTraceSpanCount); countsByRule[name] != expected {
				t.Errorf("rule %s counts %d spans, expected %d", name, countsByRule[name], expected)
			}
		}
		overflowCount := 0
		for _, id := range traces[broadCustomer] {
			var traceStatus string
			var spanCount int
			_, _ = fmt.Sscan(cluster.describeTrace(id), &traceStatus, &spanCount)
			if overflowCount += spanCount; traceStatus == "complete" && spanCount < budgetTraceSpanCount {
				t.Errorf("trace %s is complete with %d spans, expected %d", id, spanCount, budgetTraceSpanCount)
			}
		}
		if minCount, maxCount := minuteCount*budgetSpanCount/2, (minuteCount+1)*budgetSpanCount; overflowCount < minCount || overflowCount > maxCount {
			t.Errorf("%d overflowing spans are stored, expected %d to %d", overflowCount, minCount, maxCount)
		}
	})
}

func TestOutageOfWorkersDoesNotLimitTeamWithinBudget(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(*cluster, []*machine) (endFault func()){"pause": pauseGroup, "crash": killGroup} {
		t.Run(name, func(t *testing.T) {
			runWithBudget(t, func(cluster *cluster) {
				var request api.SettingsRequest
				request.TeamRawBudgets = map[string]int64{"sales": 60 * budgetTraceCount * budgetTraceSpanCount * 5 / 4}
				cluster.changeSettings(request)
				cluster.failures = append(cluster.failures, cluster.applyAsTeam("sales", `{keep: all, expr: '{}'}`))
				cluster.sleep(10 * time.Second)
				cluster.startActivity(time.Minute, func() {
					isCollector := func(candidate *machine) bool { return slices.Contains(candidate.roles, state.RoleCollector) }
					endFault := startFault(cluster, slices.DeleteFunc(cluster.listMachines(state.RoleWorker), isCollector))
					cluster.sleep(100 * time.Second)
					endFault()
				})
				cluster.sendBudgetTraffic(5 * time.Minute)
				if status, err := cluster.getQueryService().GetRulesStatus(context.Background()); err != nil || len(status.Limited) > 0 {
					t.Errorf("the limited rules are %+v with the error %v, expected none", status.Limited, err)
				}
			})
		})
	}
}
