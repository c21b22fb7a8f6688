package reference

import (
	"slices"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// RestrictToTeam makes the rule that of a team with selector, which follows the teams with the selectors earlier.
// It must precede any use of the rule.
func (rule *Rule) RestrictToTeam(selector string, earlier []string) error {
	for _, text := range append(slices.Clone(earlier), selector) {
		parsed, err := ParseRule(text)
		if err != nil {
			return err
		}
		rule.selectors = append(rule.selectors, parsed.filter)
	}
	return nil
}

// ownsSpan reports whether the rule has no team, or the last of selectors is the first that matches span.
func (rule *Rule) ownsSpan(span *Span) bool {
	if len(rule.selectors) == 0 {
		return true
	}
	resource := ptrace.NewResourceSpans()
	for key := range span.ResourceSpans.Resource().Attributes().All() {
		if first, _ := span.ResourceSpans.Resource().Attributes().Get(key); first.Type() == pcommon.ValueTypeStr {
			resource.Resource().Attributes().PutStr(key, first.Str())
		}
	}
	isMatching := func(filter *expression) bool {
		return filter.evaluateCondition(&Span{ResourceSpans: resource}) == truthTrue
	}
	return slices.IndexFunc(rule.selectors, isMatching) == len(rule.selectors)-1
}

// maskRelative returns relative as the rule's team sees it.
func (rule *Rule) maskRelative(relative *Span) *Span {
	if rule.ownsSpan(relative) {
		return relative
	}
	masked := &Span{Span: ptrace.NewSpan(), ResourceSpans: ptrace.NewResourceSpans(), ScopeSpans: ptrace.NewScopeSpans()}
	masked.SetName(relative.Name())
	masked.SetKind(relative.Kind())
	masked.SetStartTimestamp(relative.StartTimestamp())
	masked.SetEndTimestamp(relative.EndTimestamp())
	masked.Status().SetCode(relative.Status().Code())
	if service, isPresent := relative.ResourceSpans.Resource().Attributes().Get("service.name"); isPresent {
		service.CopyTo(masked.ResourceSpans.Resource().Attributes().PutEmpty("service.name"))
	}
	return masked
}
