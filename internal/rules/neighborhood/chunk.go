package neighborhood

import "github.com/spanfold/spanfold/internal/otlp"

const (
	chunkVersion = 1
	// A chunk ends at maxChunkTupleCount tuples and groups, or at maxChunkValueBytes of distinct values. A join has one
	// chunk of each table in memory.
	maxChunkTupleCount = 8192
	maxChunkValueBytes = 256 << 10
	traceIDBytes       = len(otlp.TraceID{})
	nanosPerSecond     = 1_000_000_000
)

// The flags of a tuple. The numbers are stored.
const (
	flagCandidate   = 1 << iota // The span satisfies the local filter of some rule.
	flagRoot                    // The span has no parent ID.
	flagHasParentID             // The tuple has it.
	flagTraceKept
	flagParentIndex // The chunk has the index in the group of a tuple with the parent ID, instead of that ID.
)

// tagOmitted replaces the flags of a tuple where the totals of the spans without one follow.
const tagOmitted = 0x7f

// tuple is what the rules across spans need of one span.
type tuple struct {
	spanID, parentID       uint64 // Big-endian, so they compare like their bytes.
	startNanos, endNanos   uint64
	firstValue, valueCount uint32 // A range of tupleSet.valueIndexes.
	kind, status           int32
	flags                  uint8
}

// totals summarizes some spans of a trace. The times are 0 if spanCount is.
type totals struct {
	spanCount, errorCount uint64
	startNanos, endNanos  uint64
}

func (sum *totals) add(other totals) {
	if sum.spanCount == 0 {
		*sum = other
	} else if other.spanCount > 0 {
		sum.spanCount, sum.errorCount = sum.spanCount+other.spanCount, sum.errorCount+other.errorCount
		sum.startNanos, sum.endNanos = min(sum.startNanos, other.startNanos), max(sum.endNanos, other.endNanos)
	}
}

func (span *tuple) summarize() totals {
	summary := totals{spanCount: 1, startNanos: span.startNanos, endNanos: span.endNanos}
	if span.status == otlp.StatusCodeError {
		summary.errorCount = 1
	}
	return summary
}

// group is some spans of one trace and window.
type group struct {
	traceID                otlp.TraceID
	window                 int64
	firstTuple, tupleCount uint32 // A range of tupleSet.tuples.
	// omitted summarizes the spans that need no tuple.
	omitted totals
}

// value is an encoded AnyValue, or the value of a fixed column of package spanbatch.
type value struct {
	slotIndex uint32 // In dictionary.slotNames.
	data      []byte
}

// tupleSet is a decoded group, or the tuples of a Builder.
type tupleSet struct {
	tuples       []tuple
	valueIndexes []uint32 // In dictionary.values.
}

func (set *tupleSet) getValueIndexes(span *tuple) []uint32 {
	return set.valueIndexes[span.firstValue:][:span.valueCount]
}
