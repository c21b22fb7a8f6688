package promview

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
)

func parseRule(t *testing.T, function string) *rules.Rule {
	t.Helper()
	content := fmt.Sprintf(`groups: [{name: test, rules: [{record: calls, labels: {team: a}, expr: '{} | %s'}]}]`, function)
	ruleList, err := rules.Parse([]api.RuleFile{{Name: "rules.yaml", Content: content}}, 60)
	if err != nil {
		t.Fatal(err)
	}
	return ruleList[0]
}

func TestLabelNamesAreValidAndDistinct(t *testing.T) {
	for fields, expected := range map[string]string{
		"span.http.route, resource.service.name, span:kind, event:name": "http_route service_name kind event_name",
		"span.region, resource.region, .region":                         "span_region resource_region unscoped_region",
		"span.region, name as region, upper(kind) as span_region":       "span_region_2 region span_region",
		"name, span.name":                                     "name span_name",
		"span.a.b, span.a_b, span.span_a_b":                   "span_a_b_2 span_a_b_3 span_a_b",
		"span.team, span.partial, span.rule_version, span.le": "span_team span_partial span_rule_version span_le",
		`span.__name__, span."2xx", span."größe"`:             "span___name__ span_2xx gr__e",
	} {
		if actual := strings.Join(NewMetric(parseRule(t, "count_over_time() by ("+fields+")")).GroupLabelNames, " "); actual != expected {
			t.Errorf("the labels of %s are %q, expected %q", fields, actual, expected)
		}
	}
}

func TestHistogramsAreValid(t *testing.T) {
	for function, test := range map[string]struct {
		result   aggregate.Result
		expected string
	}{
		"histogram_over_time(span.v)": {
			aggregate.Result{Count: 15, Buckets: []uint64{1, 2, 3, 4, 5}, NativeBuckets: []api.NativeBucket{{Sign: -1, Index: 9}, {Sign: -1, Index: -7}, {}, {Sign: 1, Index: -8}}},
			"-2:1 -0.5:2 0:3 0.5:4 +Inf:5",
		},
		"histogram_over_time(duration, 100ms, 1s, 2s)":                    {aggregate.Result{Count: 6, Buckets: []uint64{1, 0, 2, 3}}, "0.1:1 2:2 +Inf:3"},
		"histogram_over_time(span.v, 9007199254740992, 9007199254740993)": {aggregate.Result{Count: 3, Buckets: []uint64{1, 2, 0}}, "9.007199254740992e+15:3"},
	} {
		converted := NewMetric(parseRule(t, function)).AppendValues(nil, &test.result)[0].Histogram
		var buckets []string
		for iterator := converted.ToFloat(nil).AllBucketIterator(); iterator.Next(); {
			buckets = append(buckets, fmt.Sprint(iterator.At().Upper, ":", iterator.At().Count))
		}
		if actual, err := strings.Join(buckets, " "), converted.Validate(); err != nil || actual != test.expected {
			t.Errorf("%s: error=%v buckets=%q, expected %q", function, err, actual, test.expected)
		}
	}
}
