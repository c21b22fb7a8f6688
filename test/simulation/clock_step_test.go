package simulation_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const oneDay = 24 * time.Hour

// restartWithClockOffset stops all nodes at once, and starts them with stepped clocks.
func (cluster *cluster) restartWithClockOffset(offset time.Duration) {
	for _, target := range cluster.machines {
		target.killNode()
		target.clockOffset = offset
		cluster.startNode(target)
	}
}

// checkRuleChangeIsPrompt fails unless a new rule takes effect within two windows of the given time.
func (cluster *cluster) checkRuleChangeIsPrompt(t *testing.T, now time.Time) {
	file := api.RuleFile{Name: "new.yaml", Content: "groups: [{name: new, rules: [{record: new, expr: '{} | rate()'}]}]"}
	response, err := cluster.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{Files: []api.RuleFile{file}})
	if delay := time.Unix(response.ActiveFrom, 0).Sub(now); err != nil || delay.Abs() > 2*cluster.settings.Window {
		t.Errorf("a rule change takes effect in %s with error %v, expected at most two windows", delay, err)
	}
}

func TestWrongClocksOfAllNodesLoseNothing(t *testing.T) {
	t.Parallel()
	for name, setOffset := range map[string]func(*cluster, time.Duration){
		"running": (*cluster).setClockOffset, "restarted": (*cluster).restartWithClockOffset,
	} {
		for _, step := range []struct{ offset, duration time.Duration }{
			{oneDay, 3 * time.Second}, {oneDay, 3 * time.Minute}, {-oneDay, 3 * time.Minute},
		} {
			t.Run(fmt.Sprintf("%s,offset=%s,duration=%s", name, step.offset, step.duration), func(t *testing.T) {
				runScenario(t, func(cluster *cluster) {
					spanCount := cluster.startPinnedClient(cluster.machines[0], step.duration+time.Minute, 5*time.Second, 0)
					setOffset(cluster, step.offset)
					cluster.sleep(step.duration)
					status, err := cluster.getQueryService().GetStatus(context.Background())
					if step.duration > time.Minute && !strings.Contains(fmt.Sprint(status.Problems), "clocks have jumped") {
						t.Errorf("the problems are %q with error %v, expected the clock step", status.Problems, err)
					}
					setOffset(cluster, 0)
					cluster.sleep(20 * time.Second)
					cluster.checkRuleChangeIsPrompt(t, cluster.Now())
					cluster.checkAdmittedSpanCount(spanCount)
					cluster.checkPromises()
				})
			})
		}
		t.Run(name+",clients confirm the step", func(t *testing.T) {
			runScenario(t, func(cluster *cluster) {
				setOffset(cluster, time.Hour)
				cluster.checkAdmittedSpanCount(cluster.startPinnedClient(cluster.machines[0], 2*time.Minute, 5*time.Second, time.Hour))
				cluster.checkRuleChangeIsPrompt(t, cluster.Now().Add(time.Hour))
				cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
			})
		})
	}
}

func TestSpanFromWrongClocksStopsNoExpiryAndCountsOnce(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		const offset = 22 * time.Minute
		spans := []testSpan{{traceID: pcommon.TraceID{1}, endTime: cluster.Now().Add(offset)}}
		cluster.setClockOffset(offset)
		cluster.sleep(3 * time.Second)
		cluster.exportSpans(cluster.machines[0], spans)
		cluster.setClockOffset(0)
		cluster.sleep(3 * time.Second)
		cluster.checkRuleChangeIsPrompt(t, cluster.Now())
		cluster.sleep(offset - time.Minute)
		if logs := cluster.readSnapshot().ListObjects(state.CollectionLog); len(logs) > 0 {
			t.Errorf("object %s remains after the trace memory of %s", logs[0].Name, cluster.settings.TraceMemory)
		}
		cluster.restartWithClockOffset(0)
		cluster.sleep(time.Minute)
		cluster.exportSpans(cluster.machines[0], spans)
		cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
		windows, err := cluster.getQueryService().ListWindows(context.Background(), new(cluster.settings.AlignToWindow(spans[0].endTime.Unix())), nil)
		if err != nil || windows[0].Audit.Unique != 1 || windows[0].Audit.Duplicate != 1 {
			t.Errorf("the windows are %+v with error %v, expected one unique span and one duplicate", windows, err)
		}
		if objects := cluster.readSnapshot().ListObjects("future"); len(objects) > 0 {
			t.Errorf("object %s remains after its window has sealed", objects[0].Name)
		}
	})
}

// The correct spans are then far from the time before the downtime too, and must not confirm the wrong one.
func TestWrongClocksAfterLongDowntimeLoseNothing(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		for _, target := range cluster.machines {
			target.killNode()
		}
		cluster.sleep(15 * time.Minute)
		for _, target := range cluster.machines {
			target.clockOffset = oneDay
			cluster.startNode(target)
		}
		spanCount := cluster.startPinnedClient(cluster.machines[0], 5*time.Minute, 5*time.Second, 0)
		cluster.sleep(3 * time.Minute)
		cluster.setClockOffset(0)
		cluster.checkAdmittedSpanCount(spanCount)
		cluster.checkRuleChangeIsPrompt(t, cluster.Now())
		cluster.checkPromises()
	})
}
