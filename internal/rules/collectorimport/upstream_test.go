package collectorimport

import (
	"fmt"
	"slices"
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

// checkWarnings expects ruleCount rules, and warnings about exactly the components of expected, each with expectedText.
func checkWarnings(t *testing.T, content string, ignoredIDs []string, ruleCount int, expected, expectedText string) {
	t.Helper()
	conversion, err := Convert("a.yaml", content, Options{IgnoredIDs: ignoredIDs})
	var components []string
	for _, note := range conversion.Notes {
		if note.Kind == Warning && strings.Contains(note.Text, expectedText) {
			components = append(components, strings.Split(note.Text, `"`)[1])
		} else if note.Kind == Warning {
			components = append(components, note.Text)
		}
	}
	if actual := strings.Join(slices.Compact(components), " "); err != nil || actual != expected || conversion.RuleCount != ruleCount {
		t.Errorf("%s\nhas %d rules, warnings about %q and the error %v, expected %d rules and %q", content, conversion.RuleCount, actual, err, ruleCount, expected)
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
		`not converted: connector "count"`, `not converted: processor "redaction"`, `built in: processor "batch"`,
		`built in: receiver "otlp"`, `not converted: receiver "zipkin"`, `not converted: exporter "debug"`,
		`not converted: extension "health_check"`, `not converted: setting "procesors"`,
	}
	checkConversion(t, others+"connectors: {count: }", nil, 0, append(expected, "has no spanmetrics")...)
	checkConversion(t, others+`connectors: {count: , spanmetrics: }
service: {pipelines: {traces: {receivers: [otlp, zipkin], exporters: [count, spanmetrics]}}}`,
		nil, 2, append(expected, "ot=th:")...)
}

func TestPrecedingProcessorWarnsOfAffectedComponents(t *testing.T) {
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
	const none, metrics, sampling, both = "", "spanmetrics", "tail_sampling", "spanmetrics tail_sampling"
	for processor, expected := range map[string]string{
		`filter/health: {traces: {span: ['name == "health"']}}`:                            both,
		`filter: {trace_conditions: ['span.name == "health"']}`:                            both,
		`filter: "${file:filter.yaml}"`:                                                    both,
		`filter: {error_mode: ignore, logs: {log_record: ['true']}}`:                       none,
		`probabilistic_sampler: {sampling_percentage: 10}`:                                 both,
		`probabilistic_sampler: {sampling_percentage: 100}`:                                none,
		`vendor_specific: {}`:                                                              both,
		`memory_limiter: {limit_mib: "${env:LIMIT}"}`:                                      none,
		`attributes: {actions: [{key: password, action: delete}]}`:                         none,
		`attributes: {actions: [{key: http.route, action: hash}]}`:                         metrics,
		`attributes: {actions: [{key: a, pattern: '(?P<tier>.*)', action: extract}]}`:      both,
		`attributes: {actions: [{key: "${env:KEY}", action: delete}]}`:                     both,
		`resource: {attributes: [{key: service.name, value: a, action: upsert}]}`:          metrics,
		`redaction: {allowed_keys: [a], ignored_keys: [tier]}`:                             metrics,
		`resourcedetection: {detectors: [env]}`:                                            both,
		`k8sattributes: `:                                                                  metrics,
		`k8sattributes: {extract: {labels: [{tag_name: tier, key: a}]}}`:                   both,
		`transform: {trace_statements: ['delete_key(span.attributes, "tier")']}`:           sampling,
		`transform: {trace_statements: ['set(span.attributes["a"], span.name)']}`:          none,
		`transform: {trace_statements: [{context: span, statements: ['set(name, "a")']}]}`: metrics,
		`transform: {trace_statements: ['set(span.status.code, 1)']}`:                      both,
	} {
		id, _, _ := strings.Cut(processor, ":")
		content := fmt.Sprintf(format, processor, id)
		checkWarnings(t, content, []string{id}, 3, none, "")
		checkWarnings(t, content, nil, 3, expected, fmt.Sprintf("%q precedes it", id))
	}
}

func TestRulesForSubsetOfSpansHaveWarning(t *testing.T) {
	const twoReceivers = `connectors: {spanmetrics: }
service: {pipelines: {traces/a: {receivers: [otlp], exporters: [spanmetrics]}, traces/b: {receivers: [zipkin]}}}`
	checkWarnings(t, twoReceivers, nil, 2, "spanmetrics", `the spans of receiver "zipkin"`)
	checkWarnings(t, twoReceivers, []string{"zipkin"}, 2, "", "")
	checkConversion(t, twoReceivers, []string{"zipkn"}, 0, `--ignore names "zipkn"`)
	checkWarnings(t, strings.Replace(twoReceivers, "traces/b", "logs", 1), nil, 2, "", "")
	checkWarnings(t, `connectors: {spanmetrics: , routing: }
service: {pipelines: {traces: {receivers: [otlp, routing], exporters: [routing, spanmetrics]}}}`, nil, 2, "spanmetrics", `"routing" precedes it`)
	checkWarnings(t, "connectors: {spanmetrics: }\nprocessors: {filter: {spans: {}}}", nil, 2, "spanmetrics", `"filter" precedes it`)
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
		component := "spanmetrics"
		if expected == "" {
			component = ""
		}
		checkWarnings(t, "connectors: {spanmetrics: }\nprocessors: {"+processor+"}", nil, 2, component, expected)
	}
}
