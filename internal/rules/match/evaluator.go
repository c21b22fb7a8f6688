package match

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Evaluator evaluates a Program over spans. It is not safe for concurrent use.
// It should be long-lived: its two caches, each bounded by maxCacheBytes, affect only speed.
type Evaluator struct {
	program     *Program
	fields      fieldReader
	temporaries []value

	envelopeSequence uint64
	spanRoots        []int32     // The span roots whose resource predicates the current resource satisfies.
	resourceCache    stringTable // From the values of Program.projectedFields to spanRoots.
	patternCache     stringTable // From a cache ID and a string to a result.
	keyBuffer        []byte
	patternChildren  []int32

	// The state of one breadth-first traversal of the trie.
	generation      uint64 // Numbers the traversals.
	classes         classSet
	queue           []int32
	nodeGenerations []uint64 // By node: the last generation that enqueued it.

	groupKeys      []groupKey // By grouping.
	groupKeyBuffer []byte
	matches        []Match
}

// groupKey is groupKeyBuffer[start:end] if generation is current.
type groupKey struct {
	generation uint64
	start, end int
}

// NewEvaluator returns an Evaluator with empty caches.
func NewEvaluator(program *Program) *Evaluator {
	evaluator := allocateEvaluator(program)
	evaluator.selectSpanRoots() // The initial resource is the empty one.
	return evaluator
}

func allocateEvaluator(program *Program) *Evaluator {
	return &Evaluator{
		program: program,
		fields: fieldReader{
			program:           program,
			states:            make([]fieldState, len(program.fields)),
			attributeOrdinals: make([]int32, len(program.fields)),
		},
		temporaries:     make([]value, program.temporaryCount),
		nodeGenerations: make([]uint64, len(program.nodes)),
		groupKeys:       make([]groupKey, len(program.groupings)),
	}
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
		if len(e.program.resourceKeys.entries) > 0 && e.fields.setResource(span.Envelope.Resource) {
			e.selectSpanRoots()
		}
	}
	e.fields.setSpan(span)
	e.matches = e.matches[:0]
	truncateBuffer(&e.groupKeyBuffer)
	e.startTraversal(getClass(span.Kind, span.StatusCode))
	e.enqueueNodes(e.spanRoots)
	for index := 0; index < len(e.queue); index++ {
		e.visitNode(&e.program.nodes[e.queue[index]])
	}
	return e.matches
}

// selectSpanRoots evaluates the resource predicates, unless a resource with the same projection is cached.
func (e *Evaluator) selectSpanRoots() {
	// The resource arena holds the projection, because patterns overwrite keyBuffer.
	arena := &e.fields.resourceArena
	for _, field := range e.program.projectedFields {
		arena.text = appendLengthPrefixed(arena.text, e.fields.getEncodedValue(e.fields.resourceAttributes, field))
	}
	projection := arena.text
	cached, isCached := e.resourceCache.findList(projection)
	e.spanRoots = append(e.spanRoots[:0], cached...)
	if isCached {
		return
	}
	e.startTraversal(allClasses)
	e.enqueueNode(e.program.resourceRoot)
	for index := 0; index < len(e.queue); index++ {
		if node := &e.program.nodes[e.queue[index]]; node.isSpanRoot {
			e.spanRoots = append(e.spanRoots, e.queue[index])
		} else {
			e.visitNode(node)
		}
	}
	e.resourceCache.cacheList(projection, e.spanRoots)
}

func (e *Evaluator) startTraversal(classes classSet) {
	e.generation++
	e.classes = classes
	e.queue = e.queue[:0]
}

func (e *Evaluator) enqueueNodes(nodes []int32) {
	for _, node := range nodes {
		e.enqueueNode(node)
	}
}

// enqueueNode ignores a repeated node: several terms of a predicate, or several elements of an array, can be true.
func (e *Evaluator) enqueueNode(node int32) {
	if e.program.nodes[node].classes&e.classes != 0 && e.nodeGenerations[node] != e.generation {
		e.nodeGenerations[node] = e.generation
		e.queue = append(e.queue, node)
	}
}

func (e *Evaluator) visitNode(node *trieNode) {
	if node.condition != nil && e.computeTruth(node.condition) != truthTrue {
		return
	}
	for index := range node.outputs {
		if output := &node.outputs[index]; output.classes&e.classes != 0 {
			e.appendMatch(output)
		}
	}
	e.enqueueNodes(node.children)
	if node.index != nil {
		e.searchChildIndex(node.index)
	}
}

func (e *Evaluator) appendMatch(output *output) {
	var number traceql.Number
	var text []byte
	if output.argument != nil {
		switch argument := e.computeValue(output.argument).getFirst(); {
		case !output.isText && argument.isNumeric:
			number = argument.number
		case output.isText && argument.valueType != typeMissing && (argument.valueType != typeNumber || argument.isNumeric):
			text = e.fields.spanArena.formatLabel(argument)
		default:
			return
		}
	}
	key := &e.groupKeys[output.grouping]
	if key.generation != e.generation {
		buffer := e.groupKeyBuffer
		for _, field := range e.program.groupings[output.grouping] {
			buffer = appendLengthPrefixed(buffer, e.fields.getLabel(field))
		}
		*key = groupKey{generation: e.generation, start: len(e.groupKeyBuffer), end: len(buffer)}
		e.groupKeyBuffer = buffer
	}
	e.matches = append(e.matches, Match{})
	added := &e.matches[len(e.matches)-1]
	added.RuleIndex, added.GroupKey = int(output.ruleIndex), e.groupKeyBuffer[key.start:key.end:key.end]
	added.Number, added.Text = number, text
}

func appendLengthPrefixed(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}
