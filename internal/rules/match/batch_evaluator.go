package match

import (
	"math"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Position is an index in the rowIndexes of one call of BatchEvaluator.Evaluate.
type Position uint16

const (
	maxPositionCount = math.MaxUint16 + 1
	// defaultMaxWorkingBytes bounds the lists and results of one traversal.
	defaultMaxWorkingBytes = 32 << 20
)

// RuleMatches is one rule's input from many rows. It is read-only.
type RuleMatches struct {
	RuleIndex int // Index in Program.Rules.
	// Positions lists the matched rows, group by group.
	Positions []Position
	// Groups are nonempty. Several may have the same key.
	Groups []Group
	// Numbers or Texts, if the rule's function has an argument, hold Match.Number or Match.Text for each of Positions.
	Numbers []traceql.Number
	Texts   [][]byte
}

// Group is a range of RuleMatches.Positions with one Match.GroupKey.
type Group struct {
	Key        []byte
	Start, End uint32
}

// BatchEvaluator evaluates a Program over the rows of batches, with the results of an Evaluator. It is not safe for
// concurrent use, and should be long-lived.
//
// It traverses the trie once for all rows: each node receives the list of rows that reach it, and passes sublists to
// its children. It implements no part of the language. It divides a list by the valueKey of a field, has an Evaluator
// decide for one row of each key, and applies that result to the others.
type BatchEvaluator struct {
	// MaxLabelBytes, unless 0, limits the group keys and texts of a row that is evaluated alone.
	MaxLabelBytes int

	program *Program
	rows    rowSet
	// rowEvaluator reads single rows, and resourceEvaluator finds the conditions that a resource satisfies.
	rowEvaluator, resourceEvaluator *Evaluator
	maxWorkingBytes                 int
	// maxRowCount is the number of rows that is expected to fit in maxWorkingBytes.
	maxRowCount int

	// The state of one traversal.
	queue         []int32
	nodeInputs    []nodeInput // By node. It is zero unless the node is waiting in queue.
	conditionSets conditionSets
	labelCache    labelCache
	results       []RuleMatches
	positions     arena[Position]
	groups        arena[Group]
	numbers       arena[traceql.Number]
	texts         arena[[]byte]
	bytes         arena[byte]

	// The working memory of single steps.
	keyTable           keyTable
	keys               []valueKey
	buckets            []bucket
	offsets            []uint32
	selected, sorted   []Position
	routes             [][]int32 // The targets of each key that has any, from index 1.
	routeTargets       arena[int32]
	targets            []int32
	targetLists        []targetList // By node or field.
	ranges, nextRanges []bucket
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
		maxWorkingBytes:   defaultMaxWorkingBytes,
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
	if rowCount == b.maxRowCount && b.measureSize() < b.maxWorkingBytes/3 {
		b.maxRowCount = min(2*rowCount, maxPositionCount)
	}
	b.rows.releaseBatch()
	fields.span = nil
	clear(fields.states)
	return b.results, rowCount
}

func (b *BatchEvaluator) measureSize() int {
	return b.positions.measureSize() + b.groups.measureSize() + b.numbers.measureSize() + b.texts.measureSize() +
		b.bytes.measureSize() + b.routeTargets.measureSize() + b.rows.resourceBytes + b.conditionSets.usedBytes
}

// isFull reports whether the traversal must be abandoned. Once true, it stays true, so a step may stop halfway.
func (b *BatchEvaluator) isFull() bool {
	if len(b.rows.rowIndexes) > 1 {
		return b.measureSize() > b.maxWorkingBytes
	}
	return b.MaxLabelBytes > 0 && b.bytes.measureSize() > b.MaxLabelBytes
}

// traverseTrie fills results, and reports whether they are complete.
func (b *BatchEvaluator) traverseTrie(batch *spanbatch.Batch, rowIndexes []uint32) bool {
	b.positions.reset()
	b.groups.reset()
	b.numbers.reset()
	b.texts.reset()
	b.bytes.reset()
	b.routeTargets.reset()
	b.conditionSets.reset()
	b.labelCache.reset()
	clear(b.results)
	b.queue, b.results = b.queue[:0], b.results[:0]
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

func (b *BatchEvaluator) visitNode(node *trieNode, input nodeInput) {
	if node.condition != nil {
		selected := b.selectClasses(input, node.classes)
		selected = selected[:b.partitionRows(node.condition, truthTrue, selected)]
		input = nodeInput{positions: b.positions.clone(selected), classes: input.classes & node.classes}
	}
	if len(input.positions) == 0 {
		return
	}
	for index := 0; index < len(node.outputs) && !b.isFull(); index++ {
		output := &node.outputs[index]
		b.appendRuleMatches(output, b.selectClasses(input, output.classes))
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
