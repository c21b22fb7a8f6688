package collectorimport

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

func TestConfigurationsWithinOtherDocuments(t *testing.T) {
	const configuration = "exporters:\n  debug:\nconnectors:\n  spanmetrics:\n"
	indent := func(text string, width int) string {
		return strings.Repeat(" ", width) + strings.ReplaceAll(strings.TrimSpace(text), "\n", "\n"+strings.Repeat(" ", width)) + "\n"
	}
	const operator = "kind: OpenTelemetryCollector\nspec:\n"
	for content, exporterLine := range map[string]int{
		"kind: Service\n---\nkind: ConfigMap\ndata:\n  notes: text\n  relay: |\n" + indent(configuration, 4):                 8,
		"kind: List\nitems:\n- data:\n    relay: " + strconv.Quote(configuration):                                            4,
		"mode: deployment\nconfig:\n" + indent(configuration, 2):                                                             4,
		"collector:\n  config:\n" + indent(configuration, 4) + "agent:\n  config: {processors: {batch: }}":                   4,
		operator + "  config:\n" + indent(configuration, 4):                                                                  5,
		operator + "  config: |\n" + indent(configuration, 4):                                                                5,
		"helm:\n  values: |\n    config: |\n" + indent(configuration, 6):                                                     5,
		"dashboard: 'sum(spanmetrics) {{'\nconfig:\n" + indent(configuration, 2) + "pipeline: {processors: [tail_sampling]}": 4,
	} {
		checkConversion(t, content, nil, 2, fmt.Sprintf(`line %d: not converted: exporter "debug"`, exporterLine))
	}
	const encoded = `{"connectors": {"spanmetrics": {}}}`
	for _, content := range []string{
		"data:\n  config.json: '" + encoded + "'",
		"metadata:\n  annotations:\n    " + lastAppliedKey + ": '" + encoded + "'\nspec:\n  config: " + encoded,
		configuration + "---\ndata:\n  filebeat.yml: |\n    processors:\n      - target: %{[name]}\n",
	} {
		checkConversion(t, content, nil, 2)
	}
	checkConversion(t, configuration+"---\n"+configuration+"processors: {filter: }", []string{"filter"}, 4, "traces_span_metrics_calls_2")
	checkConversion(t, "data:\n  relay: |\n    connectors:\n      spanmetrics: {histogram: {unit: h}}\n", nil, 0, "a.yaml:4: unit")
	checkConversion(t, "data:\n  relay: |\n    connectors:\n      spanmetrics: [\n", nil, 0, "a.yaml:")
	checkConversion(t, strings.Repeat("- 'connectors: {spanmetrics: }'\n", maxEmbeddedCount+1), nil, 0, "more than 100 embedded")
}
