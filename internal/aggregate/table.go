package aggregate

import (
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// FoldOptions configures one call of Table.Fold.
type FoldOptions struct {
	// EnforceBudgets rejects a span that would exceed a budget. Usage is counted in either case.
	EnforceBudgets bool
	// Exemplar is the span's trace ID if the trace is kept, and otherwise nil.
	Exemplar        *otlp.TraceID
	ExemplarIsError bool
}

// Table accumulates residuals between flushes. It is not safe for concurrent use, and must be
// flushed before it holds 2^31 rows, members or quantile values.
type Table struct {
	segmentSet segmentSet
	// The parent of a row is a segment index, and its stateIndex refers to sums or extrema.
	rows keySet
	// members holds distinct texts and histogram buckets. The parent is a row index. The key of a
	// bucket is its little-endian code.
	members        keySet
	sums           sumStore
	extrema        []traceql.Number
	quantileValues []quantileValue // In arrival order; Flush groups and sorts them.
	wideValues     []byte          // The length-prefixed appendNumberKey of each of them that is a wide integer.
	exemplars      []Exemplar

	rowLookups, memberLookups keyBatch
	// bucketHints maps the low byte of a bucket code to the index in memberLookups at which it was last added.
	bucketHints [256]uint8
	span        singleSpan
	yielder     platform.Yielder
	flush       flushBuffers
}

// singleSpan is the memory in which Fold describes a match as a batch of one.
type singleSpan struct {
	candidates Candidates
	positions  [1]match.Position
	groups     [1]match.Group
	numbers    [1]traceql.Number
	texts      [1][]byte
}

type quantileValue struct {
	key      uint64
	rowIndex uint32
	payload  uint32 // payloadInteger, payloadFloat or payloadWide.
}

// NewTable returns an empty table.
func NewTable() *Table {
	table := &Table{}
	table.reset()
	return table
}

// Fold adds the matches of one span, which program produced, to the rule windows that contain
// windowStart. If budgets are enforced and a match would take its rule past MaxGroups or MaxBytes,
// Fold changes no row and returns that rule. A match that needs no more space is always accepted.
//
// The rules of program must have distinct versions and nonzero intervals. Fold copies what it retains.
func (table *Table) Fold(program *match.Program, windowStart int64, matches []match.Match, options FoldOptions) (exceeded *rules.Rule) {
	table.segmentSet.selectWindow(programWindow{program: program, windowStart: windowStart})
	if options.EnforceBudgets {
		if exceeded = table.findExceededRule(program, windowStart, matches); exceeded != nil {
			return exceeded
		}
	}
	span := &table.span
	span.candidates.Reset()
	span.candidates.AddSpan(options.Exemplar, options.ExemplarIsError)
	batch := match.RuleMatches{
		Positions: span.positions[:], Groups: span.groups[:], Numbers: span.numbers[:], Texts: span.texts[:],
	}
	for _, input := range matches {
		batch.RuleIndex, span.groups[0] = input.RuleIndex, match.Group{Key: input.GroupKey, End: 1}
		span.numbers[0], span.texts[0] = input.Number, input.Text
		table.foldRule(&batch, &span.candidates)
	}
	span.groups[0].Key, span.texts[0] = nil, nil
	return nil
}

// foldBatch is ShardedTable.FoldBatch for one shard.
func (table *Table) foldBatch(
	program *match.Program, windowStart int64, matches []match.RuleMatches, candidates *Candidates,
) {
	table.segmentSet.selectWindow(programWindow{program: program, windowStart: windowStart})
	for index := range matches {
		table.foldRule(&matches[index], candidates)
	}
}

// Size returns the bytes of memory that the rows occupy, without unused capacity. It is 0 after Flush.
func (table *Table) Size() int {
	return table.rows.measureSize() + table.members.measureSize() +
		measureBytes(table.sums.sums) + measureBytes(table.sums.wideSums) + measureBytes(table.extrema) +
		measureBytes(table.quantileValues) + len(table.wideValues) + measureBytes(table.exemplars)
}

func (table *Table) reset() {
	table.segmentSet.reset()
	table.rows.reset(len(table.rows.entries))
	table.members.reset(len(table.members.entries))
	table.sums.reset()
	table.extrema, table.quantileValues = recycleBuffer(table.extrema), recycleBuffer(table.quantileValues)
	table.exemplars, table.wideValues = recycleBuffer(table.exemplars), recycleBuffer(table.wideValues)
	table.flush.reset()
}
