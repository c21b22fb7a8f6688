package collectorimport

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/rules/ruletest"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

func TestConvertCompleteConfiguration(t *testing.T) {
	content, contentError := yamlfile.ReadText("testdata/collector.yaml")
	expected, expectedError := yamlfile.ReadText("testdata/converted.yaml")
	actual, convertError := Convert("collector.yaml", content, Options{})
	outcomes, testError := ruletest.RunFile(t.Context(), "testdata/converted.test.yaml")
	if err := errors.Join(contentError, expectedError, convertError, testError); err != nil {
		t.Fatal(err)
	}
	if actual.RuleFile != expected {
		t.Errorf("rule file is\n%s\nexpected\n%s", actual.RuleFile, expected)
	}
	for _, outcome := range outcomes {
		for _, failure := range outcome.Failures {
			t.Error(failure)
		}
	}
}

func TestConvertSettings(t *testing.T) {
	formatMetrics := func(settings string) string { return "connectors: {span_metrics: {" + settings + "}}" }
	formatPolicy := func(policyType, settings string) string {
		return fmt.Sprintf("processors: {tail_sampling/a: {policies: [&policy {name: p, type: %s, %[1]s: {%s}}]}}", policyType, settings)
	}
	for _, testCase := range []struct {
		content           string
		expectedRuleCount int
		expected          string // A part of the rule file or of the error.
	}{
		{"connectors:\n  spanmetrics:", 2, "histogram_over_time(duration / 1e6, 2, 4,"},
		{formatMetrics("namespace: '', histogram: {disable: true}"), 1, "record: calls\n"},
		{formatMetrics("histogram: {unit: s, exponential: , dimensions: [{name: 1.a}]}"), 2, "histogram_over_time(duration)\n"},
		{formatMetrics("histogram: {unit: s, explicit: {buckets: [90s, 5, 90s]}}"), 2, "(duration, 5ns, 1m30s)"},
		{formatMetrics("histogram: {unit: s}"), 2, "record: traces_span_metrics_duration_seconds"},
		{formatMetrics("histogram: {unit: h}"), 0, "expected ms or s"},
		{formatMetrics("histogram: {explicit: {buckets: [0.5]}}"), 0, `bucket "0.5" must be a duration`},
		{formatMetrics("dimensions: [{glob: 'k8s.*'}]"), 2, `not converted: the dimension glob "k8s.*"`},
		{formatMetrics(`dimensions: [{name: 1.a, default: "\")\n"}]`), 2, `coalesce(."1.a", "\")\n") as key_1_a)`},
		{formatMetrics("dimensions: [{name: le}]"), 2, `"le", whose label name is reserved`},
		{formatMetrics("dimensions: [{name: a.b}, {name: a_b}]"), 2, "another has the label a_b"},
		{formatMetrics(`"a\ngroups:": 1`), 2, `not converted: setting "a\ngroups:"`},
		{"connectors: {spanmetrics/a: , spanmetrics/b: }", 4, "this rule is traces_span_metrics_calls_2"},
		{formatPolicy("string_attribute", "key: a, values: ['200']"), 1, "numbers that equal a decimal string"},
		{formatMetrics("namespace: métriques"), 2, "not ASCII, so this rule is m_triques_calls"},
		{"processors: {spanmetrics: }", 2, "name as operation"},
		{"connectors: {servicegraph: {exponential_histogram_max_size: 9}}", 4, "histogram_over_time(duration)\n"},
		{"connectors: {service_graph: {virtual_node_peer_attributes: []}}", 4, "parent.resource.service.name != nil)) }"},
		{"config: {exporters: {debug: }}", 0, "has no spanmetrics, servicegraph or tail_sampling component"},
		{formatPolicy("status_code", "status_codes: [ERROR]"), 0, "a.yaml gives no rule\n"},
		{formatPolicy("status_code", "status_codes: [ERROR, OK]"), 1, "team: shop\n    rules:\n      - keep: shop:p\n        expr: '{ status = error || status = ok }'"},
		{formatPolicy("latency", "threshold_ms: 1, upper_threshold_ms: 2"), 1, "not converted: the upper bound 2"},
		{formatPolicy("latency", "threshold_ms: '${env:SLOW:-7}'"), 1, "{ trace:duration >= 8ms }"},
		{formatPolicy("span_count", "max_spans: 9"), 0, "only an upper bound"},
		{formatPolicy("probabilistic", "sampling_percentage: 0.7"), 1, "ratio: 0.007\n"},
		{formatPolicy("probabilistic", "sampling_percentage: 250"), 1, "ratio: 1\n"},
		{formatPolicy("probabilistic", "sampling_percentage: -1"), 0, "expected 0 to 100"},
		{formatPolicy("probabilistic", "sampling_percentage: '${env:SHARE}'"), 0, "replace the reference with its value"},
		{formatPolicy("drop", "drop_sub_policy: [{type: span_count, span_count: {min_spans: 9}}]"), 0, "cannot read a trace's duration"},
		{formatPolicy("drop", "drop_sub_policy: []"), 0, "no values"},
		{formatPolicy("latency", "threshold: 5"), 0, `not converted: policy "p": unknown setting "threshold"`},
		{formatPolicy("latency", "threshold_ms: 2.500"), 0, "expected an integer, found 2.500"},
		{formatPolicy("latency", ""), 0, "no settings under the key latency"},
		{formatPolicy("numeric_attribute", "key: a, min_value: 0, max_value: 9"), 1, "{ span.a <= 9 || resource.a <= 9 }"},
		{formatPolicy("string_attribute", "key: a, values: ['${env:TENANT}']"), 0, "replace the reference with its value"},
		{formatPolicy("string_attribute", "key: a, values: ["+strings.Repeat("b,", 2000)+"]"), 0, "not converted: the expression"},
		{formatPolicy("always_sample", ""), 1, "ratio: 1\n"},
		{formatPolicy("and", "and_sub_policy: [{type: latency, latency: {threshold_ms: 1}}, {type: rate_limiting}]"), 0, `policy "p": type rate_limiting`},
		{formatPolicy("and", "and_sub_policy: [*policy]"), 0, "cannot be nested"},
	} {
		conversion, err := Convert("a.yaml", testCase.content, Options{Team: "shop"})
		if actual := fmt.Sprint(conversion.RuleFile, err); conversion.RuleCount != testCase.expectedRuleCount || !strings.Contains(actual, testCase.expected) {
			t.Errorf("%.200s: result is\n%.2000s\nexpected %d rules and %q", testCase.content, actual, testCase.expectedRuleCount, testCase.expected)
		}
	}
}
