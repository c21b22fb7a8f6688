// Package reference is a deliberately naive evaluator of the rule language. It defines the results that
// tests, the demo and the benchmark expect, so it shares no code with the product: it decodes spans with
// pdata, has its own parser, interprets each rule separately, retains every sample, and sums with math/big.
//
// It does not validate rules. It accepts some expressions that `spanfold rules check` rejects.
package reference

import (
	"iter"
	"maps"
	"slices"
	"strconv"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// Span is a span with the messages that enclose it.
type Span struct {
	ptrace.Span
	ResourceSpans ptrace.ResourceSpans
	ScopeSpans    ptrace.ScopeSpans
	neighborhood  *neighborhood // Set by JoinTrace.
	reader        *Rule         // The rule that is being evaluated.
}

// IterateSpans yields every span of traces in order.
func IterateSpans(traces ptrace.Traces) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for _, resourceSpans := range traces.ResourceSpans().All() {
			for _, scopeSpans := range resourceSpans.ScopeSpans().All() {
				for _, span := range scopeSpans.Spans().All() {
					if !yield(Span{Span: span, ResourceSpans: resourceSpans, ScopeSpans: scopeSpans}) {
						return
					}
				}
			}
		}
	}
}

// Match is the contribution of one span to one rule.
type Match struct {
	RuleIndex int
	Group     string // As returned by FormatGroup.
	Sample    Sample
}

// Sample is the aggregated field of one span. It is empty for a rule that has no such field.
type Sample struct {
	number number
	text   string
}

// Evaluator applies a list of rules to spans. It is not safe for concurrent use, but rules are shareable.
//
// Its only optimization is to skip a rule for a whole resource if a conjunct of the rule's filter that
// reads only the resource is not true. A resource must not change between calls.
type Evaluator struct {
	rules            []*Rule
	resource         pcommon.Resource
	candidateIndexes []int // The rules that are not skipped for resource.
}

// NewEvaluator returns an Evaluator whose matches refer to rules by index.
func NewEvaluator(rules []*Rule) *Evaluator { return &Evaluator{rules: rules} }

// Evaluate returns the matches of span in rule order. The caller owns the result.
func (evaluator *Evaluator) Evaluate(span Span) []Match {
	if resource := span.ResourceSpans.Resource(); resource != evaluator.resource {
		evaluator.resource, evaluator.candidateIndexes = resource, evaluator.candidateIndexes[:0]
		for index, rule := range evaluator.rules {
			if rule.matchesResource(&span) {
				evaluator.candidateIndexes = append(evaluator.candidateIndexes, index)
			}
		}
	}
	var matches []Match
	for _, index := range evaluator.candidateIndexes {
		rule := evaluator.rules[index]
		if span.reader = rule; rule.filter.evaluateCondition(&span) != truthTrue {
			continue
		}
		bound := rule.bindMatchingMessages(&span)
		sample, isPresent := bound.readSample(&span)
		if !isPresent {
			continue
		}
		group := make([]byte, 0, 256)
		for _, item := range bound.groupBy {
			if text := shortenLabel(item.node.evaluate(&span).selectFirst().formatLabel()); text != "" {
				group = appendGroupLabel(group, item.key, text)
			}
		}
		matches = append(matches, Match{RuleIndex: index, Group: string(group), Sample: sample})
	}
	return matches
}

// MayMatchResource reports whether every conjunct of the filter that reads only the resource is true.
func (rule *Rule) MayMatchResource(resourceSpans ptrace.ResourceSpans) bool {
	return rule.matchesResource(&Span{ResourceSpans: resourceSpans})
}

func (rule *Rule) matchesResource(span *Span) bool {
	return rule.ownsSpan(span) && !slices.ContainsFunc(rule.resourceConjuncts, func(conjunct *expression) bool { return conjunct.evaluateCondition(span) != truthTrue })
}

func (rule *Rule) readSample(span *Span) (Sample, bool) {
	if rule.field == nil {
		return Sample{}, true
	}
	field := rule.field.evaluate(span).selectFirst()
	if field.valueType == typeMissing || field.number.isNaN() {
		return Sample{}, false
	}
	if rule.Function == functionCountDistinct {
		return Sample{text: shortenLabel(field.formatLabel())}, true
	}
	converted, isNumeric := field.convertToNumber()
	return Sample{number: converted}, isNumeric
}

// FormatGroup returns the canonical text of the labels of a result's group.
func FormatGroup(labels map[string]string) string {
	var group []byte
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		group = appendGroupLabel(group, name, labels[name])
	}
	return string(group)
}

func appendGroupLabel(group []byte, name, text string) []byte {
	if len(group) > 0 {
		group = append(group, ',')
	}
	return strconv.AppendQuote(append(append(group, name...), '='), text)
}
