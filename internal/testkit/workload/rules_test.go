package workload

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func parseRules(t *testing.T, config Config) []*rules.Rule {
	t.Helper()
	outputDirectory := t.TempDir()
	if err := WriteRuleFiles(config, 7*time.Second, outputDirectory); err != nil {
		t.Fatal(err)
	}
	files, err := rules.ReadFiles(outputDirectory)
	if err != nil {
		t.Fatal(err)
	}
	ruleList, err := rules.Parse(files, 7)
	if err != nil {
		t.Fatal(err)
	}
	return ruleList
}

func TestHeadlineRules(t *testing.T) {
	ruleList := parseRules(t, NewDefaultConfig())
	teams, functions := map[string]bool{}, map[traceql.Function]int{}
	var singleServiceCount, globalCount, longIntervalCount int
	var filters strings.Builder
	for _, rule := range ruleList {
		filter, _, _ := strings.Cut(rule.Expression, "} | ")
		filters.WriteString(filter)
		teams[rule.Team] = true
		functions[rule.Query.Function]++
		singleServiceCount += countIf(strings.HasPrefix(filter, "{ resource.service.name = "))
		globalCount += countIf(!strings.Contains(filter, "resource."))
		longIntervalCount += countIf(rule.IntervalSeconds == 14)
	}
	distributionCount := functions[traceql.FunctionQuantile] + functions[traceql.FunctionHistogram] + functions[traceql.FunctionNativeHistogram]
	checkRatio(t, "rule count", len(ruleList), 1, 1400, 1400)
	checkRatio(t, "team count", len(teams), 1, 250, 250)
	checkRatio(t, "functions, with none for keep rules", len(functions), 1, 11, 11)
	checkRatio(t, "share that names a service", singleServiceCount, len(ruleList), 0.74, 0.76)
	checkRatio(t, "share with no resource condition", globalCount, len(ruleList), 0.095, 0.105)
	checkRatio(t, "share of quantiles and histograms", distributionCount, len(ruleList), 0.32, 0.35)
	checkRatio(t, "share with the long interval", longIntervalCount, len(ruleList), 0.04, 0.06)
	for _, expected := range []string{
		" = ", " != ", " < ", " <= ", " > ", " >= ", " =~ ", " !~ ", " && ", " || ", "!(", " + ", " - ", " * ", " / ", " % ", " ^ ", " nil",
	} {
		if !strings.Contains(filters.String(), expected) {
			t.Errorf("no filter contains %q", expected)
		}
	}
}

func TestSmallRuleSets(t *testing.T) {
	for _, ruleCount := range []int{1, 2, 10, 50} {
		config := NewDefaultConfig()
		config.RuleCount, config.Services, config.HighCardinalityRule = ruleCount, 2, true
		if actual, expected := len(parseRules(t, config)), ruleCount+1; actual != expected {
			t.Errorf("rule count is %d, expected %d", actual, expected)
		}
	}
}

func TestMatchesPerSpan(t *testing.T) {
	for _, ruleCount := range []int{1400, 10_000} {
		t.Run(fmt.Sprint(ruleCount), func(t *testing.T) {
			fleet := newTestFleet(t, 10*time.Second, func(config *Config) { config.RuleCount = ruleCount })
			program := match.Compile(parseRules(t, fleet.Config()))
			evaluator := match.NewEvaluator(program)
			var scanner otlp.Scanner
			var spanCount, matchCount int
			traces, keptTraces, matchedRules := map[otlp.TraceID]bool{}, map[otlp.TraceID]bool{}, map[int]bool{}
			visitRequests(fleet, func(_ Request, encoded []byte) {
				err := scanner.Validate(encoded, func(span *otlp.Span) error {
					spanCount++
					traces[span.TraceID] = true
					for _, result := range evaluator.Evaluate(span) {
						matchCount++
						matchedRules[result.RuleIndex] = true
						if program.Rules()[result.RuleIndex].Keep {
							keptTraces[span.TraceID] = true
						}
					}
					return nil
				})
				if err != nil {
					t.Fatal(err)
				}
			})
			checkRatio(t, "matches per span", matchCount, spanCount, 6.6, 7.4)
			checkRatio(t, "share of traces kept by rules", len(keptTraces), len(traces), 0.0005, 0.008)
			checkRatio(t, "share of rules with a match in 10 s", len(matchedRules), ruleCount, 0.3, 1)
		})
	}
}
