package aggregate

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

var allFunctions = []string{
	"count_over_time()", "rate()", "sum_over_time(span.v)", "avg_over_time(span.v)",
	"min_over_time(span.v)", "max_over_time(span.v)", "count_distinct_over_time(span.v)",
	"quantile_over_time(span.v, 0.99, 0, 0.07, 0.5, 0.500000000000000000000000001, 1)",
	"histogram_over_time(span.v)", "histogram_over_time(duration)", "histogram_over_time(span.v, -1, 0, 2.5, 1000)",
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func requireEqual[T any](tb testing.TB, name string, actual, expected T) {
	tb.Helper()
	if !reflect.DeepEqual(actual, expected) {
		tb.Fatalf("%s is\n%.2000s\nexpected\n%.2000s", name, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
	}
}

// parseRules returns a rule with a 60 s interval and one label for each function call.
func parseRules(tb testing.TB, functions ...string) []*rules.Rule {
	tb.Helper()
	var text strings.Builder
	text.WriteString("groups:\n- name: test\n  rules:\n")
	for index, function := range functions {
		fmt.Fprintf(&text, "  - {record: rule_%02d, expr: '{} | %s by (span.label)'}\n", index, function)
	}
	ruleList, err := rules.Parse([]api.RuleFile{{Name: "test.yaml", Content: text.String()}}, 60)
	requireNoError(tb, err)
	return ruleList
}

func makeInteger(value int64) traceql.Number { return traceql.Number{Int: value} }

func makeGroupKey(label string) []byte { return codec.AppendBytes(nil, []byte(label)) }

func scanRuns(tb testing.TB, runs ...[]byte) []sortedtable.Iterator {
	tb.Helper()
	iterators := make([]sortedtable.Iterator, len(runs))
	for index, data := range runs {
		reader, err := sortedtable.OpenBytes(data)
		requireNoError(tb, err)
		iterators[index] = reader.Scan(nil, nil)
	}
	return iterators
}

func mergeRuns(tb testing.TB, runs ...[]byte) []byte {
	tb.Helper()
	merged, err := WriteRun(MergeRows(scanRuns(tb, runs...)))
	requireNoError(tb, err)
	return merged
}

func makeRuleFinder(ruleList []*rules.Rule) func(rules.Version) *rules.Rule {
	rulesByVersion := map[rules.Version]*rules.Rule{}
	for _, rule := range ruleList {
		rulesByVersion[rule.Version] = rule
	}
	return func(version rules.Version) *rules.Rule { return rulesByVersion[version] }
}

// computeResults merges, finalizes and formats inputs.
func computeResults(ruleList []*rules.Rule, inputs []sortedtable.Iterator) ([]api.Result, error) {
	var results []api.Result
	findRule := makeRuleFinder(ruleList)
	rows := FinalizeRows(MergeRows(inputs), findRule)
	for rows.Next() {
		version, groupKey := SplitKey(rows.Key())
		result, err := FormatResult(findRule(version), groupKey, rows.Value())
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, rows.Err()
}

// foldNumbers returns a run with one row of the program's first rule.
func foldNumbers(program *match.Program, options FoldOptions, numbers ...traceql.Number) []byte {
	table := NewTable()
	for _, number := range numbers {
		table.Fold(program, 0, []match.Match{{GroupKey: makeGroupKey(""), Number: number, Text: number.AppendText(nil)}}, options)
	}
	return table.Flush(1)[0].Data
}
