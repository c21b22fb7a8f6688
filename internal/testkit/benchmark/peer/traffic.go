package peer

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// maxProfiledBlockCount limits the traffic from which the filter tree is planned.
const maxProfiledBlockCount = 600

var serviceNameField = traceql.Field{Scope: traceql.ScopeResource, Attribute: "service.name"}

// scanBlock visits the spans of one block. It includes second copies, because the Collector does not deduplicate.
func scanBlock(ctx context.Context, block *workload.Block, blockIndex int, visit func(*otlp.Span)) error {
	var scanner otlp.Scanner
	var encoded []byte
	block.Plan(blockIndex)
	for _, request := range block.Requests {
		encoded = block.AppendRequest(encoded[:0], request.ID)
		if err := scanner.Scan(encoded, func(span *otlp.Span) error { visit(span); return nil }); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// computeExpectedCounts regenerates the first blockCount blocks of fleet, and evaluates ruleList on them.
func computeExpectedCounts(ctx context.Context, fleet *workload.Fleet, blockCount int, ruleList []*recordingRule) (Counts, error) {
	var plainRules []*rules.Rule
	for _, rule := range ruleList {
		plainRules = append(plainRules, rule.Rule)
	}
	program := match.Compile(plainRules)
	statusError := int32(slices.Index(traceql.StatusNames, "error"))
	expected := Counts{MatchCounts: map[string]int64{}}
	traceSpanCounts, errorTraces := map[otlp.TraceID]int64{}, map[otlp.TraceID]bool{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/4)) // Other runs on the machine may still be measuring.
	for blockIndex := range blockCount {
		group.Go(func() error {
			evaluator, matchCounts := match.NewEvaluator(program), make([]int64, len(ruleList))
			blockSpanCounts, blockErrorTraces := map[otlp.TraceID]int64{}, map[otlp.TraceID]bool{}
			err := scanBlock(ctx, fleet.NewBlock(), blockIndex, func(span *otlp.Span) {
				blockSpanCounts[span.TraceID]++
				if span.StatusCode == statusError {
					blockErrorTraces[span.TraceID] = true
				}
				for _, matched := range evaluator.Evaluate(span) {
					matchCounts[matched.RuleIndex]++
				}
			})
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(errorTraces, blockErrorTraces)
			for traceID, spanCount := range blockSpanCounts {
				traceSpanCounts[traceID] += spanCount
				expected.SpanCount += spanCount
			}
			for index, rule := range ruleList {
				expected.MatchCounts[rule.Name] += matchCounts[index]
			}
			return err
		})
	}
	err := group.Wait()
	for traceID := range errorTraces {
		expected.ErrorTraceCount++
		expected.ErrorTraceSpanCount += traceSpanCounts[traceID]
	}
	return expected, err
}

// serviceProfile is what an operator knows about a service when partitioning the rules.
type serviceProfile struct {
	name        string
	spanCount   int64
	ruleIndexes []int // The rules with a resource condition that the service satisfies.
}

// profileServices returns the services of the first blockCount blocks, sorted by name. It assumes that all
// resources of a service satisfy the same conditions. Every rule with a resource condition is in some profile.
func profileServices(ctx context.Context, fleet *workload.Fleet, blockCount int, ruleList []*recordingRule) ([]*serviceProfile, error) {
	var resourceRules []*rules.Rule
	for _, rule := range ruleList {
		query := &traceql.Query{Filter: trueLiteral, Function: traceql.FunctionCount}
		for _, conjunct := range rule.resourceConjuncts {
			query.Filter = traceql.Binary{Operator: traceql.OperatorAnd, Left: query.Filter, Right: conjunct}
		}
		resourceRules = append(resourceRules, &rules.Rule{Query: query})
	}
	resourceEvaluator := match.NewEvaluator(match.Compile(resourceRules))
	nameQuery := &traceql.Query{Filter: trueLiteral, Function: traceql.FunctionCount, GroupBy: traceql.GroupByFields(serviceNameField)}
	nameEvaluator := match.NewEvaluator(match.Compile([]*rules.Rule{{Query: nameQuery}}))

	profiles, isAssigned := map[string]*serviceProfile{}, make([]bool, len(ruleList))
	countSpan := func(span *otlp.Span) {
		groupKey := nameEvaluator.Evaluate(span)[0].GroupKey
		profile := profiles[string(groupKey)]
		if profile == nil {
			profile = &serviceProfile{name: match.DecodeGroupKey(groupKey)[0]}
			profiles[string(groupKey)] = profile
			for _, matched := range resourceEvaluator.Evaluate(span) {
				if len(ruleList[matched.RuleIndex].resourceConjuncts) > 0 {
					profile.ruleIndexes, isAssigned[matched.RuleIndex] = append(profile.ruleIndexes, matched.RuleIndex), true
				}
			}
		}
		profile.spanCount++
	}
	block := fleet.NewBlock()
	for blockIndex := range blockCount {
		if err := scanBlock(ctx, block, blockIndex, countSpan); err != nil {
			return nil, err
		}
	}
	// The empty name sorts first. It holds the rules of the services that sent nothing.
	silent := &serviceProfile{}
	for index, rule := range ruleList {
		if !isAssigned[index] && len(rule.resourceConjuncts) > 0 {
			silent.ruleIndexes = append(silent.ruleIndexes, index)
		}
	}
	services := slices.AppendSeq([]*serviceProfile{silent}, maps.Values(profiles))
	slices.SortFunc(services, func(left, right *serviceProfile) int { return strings.Compare(left.name, right.name) })
	return services, nil
}
