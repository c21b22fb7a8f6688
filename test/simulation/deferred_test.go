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

// formatPayloadRules returns a rule file whose rules all count spans by their payload.
func formatPayloadRules(ruleCount int, interval time.Duration) string {
	content := fmt.Sprintf("groups:\n- name: payloads\n  interval: %s\n  rules:\n", interval)
	for index := range ruleCount {
		content += fmt.Sprintf("  - {record: rule_%d, expr: '{} | count_over_time() by (span.payload)'}\n", index)
	}
	return content
}

// buildPayloadSpan returns a span whose trace and payload are unique to index.
func (cluster *cluster) buildPayloadSpan(index, payloadBytes int) testSpan {
	return testSpan{
		traceID: pcommon.TraceID{1, byte(index), byte(index >> 8)}, endTime: cluster.Now(),
		payload: fmt.Appendf(nil, "%*d", payloadBytes, index),
	}
}

// checkSingleSpanRows expects rowCount sealed rows of one span each.
func (cluster *cluster) checkSingleSpanRows(rowCount int) error {
	actualCount := 0
	err := cluster.getQueryService().StreamResults(context.Background(), api.ResultQuery{}, func(result api.Result) error {
		if actualCount++; result.State != api.StateSealed || result.Count != 1 {
			return fmt.Errorf("a row of %s is %s with %d spans, expected sealed with 1", result.Rule, result.State, result.Count)
		}
		return nil
	})
	if err == nil && actualCount != rowCount {
		return fmt.Errorf("the results have %d rows, expected %d", actualCount, rowCount)
	}
	return err
}

// The spans of the one request have 140 MiB of residuals.
func TestStoreDividesDeferredSpansAmongOutputs(t *testing.T) {
	t.Parallel()
	const spanCount, ruleCount, maxSpansPerOutput = 900, 40, 650
	failures := newCluster(0).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.sleep(10 * time.Second)
		var spans []testSpan
		for index := range spanCount {
			spans = append(spans, cluster.buildPayloadSpan(index, 3000))
		}
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], spans)
		cluster.sleep(time.Minute)
		cluster.setSlowStep(state.KindMerge) // The outputs stay until merge consumes them.
		cluster.startWithRuleFile(formatPayloadRules(ruleCount, cluster.settings.Window))
		cluster.waitUntil(time.Minute, func() error {
			var totalCount, maxCount uint64
			for _, output := range cluster.readSnapshot().Outputs {
				for _, counts := range output.Counts {
					totalCount, maxCount = totalCount+counts.Evaluated, max(maxCount, counts.Evaluated)
				}
			}
			if totalCount != spanCount || maxCount > maxSpansPerOutput {
				return fmt.Errorf("one output has %d of %d spans, expected at most %d of %d",
					maxCount, totalCount, maxSpansPerOutput, spanCount)
			}
			return nil
		})
		cluster.setSlowStep("")
		cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
		cluster.failures = append(cluster.failures, cluster.checkSingleSpanRows(spanCount*ruleCount))
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

// The one span has 76 MiB of residuals.
func TestStoreDividesRulesOfOneSpanAmongOutputs(t *testing.T) {
	t.Parallel()
	const ruleCount, copyCount = 200, 99
	fields := "span.payload"
	for index := range copyCount {
		fields += fmt.Sprint(", span.payload", index)
	}
	failures := newCluster(0).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.startWithRuleFile(strings.ReplaceAll(formatPayloadRules(ruleCount, cluster.settings.Window), "span.payload", fields))
		cluster.sleep(10 * time.Second)
		cluster.setSlowStep(state.KindMerge) // The outputs stay until merge consumes them.
		span := cluster.buildPayloadSpan(0, 3000)
		span.payloadCopyCount = copyCount
		cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{span})
		cluster.waitUntil(time.Minute, func() error {
			var actual []uint64
			for _, output := range cluster.readSnapshot().Outputs {
				for _, counts := range output.Counts {
					if output.FromStore {
						actual = append(actual, counts.Evaluated)
					}
				}
			}
			if expected := []uint64{0, 1}; !slices.Equal(actual, expected) {
				return fmt.Errorf("the outputs of store have %v evaluated spans, expected %v", actual, expected)
			}
			return nil
		})
		cluster.setSlowStep("")
		cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
		cluster.failures = append(cluster.failures, cluster.checkSingleSpanRows(ruleCount))
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}
