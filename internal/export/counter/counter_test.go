package counter

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const windowSeconds = 60

var defaultLimits = DivideLimit(1_000_000, 1)

// testSpan has the value of a rule's argument.
type testSpan struct {
	customer string
	value    int64
}

// testWindow holds the final rows of each rule.
type testWindow map[*rules.Rule]*sortedtable.Reader

func openTable(tb testing.TB, data []byte) *sortedtable.Reader {
	table, err := sortedtable.OpenBytes(data)
	otlptest.CheckNoError(tb, err)
	return table
}

func parseRule(tb testing.TB, name, function string) *rules.Rule {
	content := fmt.Sprintf("groups: [{name: test, rules: [{record: %q, expr: '{} | %s by (span.customer)'}]}]", name, function)
	ruleList, err := rules.Parse([]api.RuleFile{{Content: content}}, windowSeconds)
	otlptest.CheckNoError(tb, err)
	return ruleList[0]
}

func buildRows(tb testing.TB, rule *rules.Rule, spans ...testSpan) *sortedtable.Reader {
	table, program := aggregate.NewTable(), match.Compile([]*rules.Rule{rule})
	for _, span := range spans {
		matched := match.Match{GroupKey: codec.AppendBytes(nil, []byte(span.customer)), Number: traceql.Number{Int: span.value}}
		table.Fold(program, 0, []match.Match{matched}, aggregate.FoldOptions{})
	}
	rows := aggregate.FinalizeRows(
		aggregate.MergeRows([]sortedtable.Iterator{openTable(tb, table.Flush(1)[0].Data).Scan(nil, nil)}),
		func(rules.Version) *rules.Rule { return rule })
	writer := sortedtable.NewWriter(sortedtable.Options{})
	for rows.Next() {
		_, groupKey := aggregate.SplitKey(rows.Key())
		writer.Add(groupKey, rows.Value())
	}
	otlptest.CheckNoError(tb, rows.Err())
	return openTable(tb, writer.Finish())
}

// testPartition is a cluster with one partition.
type testPartition struct {
	tb        testing.TB
	limits    Limits
	windowEnd int64
	counted   map[int64][]byte
	totals    []byte
}

func newTestPartition(tb testing.TB, limits Limits) *testPartition {
	return &testPartition{tb: tb, limits: limits, counted: map[int64][]byte{}}
}

// advanceWindow computes the next samples from the given windows, by their end.
func (partition *testPartition) advanceWindow(windows map[int64]testWindow, activeRules ...*rules.Rule) {
	tb, collector := partition.tb, NewCollector(partition.limits, 1)
	partition.windowEnd += windowSeconds
	for windowEnd, window := range windows {
		tables := map[rules.Version]*sortedtable.Reader{}
		input := Window{Counted: openTable(tb, partition.counted[windowEnd])}
		for rule, table := range window {
			tables[rule.Version], input.Rules = table, append(input.Rules, rule)
		}
		slices.SortFunc(input.Rules, func(left, right *rules.Rule) int {
			return strings.Compare(left.Version.String(), right.Version.String())
		})
		input.ScanRule = func(version rules.Version) sortedtable.Iterator { return tables[version].Scan(nil, nil) }
		var err error
		partition.counted[windowEnd], err = collector.AddWindow(input)
		otlptest.CheckNoError(tb, err)
	}
	update := Update{
		WindowEnd: partition.windowEnd, Totals: openTable(tb, partition.totals), Rules: rules.IndexByName(activeRules),
		Increments: []*sortedtable.Reader{openTable(tb, collector.BuildIncrements()[0])}, Limits: partition.limits,
	}
	for _, rule := range collector.ListOmittedRules() {
		delete(update.Rules, rule.Name)
	}
	var err error
	partition.totals, _, err = ApplyIncrements(update)
	otlptest.CheckNoError(tb, err)
}

func (partition *testPartition) addWindow(rule *rules.Rule, spans ...testSpan) {
	partition.advanceWindow(map[int64]testWindow{partition.windowEnd + windowSeconds: {rule: buildRows(partition.tb, rule, spans...)}}, rule)
}

// checkSamples compares all series, as "NAME/CUSTOMER[/BOUND]=VALUE[ new]".
func (partition *testPartition) checkSamples(expected ...string) {
	partition.tb.Helper()
	var actual []string
	otlptest.CheckNoError(partition.tb, VisitGroups(openTable(partition.tb, partition.totals), false, func(group *Group) error {
		for _, series := range group.Series {
			text := fmt.Sprint(series.Value.Float)
			if series.IsEnded {
				text = "stale"
			} else if series.Value.Histogram != nil {
				otlptest.CheckNoError(partition.tb, series.Value.Histogram.Validate())
				text = series.Value.Histogram.String()
			}
			if series.IsNew {
				text += " new"
			}
			actual = append(actual, strings.TrimSuffix(series.Name+"/"+group.Labels.Get("customer")+"/"+series.Bound, "/")+"="+text)
		}
		return nil
	}))
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		partition.tb.Errorf("the samples at %d are %q, expected %q", partition.windowEnd, actual, expected)
	}
}

func TestEachFunctionHasTheCountersOfItsViews(t *testing.T) {
	for _, test := range []struct {
		name, function string
		expected       []string
	}{
		{"r", "count_over_time()", []string{"r_total/a=3", "r_count/a=3"}},
		{"r", "rate()", []string{"r_total/a=3", "r_count/a=3"}},
		{"r", "quantile_over_time(span.size, 0.5)", []string{"r_count/a=3"}},
		{"r", "sum_over_time(span.size)", []string{"r_total/a=13", "r_count/a=3"}},
		{"r:sum", "sum_over_time(span.size)", []string{"r:sum_total/a=13", "r:sum_count/a=3", "r_sum/a=13"}},
		{"r", "histogram_over_time(span.size, 2, 5)", []string{"r_bucket/a/2=1", "r_bucket/a/5=2", "r_bucket/a/+Inf=3", "r_count/a=3", "r_sum/a=13"}},
		{"r", "histogram_over_time(span.size)", []string{
			"r_total/a={count:3, sum:13, (0.9170040432046711,1]:1, (3.6680161728186844,4]:1, (7.336032345637369,8]:1}", "r_count/a=3", "r_sum/a=13",
		}},
	} {
		partition, rule := newTestPartition(t, defaultLimits), parseRule(t, test.name, test.function)
		partition.addWindow(rule, testSpan{"a", 1})
		partition.advanceWindow(map[int64]testWindow{
			windowSeconds:     {rule: buildRows(t, rule, testSpan{"a", 1}, testSpan{"a", 4})}, // It has gained a late span.
			2 * windowSeconds: {rule: buildRows(t, rule, testSpan{"a", 8})},
		}, rule)
		partition.checkSamples(test.expected...)
	}
}

func TestSeriesContinueWhenTheirRuleChanges(t *testing.T) {
	partition := newTestPartition(t, defaultLimits)
	before, after := parseRule(t, "r", "histogram_over_time(span.size, 2)"), parseRule(t, "r", "histogram_over_time(span.size, 5)")
	partition.addWindow(before, testSpan{"a", 1})
	partition.addWindow(after, testSpan{"a", 3})
	partition.checkSamples("r_bucket/a/2=stale", "r_bucket/a/5=1 new", "r_bucket/a/+Inf=2", "r_count/a=2", "r_sum/a=4")
	partition.advanceWindow(map[int64]testWindow{windowSeconds: {before: buildRows(t, before, testSpan{"a", 1}, testSpan{"a", 1})}}, after)
	partition.checkSamples("r_bucket/a/5=1", "r_bucket/a/+Inf=3", "r_count/a=3", "r_sum/a=5")
	partition.addWindow(parseRule(t, "r", "count_over_time()"), testSpan{"a", 1})
	partition.checkSamples("r_bucket/a/5=stale", "r_bucket/a/+Inf=stale", "r_count/a=4", "r_sum/a=stale", "r_total/a=1 new")
	partition.addWindow(parseRule(t, "r", "sum_over_time(span.size)"), testSpan{"a", 7})
	partition.checkSamples("r_count/a=5", "r_total/a=7 new")
	partition.advanceWindow(nil)
	partition.checkSamples("r_count/a=stale", "r_total/a=stale")
	partition.advanceWindow(nil)
	partition.checkSamples()
}

func TestIdleSeriesEndsAndReturnsFromZero(t *testing.T) {
	partition, rule := newTestPartition(t, defaultLimits), parseRule(t, "r", "max_over_time(span.size)")
	partition.addWindow(rule, testSpan{"a", 1}, testSpan{"a", 1})
	for range idleSeconds / windowSeconds {
		partition.advanceWindow(nil, rule)
		partition.checkSamples("r_count/a=2")
	}
	partition.advanceWindow(nil, rule)
	partition.checkSamples("r_count/a=stale")
	partition.addWindow(rule, testSpan{"a", 1})
	partition.checkSamples("r_count/a=1 new")
}

func listSpans(prefix string, count int) (spans []testSpan) {
	for index := range count {
		spans = append(spans, testSpan{fmt.Sprint(prefix, index), int64(index % 1000)})
	}
	return spans
}

func TestChangingGroupsStayWithinTheLimit(t *testing.T) {
	const limit, groupCount = 100, 30
	partition, rule := newTestPartition(t, Limits{limit, 10 * limit}), parseRule(t, "r", "max_over_time(span.size)")
	for window := range 50 {
		partition.addWindow(rule, listSpans(fmt.Sprint(window, "-"), groupCount)...)
		rowCount := 0
		otlptest.CheckNoError(t, VisitGroups(openTable(t, partition.totals), false, func(*Group) error {
			rowCount++
			return nil
		}))
		if rowCount < groupCount || rowCount > limit+2*groupCount {
			t.Fatalf("window %d has %d rows, expected %d to %d", window, rowCount, groupCount, limit+2*groupCount)
		}
	}
}

func TestOnlyTheLargestRuleIsOmitted(t *testing.T) {
	for _, limits := range []Limits{{RuleSeriesCount: 5, TotalSeriesCount: 100}, {RuleSeriesCount: 100, TotalSeriesCount: 6}} {
		partition := newTestPartition(t, limits)
		small, large := parseRule(t, "small", "max_over_time(span.size)"), parseRule(t, "large", "max_over_time(span.size)")
		window := testWindow{small: buildRows(t, small, testSpan{"a", 1}), large: buildRows(t, large, listSpans("", 6)...)}
		partition.advanceWindow(map[int64]testWindow{windowSeconds: window}, small, large)
		partition.checkSamples("small_count/a=1 new")
		partition.limits = defaultLimits // The omitted spans must not return as late ones.
		partition.advanceWindow(map[int64]testWindow{windowSeconds: window}, small, large)
		partition.checkSamples("small_count/a=1")
	}
}

func TestWindowThatLostSpansLowersNoCounter(t *testing.T) {
	partition, rule := newTestPartition(t, defaultLimits), parseRule(t, "r", "histogram_over_time(span.size, 2)")
	partition.addWindow(rule, testSpan{"a", 1}, testSpan{"a", 1})
	partition.advanceWindow(map[int64]testWindow{windowSeconds: {rule: buildRows(t, rule, testSpan{"a", 1})}}, rule)
	partition.checkSamples("r_bucket/a/2=2", "r_bucket/a/+Inf=2", "r_count/a=2", "r_sum/a=2")
}

// BenchmarkWindow times one partition's work for one window end: the new window, the sealed one, the totals and their scan.
// A third of the rules are histograms with 16 bounds.
func BenchmarkWindow(b *testing.B) {
	functions := []string{
		"count_over_time()", "quantile_over_time(span.size, 0.99)",
		"histogram_over_time(span.size, 1, 2, 4, 6, 8, 10, 20, 40, 60, 80, 100, 200, 400, 600, 800, 1000)",
	}
	for _, size := range []struct{ ruleCount, groupCount int }{{10, 10}, {1400, 10}, {1400, 100}, {1, 1_700_000}} {
		b.Run(fmt.Sprintf("rules=%d/groups=%d", size.ruleCount, size.groupCount), func(b *testing.B) {
			partition, window := newTestPartition(b, DivideLimit(1_000_000, 6)), testWindow{}
			for index := range size.ruleCount {
				rule := parseRule(b, fmt.Sprint("rule", index), functions[index%len(functions)])
				window[rule] = buildRows(b, rule, listSpans("customer-", size.groupCount)...)
			}
			ruleList, seriesCount := slices.Collect(maps.Keys(window)), 0
			partition.advanceWindow(map[int64]testWindow{0: window}, ruleList...)
			for b.Loop() {
				delete(partition.counted, 1)
				partition.advanceWindow(map[int64]testWindow{0: window, 1: window}, ruleList...)
				seriesCount = 0
				otlptest.CheckNoError(b, VisitGroups(openTable(b, partition.totals), false, func(group *Group) error {
					seriesCount += len(group.Series)
					return nil
				}))
			}
			b.ReportMetric(float64(seriesCount), "series")
			b.ReportMetric(float64(len(partition.totals)), "totals-bytes")
		})
	}
}

// A stale marker would conflict with the other rule's first sample, and the receiver would refuse one of the two groups.
func TestSeriesGetsNoStaleMarkerIfAnotherRuleContinuesIt(t *testing.T) {
	partition := newTestPartition(t, defaultLimits)
	histogram, sum := parseRule(t, "r", "histogram_over_time(span.size, 2)"), parseRule(t, "r:sum", "sum_over_time(span.size)")
	histogramSamples := []string{"r_bucket/a/2=1", "r_bucket/a/+Inf=1", "r_count/a=1"}
	partition.addWindow(histogram, testSpan{"a", 1})
	partition.advanceWindow(map[int64]testWindow{2 * windowSeconds: {sum: buildRows(t, sum, testSpan{"a", 2})}}, histogram, sum)
	partition.checkSamples(append(histogramSamples, "r_sum/a=2 new", "r:sum_total/a=2 new", "r:sum_count/a=1 new")...)
	partition.addWindow(histogram, testSpan{"a", 3})
	partition.checkSamples("r_bucket/a/2=1", "r_bucket/a/+Inf=2", "r_count/a=2", "r_sum/a=3 new", "r:sum_total/a=stale", "r:sum_count/a=stale")
	partition.advanceWindow(nil, parseRule(t, "r_count", "max_over_time(span.size)"))
	partition.checkSamples("r_bucket/a/2=stale", "r_bucket/a/+Inf=stale", "r_sum/a=stale")
}
