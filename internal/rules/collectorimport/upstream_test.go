package collectorimport

import (
	"fmt"
	"strings"
	"testing"
)

func checkConversion(t *testing.T, content string, ignoredIDs []string, expectedRuleCount int, expectedTexts ...string) {
	t.Helper()
	conversion, err := Convert("a.yaml", content, Options{IgnoredIDs: ignoredIDs})
	actual := fmt.Sprint(conversion.RuleFile, err)
	for _, expected := range expectedTexts {
		if conversion.RuleCount != expectedRuleCount || !strings.Contains(actual, expected) {
			t.Errorf("%s\nresult is\n%s\nexpected %d rules and %q", content, actual, expectedRuleCount, expected)
		}
	}
}

func TestEveryComponentIsListed(t *testing.T) {
	const others = `
receivers: {otlp: , zipkin: }
processors: {redaction: , batch: }
exporters: {debug: }
extensions: {health_check: }
procesors: {filter: }
`
	expected := []string{
		`not converted: connector "servicegraph"`, `not converted: processor "redaction"`, `built in: processor "batch"`,
		`built in: receiver "otlp"`, `not converted: receiver "zipkin"`, `not converted: exporter "debug"`,
		`not converted: extension "health_check"`, `not converted: setting "procesors"`,
	}
	checkConversion(t, others+"connectors: {servicegraph: }", nil, 0, append(expected, "has no spanmetrics")...)
	checkConversion(t, others+`connectors: {servicegraph: , spanmetrics: }
service: {pipelines: {traces: {receivers: [otlp, zipkin], exporters: [servicegraph, spanmetrics]}}}`,
		nil, 3, append(expected, "ot=th:")...)
}

func TestPrecedingProcessorOmitsOnlyAffectedRules(t *testing.T) {
	// Only the calls rule reads http.route, only the keep rule reads tier, and all recording rules read k8s.pod.name.
	const format = `
connectors: {spanmetrics: {calls_dimensions: [{name: http.route}], dimensions: [{name: k8s.pod.name}]}, forward: }
processors:
  %s
  tail_sampling: {policies: [{name: gold, type: string_attribute, string_attribute: {key: tier, values: [gold]}}]}
service:
  pipelines:
    traces: {receivers: [otlp], processors: [%s], exporters: [forward]}
    traces/metrics: {receivers: [forward], exporters: [spanmetrics]}
    traces/sampled: {receivers: [forward], processors: [tail_sampling], exporters: [debug]}`
	for processor, expectedRuleCount := range map[string]int{
		`filter/health: {traces: {span: ['name == "health"']}}`:                            0,
		`filter: {trace_conditions: ['span.name == "health"']}`:                            0,
		`filter: "${file:filter.yaml}"`:                                                    0,
		`filter: {error_mode: ignore, logs: {log_record: ['true']}}`:                       4,
		`probabilistic_sampler: {sampling_percentage: 10}`:                                 0,
		`probabilistic_sampler: {sampling_percentage: 100}`:                                4,
		`vendor_specific: {}`:                                                              0,
		`memory_limiter: {limit_mib: "${env:LIMIT}"}`:                                      4,
		`attributes: {actions: [{key: password, action: delete}]}`:                         4,
		`attributes: {actions: [{key: http.route, action: hash}]}`:                         3,
		`attributes: {actions: [{key: a, pattern: '(?P<tier>.*)', action: extract}]}`:      0,
		`attributes: {actions: [{key: "${env:KEY}", action: delete}]}`:                     0,
		`resource: {attributes: [{key: service.name, value: a, action: upsert}]}`:          1,
		`redaction: {allowed_keys: [a], ignored_keys: [tier]}`:                             1,
		`resourcedetection: {detectors: [env]}`:                                            0,
		`k8sattributes: `:                                                                  1,
		`k8sattributes: {extract: {labels: [{tag_name: tier, key: a}]}}`:                   0,
		`transform: {trace_statements: ['delete_key(span.attributes, "tier")']}`:           3,
		`transform: {trace_statements: ['set(span.attributes["a"], span.name)']}`:          4,
		`transform: {trace_statements: [{context: span, statements: ['set(name, "a")']}]}`: 1,
		`transform: {trace_statements: ['set(span.status.code, 1)']}`:                      0,
	} {
		id, _, _ := strings.Cut(processor, ":")
		content, expected := fmt.Sprintf(format, processor, id), []string{fmt.Sprintf("processor %q", id)}
		checkConversion(t, content, []string{id}, 4, expected...)
		if expectedRuleCount < 4 {
			expected = append(expected, fmt.Sprintf("%q precedes it", id))
		}
		checkConversion(t, content, nil, expectedRuleCount, expected...)
	}
}

func TestRulesForSubsetOfSpansAreOmitted(t *testing.T) {
	const twoReceivers = `connectors: {spanmetrics: }
service: {pipelines: {traces/a: {receivers: [otlp], exporters: [spanmetrics]}, traces/b: {receivers: [zipkin]}}}`
	checkConversion(t, twoReceivers, nil, 0, `the spans of receiver "zipkin"`)
	checkConversion(t, twoReceivers, []string{"zipkin"}, 3, "count_over_time")
	checkConversion(t, twoReceivers, []string{"zipkn"}, 0, `--ignore names "zipkn"`)
	checkConversion(t, strings.Replace(twoReceivers, "traces/b", "logs", 1), nil, 3, "count_over_time")
	checkConversion(t, `connectors: {spanmetrics: , routing: }
service: {pipelines: {traces: {receivers: [otlp, routing], exporters: [routing, spanmetrics]}}}`, nil, 0, `"routing" precedes it`)
	checkConversion(t, "connectors: {spanmetrics: }\nprocessors: {filter: {spans: {}}}", nil, 0, `"filter" precedes it`)
	checkConversion(t, `processors: {tail_sampling: {policies: [
  {name: a, type: boolean_attribute, boolean_attribute: {key: a}, invert_match: true}]}}`, nil, 0, `setting "invert_match"`)
}

func TestProcessorsThatChangeDefaultDimensions(t *testing.T) {
	for processor, expected := range map[string]string{
		`resourcedetection: {detectors: [system, heroku]}`:                                `may change "resource.service.name"`,
		`resourcedetection: {detectors: [env]}`:                                           `may change "resource.service.name"`,
		`resourcedetection: {detectors: [system, ec2]}`:                                   "",
		`redaction: {ignored_keys: [service.name], url_sanitizer: {enabled: true}}`:       `may change "name"`,
		`redaction: {ignored_keys: [service.name], db_sanitizer: {sql: {enabled: true}}}`: `may change "name"`,
		`redaction: {ignored_keys: [service.name]}`:                                       "",
	} {
		expectedRuleCount := 0
		if expected == "" {
			expectedRuleCount = 3
		}
		checkConversion(t, "connectors: {spanmetrics: }\nprocessors: {"+processor+"}", nil, expectedRuleCount, expected)
	}
}
