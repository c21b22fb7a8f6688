package spanset

import (
	"fmt"
	"hash/maphash"
	"unsafe"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The limits of one trace. docs/reference/limits.md states them.
const (
	MaxSpanCount  = 250_000
	maxValueBytes = 32 << 20
)

// ErrTraceTooLarge says that a trace exceeds a limit.
var ErrTraceTooLarge = fmt.Errorf("the trace exceeds the limit of %d spans, or of %d MiB of the values that the query compares or groups",
	MaxSpanCount, maxValueBytes>>20)

// Span is the current span of a Trace.
type Span interface {
	ReadNode(*Node)
	// LoadSpan returns at least Plan.Fields. The result is valid until the next span.
	LoadSpan() *otlp.Span
}

// Trace passes the spans of one trace to visit, in the same order at each call, and stops at its first error.
type Trace func(visit func(Span) error) error

// Evaluator is not safe for concurrent use.
type Evaluator struct {
	tree
	plan          *Plan
	checkDeadline func() error
	secondPass    *match.Evaluator
	conditions    map[string]*match.Evaluator // For Plan.aggregatePrograms.
	join          joinState
	// readFirst is a method value, which would otherwise be allocated per trace.
	readFirst      func(Span) error
	matchedFilters uint64
	valueBytes     int
	err            error // The first failure of a stage.

	// columns has the values of each of Plan.inputs, by span.
	columns  []column
	labels   []string
	labelIDs map[string]int32

	marks markSet
	arena []int32
	sets  []Spanset
	// uncheckedWork counts the spans that stages may have visited since the last call of checkDeadline.
	uncheckedWork int
}

// column has labels, which are indexes in Evaluator.labels, or numbers, which are NaN if missing.
type column struct {
	labels  []int32
	numbers []traceql.Number
}

// NewEvaluator takes a function that it calls regularly, and whose error ends an evaluation.
func NewEvaluator(plan *Plan, checkDeadline func() error) *Evaluator {
	e := &Evaluator{
		tree: tree{seed: maphash.MakeSeed()}, plan: plan, checkDeadline: checkDeadline, secondPass: match.NewEvaluator(plan.secondPass),
		conditions: map[string]*match.Evaluator{}, columns: make([]column, len(plan.inputs)), labelIDs: map[string]int32{},
		join: newJoinState(plan),
	}
	e.secondPass.SetDeadlineCheck(checkDeadline)
	e.readFirst = e.addSpan
	return e
}

// Evaluate returns the spansets of trace, which are valid until the next call.
func (e *Evaluator) Evaluate(trace Trace) ([]Spanset, error) {
	e.nodes, e.namedParents, e.parents, e.positions = e.nodes[:0], e.namedParents[:0], e.parents[:0], e.positions[:0]
	e.matchedFilters, e.valueBytes, e.err, e.arena, e.sets = 0, 0, nil, e.arena[:0], e.sets[:0]
	e.join.beginTrace()
	if err := trace(e.readFirst); err != nil || len(e.nodes) == 0 || !mayMatch(e.plan.pipeline, e.matchedFilters) {
		return nil, err
	}
	if e.plan.hasOnlyTraceInputs {
		e.applyTraceFilters()
	} else if err := e.readInputs(trace); err != nil {
		return nil, err
	}
	e.reserveSpans(len(e.nodes))
	for index := range int32(len(e.nodes)) {
		e.arena = append(e.arena, index)
	}
	spansets := e.applyStage(e.plan.pipeline, e.newList(Spanset{Spans: e.arena[:len(e.nodes):len(e.nodes)]}))
	return spansets, e.err
}

// MeasureTrace returns the latest end minus the earliest start of the last trace, in nanoseconds.
func (e *Evaluator) MeasureTrace() uint64 { return e.join.measureDuration() }

// GetTraceTimes returns the earliest start and the latest end of the last trace.
func (e *Evaluator) GetTraceTimes() (startUnixNanos, endUnixNanos uint64) {
	return e.join.firstStart, e.join.lastEnd
}

func (e *Evaluator) chargeBytes(byteCount int) error {
	if e.valueBytes += byteCount; e.valueBytes > maxValueBytes {
		return ErrTraceTooLarge
	}
	return nil
}

func (e *Evaluator) addSpan(span Span) error {
	if len(e.nodes) == MaxSpanCount {
		return ErrTraceTooLarge
	}
	e.nodes = append(e.nodes, Node{})
	node := &e.nodes[len(e.nodes)-1]
	span.ReadNode(node)
	e.matchedFilters |= node.Filters
	return e.recordSources(span)
}

// applyTraceFilters replaces the second pass.
func (e *Evaluator) applyTraceFilters() {
	failedFilters := e.plan.joinedFilters
	if failedFilters == 0 {
		return
	}
	for _, found := range e.secondPass.Evaluate(e.JoinSpan(0, emptySpan)) {
		failedFilters &^= 1 << e.plan.inputs[found.RuleIndex].filterIndex
	}
	for index := range e.nodes {
		e.nodes[index].Filters &^= failedFilters
	}
}

// readInputs is the second pass.
func (e *Evaluator) readInputs(trace Trace) error {
	clear(e.labelIDs)
	e.labels = e.labels[:0]
	for inputIndex, read := range e.plan.inputs {
		switch target := &e.columns[inputIndex]; read.kind {
		case inputLabel:
			if err := e.chargeBytes(4 * len(e.nodes)); err != nil {
				return err
			}
			target.labels = resetTable(target.labels, len(e.nodes))
		case inputNumber:
			if err := e.chargeBytes(int(unsafe.Sizeof(missingNumber)) * len(e.nodes)); err != nil {
				return err
			}
			target.numbers = target.numbers[:0]
			for range e.nodes {
				target.numbers = append(target.numbers, missingNumber)
			}
		case inputFilter:
		}
	}
	index := int32(-1)
	return trace(func(span Span) error {
		index++
		node := &e.nodes[index]
		candidates := node.Filters & e.plan.joinedFilters
		if e.plan.beginsWithFilter && node.Filters == 0 || len(e.plan.columnIndexes) == 0 && candidates == 0 {
			return nil
		}
		node.Filters &^= candidates
		for _, found := range e.secondPass.Evaluate(e.JoinSpan(index, span.LoadSpan())) {
			switch read := e.plan.inputs[found.RuleIndex]; read.kind {
			case inputFilter:
				node.Filters |= candidates & (1 << read.filterIndex)
			case inputLabel:
				e.columns[found.RuleIndex].labels[index] = e.internLabel(found.GroupKey)
			case inputNumber:
				e.columns[found.RuleIndex].numbers[index] = found.Number
			}
		}
		return e.chargeBytes(0)
	})
}

func (e *Evaluator) internLabel(groupKey []byte) int32 {
	const entryBytes = 64
	id, isKnown := e.labelIDs[string(groupKey)]
	if !isKnown {
		id, e.labels = int32(len(e.labels)), append(e.labels, string(groupKey))
		e.labelIDs[e.labels[id]] = id
		e.valueBytes += entryBytes + len(groupKey)
	}
	return id
}
