package peer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const (
	decisionWait       = 30 * time.Second
	samplingPercentage = 3
	// narrowRuleShare is the share of spans below which a rule without a resource condition is prefiltered.
	narrowRuleShare = 0.01
	// spanMetricsName is the metric that is checked in configuration B.
	spanMetricsName = "traces.span.metrics.calls"
)

// Names of the counting exporters, and of their output files.
const (
	receivedOutput = "received"
	keptOutput     = "kept"
	metricsOutput  = "metrics"
)

// object is a YAML mapping.
type object = map[string]any

type pipeline struct {
	Receivers, Processors, Exporters []string
}

// collectorConfig is the Collector's configuration file.
type collectorConfig struct {
	Receivers, Processors, Connectors, Exporters object
	Service                                      struct {
		Telemetry object
		Pipelines map[string]*pipeline
	}
}

type configBuilder struct {
	*translator
	options   *Options
	directory string
	config    collectorConfig
	ruleList  []*recordingRule
	metrics   pipeline
}

// buildConfig returns the selected configuration, except for its Receivers. Counts are written to directory.
func buildConfig(ctx context.Context, options *Options, fleet *workload.Fleet, ruleList []*recordingRule, keepRules []*rules.Rule, directory string) (*collectorConfig, error) {
	b := &configBuilder{translator: newTranslator(), options: options, directory: directory, ruleList: ruleList}
	b.config = collectorConfig{Processors: object{}, Connectors: object{}, Exporters: object{}}
	b.config.Service.Telemetry = object{"metrics": object{"level": "none"}, "logs": object{"level": "info"}}
	b.config.Service.Pipelines = map[string]*pipeline{}
	b.config.Processors["batch"] = object{"send_batch_size": options.BatchSize, "timeout": options.BatchTimeout.String()}

	root := b.addPipeline("root", "otlp")
	root.Exporters = []string{b.addCountingExporter(receivedOutput)}
	switch options.Configuration {
	case "A":
		return &b.config, nil
	case "B":
		b.config.Connectors["span_metrics"] = object{
			"aggregation_temporality": "AGGREGATION_TEMPORALITY_DELTA", "metrics_flush_interval": decisionWait.String(),
			"resource_metrics_key_attributes": []string{"service.name"},
		}
		root.Exporters = append(root.Exporters, "span_metrics")
		b.metrics.Receivers = []string{"span_metrics"}
	default:
		if err := b.addRules(ctx, fleet, root); err != nil {
			return nil, err
		}
	}
	b.metrics.Exporters = []string{b.addCountingExporter(metricsOutput)}
	b.config.Service.Pipelines["metrics"] = &b.metrics
	b.addTailSampling(keepRules)
	return &b.config, b.err
}

func (b *configBuilder) addPipeline(name, receiver string, processors ...string) *pipeline {
	added := &pipeline{Receivers: []string{receiver}, Processors: processors}
	b.config.Service.Pipelines["traces/"+name] = added
	return added
}

func addComponent(section object, id string, settings object) string {
	section[id] = settings
	return id
}

func (b *configBuilder) addCountingExporter(name string) string {
	return addComponent(b.config.Exporters, "counting/"+name, object{"path": filepath.Join(b.directory, name), "count_error_traces": name == keptOutput})
}

func (b *configBuilder) addFilter(name, dropCondition string) string {
	return addComponent(b.config.Processors, "filter/"+name, object{"trace_conditions": []string{dropCondition}})
}

// addMetrics returns the ID of a new connector that computes metrics, or nothing if metrics is empty.
func (b *configBuilder) addMetrics(name string, metrics []object) []string {
	if len(metrics) == 0 {
		return nil
	}
	// The silent mode omits a span whose aggregated field is missing, as Spanfold does.
	id := addComponent(b.config.Connectors, "signal_to_metrics/"+name, object{"spans": metrics, "error_mode": "silent"})
	b.metrics.Receivers = append(b.metrics.Receivers, id)
	return []string{id}
}

func (b *configBuilder) addTailSampling(keepRules []*rules.Rule) {
	policies := []object{
		{"name": "errors", "type": "status_code", "status_code": object{"status_codes": []string{"ERROR"}}},
		{"name": "sample", "type": "probabilistic", "probabilistic": object{"sampling_percentage": samplingPercentage}},
	}
	var conditions []string
	for _, rule := range keepRules {
		conditions = append(conditions, b.translateCondition(rule.Query.Filter, false))
	}
	if conditions != nil {
		policies = append(policies, object{"name": "keep", "type": "ottl_condition", "ottl_condition": object{"error_mode": "silent", "span": conditions}})
	}
	traceRate := int(float64(b.options.Workload.Rate)/b.options.Workload.TraceMeanSpans) + 100
	traceCapacity := 2 * traceRate * int(decisionWait.Seconds())
	sampler := addComponent(b.config.Processors, "tail_sampling", object{
		"decision_wait": decisionWait.String(), "policies": policies, "sample_on_first_match": true,
		"num_traces": traceCapacity, "expected_new_traces_per_sec": traceRate,
		"decision_cache": object{"sampled_cache_size": traceCapacity, "non_sampled_cache_size": traceCapacity},
		"num_shards":     cmp.Or(b.options.SamplerShards, max(1, cmp.Or(b.options.MaxProcs, runtime.NumCPU())/4)),
	})
	b.addPipeline("sampling", "otlp", "batch", sampler).Exporters = []string{b.addCountingExporter(keptOutput)}
}

// addRules extends root to the filter tree. The tree runs in the receiver's goroutines and each leaf in the
// goroutine of its own batch processor. One batch processor before the tree would limit the rules to one core.
func (b *configBuilder) addRules(ctx context.Context, fleet *workload.Fleet, root *pipeline) error {
	blockCount := min(fleet.CountBlocks(), maxProfiledBlockCount)
	services, err := profileServices(ctx, fleet, blockCount, b.ruleList)
	if err != nil {
		return err
	}
	sample, err := computeExpectedCounts(ctx, fleet, blockCount, b.ruleList)
	if err != nil {
		return err
	}
	// The leaves partition the spans, and consumers that only read share a leaf's copy.
	sharedExporters := slices.Concat(root.Exporters, b.addGlobalRules(sample))
	leaves := b.addSubtree("node", root, planTree(services, b.options.CopyCost))
	leafProcessors := []string{"batch"}
	if len(b.statements) > 0 {
		var groups []object
		for _, contextName := range []string{"span", "spanevent"} {
			statements := slices.DeleteFunc(slices.Sorted(maps.Keys(b.statements)), func(statement string) bool {
				return strings.Contains(statement, "spanevent.") != (contextName == "spanevent")
			})
			groups = append(groups, object{"context": contextName, "statements": statements})
		}
		leafProcessors = []string{addComponent(b.config.Processors, "transform", object{"trace_statements": groups}), "batch"}
	}
	for _, leaf := range leaves {
		leaf.Processors = append(leaf.Processors, leafProcessors...)
		leaf.Exporters = append(leaf.Exporters, sharedExporters...)
	}
	return nil
}

// addGlobalRules adds the rules without a resource condition, and returns the connectors that must receive every span.
func (b *configBuilder) addGlobalRules(sample Counts) []string {
	var broadMetrics, narrowMetrics []object
	narrowPatterns := map[string][]string{} // By OTTL path.
	for _, rule := range b.ruleList {
		if len(rule.resourceConjuncts) > 0 {
			continue
		}
		isNarrow := float64(sample.MatchCounts[rule.Name]) < narrowRuleShare*float64(sample.SpanCount)
		if !b.options.Prefilter || !isNarrow || !slices.ContainsFunc(rule.spanConjuncts, isStringEquality) {
			broadMetrics = append(broadMetrics, b.translateRule(rule, false))
			continue
		}
		field, text, _ := splitStringEquality(rule.spanConjuncts[0])
		path := b.translateField(field)
		narrowPatterns[path] = append(narrowPatterns[path], regexp.QuoteMeta(text))
		narrowMetrics = append(narrowMetrics, b.translateRule(rule, false))
	}
	connectors := b.addMetrics("broad", broadMetrics)
	if narrowMetrics == nil {
		return connectors
	}
	var terms []string
	for _, path := range slices.Sorted(maps.Keys(narrowPatterns)) {
		slices.Sort(narrowPatterns[path]) // The regexp compiler factors the prefixes of adjacent alternatives.
		terms = append(terms, fmt.Sprintf("not IsMatch(%s, %q)", path, "^(?:"+strings.Join(slices.Compact(narrowPatterns[path]), "|")+")$"))
	}
	forward := addComponent(b.config.Connectors, "forward/narrow", nil)
	b.addPipeline("narrow", forward, b.addFilter("narrow", strings.Join(terms, " and "))).Exporters = b.addMetrics("narrow", narrowMetrics)
	return append(connectors, forward)
}

// addSubtree sets the exporters of input, which carries the spans of node, and returns the pipelines of the leaves.
func (b *configBuilder) addSubtree(name string, input *pipeline, node *treeNode) []*pipeline {
	if node.left == nil {
		serviceCounts := map[int]int{} // By rule index.
		for _, service := range node.services {
			for _, ruleIndex := range service.ruleIndexes {
				serviceCounts[ruleIndex]++
			}
		}
		var metrics []object
		for _, ruleIndex := range slices.Sorted(maps.Keys(serviceCounts)) {
			metrics = append(metrics, b.translateRule(b.ruleList[ruleIndex], serviceCounts[ruleIndex] < len(node.services)))
		}
		input.Exporters = b.addMetrics(name, metrics)
		return []*pipeline{input}
	}
	forward := addComponent(b.config.Connectors, "forward/"+name, nil)
	input.Exporters = []string{forward}
	addChild := func(childName, dropOperator string, child *treeNode) []*pipeline {
		dropCondition := fmt.Sprintf("%s %s %q", b.translateField(serviceNameField), dropOperator, node.right.services[0].name)
		return b.addSubtree(childName, b.addPipeline(childName, forward, b.addFilter(childName, dropCondition)), child)
	}
	return append(addChild(name+"0", ">=", node.left), addChild(name+"1", "<", node.right)...)
}
