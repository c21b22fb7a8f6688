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
// flushed before it holds 2^31 spans, rows, members, buckets or quantile values.
type Table struct {
	segmentSet segmentSet
	// The parent of a row is a segment index. Its stateIndex refers to sums, extrema, histograms or quantileValues.
	rows keySet
	// members holds distinct texts. The parent is a row index.
	members        keySet
	sums           sumStore
	extrema        []traceql.Number
	histograms     bucketStore
	quantileValues valueStore
	exemplars      exemplarStore

	// summaries holds, by match.Group.SharedNumber, those of the family that foldRule has seen last.
	family         int
	summaries      []groupSummary
	summaryBuckets []bucketCount
	summarySums    sumStore

	input                     groupInput
	rowLookups, memberLookups keyBatch
	bucketCounter             bucketCounter
	singleMatch               match.SingleMatch
	singleCandidate           Candidates
	yielder                   platform.Yielder
	flush                     flushBuffers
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
	table.singleCandidate.Reset()
	table.singleCandidate.AddSpan(options.Exemplar, options.ExemplarIsError)
	for index := range matches {
		table.foldRule(table.singleMatch.Describe(&matches[index]), &table.singleCandidate)
	}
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
	table.family = 0 // The next batch numbers its own.
}

// Size returns the bytes of memory that the rows occupy, without unused capacity. Values that rows share count with
// their size in the runs. It is 0 after Flush.
func (table *Table) Size() int {
	return table.rows.measureSize() + table.members.measureSize() +
		measureBytes(table.sums.sums) + measureBytes(table.sums.wideSums) + measureBytes(table.extrema) +
		table.histograms.measureSize() + table.quantileValues.measureSize() + table.exemplars.measureSize()
}

func (table *Table) reset() {
	table.segmentSet.reset()
	table.rows.reset(len(table.rows.entries))
	table.members.reset(len(table.members.entries))
	table.sums.reset()
	table.histograms.reset()
	table.quantileValues.reset()
	table.exemplars.reset()
	table.extrema = recycleBuffer(table.extrema)
	table.summaries, table.input, table.singleMatch = nil, groupInput{}, match.SingleMatch{}
	table.flush.reset()
}
