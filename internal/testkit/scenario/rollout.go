package scenario

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	rolloutSpansPerRequest = 10
	pinnedCollectorID      = "collector-0"
	restartedCollectorID   = "collector-1"
	rolloutSeconds         = 40
	// A collector needs a rule set only after the hold, so a rollout must be longer than that to make collectors lag.
	slowRolloutSeconds     = 600
	reasonRulesUnavailable = "rules_unavailable"
)

// Numbers of the rule sets.
const (
	initialSet = iota + 1
	firstChangeSet
	secondChangeSet
	rollbackSet
)

var rolloutScenario = Scenario{
	Name: "rollout", lateness: 25 * time.Second, rules: initialRules, execute: executeRollout,
	cluster: localcluster.Options{CollectorCount: 5, ExtraArguments: map[string][]string{pinnedCollectorID: {fmt.Sprint("--max-rule-set=", initialSet)}}},
}

func executeRollout(ctx context.Context, run *environment) error {
	run.startLoad(ctx, rolloutSpansPerRequest)
	run.progress.Printf("%s is pinned to rule set %d, and never gets another", pinnedCollectorID, initialSet)
	mixedWindowStart, err := run.applyFirstChange(ctx)
	if err != nil {
		return err
	}
	if err := run.forceSecondChange(ctx); err != nil {
		return err
	}
	if err := run.applyRollback(ctx); err != nil {
		return err
	}
	windows, err := run.checkPromises(ctx)
	if err != nil {
		return err
	}
	run.reportProof("collectors on rule sets %d and %d fed the window %s, which is exact", initialSet, firstChangeSet, formatTime(mixedWindowStart))
	return run.checkRolloutAudits(windows)
}

// applyRules applies content, and requires the rule set number and the changes of expected.
func (run *environment) applyRules(ctx context.Context, content string, request api.ApplyRequest, expected api.ApplyResponse) (activeFrom time.Time, err error) {
	request.Files, request.Prune = []api.RuleFile{{Name: ruleFileName, Content: content}}, true
	actual, err := run.client.ApplyRules(ctx, request)
	if err != nil {
		return time.Time{}, err
	}
	if expected.ActiveFrom = actual.ActiveFrom; !reflect.DeepEqual(actual, expected) {
		return time.Time{}, fmt.Errorf("applying rules returned %+v, expected %+v", actual, expected)
	}
	run.progress.Printf("Rule set %d adds %v, edits %v and removes %v; its rollout takes %d s, and it is active from %s",
		actual.RuleSet, actual.Added, actual.Changed, actual.Removed, request.RolloutSeconds, formatTime(actual.ActiveFrom))
	return time.Unix(actual.ActiveFrom, 0), nil
}

// partitionCollectors returns the live collectors, other than the pinned one, that hold the rule set, and those that lack it.
func (run *environment) partitionCollectors(ctx context.Context, ruleSet int64) (updatedIDs, laggingIDs []string, err error) {
	status, err := run.client.GetRulesStatus(ctx)
	for _, id := range slices.Sorted(maps.Keys(status.Collectors)) {
		switch actual := status.Collectors[id]; {
		case id == pinnedCollectorID && actual != initialSet:
			return nil, nil, fmt.Errorf("%s holds rule set %d, expected %d", id, actual, initialSet)
		case id == pinnedCollectorID:
		case actual >= ruleSet:
			updatedIDs = append(updatedIDs, id)
		default:
			laggingIDs = append(laggingIDs, id)
		}
	}
	return updatedIDs, laggingIDs, err
}

// waitForRollout returns once all collectors but the pinned one hold the rule set, and it has been active for two windows.
func (run *environment) waitForRollout(ctx context.Context, ruleSet int64, activeFrom time.Time) error {
	err := waitUntil(ctx, func() error {
		updatedIDs, _, err := run.partitionCollectors(ctx, ruleSet)
		if err == nil && len(updatedIDs) != len(run.traffic.collectors)-1 {
			err = fmt.Errorf("only %v hold rule set %d, expected all collectors but %s", updatedIDs, ruleSet, pinnedCollectorID)
		}
		return err
	})
	if err != nil {
		return err
	}
	run.progress.Printf("All collectors but %s hold rule set %d", pinnedCollectorID, ruleSet)
	return load.SleepUntil(ctx, activeFrom.Add(2*window))
}

// applyFirstChange restarts a collector during the rollout. It returns a window that collectors on both rule sets fed.
func (run *environment) applyFirstChange(ctx context.Context) (mixedWindowStart int64, err error) {
	activeFrom, err := run.applyRules(ctx, firstChangeRules, api.ApplyRequest{RolloutSeconds: rolloutSeconds, OverlapSeconds: windowSeconds},
		api.ApplyResponse{RuleSet: firstChangeSet, Added: []string{"customers"}, Changed: []string{"slow_spans"}, Removed: []string{"mean_order"}})
	if err != nil {
		return 0, err
	}
	var updatedIDs, laggingIDs []string
	err = waitUntil(ctx, func() (err error) {
		updatedIDs, laggingIDs, err = run.partitionCollectors(ctx, firstChangeSet)
		mixedWindowStart = computeWindowStart(time.Now())
		hasFedWindow := func(id string) bool { return run.traffic.getAcknowledgedCount(id, mixedWindowStart) > 0 }
		if err == nil && (!slices.ContainsFunc(updatedIDs, hasFedWindow) || !slices.ContainsFunc(laggingIDs, hasFedWindow)) {
			err = fmt.Errorf("%v hold rule set %d and %v lack it, expected both kinds to feed one window", updatedIDs, firstChangeSet, laggingIDs)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	run.progress.Printf("%v hold rule set %d, and %v do not yet; killing and restarting %s", updatedIDs, firstChangeSet, laggingIDs, restartedCollectorID)
	if err := run.restartCollector(ctx, restartedCollectorID); err != nil {
		return 0, err
	}
	return mixedWindowStart, run.waitForRollout(ctx, firstChangeSet, activeFrom)
}

// forceSecondChange activates a rule set at the start of its rollout, and returns once its first window is reduced.
func (run *environment) forceSecondChange(ctx context.Context) error {
	run.progress.Print("Forcing the activation of a second change before its rollout ends")
	activeFrom, err := run.applyRules(ctx, secondChangeRules, api.ApplyRequest{RolloutSeconds: slowRolloutSeconds, ActivateAfterSeconds: new(int64(0))},
		api.ApplyResponse{RuleSet: secondChangeSet, Added: []string{"largest_order"}, Changed: []string{"slow_spans"}, Removed: []string{"customers"}})
	if err != nil {
		return err
	}
	var settlingCut int64 // It holds the first window's spans.
	isReduced := func(status api.Status) bool {
		if settlingCut == 0 && status.SettledBefore > activeFrom.Unix() {
			settlingCut = status.Cuts["evaluated"]
		}
		return settlingCut != 0 && status.Cuts["reduced"] >= settlingCut
	}
	if err := run.waitForStatus(ctx, "the first window of the second change to be reduced", isReduced); err != nil {
		return err
	}
	_, laggingIDs, err := run.partitionCollectors(ctx, secondChangeSet)
	if err == nil {
		run.progress.Printf("Its first window has settled, and %v still lack it", laggingIDs)
	}
	return err
}

func (run *environment) applyRollback(ctx context.Context) error {
	run.progress.Print("Rolling back, by applying the initial rule file again")
	activeFrom, err := run.applyRules(ctx, initialRules, api.ApplyRequest{},
		api.ApplyResponse{RuleSet: rollbackSet, Added: []string{"mean_order"}, Changed: []string{"slow_spans"}, Removed: []string{"largest_order"}})
	if err != nil {
		return err
	}
	actual, err := run.client.GetRuleSet(ctx, rollbackSet)
	if err != nil {
		return err
	}
	expected, err := run.client.GetRuleSet(ctx, initialSet)
	if err != nil {
		return err
	}
	for index := range expected.Rules {
		expected.Rules[index].ActiveUntil = 0 // Only the initial set has ended.
	}
	if !reflect.DeepEqual(actual.Rules, expected.Rules) {
		return fmt.Errorf("the rollback has the rule versions %+v, expected the initial ones, %+v", actual.Rules, expected.Rules)
	}
	return run.waitForRollout(ctx, rollbackSet, activeFrom)
}

// checkRolloutAudits requires that lagging collectors kept spans raw. It cannot require all of their spans,
// because a worker, which holds every rule set, reduces a stream that closes after a hedged append.
func (run *environment) checkRolloutAudits(windows []api.Window) error {
	for ruleSet := int64(initialSet); ruleSet <= rollbackSet; ruleSet++ {
		var uniqueCount, foldedCount, rawCount, pinnedCount uint64
		for _, listed := range windows {
			if listed.RuleSet == ruleSet {
				uniqueCount += listed.Audit.Unique
				foldedCount += listed.Audit.Folded
				rawCount += listed.Audit.RawByReason[reasonRulesUnavailable]
				pinnedCount += run.traffic.getAcknowledgedCount(pinnedCollectorID, listed.WindowStart)
			}
		}
		isExpected, expected := rawCount > 0 && foldedCount > 0, "the pinned collector kept spans raw while the others folded"
		switch ruleSet {
		case initialSet:
			isExpected, expected = rawCount == 0 && foldedCount > 0, "neither the rollout nor the restart made a collector keep spans raw"
		case secondChangeSet:
			isExpected, expected = rawCount > pinnedCount, "the collectors that the rollout had not reached kept spans raw too"
		}
		actual := fmt.Sprintf("%d spans, %d of them at %s; %d folded, %d raw as %s", uniqueCount, pinnedCount, pinnedCollectorID, foldedCount, rawCount, reasonRulesUnavailable)
		if !isExpected {
			return fmt.Errorf("the audits of rule set %d have %s; expected that %s", ruleSet, actual, expected)
		}
		run.reportProof("under rule set %d, %s (%s)", ruleSet, expected, actual)
	}
	return nil
}
