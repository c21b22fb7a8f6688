package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// unreadableSetStore implements machine.areRuleSetsUnreadable.
type unreadableSetStore struct {
	meta.Store
	machine *machine
}

func (store unreadableSetStore) Read(ranges ...meta.Range) ([]meta.Entry, meta.Revision, error) {
	isSet := func(keys meta.Range) bool { return strings.HasPrefix(keys.Start, state.RuleSetPrefix) }
	if store.machine.areRuleSetsUnreadable && slices.ContainsFunc(ranges, isSet) {
		return nil, 0, errors.New("the read timed out")
	}
	return store.Store.Read(ranges...)
}

// applyKeepRule applies a set whose keep rule is always the same, with a recording rule of the given name.
func (cluster *cluster) applyKeepRule(ruleName string, rolloutSeconds int64) {
	content := "groups: [{name: kept, rules: [{keep: slow, expr: '{ duration > 970ms }'}, " +
		"{record: " + ruleName + ", expr: '{} | count_over_time()'}]}]"
	_, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{
		Files: []api.RuleFile{{Name: "rules.yaml", Content: content}}, Prune: true,
		RolloutSeconds: rolloutSeconds, ActivateAfterSeconds: new(int64(0)),
	})
	cluster.failures = append(cluster.failures, err)
	cluster.sleep(5 * time.Second)
}

// checkKeepRuleAfterRestart sends a matching span to a restarted collector, and its root to another one.
func (cluster *cluster) checkKeepRuleAfterRestart(areRuleSetsUnreadable bool) error {
	restarted := cluster.machines[len(cluster.machines)-1]
	restarted.killNode()
	restarted.areRuleSetsUnreadable = areRuleSetsUnreadable
	cluster.startNode(restarted)
	cluster.sleep(15 * time.Second)

	root := testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now()}
	matching := testSpan{traceID: root.traceID, index: 1, endTime: cluster.Now(), duration: time.Second}
	cluster.exportSpans(cluster.machines[0], []testSpan{root})
	for attemptCount := 1; !cluster.exportSpans(restarted, []testSpan{matching}) && attemptCount < 15; attemptCount++ {
		restarted.areRuleSetsUnreadable = false
		cluster.sleep(time.Second)
	}
	restarted.areRuleSetsUnreadable = false
	cluster.sleep(90 * time.Second)
	actual, err := cluster.getQueryService().GetTrace(context.Background(), root.traceID.String())
	if err == nil && (actual.Status != "complete" || actual.KeepReason != "rule") {
		err = fmt.Errorf("status=%q keep_reason=%q, expected a complete trace that a rule keeps", actual.Status, actual.KeepReason)
	}
	return err
}

func setLongTraceMemory(settings *state.Settings) { settings.TraceMemory = 15 * time.Minute }

func TestRestartedCollectorAcknowledgesNoSpanWithoutKeepRules(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.applyKeepRule("first", 0)
		cluster.failures = append(cluster.failures, cluster.checkKeepRuleAfterRestart(true))
	}, setLongTraceMemory)
}

// The third apply removes the first set from the schedule, although no later one is due at the collector.
func TestCollectorThatRestartsInLongRolloutsHasKeepRules(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.applyKeepRule("first", 0)
		// The first collector loads each set at once, and the restarted one after the test.
		rolloutSeconds := int64(3600)
		computeTurn := func(target *machine) uint64 { return xxh3.HashString(target.id) % uint64(rolloutSeconds+1) }
		for computeTurn(cluster.machines[0]) > 10 || computeTurn(cluster.machines[len(cluster.machines)-1]) < 1000 {
			rolloutSeconds++
		}
		cluster.applyKeepRule("second", rolloutSeconds)
		cluster.sleep(4 * time.Minute)
		cluster.applyKeepRule("third", rolloutSeconds)
		cluster.failures = append(cluster.failures, cluster.checkKeepRuleAfterRestart(false))
	}, setLongTraceMemory)
}
