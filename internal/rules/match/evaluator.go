package match

import (
	"encoding/binary"
	"slices"

	"github.com/spanfold/spanfold/internal/base/lazydfa"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Evaluator evaluates a Program over spans. It is not safe for concurrent use.
// It should be long-lived: its bounded caches affect only speed.
type Evaluator struct {
	// MaxLabelBytes, unless 0, limits the group keys and texts of one span's matches. See ExceedsMaxLabelBytes.
	MaxLabelBytes int

	program     *Program
	fields      fieldReader
	temporaries []value
	functions   functionState

	envelopeSequence uint64
	activeConditions []int32 // The resource conditions that the current resource satisfies.
	projection       []byte
	resourceCache    stringTable // From the values of Program.projectedFields to activeConditions.
	patterns         lazydfa.Matcher
	matchedPatterns  []int32

	// The state of one breadth-first traversal of the trie.
	generation  uint64 // Numbers the traversals.
	classes     classSet
	queue       []int32 // Its length exceeds the number of nodes.
	queueLength int
	nodeStates  []nodeState // By node.

	groupKeys         []groupKey // By grouping.
	resourceGroupings []int32    // The groupings whose key has resourceGeneration.
	groupKeyBuffer    []byte
	matches           []Match
	labelBytes        int // Of matches.
	selector          selector
}

// nodeState is the mutable part of a trieNode.
type nodeState struct {
	generation uint64   // Of the last traversal that enqueued the node.
	classes    classSet // A copy of trieNode.classes, so that a pruned node is not loaded.
	// The children of active guards form a linked list. Node 0 is a root, so 0 ends the list.
	firstGuardedChild, nextGuardedSibling int32
}

// groupKey caches the Match.GroupKey of a grouping. Its generation is the lowest of its labels.
type groupKey struct {
	generation uint64
	encoded    []byte
}

// NewEvaluator returns an Evaluator with empty caches.
func NewEvaluator(program *Program) *Evaluator {
	evaluator := allocateEvaluator(program)
	evaluator.activateGuards(evaluator.findResourceConditions()) // The initial resource is the empty one.
	return evaluator
}

func allocateEvaluator(program *Program) *Evaluator {
	evaluator := &Evaluator{
		program: program,
		fields: fieldReader{
			program:    program,
			generation: 1,
			states:     make([]fieldState, len(program.fields)),
		},
		temporaries: make([]value, program.temporaryCount),
		queue:       make([]int32, len(program.nodes)+1),
		nodeStates:  make([]nodeState, len(program.nodes)),
		groupKeys:   make([]groupKey, len(program.groupings)),
	}
	for node := range program.nodes {
		evaluator.nodeStates[node].classes = program.nodes[node].classes
	}
	return evaluator
}

// SetDeadlineCheck makes costly regular expressions call check regularly. Once it has failed, the results of Evaluate
// are arbitrary, so the caller must discard them.
func (e *Evaluator) SetDeadlineCheck(check func() error) { e.patterns.CheckDeadline = check }

// ExceedsMaxLabelBytes reports whether the last call of Evaluate may have omitted matches because of MaxLabelBytes.
func (e *Evaluator) ExceedsMaxLabelBytes() bool {
	return e.MaxLabelBytes > 0 && e.labelBytes > e.MaxLabelBytes
}

// Program returns the program that e evaluates.
func (e *Evaluator) Program() *Program { return e.program }

// Evaluate returns one Match for each rule whose filter is true for span, except
// rules whose aggregated value is missing, not numeric or NaN. The result is valid
// until the next call, and while the span's buffer is unmodified. Its order is not
// that of the rules, but depends only on the program and the span.
func (e *Evaluator) Evaluate(span *otlp.Span) []Match {
	if sequence := span.Envelope.Sequence; sequence != e.envelopeSequence || sequence == 0 {
		e.envelopeSequence = sequence
		e.fields.invalidateEnvelopeLabels(span.Envelope)
		if e.program.readsResource && e.fields.setResource(span.Envelope.Resource) {
			for _, grouping := range e.resourceGroupings {
				e.groupKeys[grouping] = groupKey{}
			}
			e.resourceGroupings = e.resourceGroupings[:0]
			e.activateGuards(e.findResourceConditions())
		}
	}
	e.fields.setSpan(span)
	return e.traverseTrie(e.program.spanRoot, getClass(span.Kind, span.StatusCode))
}

// findResourceConditions evaluates the resource trie, unless a resource with the same projection is cached.
// The result is valid until the next traversal.
func (e *Evaluator) findResourceConditions() []int32 {
	truncateBuffer(&e.projection)
	for _, field := range e.program.projectedFields {
		e.projection = appendLengthPrefixed(e.projection, e.fields.resourceAttributes.findValue(&e.program.fields[field]))
	}
	if conditions, isCached := e.resourceCache.findList(e.projection); isCached {
		return conditions
	}
	matches := e.traverseTrie(e.program.resourceRoot, allClasses)
	conditions := e.queue[:0] // Each match has its own node, so the queue is long enough.
	for index := range matches {
		conditions = append(conditions, int32(matches[index].RuleIndex))
	}
	conditions = e.selectOwnedConditions(conditions)
	e.resourceCache.cacheList(e.projection, conditions)
	return conditions
}

// activateGuards links the guards of conditions into the span trie, and unlinks all others.
func (e *Evaluator) activateGuards(conditions []int32) {
	if slices.Equal(conditions, e.activeConditions) {
		return
	}
	for _, condition := range e.activeConditions {
		for _, edge := range e.program.guards[condition] {
			e.nodeStates[edge.parent].firstGuardedChild = 0
		}
	}
	e.activeConditions = append(e.activeConditions[:0], conditions...)
	for _, condition := range conditions {
		for _, edge := range e.program.guards[condition] {
			first := &e.nodeStates[edge.parent].firstGuardedChild
			e.nodeStates[edge.child].nextGuardedSibling, *first = *first, edge.child
		}
	}
}

// beginTraversal empties the queue and the matches.
func (e *Evaluator) beginTraversal(classes classSet) {
	e.generation++
	e.classes = classes
	e.queueLength = 0
	e.matches, e.labelBytes = e.matches[:0], 0
	truncateBuffer(&e.groupKeyBuffer)
}

func (e *Evaluator) traverseTrie(root int32, classes classSet) []Match {
	e.beginTraversal(classes)
	e.enqueueNode(root)
	for index := 0; index < e.queueLength; index++ {
		e.visitNode(e.queue[index])
	}
	return e.matches
}

func (e *Evaluator) enqueueNodes(nodes []int32) {
	for _, node := range nodes {
		e.enqueueNode(node)
	}
}

// enqueueNode ignores a repeated node: several terms of a predicate, or several elements of an array, can be true.
// It compiles to conditional moves, because its conditions are unpredictable.
func (e *Evaluator) enqueueNode(node int32) {
	state := &e.nodeStates[node]
	classes := state.classes & e.classes
	if state.generation == e.generation {
		classes = 0
	}
	state.generation, e.queue[e.queueLength] = e.generation, node
	e.queueLength += int(min(classes, 1))
}

func (e *Evaluator) visitNode(nodeID int32) {
	node := &e.program.nodes[nodeID]
	if node.condition != nil && e.computeTruth(node.condition) != truthTrue {
		return
	}
	for index := range node.outputs {
		output := &node.outputs[index]
		if output.classes&e.classes == 0 {
			continue
		}
		if output.selection == nil {
			e.appendMatch(output)
		} else {
			e.appendSelectedMatch(output)
		}
	}
	e.enqueueNodes(node.children)
	if node.index != nil {
		e.searchChildIndex(node.index)
	}
	for child := e.nodeStates[nodeID].firstGuardedChild; child != 0; child = e.nodeStates[child].nextGuardedSibling {
		e.enqueueNode(child)
	}
}

// computeArgument returns Match.Number or Match.Text, and reports false if the span has no valid one.
func (e *Evaluator) computeArgument(output *output) (number traceql.Number, text []byte, isValid bool) {
	if output.argument == nil {
		return number, nil, true
	}
	argument, source := e.computeAlternative(output.argument)
	if !output.isText {
		return output.getNumber(argument), nil, argument.isNumeric
	}
	if argument.valueType == typeMissing || (argument.valueType == typeNumber && !argument.isNumeric) {
		return number, nil, false
	}
	if output.argument.opcode == opcodeField && !output.isLegacy {
		return number, e.fields.getLabel(output.argument.field), true
	}
	if output.argument.opcode == opcodeCall { // Its value is in a buffer that the next call overwrites.
		label := e.formatValue(argument, source)
		arena := &e.fields.spanArena
		arena.text = append(arena.text, label...)
		return number, arena.text[len(arena.text)-len(label):], true
	}
	return number, e.fields.spanArena.formatLabel(argument, output.isLegacy), true
}

func (e *Evaluator) appendMatch(output *output) {
	if e.ExceedsMaxLabelBytes() {
		return
	}
	number, text, isValid := e.computeArgument(output)
	if !isValid {
		return
	}
	key := &e.groupKeys[output.grouping]
	if key.generation < e.fields.generation {
		e.buildGroupKey(output.grouping, output.isLegacy, e.computeLabel)
	}
	e.matches = append(e.matches, Match{})
	added := &e.matches[len(e.matches)-1]
	added.RuleIndex, added.GroupKey = int(output.ruleIndex), key.encoded
	added.Number, added.Text = number, text
	e.labelBytes += len(key.encoded) + len(text)
}

func (e *Evaluator) buildGroupKey(grouping int32, isLegacy bool, computeLabel func(item *expression) []byte) {
	buffer, generation := e.groupKeyBuffer, uint64(resourceGeneration)
	for _, item := range e.program.groupings[grouping].items {
		if item.opcode != opcodeField {
			buffer, generation = appendLengthPrefixed(buffer, computeLabel(item)), min(generation, e.fields.generation)
			continue
		}
		field := item.field
		if isLegacy {
			buffer = appendLengthPrefixed(buffer, e.fields.getLegacyLabel(field))
		} else {
			buffer = appendLengthPrefixed(buffer, e.fields.getLabel(field))
		}
		generation = min(generation, e.fields.states[field].labelGeneration)
	}
	encoded := buffer[len(e.groupKeyBuffer):]
	e.groupKeyBuffer = buffer
	if generation == resourceGeneration {
		arena := &e.fields.resourceArena
		arena.text = append(arena.text, encoded...)
		encoded, e.resourceGroupings = arena.text[len(arena.text)-len(encoded):], append(e.resourceGroupings, grouping)
	}
	e.groupKeys[grouping] = groupKey{generation: generation, encoded: slices.Clip(encoded)}
}

func appendLengthPrefixed(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}
