package reference

import (
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

// This file defines which event or link (message) a function and by() read. A message is represented by a copy of the
// span that has no other message of its scope.

// listFields returns the fields of scope, "event" or "link", in node.
func (node *expression) listFields(scope string, skipsConditions bool) (fields []*expression) {
	switch {
	case node == nil || skipsConditions && node.nodeType >= nodeComparison:
		return nil
	case node.nodeType == nodeField && strings.HasPrefix(node.text, scope):
		return []*expression{node}
	}
	for _, operand := range append([]*expression{node.left, node.right}, node.arguments...) {
		fields = append(fields, operand.listFields(scope, skipsConditions)...)
	}
	return fields
}

// splitMessages returns one copy of span for each of its messages of scope.
func splitMessages(span *Span, scope string) (messages []*Span) {
	addCopy := func() *Span {
		copied := &Span{ptrace.NewSpan(), span.ResourceSpans, span.ScopeSpans, span.neighborhood, span.reader}
		span.CopyTo(copied.Span)
		messages = append(messages, copied)
		return copied
	}
	if scope == "event" {
		for _, event := range span.Events().All() {
			events := addCopy().Events()
			events.RemoveIf(func(ptrace.SpanEvent) bool { return true })
			event.CopyTo(events.AppendEmpty())
		}
		return messages
	}
	for _, link := range span.Links().All() {
		links := addCopy().Links()
		links.RemoveIf(func(ptrace.SpanLink) bool { return true })
		link.CopyTo(links.AppendEmpty())
	}
	return messages
}

// messageSearch finds the messages from which one field may be read.
type messageSearch struct {
	span     *Span
	scope    string
	messages []*Span
	field    *expression
}

func (search messageSearch) filterMessages(isSelected func(*Span) bool) []*Span {
	return slices.DeleteFunc(slices.Clone(search.messages), func(message *Span) bool { return !isSelected(message) })
}

// findMatching returns the messages that satisfy node, and whether a condition on the field selected them.
func (search messageSearch) findMatching(node *expression) (matching []*Span, namesField bool) {
	fields := node.listFields(search.scope, false)
	if len(fields) == 0 || node.evaluateCondition(search.span) != truthTrue {
		return nil, false
	}
	if node.nodeType != nodeAnd && node.nodeType != nodeOr {
		matching = search.filterMessages(func(message *Span) bool { return node.evaluateCondition(message) == truthTrue })
		isSearched := func(field *expression) bool { return unquoteName(field.text) == unquoteName(search.field.text) }
		return matching, len(matching) > 0 && slices.ContainsFunc(fields, isSearched)
	}
	left, leftNamesField := search.findMatching(node.left)
	right, rightNamesField := search.findMatching(node.right)
	if node.nodeType == nodeAnd {
		both := search.filterMessages(func(message *Span) bool {
			return slices.Contains(left, message) && slices.Contains(right, message)
		})
		switch {
		case len(both) > 0:
			return both, leftNamesField || rightNamesField
		case leftNamesField && !rightNamesField:
			return left, true
		case rightNamesField && !leftNamesField:
			return right, true
		}
	}
	return slices.Concat(left, right), leftNamesField || rightNamesField
}

// listSources returns, in the span's order, the messages that match filter and have the field.
func (search messageSearch) listSources(filter *expression) []*Span {
	matching, _ := search.findMatching(filter)
	return search.filterMessages(func(message *Span) bool {
		isMatching := len(matching) == 0 || slices.Contains(matching, message)
		return isMatching && search.field.evaluate(message).valueType != typeMissing
	})
}

// bindMatchingMessages returns rule with the event and link fields of its function and by() bound to their sources.
func (rule *Rule) bindMatchingMessages(span *Span) *Rule {
	return rule.bindScope(span, "event").bindScope(span, "link")
}

func (rule *Rule) bindScope(span *Span, scope string) *Rule {
	fields := rule.field.listFields(scope, rule.field != nil && rule.field.nodeType < nodeComparison)
	for _, item := range rule.groupBy {
		fields = append(fields, item.node.listFields(scope, true)...)
	}
	if len(fields) == 0 {
		return rule
	}
	messages := splitMessages(span, scope)
	common, values := slices.Clone(messages), map[*expression]value{}
	for _, field := range fields {
		sources := messageSearch{span, scope, messages, field}.listSources(rule.filter)
		common = slices.DeleteFunc(common, func(message *Span) bool { return !slices.Contains(sources, message) })
		values[field] = value{}
		if len(sources) > 0 {
			values[field] = field.evaluate(sources[0])
		}
	}
	if len(common) > 0 {
		for _, field := range fields {
			values[field] = field.evaluate(common[0])
		}
	}
	bound := *rule
	bound.field, bound.groupBy = rule.field.substituteFields(values), nil
	for _, item := range rule.groupBy {
		bound.groupBy = append(bound.groupBy, groupItem{item.key, item.node.substituteFields(values)})
	}
	return &bound
}

// substituteFields returns a copy of node in which the fields in values are constant.
func (node *expression) substituteFields(values map[*expression]value) *expression {
	if node == nil {
		return nil
	}
	copied := *node
	copied.left, copied.right = node.left.substituteFields(values), node.right.substituteFields(values)
	copied.arguments = nil
	for _, argument := range node.arguments {
		copied.arguments = append(copied.arguments, argument.substituteFields(values))
	}
	if constant, isBound := values[node]; isBound {
		copied.readField = func(*Span) value { return constant }
	}
	return &copied
}
