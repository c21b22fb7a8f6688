package export

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// prepareScan returns a function that scans the window end 120. The arguments are the groups of the previous window and of that one.
func prepareScan(tb testing.TB, previousCustomers, customers []string, losses ...*state.Loss) func(itemVisitor) error {
	ruleList, err := rules.Parse([]api.RuleFile{{Content: "groups: [{name: test, rules: [{record: requests, expr: '{} | count_over_time() by (span.customer)'}]}]"}}, 60)
	otlptest.CheckNoError(tb, err)
	rule, program, runs := ruleList[0], match.Compile(ruleList), map[int64]*sortedtable.Reader{}
	for windowEnd, groups := range map[int64][]string{60: previousCustomers, 120: customers} {
		table := aggregate.NewTable()
		for _, customer := range groups {
			table.Fold(program, 60, []match.Match{{GroupKey: codec.AppendBytes(nil, []byte(customer))}}, aggregate.FoldOptions{})
		}
		runs[windowEnd], err = sortedtable.OpenBytes(table.Flush(1)[0].Data)
		otlptest.CheckNoError(tb, err)
	}
	loaded := &windowRules{versions: []ruleVersion{{Rule: rule, periods: []ruleset.Period{{Rule: rule, End: ruleset.NoEnd}}}}}
	return func(visit itemVisitor) error {
		scan := windowScan{snapshot: &state.Snapshot{Losses: losses}, rules: loaded, encoder: &seriesEncoder{windowEnd: 120, visit: visit}, rowsByEnd: map[int64]*windowRows{}}
		scan.isWithheld = func(ruleVersion) bool { return false }
		for windowEnd, run := range runs {
			scan.rowsByEnd[windowEnd] = &windowRows{scan: &scan, windowEnd: windowEnd, rulesByVersion: map[rules.Version]*rules.Rule{rule.Version: rule}, runs: []*sortedtable.Reader{run}}
		}
		return scan.visitSeries()
	}
}

func listCustomers(prefix string, count int) (customers []string) {
	for index := range count {
		customers = append(customers, fmt.Sprintf("%s%06d", prefix, index))
	}
	return customers
}

func TestWindowWithDataLossIsLabeledPartial(t *testing.T) {
	var request prompb.WriteRequest
	otlptest.CheckNoError(t, prepareScan(t, []string{"0"}, []string{"0"}, &state.Loss{Start: 60, End: 120})(func(_ itemKey, encoded []byte, _ int) error { return request.Unmarshal(encoded) }))
	var actual []string
	for _, series := range request.Timeseries {
		actual = append(actual, fmt.Sprint(series.ToLabels(&labels.ScratchBuilder{}, nil), series.Samples[0].Value))
	}
	expected := []string{`{__name__="requests", customer="0"} NaN`, `{__name__="requests", customer="0", partial="true"} 1`}
	if !slices.Equal(actual, expected) {
		t.Errorf("samples are %q, expected %q", actual, expected)
	}
}

func TestRuleAcrossSpansIsLabeledPartialNearDataLoss(t *testing.T) {
	scan := windowScan{snapshot: &state.Snapshot{Settings: state.Settings{Window: time.Minute}, Losses: []*state.Loss{{Start: 600, End: 660}}}}
	for windowEnd, expected := range map[int64]string{480: "", 540: "true", 780: "true", 840: ""} {
		if actual := scan.getPartialLabel(&rules.Rule{IntervalSeconds: 60, JoinWindows: 2}, windowEnd).Value; actual != expected {
			t.Errorf("windowEnd=%d: the label partial is %q, expected %q", windowEnd, actual, expected)
		}
	}
}

func BenchmarkEncodeWindow(b *testing.B) {
	for _, groupCount := range []int{100, 1_000_000} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			customers := listCustomers("", groupCount)
			scanWindow := prepareScan(b, customers, customers)
			b.ReportAllocs()
			for b.Loop() {
				otlptest.CheckNoError(b, scanWindow(func(itemKey, []byte, int) error { return nil }))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*groupCount), "ns/sample")
		})
	}
}
