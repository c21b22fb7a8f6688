package reduce

import (
	"fmt"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/pipeline/rawbudget"
	"github.com/spanfold/spanfold/internal/pipeline/recent"
	"github.com/spanfold/spanfold/internal/state"
)

const maxListedOverflows = 3

// statistics covers the flushes that this process has committed.
type statistics struct {
	mutex      sync.Mutex
	spanCounts state.Counts
	rawCounts  recent.Counts[rawbudget.RuleKey]
}

func (reducer *Reducer) countFlush(committed *flush) {
	for rule, spanCount := range committed.rawCounts {
		reducer.statistics.rawCounts.Add(reducer.environment.Scheduler.Uptime(), rawbudget.NewRuleKey(rule), spanCount)
	}
	reducer.statistics.mutex.Lock()
	defer reducer.statistics.mutex.Unlock()
	reducer.statistics.spanCounts.Add(&committed.spanCounts)
}

// GetSpanCounts returns Folded, Raw and Duplicate since the process started. It is safe for concurrent use.
func (reducer *Reducer) GetSpanCounts() state.Counts {
	reducer.statistics.mutex.Lock()
	defer reducer.statistics.mutex.Unlock()
	return reducer.statistics.spanCounts
}

// GetRawUsage returns the spans that each rule has kept raw in the last minute. It is safe for concurrent use.
func (reducer *Reducer) GetRawUsage() rawbudget.Usage {
	return reducer.statistics.rawCounts.SumByKey(reducer.environment.Scheduler.Uptime())
}

// GetScrapedRawUsage is GetRawUsage for metrics: see recent.Counts.SumForScrape.
func (reducer *Reducer) GetScrapedRawUsage() rawbudget.Usage {
	return reducer.statistics.rawCounts.SumForScrape(reducer.environment.Scheduler.Uptime())
}

// ListProblems names the rules with the largest recent cardinality overflows. It is safe for concurrent use.
func (reducer *Reducer) ListProblems() (problems []string) {
	overflows := slices.DeleteFunc(reducer.GetRawUsage().ListDescending(), func(usage rawbudget.RuleUsage) bool { return usage.Keep })
	for _, usage := range overflows[:min(len(overflows), maxListedOverflows)] {
		outcome := "were kept raw in the last minute"
		if usage.HasTeamBudget {
			outcome = "exceeded it in the last minute; all are counted, and stored up to the team's raw budget"
		}
		problems = append(problems, fmt.Sprintf("rule %q of team %q exceeds its cardinality budget (max_groups=%d, max_bytes=%d): %d spans %s",
			usage.Name, usage.Team, usage.MaxGroups, usage.MaxBytes, usage.SpanCount, outcome))
	}
	return problems
}
