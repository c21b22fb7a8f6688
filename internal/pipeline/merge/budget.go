package merge

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const budgetCheckInterval = 10 * time.Second

// BudgetChecker compares the shards of each rule, over all versions, windows and partitions, with RuleBudgetBytes.
type BudgetChecker struct {
	environment   *state.Environment
	budgetBytes   int64
	nextCheckTime time.Duration
	problems      atomic.Pointer[[]string]
}

// NewBudgetChecker returns a checker without problems.
func NewBudgetChecker(environment *state.Environment, options LargeRuleOptions) *BudgetChecker {
	return &BudgetChecker{environment: environment, budgetBytes: options.applyDefaults().RuleBudgetBytes}
}

// Advance updates the problems, if isAssigned says that this worker is the one that reports them.
func (checker *BudgetChecker) Advance(snapshot *state.Snapshot, isAssigned bool) error {
	if !isAssigned || len(snapshot.LargeWindows) == 0 {
		checker.problems.Store(nil)
		return nil
	}
	now := checker.environment.Scheduler.Uptime()
	if now < checker.nextCheckTime {
		return nil
	}
	catalog, err := checker.environment.NewReader().Read(state.CollectionShards.Range())
	if err != nil {
		return err
	}
	bytesByRule := map[string]int64{}
	for _, window := range snapshot.LargeWindows {
		for _, shard := range catalog.ListObjects(window.SelectShards()) {
			bytesByRule[window.Rule] += shard.Size
		}
	}
	var problems []string
	for _, window := range snapshot.LargeWindows {
		if totalBytes := bytesByRule[window.Rule]; totalBytes > checker.budgetBytes {
			problem := fmt.Sprintf("rule %q of team %q has %d bytes in unfinished windows, above --rule-budget-bytes=%d",
				window.Rule, window.Team, totalBytes, checker.budgetBytes)
			remedy := "raise the budget, or discard its open windows with `spanfold rules suspend %s --abandon`"
			problems = append(problems, api.AddRemedy(problem, fmt.Sprintf(remedy, window.Rule)))
		}
		delete(bytesByRule, window.Rule)
	}
	checker.problems.Store(&problems)
	checker.nextCheckTime = now + budgetCheckInterval
	return nil
}

// ListProblems returns one problem for each rule above the budget. The caller must not modify the slice.
func (checker *BudgetChecker) ListProblems() []string {
	if problems := checker.problems.Load(); problems != nil {
		return *problems
	}
	return nil
}
