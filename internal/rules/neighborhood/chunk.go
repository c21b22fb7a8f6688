package neighborhood

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
)

const (
	chunkVersion = 1
	// A chunk ends at maxChunkTupleCount tuples and groups, or at maxChunkValueBytes of distinct values. A join has one
	// decoded chunk of each table in memory.
	maxChunkTupleCount = 8192
	maxChunkValueBytes = 256 << 10
	nanosPerSecond     = 1_000_000_000
)

// The flags of a tuple. The numbers are stored.
const (
	flagCandidate   = 1 << iota // The span satisfies the local filter of some rule.
	flagRoot                    // The span has no parent ID.
	flagHasParentID             // The tuple has it.
	flagTraceKept
)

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
	slotIndex uint32 // In tupleSet.slotNames.
	data      []byte
}

// tupleSet is a decoded chunk, or the contents of a Builder.
type tupleSet struct {
	groups       []group
	tuples       []tuple
	valueIndexes []uint32 // In values.
	values       []value
	slotNames    []string
}

func (set *tupleSet) getTuples(owner *group) []tuple {
	return set.tuples[owner.firstTuple:][:owner.tupleCount]
}

func (set *tupleSet) getValueIndexes(span *tuple) []uint32 {
	return set.valueIndexes[span.firstValue:][:span.valueCount]
}

// chunkEncoder writes groups of source, in the order of their trace IDs, as chunks.
type chunkEncoder struct {
	source *tupleSet
	// chunkIndexes holds the index plus 1 of each value of source that the chunk has. usedValues lists those.
	chunkIndexes, usedValues []uint32
	dictionary, structure    []byte // Compressed together.
	numbers                  []byte // The IDs and times, which do not compress.
	groupCount, tupleCount   int
	previousNanos            uint64
	buffer                   []byte
}

func (encoder *chunkEncoder) isFull() bool {
	return encoder.tupleCount+encoder.groupCount >= maxChunkTupleCount || len(encoder.dictionary) >= maxChunkValueBytes
}

// beginGroup must be followed by the group's tuples, and endGroup.
func (encoder *chunkEncoder) beginGroup(traceID otlp.TraceID, window int64, omitted totals) {
	encoder.groupCount++
	encoder.numbers, encoder.previousNanos = append(encoder.numbers, traceID[:]...), uint64(window)*nanosPerSecond
	if encoder.structure = binary.AppendUvarint(encoder.structure, omitted.spanCount); omitted.spanCount > 0 {
		encoder.structure = binary.AppendUvarint(encoder.structure, omitted.errorCount)
		encoder.appendTimes(omitted.startNanos, omitted.endNanos)
	}
}

func (encoder *chunkEncoder) endGroup() { encoder.structure = append(encoder.structure, 0) }

func (encoder *chunkEncoder) appendTimes(startNanos, endNanos uint64) {
	encoder.numbers = binary.AppendVarint(encoder.numbers, int64(endNanos-encoder.previousNanos))
	encoder.numbers, encoder.previousNanos = binary.AppendUvarint(encoder.numbers, endNanos-startNanos), endNanos
}

func (encoder *chunkEncoder) addTuple(span *tuple) {
	encoder.tupleCount++
	encoder.numbers = binary.LittleEndian.AppendUint64(encoder.numbers, span.spanID)
	if span.flags&flagHasParentID != 0 {
		encoder.numbers = binary.LittleEndian.AppendUint64(encoder.numbers, span.parentID)
	}
	encoder.appendTimes(span.startNanos, span.endNanos)
	structure := binary.AppendVarint(append(encoder.structure, span.flags+1), int64(span.kind))
	structure = binary.AppendVarint(structure, int64(span.status))
	structure = binary.AppendUvarint(structure, uint64(span.valueCount))
	for _, index := range encoder.source.getValueIndexes(span) {
		if encoder.chunkIndexes[index] == 0 {
			added := &encoder.source.values[index]
			encoder.dictionary = codec.AppendBytes(binary.AppendUvarint(encoder.dictionary, uint64(added.slotIndex)), added.data)
			encoder.usedValues = append(encoder.usedValues, index)
			encoder.chunkIndexes[index] = uint32(len(encoder.usedValues))
		}
		structure = binary.AppendUvarint(structure, uint64(encoder.chunkIndexes[index]-1))
	}
	encoder.structure = structure
}

// finishChunk returns the chunk, which is valid until the next call, and starts another.
func (encoder *chunkEncoder) finishChunk() []byte {
	body := binary.AppendUvarint(encoder.buffer[:0], uint64(len(encoder.source.slotNames)))
	for _, name := range encoder.source.slotNames {
		body = codec.AppendBytes(body, []byte(name))
	}
	for _, count := range [...]int{len(encoder.usedValues), encoder.groupCount, encoder.tupleCount} {
		body = binary.AppendUvarint(body, uint64(count))
	}
	body = append(append(body, encoder.dictionary...), encoder.structure...)
	encoder.buffer = append(codec.AppendSection(append(body, chunkVersion), body, codec.CompressionZstd), encoder.numbers...)
	for _, index := range encoder.usedValues {
		encoder.chunkIndexes[index] = 0
	}
	encoder.usedValues, encoder.groupCount, encoder.tupleCount = encoder.usedValues[:0], 0, 0
	encoder.dictionary, encoder.structure, encoder.numbers = encoder.dictionary[:0], encoder.structure[:0], encoder.numbers[:0]
	return encoder.buffer[len(body):]
}
