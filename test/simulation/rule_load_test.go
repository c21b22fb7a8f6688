package simulation_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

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

func TestRestartedCollectorAcknowledgesNoSpanWithoutKeepRules(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		service := cluster.getQueryService()
		const content = "groups: [{name: kept, rules: [{keep: slow, expr: '{ duration > 970ms }'}]}]"
		request := api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: content}}, Prune: true}
		if _, err := service.ApplyRules(context.Background(), request); err != nil {
			t.Error(err)
		}
		cluster.sleep(5 * time.Second)
		restarted := cluster.machines[len(cluster.machines)-1]
		restarted.killNode()
		restarted.areRuleSetsUnreadable = true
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
		actual, err := service.GetTrace(context.Background(), root.traceID.String())
		if err != nil || actual.Status != "complete" || actual.KeepReason != "rule" {
			t.Errorf("status=%q keep_reason=%q err=%v, expected a complete trace that a rule keeps",
				actual.Status, actual.KeepReason, err)
		}
	}, func(settings *state.Settings) { settings.TraceMemory = 15 * time.Minute })
}
