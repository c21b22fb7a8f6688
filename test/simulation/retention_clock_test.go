package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/state"
)

func TestClockStepDeletesNothingEarly(t *testing.T) {
	t.Parallel()
	retention := state.Retention{TraceRetention: 12 * time.Minute, SpanRetention: 12 * time.Minute, ResultRetention: 12 * time.Minute}
	for _, hasBucket := range []bool{false, true} {
		for _, step := range []time.Duration{-20 * time.Minute, 20 * time.Minute} {
			t.Run(fmt.Sprintf("step=%s,bucket=%t", step, hasBucket), func(t *testing.T) {
				runWithRetention(t, retention, func(cluster *cluster, sendSpans func(...testSpan)) {
					cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
					if hasBucket {
						cluster.startBucket(10 * time.Second)
					}
					checkTraces := func(expected string, ids ...pcommon.TraceID) {
						for _, id := range ids {
							if actual := cluster.describeTrace(id); actual != expected {
								t.Errorf("at %s trace %s is %q, expected %q", cluster.Elapsed(), id, actual, expected)
							}
						}
					}
					// The first trace is stored before the step, and the second during it.
					for index, delay := range []time.Duration{2 * time.Minute, 5 * time.Second} {
						sendSpans(testSpan{traceID: pcommon.TraceID{byte(index + 1)}, endTime: cluster.Now(), isError: true})
						cluster.sleep(delay)
					}
					cluster.setClockOffset(step)
					cluster.sleep(cluster.settings.Lateness + 3*time.Minute)
					cluster.setClockOffset(0)
					cluster.sleep(2 * time.Minute)
					checkTraces("complete 1", pcommon.TraceID{1}, pcommon.TraceID{2})
					cluster.sleep(retention.TraceRetention)
					checkTraces("404", pcommon.TraceID{1})
				})
			})
		}
	}
}
