package neighborhood

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
)

// pendingTuple is a tuple of the current group. Its numbers are written once all span IDs of the group are known.
type pendingTuple struct {
	spanID, parentID, startNanos, endNanos uint64
	flagsOffset                            int // In chunkEncoder.structure.
}

// chunkEncoder writes groups, in the order of their trace IDs, as the chunks of a table.
type chunkEncoder struct {
	source *dictionary
	writer *sortedtable.Writer
	window int64
	// chunkIndexes holds the index plus 1 of each value of source that the chunk has. usedValues lists those.
	chunkIndexes, usedValues      []uint32
	values, groupSizes, structure []byte // Compressed together.
	traceIDs, numbers             []byte // These do not compress.
	groupCount, tupleCount        int
	buffer                        []byte

	// The current group.
	traceID       otlp.TraceID
	groupOffset   int // In structure.
	omitted       totals
	pending       []pendingTuple
	spanIDs       spanIndex
	previousNanos uint64
}

func newChunkEncoder(source *dictionary) *chunkEncoder {
	return &chunkEncoder{source: source, chunkIndexes: make([]uint32, len(source.values))}
}

func (encoder *chunkEncoder) beginTable(window int64) {
	encoder.writer, encoder.window = sortedtable.NewWriter(sortedtable.Options{}), window
}

func (encoder *chunkEncoder) finishTable() []byte {
	if encoder.groupCount > 0 {
		encoder.finishChunk()
	}
	return encoder.writer.Finish()
}

func (encoder *chunkEncoder) isFull() bool {
	return encoder.tupleCount+encoder.groupCount >= maxChunkTupleCount || len(encoder.values) >= maxChunkValueBytes
}

// beginGroup must be followed by addSpans for all spans of the trace, and endGroup.
func (encoder *chunkEncoder) beginGroup(traceID *otlp.TraceID) {
	if encoder.isFull() {
		encoder.finishChunk()
	}
	encoder.groupCount++
	encoder.traceID, encoder.traceIDs = *traceID, append(encoder.traceIDs, traceID[:]...)
	encoder.groupOffset, encoder.omitted, encoder.pending = len(encoder.structure), totals{}, encoder.pending[:0]
}

// addSpans takes tuples of set, whose value indexes are those of source.
func (encoder *chunkEncoder) addSpans(set *tupleSet, tuples []tuple, omitted totals) {
	encoder.omitted.add(omitted)
	for index := range tuples {
		if encoder.isFull() && len(encoder.pending) > 0 {
			encoder.endGroup()
			encoder.beginGroup(&encoder.traceID)
		}
		encoder.addTuple(&tuples[index], set.getValueIndexes(&tuples[index]))
	}
}

func (encoder *chunkEncoder) addTuple(span *tuple, valueIndexes []uint32) {
	encoder.tupleCount++
	encoder.pending = append(encoder.pending, pendingTuple{span.spanID, span.parentID, span.startNanos, span.endNanos, len(encoder.structure)})
	structure := binary.AppendVarint(append(encoder.structure, span.flags), int64(span.kind))
	structure = binary.AppendVarint(structure, int64(span.status))
	structure = binary.AppendUvarint(structure, uint64(span.valueCount))
	for _, index := range valueIndexes {
		if encoder.chunkIndexes[index] == 0 {
			added := &encoder.source.values[index]
			encoder.values = codec.AppendBytes(binary.AppendUvarint(encoder.values, uint64(added.slotIndex)), added.data)
			encoder.usedValues = append(encoder.usedValues, index)
			encoder.chunkIndexes[index] = uint32(len(encoder.usedValues))
		}
		structure = binary.AppendUvarint(structure, uint64(encoder.chunkIndexes[index]-1))
	}
	encoder.structure = structure
}

func (encoder *chunkEncoder) endGroup() {
	numbersOffset := len(encoder.numbers)
	encoder.previousNanos = uint64(encoder.window) * nanosPerSecond
	encoder.spanIDs.reset(len(encoder.pending))
	for index := range encoder.pending {
		*encoder.spanIDs.getOrAdd(encoder.pending[index].spanID) = uint32(index + 1)
	}
	for index := range encoder.pending {
		span := &encoder.pending[index]
		encoder.numbers = binary.LittleEndian.AppendUint64(encoder.numbers, span.spanID)
		if flags := &encoder.structure[span.flagsOffset]; *flags&flagHasParentID != 0 {
			if parent := encoder.spanIDs.find(span.parentID); parent > 0 {
				*flags |= flagParentIndex
				encoder.numbers = binary.AppendUvarint(encoder.numbers, uint64(parent-1))
			} else {
				encoder.numbers = binary.LittleEndian.AppendUint64(encoder.numbers, span.parentID)
			}
		}
		encoder.appendTimes(span.startNanos, span.endNanos)
	}
	if omitted := &encoder.omitted; omitted.spanCount > 0 {
		encoder.structure = binary.AppendUvarint(append(encoder.structure, tagOmitted), omitted.spanCount)
		encoder.structure = binary.AppendUvarint(encoder.structure, omitted.errorCount)
		encoder.appendTimes(omitted.startNanos, omitted.endNanos)
	}
	encoder.groupSizes = binary.AppendUvarint(encoder.groupSizes, uint64(len(encoder.structure)-encoder.groupOffset))
	encoder.groupSizes = binary.AppendUvarint(encoder.groupSizes, uint64(len(encoder.numbers)-numbersOffset))
}

func (encoder *chunkEncoder) appendTimes(startNanos, endNanos uint64) {
	encoder.numbers = binary.AppendVarint(encoder.numbers, int64(endNanos-encoder.previousNanos))
	encoder.numbers, encoder.previousNanos = binary.AppendUvarint(encoder.numbers, endNanos-startNanos), endNanos
}

// finishChunk adds the chunk to the table under its last trace ID, and starts another.
func (encoder *chunkEncoder) finishChunk() {
	body := binary.AppendUvarint(encoder.buffer[:0], uint64(len(encoder.source.slotNames)))
	for _, name := range encoder.source.slotNames {
		body = codec.AppendBytes(body, []byte(name))
	}
	body = append(binary.AppendUvarint(body, uint64(len(encoder.usedValues))), encoder.values...)
	body = append(append(body, encoder.groupSizes...), encoder.structure...)
	encoded := codec.AppendBytes(append(body, chunkVersion), encoder.traceIDs)
	encoder.buffer = append(codec.AppendSection(encoded, body, codec.CompressionZstd), encoder.numbers...)
	encoder.writer.Add(encoder.traceIDs[len(encoder.traceIDs)-traceIDBytes:], encoder.buffer[len(body):])
	for _, index := range encoder.usedValues {
		encoder.chunkIndexes[index] = 0
	}
	encoder.usedValues, encoder.groupCount, encoder.tupleCount = encoder.usedValues[:0], 0, 0
	encoder.values, encoder.groupSizes, encoder.structure = encoder.values[:0], encoder.groupSizes[:0], encoder.structure[:0]
	encoder.traceIDs, encoder.numbers = encoder.traceIDs[:0], encoder.numbers[:0]
}
