package match

import (
	"math"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	maxPositionCount = math.MaxUint16 + 1
	// DefaultMaxWorkingBytes is the initial BatchEvaluator.MaxWorkingBytes.
	DefaultMaxWorkingBytes = 32 << 20
	// retainedValueBytes is about a third of what a table needs for a quantile value, as with the size of a Group.
	retainedValueBytes = 3
)

// BatchEvaluator evaluates a Program over the rows of batches, with the results of an Evaluator. It is not safe for
// concurrent use, and should be long-lived.
//
// It traverses the trie once for all rows: each node receives the list of rows that reach it, and passes sublists to
// its children. It implements no part of the language. It divides a list by the valueKey of a field, has an Evaluator
// decide for one row of each key, and applies that result to the others.
type BatchEvaluator struct {
	// MaxLabelBytes, unless 0, limits the group keys and texts of a row that is evaluated alone.
	MaxLabelBytes int
	// MaxWorkingBytes bounds the lists and results of one traversal. What rules share counts for each of them, so it
	// also bounds what the results add to a table.
	MaxWorkingBytes int

	program *Program
	rows    rowSet
	// rowEvaluator reads single rows, and resourceEvaluator finds the conditions that a resource satisfies.
	rowEvaluator, resourceEvaluator *Evaluator
	// maxRowCount is the number of rows that is expected to fit in MaxWorkingBytes.
	maxRowCount int

	// The state of one traversal.
	queue         []int32
	nodeInputs    []nodeInput // By node. It is zero unless the node is waiting in queue.
	conditionSets conditionSets
	labelCache    labelCache
	matchedRules  []matchedRule
	results       []RuleMatches
	sharedBytes   int // What the results would need in addition if they shared nothing.
	integers      arena[int64]
	floats        arena[float64]
	positions     arena[Position]
	groups        arena[Group]
	numbers       arena[traceql.Number]
	texts         arena[[]byte]
	bytes         arena[byte]

	// The working memory of single steps.
	keyTable                keyTable
	keys                    []valueKey
	buckets                 []bucket
	offsets                 []uint32
	selected, sorted, union []Position
	evaluatedArguments      RuleMatches
	groupNumbering          groupNumbering
	routes                  [][]int32 // The targets of each key that has any, from index 1.
	routeTargets            arena[int32]
	targets                 []int32
	targetLists             []targetList // By node or field.
	routeClasses            []routeClass
	ranges, nextRanges      []bucket
	marks                   [maxPositionCount]uint8 // By position. It is zero except during findUnion.
}

// nodeInput holds the rows that are candidates for a node.
type nodeInput struct {
	positions []Position // Read-only, because siblings may share it.
	classes   classSet   // A superset of the rows' classes.
}

// NewBatchEvaluator returns a BatchEvaluator with empty caches.
func NewBatchEvaluator(program *Program) *BatchEvaluator {
	b := &BatchEvaluator{
		program:           program,
		rows:              rowSet{program: program},
		rowEvaluator:      allocateEvaluator(program),
		resourceEvaluator: allocateEvaluator(program),
		MaxWorkingBytes:   DefaultMaxWorkingBytes,
		maxRowCount:       maxPositionCount,
		nodeInputs:        make([]nodeInput, len(program.nodes)),
		targetLists:       make([]targetList, max(len(program.nodes), len(program.fields))),
	}
	b.rowEvaluator.fields.rows = &b.rows
	return b
}

// Evaluate evaluates the first rowCount of rowIndexes: as many as fit in its memory, and at least one. No row may have
// spanbatch.ColumnRawAttributes. It returns one element for each rule with a match, valid until the next call.
// If the first row exceeds MaxLabelBytes, it may evaluate none.
func (b *BatchEvaluator) Evaluate(batch *spanbatch.Batch, rowIndexes []uint32) (matches []RuleMatches, rowCount int) {
	fields := &b.rowEvaluator.fields
	fields.span = &otlp.Span{Envelope: &otlp.Envelope{}}
	rowCount = min(len(rowIndexes), b.maxRowCount)
	for !b.traverseTrie(batch, rowIndexes[:rowCount]) {
		if rowCount == 1 {
			b.results, rowCount = nil, 0
			break
		}
		rowCount = max(rowCount/4, 1)
		b.maxRowCount = rowCount
	}
	if rowCount == b.maxRowCount && b.measureSize() < b.MaxWorkingBytes/3 {
		b.maxRowCount = min(2*rowCount, maxPositionCount)
	}
	b.rows.releaseBatch()
	fields.span = nil
	clear(fields.states)
	return b.results, rowCount
}

func (b *BatchEvaluator) measureSize() int {
	return b.positions.measureSize() + b.groups.measureSize() + b.numbers.measureSize() + b.texts.measureSize() +
		b.integers.measureSize() + b.floats.measureSize() + b.sharedBytes +
		b.bytes.measureSize() + b.routeTargets.measureSize() + b.rows.resourceBytes + b.conditionSets.usedBytes
}

// isFull reports whether the traversal must be abandoned. Once true, it stays true, so a step may stop halfway.
func (b *BatchEvaluator) isFull() bool {
	if len(b.rows.rowIndexes) > 1 {
		return b.measureSize() > b.MaxWorkingBytes
	}
	return b.MaxLabelBytes > 0 && b.bytes.measureSize()+b.sharedBytes > b.MaxLabelBytes
}

// traverseTrie fills results, and reports whether they are complete.
func (b *BatchEvaluator) traverseTrie(batch *spanbatch.Batch, rowIndexes []uint32) bool {
	b.positions.reset()
	b.groups.reset()
	b.numbers.reset()
	b.texts.reset()
	b.integers.reset()
	b.floats.reset()
	b.bytes.reset()
	b.routeTargets.reset()
	b.conditionSets.reset()
	b.labelCache.reset()
	clear(b.results)
	b.queue, b.results, b.sharedBytes = b.queue[:0], b.results[:0], 0
	b.rows.setRows(batch, rowIndexes)
	b.rowEvaluator.fields.envelopeLabels = nil

	positions := b.positions.allocate(len(rowIndexes))
	for index := range positions {
		positions[index] = Position(index)
	}
	b.enqueueNode(b.program.spanRoot, nodeInput{positions: positions, classes: allClasses})
	for index := 0; index < len(b.queue); index++ {
		nodeID := b.queue[index]
		if !b.isFull() {
			b.visitNode(&b.program.nodes[nodeID], b.nodeInputs[nodeID])
		}
		b.nodeInputs[nodeID] = nodeInput{}
	}
	b.buildResults()
	clear(b.matchedRules)
	b.matchedRules = b.matchedRules[:0]
	return !b.isFull()
}

// enqueueNode adds candidates to a node. A predicate with terms on several fields receives a list for each.
func (b *BatchEvaluator) enqueueNode(nodeID int32, added nodeInput) {
	input := &b.nodeInputs[nodeID]
	if input.positions == nil {
		*input, b.queue = added, append(b.queue, nodeID)
		return
	}
	entries, base := b.keyTable.beginLoop(len(b.rows.rowIndexes), 1)
	union := b.positions.allocate(len(input.positions) + len(added.positions))[:0]
	for _, positions := range [...][]Position{input.positions, added.positions} {
		for _, position := range positions {
			if entries[position] < base {
				entries[position], union = base, append(union, position)
			}
		}
	}
	*input = nodeInput{positions: union, classes: input.classes | added.classes}
}

// retainSubset returns the rows of subset as a list that lasts for the traversal, as positions does.
func (b *BatchEvaluator) retainSubset(positions, subset []Position) []Position {
	if len(subset) == len(positions) {
		return positions
	}
	return b.positions.clone(subset)
}

func (b *BatchEvaluator) visitNode(node *trieNode, input nodeInput) {
	if node.condition != nil {
		selected := b.selectClasses(input, node.classes)
		selected = selected[:b.partitionRows(node.condition, truthTrue, selected)]
		input = nodeInput{positions: b.retainSubset(input.positions, selected), classes: input.classes & node.classes}
	}
	if len(input.positions) == 0 {
		return
	}
	for index := 0; index < len(node.outputs) && !b.isFull(); index++ {
		output, positions := &node.outputs[index], input.positions
		if output.selection != nil {
			b.appendRuleMatches(output, b.selectClasses(input, output.classes))
			continue
		}
		if input.classes&^output.classes != 0 {
			positions = b.retainSubset(positions, b.selectClasses(input, output.classes))
		}
		if len(positions) > 0 {
			b.matchedRules = append(b.matchedRules, matchedRule{output: output, positions: positions})
		}
	}
	for _, child := range node.children {
		b.enqueueNode(child, input)
	}
	if node.index != nil {
		b.searchChildIndex(node.index, input)
	}
	if len(node.guardedChildren) > 0 {
		b.searchGuards(node, input)
	}
}
