package collectorimport

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// effect is an upper bound of what a component does to the spans that pass through it. A rule sees spans as Spanfold
// receives them, so it equals its source only if no effect on the way touches it. Whatever is not understood
// therefore has the widest effect. The zero value changes nothing.
type effect struct {
	// selectsSpans is set if the component may drop, add or arbitrarily change spans.
	selectsSpans bool
	// changesField, unless nil, reports whether the component may change a field.
	changesField func(traceql.Field) bool
}

var (
	unknownEffect = effect{selectsSpans: true}
	// neutralProcessors neither drop nor modify spans.
	neutralProcessors = []string{"batch", "memory_limiter", "groupbytrace", "spanmetrics", "servicegraph"}
	// spanNamespaces begin the attributes that describe an operation, which no resource detector sets.
	spanNamespaces = []string{"http.", "url.", "rpc.", "db.", "messaging.", "error."}
	// infrastructureDetectors are the resource detectors that are known not to set service.name.
	infrastructureDetectors = []string{
		"system", "docker", "ec2", "ecs", "eks", "lambda", "gcp", "azure", "aks", "k8snode", "kubeadm", "openshift",
	}
	// editedKeyPattern matches an OTTL statement that edits only the attribute in its second or third group.
	editedKeyPattern = regexp.MustCompile(`^\s*(?:` +
		`(set|replace_pattern|replace_match)\(\s*(?:span\.|resource\.)?attributes\["([^"\\]+)"\]\s*,|` +
		`delete_key\(\s*(?:span\.|resource\.)?attributes\s*,\s*"([^"\\]+)"\s*\))`)
	editedNamePattern = regexp.MustCompile(`^\s*(?:set|replace_pattern|replace_match)\(\s*(?:span\.)?name\s*,`)
)

// processorSettings has the settings, of all processor types, that bound an effect.
type processorSettings struct {
	SamplingPercentage float64 `yaml:"sampling_percentage"`
	Actions            []attributeAction
	Attributes         []attributeAction
	Keys, Detectors    []string
	URLSanitizer       struct{ Enabled bool } `yaml:"url_sanitizer"`
	DBSanitizer        map[string]any         `yaml:"db_sanitizer"`
	IgnoredKeys        []string               `yaml:"ignored_keys"`
	TraceStatements    []yaml.Node            `yaml:"trace_statements"`
	Extract            struct {
		Metadata            []string
		Labels, Annotations []struct {
			TagName string `yaml:"tag_name"`
		}
		OtelAnnotations bool `yaml:"otel_annotations"`
	}
}

type attributeAction struct{ Key, Pattern string }

func findProcessorEffect(id string, node *yaml.Node) effect {
	processorType := extractComponentType(id)
	if slices.Contains(neutralProcessors, processorType) {
		return effect{}
	}
	var settings processorSettings
	if node == nil || node.Decode(&settings) != nil {
		return unknownEffect
	}
	switch processorType {
	case "filter":
		return effect{selectsSpans: hasSpanConditions(node)}
	case "probabilistic_sampler":
		return effect{selectsSpans: settings.SamplingPercentage < 100}
	case "attributes", "resource", "groupbyattrs":
		keys := settings.Keys
		for _, action := range slices.Concat(settings.Actions, settings.Attributes) {
			if action.Pattern != "" {
				return changeAttributes(func(string) bool { return true })
			}
			keys = append(keys, action.Key)
		}
		return changeAttributes(func(key string) bool { return mayContainKey(keys, key) })
	case "redaction":
		hasSanitizer := settings.URLSanitizer.Enabled || len(settings.DBSanitizer) > 0
		return changeFields(hasSanitizer, func(key string) bool { return !slices.Contains(settings.IgnoredKeys, key) })
	case "resourcedetection", "resource_detection":
		setsServiceName := slices.ContainsFunc(settings.Detectors, func(detector string) bool {
			return !slices.Contains(infrastructureDetectors, detector)
		})
		return changeAttributes(func(key string) bool {
			return (setsServiceName || key != "service.name") && !hasAnyPrefix(key, spanNamespaces...)
		})
	case "k8sattributes", "k8s_attributes":
		keys := settings.Extract.Metadata
		for _, extraction := range slices.Concat(settings.Extract.Labels, settings.Extract.Annotations) {
			keys = append(keys, extraction.TagName)
		}
		return changeAttributes(func(key string) bool {
			return settings.Extract.OtelAnnotations || mayContainKey(keys, key) || hasAnyPrefix(key, "k8s.", "container.")
		})
	case "transform":
		return findTransformEffect(settings.TraceStatements)
	default:
		return unknownEffect
	}
}

func changeAttributes(changesKey func(key string) bool) effect {
	return changeFields(false, changesKey)
}

// changeFields returns an effect on the attributes that changesKey selects, and on the span name if changesName is set.
func changeFields(changesName bool, changesKey func(key string) bool) effect {
	return effect{changesField: func(field traceql.Field) bool {
		if field.Intrinsic == traceql.IntrinsicNone {
			return changesKey(field.Attribute)
		}
		return changesName && field.Intrinsic == traceql.IntrinsicName
	}}
}

// mayContainKey treats an element with a reference, such as ${env:NAME} or $1, as any key.
func mayContainKey(keys []string, key string) bool {
	return slices.ContainsFunc(keys, func(element string) bool {
		return element == key || strings.Contains(element, "$")
	})
}

func hasAnyPrefix(text string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(text, prefix) })
}

// hasSpanConditions reports whether a filter processor has a setting that is not for another signal.
func hasSpanConditions(node *yaml.Node) bool {
	var reader yamlfile.Reader
	for key := range reader.ReadOptionalMapping(node, "filter") {
		if !hasAnyPrefix(key, "error_mode", "metric", "log", "profile") {
			return true
		}
	}
	return reader.Err() != nil
}

// findTransformEffect takes the elements of trace_statements, each a statement or a group of them.
func findTransformEffect(elements []yaml.Node) effect {
	var keys []string
	changesName := false
	for _, element := range elements {
		group := struct{ Statements []string }{[]string{element.Value}}
		if element.Kind != yaml.ScalarNode && element.Decode(&group) != nil {
			return unknownEffect
		}
		for _, statement := range group.Statements {
			submatches := editedKeyPattern.FindStringSubmatch(statement)
			switch {
			case submatches != nil:
				keys = append(keys, submatches[2]+submatches[3])
			case editedNamePattern.MatchString(statement):
				changesName = true
			default:
				return unknownEffect
			}
		}
	}
	return changeFields(changesName, func(key string) bool { return mayContainKey(keys, key) })
}

// describeChange returns how the effect can change the result of query, or "" if it cannot.
func (e effect) describeChange(query *traceql.Query) string {
	if e.selectsSpans {
		return "may drop or change spans"
	}
	if e.changesField == nil {
		return ""
	}
	for _, field := range query.ListFields() {
		if e.changesField(field) {
			return "may change " + strconv.Quote(field.String())
		}
	}
	return ""
}
