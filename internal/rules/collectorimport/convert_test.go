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
		{"connectors:\n  spanmetrics:", 3, "histogram_over_time(duration, 2ms, 4ms,"},
		{formatMetrics("namespace: '', histogram: {disable: true}"), 1, "record: calls\n"},
		{formatMetrics("histogram: {exponential: , dimensions: [{name: a}]}"), 3, "histogram_over_time(duration) by (resource.service.name, name, kind, status, .a)"},
		{formatMetrics("histogram: {explicit: {buckets: [90s, 5, 90s]}}"), 3, "(duration, 5ns, 1m30s)"},
		{formatMetrics("histogram: {explicit: {buckets: [0.5]}}"), 0, `bucket "0.5" must be a duration`},
		{formatMetrics("dimensions: [{glob: 'k8s.*'}]"), 3, `not converted: the dimension glob "k8s.*"`},
		{formatMetrics(`"a\ngroups:": 1`), 3, `not converted: setting "a\ngroups:"`},
		{"connectors: {spanmetrics/a: , spanmetrics/b: }", 6, "this rule is traces_span_metrics_calls_2"},
		{"connectors: {spanmetrics/a: , spanmetrics/b: }", 6, "traces_span_metrics_duration_seconds_2:sum"},
		{formatPolicy("string_attribute", "key: a, values: ['200']"), 1, "numbers that equal a decimal string"},
		{formatMetrics("namespace: métriques"), 3, "not ASCII, so this rule is m_triques_calls"},
		{"processors: {spanmetrics: }", 0, "obsolete processor"},
		{"config: {connectors: {spanmetrics: }}", 0, "has no spanmetrics or tail_sampling component"},
		{"connectors: {}\n---\nconnectors: {spanmetrics: }", 0, "2 YAML documents, expected 1"},
		{formatPolicy("status_code", "status_codes: [ERROR, OK]"), 1, "team: shop\n    rules:\n      - keep: shop:p\n        expr: '{ status = error || status = ok }'"},
		{formatPolicy("latency", "threshold_ms: 1, upper_threshold_ms: 2"), 1, "{ duration >= 2ms && duration < 3ms }"},
		{formatPolicy("latency", "threshold: 5"), 0, `not converted: policy "p": unknown setting "threshold"`},
		{formatPolicy("latency", "threshold_ms: 2.500"), 0, "expected an integer, found 2.500"},
		{formatPolicy("latency", ""), 0, "no settings under the key latency"},
		{formatPolicy("numeric_attribute", "key: a, min_value: 0, max_value: 9"), 1, "{ span.a <= 9 || resource.a <= 9 }"},
		{formatPolicy("string_attribute", "key: a, values: ['${env:TENANT}']"), 0, "replace the reference with its value"},
		{formatPolicy("string_attribute", "key: a, values: ["+strings.Repeat("b,", 2000)+"]"), 0, "not converted: the expression"},
		{formatPolicy("always_sample", ""), 0, "--sample-ratio 1"},
		{formatPolicy("and", "and_sub_policy: [{type: latency, latency: {threshold_ms: 1}}, {type: probabilistic}]"), 0, `policy "p": type probabilistic`},
		{formatPolicy("and", "and_sub_policy: [*policy]"), 0, "cannot be nested"},
	} {
		conversion, err := Convert("a.yaml", testCase.content, Options{Team: "shop"})
		if actual := fmt.Sprint(conversion.RuleFile, err); conversion.RuleCount != testCase.expectedRuleCount || !strings.Contains(actual, testCase.expected) {
			t.Errorf("%.200s: result is\n%.2000s\nexpected %d rules and %q", testCase.content, actual, testCase.expectedRuleCount, testCase.expected)
		}
	}
}
