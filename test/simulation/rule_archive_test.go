package simulation_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const archivedSetCount, archiveRetention = 12, time.Minute

// formatTotalExpression returns the definition of the rule "total" in a rule set. Set 12 repeats set 2.
func formatTotalExpression(setNumber int64) string {
	return fmt.Sprintf(`{ name != "%d" } | count_over_time()`, setNumber%10)
}

// sendSpansDuring keeps results expiring, which they do only if there are any.
func (cluster *cluster) sendSpansDuring(duration time.Duration) {
	for range duration / cluster.settings.Window {
		traceID := pcommon.TraceID{1, byte(cluster.Random.Uint32()), byte(cluster.Random.Uint32()), byte(cluster.Random.Uint32())}
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{{traceID: traceID, endTime: cluster.Now()}})
		cluster.sleep(cluster.settings.Window)
	}
}

func (cluster *cluster) checkKeyCount(prefix string, maxCount int) error {
	keyCount, err := cluster.meta.CountKeys(meta.SelectPrefix(prefix))
	if keyCount > maxCount {
		return fmt.Errorf("%s has %d keys, expected at most %d", prefix, keyCount, maxCount)
	}
	return err
}

// checkRuleHistory requires the first archivedSetCount sets in the history, the status and the API of single sets.
func (cluster *cluster) checkRuleHistory(t *testing.T) error {
	service, changedCount := cluster.getQueryService(), 0
	failure := service.StreamRuleHistory(t.Context(), api.RuleHistoryQuery{Rule: "total"}, func(entry api.RuleHistoryEntry) error {
		if entry.Number <= archivedSetCount {
			changedCount += len(entry.Changes)
		}
		return nil
	})
	status, err := service.GetRulesStatus(t.Context())
	if changedCount != archivedSetCount || len(status.RuleSets) < archivedSetCount {
		err = errors.Join(err, fmt.Errorf("history has %d changes and status %d sets, expected %d", changedCount, len(status.RuleSets), archivedSetCount))
	}
	for number := int64(1); number <= archivedSetCount; number++ {
		set, readErr := service.GetRuleSet(t.Context(), number)
		if len(set.Rules) == 0 || set.Rules[len(set.Rules)-1].Expression != formatTotalExpression(number) {
			err = errors.Join(err, readErr, fmt.Errorf("rule set %d has the rules %v", number, set.Rules))
		}
	}
	return errors.Join(failure, err)
}

// checkRecentResult requires that the rule "total" has a row with the definition of a set.
func (cluster *cluster) checkRecentResult(t *testing.T, setNumber int64) error {
	set, err := cluster.getQueryService().GetRuleSet(t.Context(), setNumber)
	if err != nil {
		return err
	}
	rowCount := 0
	err = cluster.getQueryService().StreamResults(t.Context(), api.ResultQuery{Rule: "total"}, func(result api.Result) error {
		if result.RuleVersion == set.Rules[len(set.Rules)-1].Version {
			rowCount++
		}
		return nil
	})
	if rowCount == 0 {
		return errors.Join(err, fmt.Errorf("no row has the version of rule set %d", setNumber))
	}
	return err
}

// applyExpiringSets applies archivedSetCount sets, and waits until the older ones are archived.
func (cluster *cluster) applyExpiringSets(t *testing.T) {
	cluster.retention = state.Retention{TraceRetention: archiveRetention, SpanRetention: archiveRetention, ResultRetention: archiveRetention}
	cluster.restartWithClockOffset(0)
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	var stableRules strings.Builder // With these, about three sets form a chain of deltas.
	for index := range 12 {
		fmt.Fprintf(&stableRules, "{record: r%x, expr: '{ span.a = %d } | rate()'},", index*7919*7919*7919, cluster.Random.Int64())
	}
	for number := int64(1); number <= archivedSetCount; number++ {
		content := fmt.Sprintf("groups: [{name: base, rules: [%s {record: total, expr: '%s'}]}]", &stableRules, formatTotalExpression(number))
		_, err := cluster.getQueryService().ApplyRules(t.Context(), api.ApplyRequest{Files: []api.RuleFile{{Content: content}}})
		cluster.failures = append(cluster.failures, err)
		cluster.sendSpansDuring(time.Minute)
	}
	cluster.sendSpansDuring(8 * archiveRetention)
}

func runRuleArchive(t *testing.T, cluster *cluster) {
	check := func(errs ...error) { cluster.failures = append(cluster.failures, errs...) }
	cluster.applyExpiringSets(t)
	check(cluster.checkKeyCount(state.RuleSetPrefix, archivedSetCount/2), cluster.checkKeyCount(state.RuleHistoryPrefix, archivedSetCount/2),
		cluster.checkKeyCount(state.RuleVersionPrefix, 12+archivedSetCount/2), cluster.checkRuleHistory(t), cluster.checkRecentResult(t, archivedSetCount))

	_, err := cluster.getQueryService().ApplyRules(t.Context(), api.ApplyRequest{RollbackTo: new(int64(1))})
	cluster.sendSpansDuring(time.Minute)
	check(err, cluster.checkRecentResult(t, 1))

	files, err := cluster.saveBackup()
	check(err)
	cluster.replaceCluster(2 * time.Minute)
	cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
	check(cluster.checkRuleHistory(t))
	cluster.sendSpansDuring(8 * archiveRetention)
	check(cluster.checkKeyCount(state.RuleSetPrefix, archivedSetCount/2), cluster.checkRuleHistory(t), cluster.checkRecentResult(t, 1))
}

// See journal/large-rule-sets.md.
func TestExpiredRuleSetsLeaveTheMetadataAndStayUsable(t *testing.T) {
	t.Parallel()
	run := newClusterWithHold(*firstSeed, state.DefaultHold, setShortTimeouts)
	if err := errors.Join(run.runToCompletion(func(cluster *cluster) { runRuleArchive(t, cluster) })...); err != nil {
		t.Fatal(err)
	}
}

// listHistoryNumbers returns the numbers of the newest limit sets in the history, or of all with a limit of 0.
func (cluster *cluster) listHistoryNumbers(t *testing.T, limit int64) (numbers []int64, _ error) {
	err := cluster.getQueryService().StreamRuleHistory(t.Context(), api.RuleHistoryQuery{Limit: limit}, func(entry api.RuleHistoryEntry) error {
		numbers = append(numbers, entry.Number)
		return nil
	})
	return numbers, err
}

func runLossOfRuleArchive(t *testing.T, cluster *cluster) {
	check := func(errs ...error) { cluster.failures = append(cluster.failures, errs...) }
	rollBack := func(number int64) error {
		_, err := cluster.getQueryService().ApplyRules(t.Context(), api.ApplyRequest{RollbackTo: &number})
		return err
	}
	cluster.separateRoles()
	cluster.applyExpiringSets(t)
	archives := cluster.readSnapshot().ListObjects(state.CollectionRules)
	if len(archives) == 0 {
		t.Error("no rule set is archived")
		return
	}
	var lost []*machine
	for _, id := range archives[0].Holders {
		lost = append(lost, cluster.getMachine(id))
		cluster.getMachine(id).killNode()
		cluster.addMachine(state.RoleWorker)
	}
	cluster.machines = slices.DeleteFunc(cluster.machines, func(target *machine) bool { return target.process == nil })
	cluster.sleep(20 * time.Second)

	_, statusErr := cluster.getQueryService().GetRulesStatus(t.Context())
	check(statusErr, rollBack(archivedSetCount-1))
	if numbers, err := cluster.listHistoryNumbers(t, 1); !slices.Equal(numbers, []int64{archivedSetCount + 1}) {
		check(err, fmt.Errorf("without the holders, the newest history entry is %v, expected %d", numbers, archivedSetCount+1))
	}
	if numbers, err := cluster.listHistoryNumbers(t, 0); err == nil {
		check(fmt.Errorf("without the holders, the whole history is %v, expected an error", numbers))
	}
	check(cluster.removeLostNode(lost[0], true))
	if err := cluster.removeLostNode(lost[1], false); !strings.Contains(fmt.Sprint(err), "the history of rule sets") {
		check(err, errors.New("expected a refusal that names the history"))
	}
	check(cluster.removeLostNode(lost[1], true))
	checkRemainingSets := func() error {
		numbers, err := cluster.listHistoryNumbers(t, 0)
		if !slices.Contains(numbers, archivedSetCount) || slices.Contains(numbers, 1) {
			return errors.Join(err, fmt.Errorf("the history has the sets %v, expected %d and not 1", numbers, archivedSetCount))
		}
		rollbackErr := rollBack(1)
		if refusal, isRefusal := errors.AsType[*api.Error](rollbackErr); !isRefusal || refusal.StatusCode != http.StatusNotFound {
			return errors.Join(rollbackErr, errors.New("expected status 404 for a rollback to the lost set"))
		}
		return err
	}
	cluster.waitUntil(time.Minute, checkRemainingSets)

	files, err := cluster.saveBackup()
	check(err)
	cluster.replaceCluster(2 * time.Minute)
	cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
	cluster.sendSpansDuring(8 * archiveRetention)
	check(checkRemainingSets(), cluster.checkKeyCount(state.RuleSetPrefix, archivedSetCount/2))
}

func TestLossOfRuleArchiveAffectsOnlyItsSets(t *testing.T) {
	t.Parallel()
	run := newClusterWithHold(*firstSeed, state.DefaultHold, setShortTimeouts)
	if err := errors.Join(run.runToCompletion(func(cluster *cluster) { runLossOfRuleArchive(t, cluster) })...); err != nil {
		t.Fatal(err)
	}
}
