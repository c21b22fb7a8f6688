package ruletest

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
)

type compiledRules struct {
	windowSeconds   int64
	recordProgram   *match.Program
	recordEvaluator *match.Evaluator
	keepEvaluator   *tracepolicy.Evaluator
	joinPlan        *neighborhood.Plan // Nil without rules across spans, which recordProgram lacks.
	rulesByVersion  map[rules.Version]*rules.Rule
}

// evaluation is the output of the rules for the spans of one test, by rule name.
type evaluation struct {
	results         map[string][]api.Result
	keepMatchCounts map[string]int64
}

func compileRules(ruleList []*rules.Rule, windowSeconds int64) *compiledRules {
	compiled := &compiledRules{windowSeconds: windowSeconds, rulesByVersion: map[rules.Version]*rules.Rule{}}
	var recordRules []*rules.Rule
	for _, rule := range ruleList {
		if compiled.rulesByVersion[rule.Version] = rule; !rule.Keep {
			recordRules = append(recordRules, rule)
		}
	}
	recordRules, joinRules := rules.SeparateJoins(recordRules)
	compiled.joinPlan = neighborhood.Compile(joinRules)
	compiled.recordProgram = match.Compile(recordRules)
	compiled.recordEvaluator, compiled.keepEvaluator = match.NewEvaluator(compiled.recordProgram), tracepolicy.NewEvaluator(tracepolicy.Compile(ruleList))
	return compiled
}

func (compiled *compiledRules) findRule(version rules.Version) *rules.Rule {
	return compiled.rulesByVersion[version]
}

// evaluateSpans enforces no budget, because the cluster also counts the spans that exceed one.
func (compiled *compiledRules) evaluateSpans(ctx context.Context, test testCase) (evaluation, error) {
	output := evaluation{results: map[string][]api.Result{}, keepMatchCounts: map[string]int64{}}
	table := aggregate.NewTable()
	var scanner otlp.Scanner
	keepMatches := traceMatches{}
	joinedSpans := neighborhood.NewSpanSet(compiled.joinPlan, compiled.windowSeconds)
	addSpans := func(span *otlp.Span, end time.Duration, count int64) error {
		keepMatches.addSpans(span, count, compiled.keepEvaluator.MatchClauses(span))
		endSeconds := int64(end / time.Second)
		matches, window := compiled.recordEvaluator.Evaluate(span), endSeconds-endSeconds%compiled.windowSeconds
		for range count {
			if table.Fold(compiled.recordProgram, window, matches, aggregate.FoldOptions{}); compiled.joinPlan == nil {
				continue
			}
			if err := joinedSpans.AddSpan(span, window, false); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
	for _, template := range test.spans {
		request, err := proto.Marshal(template.request)
		if err = cmp.Or(err, scanner.Validate(request, func(span *otlp.Span) error { return addSpans(span, template.end, template.count) })); err != nil {
			return output, fmt.Errorf("span at line %d: %w", template.line, err)
		}
	}
	if err := test.capture.visitUniqueSpans(func(span *otlp.Span, end time.Duration) error { return addSpans(span, end, 1) }); err != nil {
		return output, err
	}
	keepMatches.countByRule(output.keepMatchCounts)
	if compiled.joinPlan != nil {
		evaluator := match.NewEvaluator(compiled.joinPlan.Program)
		err := joinedSpans.Join(func(span *otlp.Span, window int64, _ bool) error {
			table.Fold(evaluator.Program(), window, evaluator.Evaluate(span), aggregate.FoldOptions{})
			return ctx.Err()
		})
		if err != nil {
			return output, err
		}
	}
	for _, run := range table.Flush(1) {
		if err := compiled.addResults(output, run); err != nil {
			return output, err
		}
	}
	return output, nil
}

func (compiled *compiledRules) addResults(output evaluation, run aggregate.Run) error {
	reader, err := sortedtable.OpenBytes(run.Data)
	if err != nil {
		return err
	}
	rows := aggregate.FinalizeRows(reader.Scan(nil, nil), compiled.findRule)
	for rows.Next() {
		version, groupKey := aggregate.SplitKey(rows.Key())
		rule := compiled.findRule(version)
		result, err := aggregate.FormatResult(rule, groupKey, rows.Value())
		if err != nil {
			return err
		}
		result.WindowStart = run.WindowEnd - rule.IntervalSeconds
		output.results[rule.Name] = append(output.results[rule.Name], result)
	}
	return rows.Err()
}
