package reduce

import (
	"maps"
	"sort"

	"github.com/spanfold/spanfold/internal/state"
)

// The second pass must store each span that has exceeded a cardinality budget in the first, unless its team's raw budget
// has refused it, whichever process runs the pass.
// Evaluating a record again would select other spans, because budgets depend on the boundaries of flushes. So the first
// pass commits state.Stream.Overflows, and only the process that ran it can narrow that range to single spans.

// overflowIndexes holds, by the position of their record, the indexes of the spans that have exceeded a budget.
type overflowIndexes map[int64][]uint32

// overflowMemory holds the overflows of consecutive flushes that this process knows to have committed.
type overflowMemory struct {
	evaluated state.PositionRange
	indexes   overflowIndexes
}

// addFlush records a commit that has evaluated the records from start on, and has written record.
func (memory *overflowMemory) addFlush(start int64, record *state.Stream, indexes overflowIndexes) {
	if memory.indexes == nil || memory.evaluated.End != start {
		memory.evaluated.Start, memory.indexes = start, overflowIndexes{}
	}
	memory.evaluated.End = record.EvaluatedPosition
	maps.Copy(memory.indexes, indexes)
	maps.DeleteFunc(memory.indexes, func(position int64, _ []uint32) bool { return position < record.ReducedPosition })
}

// rememberOverflow makes the second pass store the span of a row.
func (flush *flush) rememberOverflow(rowIndex uint32) {
	records := flush.batchRecords
	record := records[sort.Search(len(records), func(index int) bool { return records[index].firstRow > rowIndex })-1]
	flush.overflows[record.position] = append(flush.overflows[record.position], rowIndex-record.firstRow)
}

// findOverflows returns the indexes of a record's spans that have exceeded a budget. Without isKnown, any may have.
func (flush *flush) findOverflows(position int64) (indexes []uint32, isKnown bool) {
	switch {
	case position >= flush.previous.EvaluatedPosition:
		return flush.overflows[position], true
	case flush.memory.overflows.evaluated.Contains(position):
		return flush.memory.overflows.indexes[position], true
	default:
		return nil, !flush.previous.Overflows.Contains(position)
	}
}

// computeOverflowRange returns state.Stream.Overflows once the flush has released the records before reducedPosition.
func (flush *flush) computeOverflowRange(reducedPosition int64) state.PositionRange {
	positions := flush.previous.Overflows
	for position := range flush.overflows {
		if positions.End == 0 || position < positions.Start {
			positions.Start = position
		}
		positions.End = max(positions.End, position+1)
	}
	if positions.End <= reducedPosition {
		return state.PositionRange{}
	}
	return positions
}
