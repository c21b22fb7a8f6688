package match

import (
	"slices"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// This file makes a rule's function and by() read the event or link that satisfies its filter, as "Events and links"
// in docs/rules.md defines. A message is an event or a link.
//
// The trie has already found the filter true, from each field's values over all messages. Here the filter is evaluated
// again with fields restricted: their cached states are replaced by the value in one message, and restored afterwards.
// Only a matched span with several messages pays for that, and only in a rule that has a selection.

// selection describes the fields that one rule's Match takes from matching messages.
type selection struct {
	filter                  *expression
	eventFields, linkFields []int32
}

// savedState is the state that a field had before it was restricted.
type savedState struct {
	field int32
	state fieldState
}

// fieldSource says from which message a field is read.
type fieldSource struct {
	field    int32
	messages [][]byte // One message, or none if the field is missing.
}

// selector holds an Evaluator's working memory for selections.
type selector struct {
	scope    traceql.Scope
	messages [][]byte // The span's messages of scope.
	// sets is a stack of sets of messages. A set is len(messages) consecutive elements.
	sets []bool
	// dependsOnField is set when pushMatchingSet has used its parameter field.
	dependsOnField  bool
	conditionFields []int32
	sources         []fieldSource
	saved           []savedState
	arena           fieldArena // Holds the values of restricted fields.
}

// compileSelection returns nil if each field of query is read from the first message that has it.
func (c *compiler) compileSelection(query *traceql.Query) *selection {
	internFields := func(scope traceql.Scope) (fields []int32) {
		for _, field := range query.ListSelectedFields(scope) {
			fields = append(fields, c.internField(field))
		}
		return fields
	}
	eventFields, linkFields := internFields(traceql.ScopeEvent), internFields(traceql.ScopeLink)
	if query.IsLegacy || len(eventFields)+len(linkFields) == 0 {
		return nil
	}
	c.nextTemporary = 0
	return &selection{filter: c.compileCondition(query.Filter), eventFields: eventFields, linkFields: linkFields}
}

// appendSelectedMatch is appendMatch for an output that has a selection.
func (e *Evaluator) appendSelectedMatch(output *output) {
	selected := output.selection
	e.chooseSources(selected.filter, selected.eventFields, traceql.ScopeEvent)
	e.chooseSources(selected.filter, selected.linkFields, traceql.ScopeLink)
	for _, source := range e.selector.sources {
		e.restrictField(source.field, source.messages)
	}
	e.invalidateGroupKey(output.grouping)
	e.appendMatch(output)
	e.invalidateGroupKey(output.grouping)
	e.restoreFields()
	clear(e.selector.sources)
	e.selector.sources, e.selector.messages = e.selector.sources[:0], nil
}

// invalidateGroupKey discards a cached key, because other rules share the grouping and may select other messages.
// A key of resource fields stays: it reads no message, and rebuilding it for each span would grow the resource arena.
func (e *Evaluator) invalidateGroupKey(grouping int32) {
	if e.groupKeys[grouping].generation != resourceGeneration {
		e.groupKeys[grouping] = groupKey{}
	}
}

// chooseSources appends the source of each of fields to selector.sources. That is the first message which matches for
// all of them and has all of them. Without one, it is the first matching message that has the field.
func (e *Evaluator) chooseSources(filter *expression, fields []int32, scope traceql.Scope) {
	messages := e.fields.getMessages(scope)
	if len(fields) == 0 || len(messages) < 2 {
		return
	}
	s := &e.selector
	s.scope, s.messages, s.dependsOnField = scope, messages, false
	truncateBuffer(&s.sets)
	s.pushEmptySet() // The messages that cannot supply some field.
	for fieldIndex, field := range fields {
		if fieldIndex == 0 || s.dependsOnField {
			s.sets = s.sets[:len(messages)]
			e.pushMatchingSet(filter, field)
		}
		incomplete, matching := s.getSet(1), s.getSet(0)
		matchesAll := !slices.Contains(matching, true)
		source := fieldSource{field: field}
		for index, message := range messages {
			canSupply := (matchesAll || matching[index]) && e.fields.hasMessageField(field, message)
			if !canSupply {
				incomplete[index] = true
			} else if source.messages == nil {
				source.messages = messages[index : index+1]
			}
		}
		s.sources = append(s.sources, source)
	}
	if completeIndex := slices.Index(s.getSet(1), false); completeIndex >= 0 {
		added := s.sources[len(s.sources)-len(fields):]
		for index := range added {
			added[index].messages = messages[completeIndex : completeIndex+1]
		}
	}
}

func (s *selector) pushEmptySet() {
	s.sets = slices.Grow(s.sets, len(s.messages))[:len(s.sets)+len(s.messages)]
	clear(s.getSet(0))
}

// getSet returns the set that has depth others above it. It is valid until the next push.
func (s *selector) getSet(depth int) []bool {
	end := len(s.sets) - depth*len(s.messages)
	return s.sets[end-len(s.messages) : end]
}

// pushMatchingSet pushes the messages that satisfy the condition x. The set is empty if x is not true for the span, or
// no single message makes it true. testsField reports whether a condition on field contributed to the set.
func (e *Evaluator) pushMatchingSet(x *expression, field int32) (isTrue, testsField bool) {
	if x.opcode != opcodeAnd && x.opcode != opcodeOr {
		return e.pushConditionSet(x, field)
	}
	s := &e.selector
	isLeftTrue, leftTestsField := e.pushMatchingSet(x.left, field)
	isRightTrue, rightTestsField := e.pushMatchingSet(x.right, field)
	left, right := s.getSet(1), s.getSet(0)
	s.sets = s.sets[:len(s.sets)-len(right)] // The result replaces left.
	switch {
	case x.opcode == opcodeOr:
		uniteSets(left, right)
	case !isLeftTrue || !isRightTrue:
		clear(left)
		return false, false
	case hasCommonMember(left, right):
		intersectSets(left, right)
	default:
		// Different messages satisfy the operands. A label must not contradict the condition on its own field.
		s.dependsOnField = s.dependsOnField || (slices.Contains(left, true) && slices.Contains(right, true))
		if leftTestsField == rightTestsField {
			uniteSets(left, right)
		} else if rightTestsField {
			copy(left, right)
		}
	}
	return isLeftTrue || isRightTrue, leftTestsField || rightTestsField
}

// pushConditionSet is pushMatchingSet for a comparison or a negation. It evaluates x for each message alone.
func (e *Evaluator) pushConditionSet(x *expression, field int32) (isTrue, testsField bool) {
	s := &e.selector
	s.pushEmptySet()
	if e.computeTruth(x) != truthTrue {
		return false, false
	}
	hasOtherScope := func(read int32) bool { return e.program.fields[read].scope != s.scope }
	s.conditionFields = slices.DeleteFunc(x.appendFields(s.conditionFields[:0]), hasOtherScope)
	if len(s.conditionFields) == 0 {
		return true, false
	}
	matching := s.getSet(0)
	for index := range matching {
		for _, read := range s.conditionFields {
			e.restrictField(read, s.messages[index:index+1])
		}
		matching[index] = e.computeTruth(x) == truthTrue
		e.restoreFields()
	}
	return true, slices.Contains(matching, true) && slices.Contains(s.conditionFields, field)
}

// restrictField makes field, until restoreFields, read as if the span had no other events or links than messages.
func (e *Evaluator) restrictField(field int32, messages [][]byte) {
	state := &e.fields.states[field]
	e.selector.saved = append(e.selector.saved, savedState{field: field, state: *state})
	*state = fieldState{valueGeneration: e.fields.generation}
	e.fields.loadRepeatedField(&state.value, &e.program.fields[field], messages, &e.selector.arena)
}

// restoreFields undoes the restrictions in reverse order, because a field may have been restricted twice.
func (e *Evaluator) restoreFields() {
	s := &e.selector
	for _, saved := range slices.Backward(s.saved) {
		e.fields.states[saved.field] = saved.state
	}
	clear(s.saved) // The states reference the request.
	s.saved = s.saved[:0]
	s.arena.reset()
}

func hasCommonMember(left, right []bool) bool {
	for index := range left {
		if left[index] && right[index] {
			return true
		}
	}
	return false
}

func intersectSets(result, other []bool) {
	for index := range result {
		result[index] = result[index] && other[index]
	}
}

func uniteSets(result, other []bool) {
	for index := range result {
		result[index] = result[index] || other[index]
	}
}
