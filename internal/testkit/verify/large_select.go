package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// maxLargeRuleCount bounds the number of result queries, of which each compared rule needs one.
const maxLargeRuleCount = 200

// selectRules reduces rules to the keep rules, and to a subset of those that match only the services in isServiceDecoded.
// A rule across spans would need the other services too.
func (run *largeChecker) selectRules(ctx context.Context) error {
	for _, rule := range run.rules {
		switch rule.Name {
		case workload.SpanCountRuleName:
			run.spanCountRule = rule
		case workload.HighCardinalityRuleName:
			run.highCardinalityRule = rule
		}
	}
	if run.spanCountRule == nil {
		return fmt.Errorf("the cluster has no rule %q, expected the rules of `spanfold generate --write-rules`", workload.SpanCountRuleName)
	}
	selection, err := run.matchServices(ctx)
	if err != nil {
		return err
	}
	run.shuffleRules()
	selection.selectServices(run.rules, float64(run.large.MaxDecodedSpanCount))
	run.isServiceDecoded = selection.isSelected
	run.rules = slices.DeleteFunc(run.rules, func(rule *ruleVersion) bool {
		return rule.JoinWindows > 0 || !rule.Keep && selection.computeCost(rule) > 0
	})
	if !slices.Contains(selection.isSelected, true) {
		return fmt.Errorf("the services of no rule fit in %d decoded spans, so no row would be compared: raise --check-spans", run.large.MaxDecodedSpanCount)
	}
	run.selectRuleSubset(maxLargeRuleCount)
	run.indexRecordingRules()
	return nil
}

// serviceSelection chooses the services whose spans are decoded. Its slices are indexed by service.
type serviceSelection struct {
	spanCounts     []float64 // Expected, over all sources.
	isSelected     []bool
	serviceIndexes map[*ruleVersion][]int // The services that a rule may match.
}

func (run *largeChecker) matchServices(ctx context.Context) (*serviceSelection, error) {
	selection := &serviceSelection{serviceIndexes: map[*ruleVersion][]int{}}
	var requests [][]byte
	for _, source := range run.sources {
		for index, service := range source.Fleet.ListServices() {
			if index == len(requests) {
				requests, selection.spanCounts = append(requests, service.Request), append(selection.spanCounts, 0)
			}
			selection.spanCounts[index] += service.SpanShare * float64(source.Fleet.CountSpans())
		}
	}
	selection.isSelected = make([]bool, len(requests))
	return selection, run.runParallel(ctx, len(requests), func(index int) error {
		traces, err := decodeRequest(requests[index])
		if err != nil {
			return fmt.Errorf("decode resource of service %d: %w", index, err)
		}
		matching := slices.DeleteFunc(slices.Clone(run.rules), func(rule *ruleVersion) bool {
			return !rule.parsed.MayMatchResource(traces.ResourceSpans().At(0))
		})
		run.mutex.Lock()
		defer run.mutex.Unlock()
		for _, rule := range matching {
			selection.serviceIndexes[rule] = append(selection.serviceIndexes[rule], index)
		}
		return nil
	})
}

// computeCost returns the number of spans in the services of rule that are not selected yet.
func (selection *serviceSelection) computeCost(rule *ruleVersion) (spanCount float64) {
	for _, index := range selection.serviceIndexes[rule] {
		if !selection.isSelected[index] {
			spanCount += selection.spanCounts[index]
		}
	}
	return spanCount
}

// selectServices adds the services of one rule of each function per round, until no rule fits. A rule may take
// only a part of the remaining budget, so that one large service cannot exclude the other functions.
func (selection *serviceSelection) selectServices(rules []*ruleVersion, spanBudget float64) {
	const maxBudgetShare = 1.0 / 16
	for {
		hasAddedFunction := map[string]bool{}
		for _, rule := range rules {
			if rule.Keep || hasAddedFunction[rule.parsed.Function] {
				continue
			}
			if cost := selection.computeCost(rule); cost > 0 && cost <= spanBudget*maxBudgetShare {
				spanBudget, hasAddedFunction[rule.parsed.Function] = spanBudget-cost, true
				for _, index := range selection.serviceIndexes[rule] {
					selection.isSelected[index] = true
				}
			}
		}
		if len(hasAddedFunction) == 0 {
			return
		}
	}
}

// selectTraces samples one error trace from each of a seeded list of blocks. It adds the trace with the most
// spans in each source's first block, which is the trace of Config.LargeTraceSpans if there is one.
func (run *largeChecker) selectTraces(ctx context.Context) error {
	for _, source := range run.sources {
		fleet := source.Fleet
		traceCount := 1 + int(int64(run.large.ErrorTraceCount)*fleet.CountSpans()/run.countSpans())
		err := run.runParallel(ctx, traceCount, func(index int) error {
			random := rand.New(rand.NewPCG(run.large.Seed, uint64(index)))
			block := fleet.NewBlock()
			block.Plan(min(index, 1) * random.IntN(fleet.CountBlocks()))
			if keys := listErrorTraces(block); len(keys) > 0 {
				run.mutex.Lock()
				defer run.mutex.Unlock()
				run.sampledTraceKeys[keys[min(index, 1)*random.IntN(len(keys))]] = true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listErrorTraces returns the keys of a block's error traces, in descending order of span count.
func listErrorTraces(block *workload.Block) []uint64 {
	var keys []uint64
	spanCounts := map[uint64]int{}
	for _, request := range block.Requests {
		for _, span := range block.IterateSpans(request.ID.RequestIndex) {
			spanCounts[span.GetTraceKey()]++
			if span.IsError() {
				keys = appendDistinct(keys, span.GetTraceKey())
			}
		}
	}
	slices.SortStableFunc(keys, func(left, right uint64) int { return spanCounts[right] - spanCounts[left] })
	return keys
}
