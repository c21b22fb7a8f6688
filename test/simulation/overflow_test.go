package simulation_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func (cluster *cluster) startWithRuleFile(content string) {
	request := api.ApplyRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: content}}}
	cluster.waitUntil(recoveryTimeout, func() error {
		_, err := cluster.getQueryService().ApplyRules(context.Background(), request)
		return err
	})
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	cluster.sleep(10 * time.Second)
}

// checkRecordIsHeld fails unless some record is between the two passes of reduce.
func (cluster *cluster) checkRecordIsHeld() error {
	for _, stream := range cluster.readSnapshot().Streams {
		if stream.ReducedPosition < stream.EvaluatedPosition {
			return nil
		}
	}
	return errors.New("no stream has an evaluated record that is not reduced")
}

func runCardinalityOverflow(cluster *cluster, restartsCollector bool) {
	const spanCount, maxGroups = 40, 20
	cluster.startWithRuleFile(fmt.Sprintf(
		"groups: [{name: a, rules: [{record: a, expr: '{} | rate() by (span.customer)', max_groups: %d}]}]", maxGroups))
	var spans []testSpan
	for index := range spanCount {
		spans = append(spans, testSpan{traceID: pcommon.TraceID{byte(index + 1)}, endTime: cluster.Now(), customer: index})
	}
	collector := cluster.listMachines(state.RoleCollector)[0]
	cluster.exportSpans(collector, spans)
	cluster.waitUntil(time.Minute, cluster.checkRecordIsHeld)
	if restartsCollector {
		collector.killNode()
		cluster.startNode(collector)
	}
	cluster.checkPromises()
	var storedCount int
	for index, span := range spans {
		trace, err := cluster.getQueryService().GetTrace(context.Background(), span.traceID.String())
		if err == nil && bytes.Contains(trace.Trace, []byte("spanId")) {
			storedCount++
		} else if index >= maxGroups {
			cluster.failures = append(cluster.failures, fmt.Errorf("span %d exceeds max_groups, but is not stored", index))
		}
	}
	if !restartsCollector && storedCount == spanCount {
		cluster.failures = append(cluster.failures, errors.New("no span within max_groups was folded"))
	}
}

func TestSpansOverBudgetAreStored(t *testing.T) {
	t.Parallel()
	for _, restartsCollector := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restartsCollector), func(t *testing.T) {
			runSeedRange(t, 2, func(cluster *cluster) { runCardinalityOverflow(cluster, restartsCollector) })
		})
	}
}

// restartCollectorWithBacklog returns the ID of the node that reduces the old stream 10 s after the restart.
func (cluster *cluster) restartCollectorWithBacklog(collector *machine, areRuleSetsUnreadable bool) (reducerID string) {
	cluster.startWithRuleFile("groups: [{name: a, rules: [{record: a, expr: '{} | rate()'}]}]")
	cluster.exportSpans(collector, []testSpan{{traceID: pcommon.TraceID{1}, endTime: cluster.Now()}})
	cluster.waitUntil(time.Minute, cluster.checkRecordIsHeld)
	collector.killNode()
	collector.areRuleSetsUnreadable = areRuleSetsUnreadable
	cluster.startNode(collector)
	cluster.sleep(10 * time.Second)
	collector.areRuleSetsUnreadable = false
	snapshot := cluster.readSnapshot()
	for _, stream := range snapshot.Streams {
		if stream.Owner.ID == collector.id && snapshot.HasBacklog(stream) {
			reducerID = snapshot.FindReducer(stream)
		}
	}
	return reducerID
}

// After a needless move, both nodes may reduce the stream, and the second pass then lacks the overflows of the first.
func TestRestartedCollectorKeepsItsStreamsUnlessRulesAreUnreadable(t *testing.T) {
	t.Parallel()
	for _, areRuleSetsUnreadable := range []bool{false, true} {
		t.Run(fmt.Sprint("unreadable=", areRuleSetsUnreadable), func(t *testing.T) {
			runScenario(t, func(cluster *cluster) {
				collector := cluster.machines[len(cluster.machines)-1]
				reducerID := cluster.restartCollectorWithBacklog(collector, areRuleSetsUnreadable)
				if hasMoved := reducerID != collector.id; reducerID == "" || hasMoved != areRuleSetsUnreadable {
					cluster.failures = append(cluster.failures, fmt.Errorf("the stream of %s has the reducer %q, expected moved=%t",
						collector.id, reducerID, areRuleSetsUnreadable))
				}
			})
		})
	}
}
