package spanbatch

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
)

// The identity section holds each row's IDs, kind and times. They are mostly random, so it is not compressed, and
// digests are derived from it without reading the other sections. Each row begins with a byte of these fields.
const (
	kindMask = 7 // The kind, or kindMask if it follows as a varint.

	traceIsCached   = 1 << 3
	traceIsPrevious = 2 << 3
	traceMask       = 3 << 3

	spanIsCached = 1 << 5

	parentIsCached   = 1 << 6
	parentIsPrevious = 2 << 6
	parentIsAbsent   = 3 << 6
	parentMask       = 3 << 6
)

// identityState is what the encoder and the decoder both remember of the preceding rows. An ID that is in its cache
// is written as its slot's index. Span and parent IDs share a cache, so a span's ID is written once in any order.
type identityState struct {
	traceIDs [256]otlp.TraceID
	spanIDs  [256]otlp.SpanID

	traceID        otlp.TraceID
	parentSpanID   otlp.SpanID
	startUnixNanos uint64
}

// findSlot hashes the last 8 bytes of id, because a 64-bit trace ID is padded at its start.
func findSlot(id []byte) uint8 {
	return uint8(binary.LittleEndian.Uint64(id[len(id)-8:]) * 0x9e3779b97f4a7c15 >> 56)
}

func (state *identityState) appendRow(buffer []byte, row *Row) []byte {
	flagsIndex, flags := len(buffer), byte(min(uint32(row.Kind), kindMask))
	buffer = append(buffer, 0)
	if flags == kindMask {
		buffer = binary.AppendVarint(buffer, int64(row.Kind))
	}
	switch slot := findSlot(row.TraceID[:]); row.TraceID {
	case state.traceID:
		flags |= traceIsPrevious
	case state.traceIDs[slot]:
		flags, buffer = flags|traceIsCached, append(buffer, slot)
	default:
		state.traceIDs[slot], buffer = row.TraceID, append(buffer, row.TraceID[:]...)
	}
	buffer = state.appendSpanID(buffer, row.SpanID, &flags, spanIsCached)
	switch row.ParentSpanID {
	case otlp.SpanID{}:
		flags |= parentIsAbsent
	case state.parentSpanID:
		flags |= parentIsPrevious
	default:
		buffer = state.appendSpanID(buffer, row.ParentSpanID, &flags, parentIsCached)
	}
	buffer[flagsIndex] = flags
	buffer = binary.AppendVarint(buffer, int64(row.StartUnixNanos-state.startUnixNanos))
	state.traceID, state.parentSpanID, state.startUnixNanos = row.TraceID, row.ParentSpanID, row.StartUnixNanos
	return binary.AppendUvarint(buffer, row.EndUnixNanos-row.StartUnixNanos)
}

func (state *identityState) appendSpanID(buffer []byte, id otlp.SpanID, flags *byte, cachedFlag byte) []byte {
	slot := findSlot(id[:])
	if state.spanIDs[slot] == id {
		*flags |= cachedFlag
		return append(buffer, slot)
	}
	state.spanIDs[slot] = id
	return binary.LittleEndian.AppendUint64(buffer, binary.LittleEndian.Uint64(id[:]))
}

// maxIdentityBytes is the size of a row's identity with the longest form of each field.
const maxIdentityBytes = 1 + len(otlp.TraceID{}) + 2*len(otlp.SpanID{}) + 3*binary.MaxVarintLen64

// identityReader reads an identity section.
type identityReader struct {
	identityState
	data   []byte
	offset int
	// tail holds a copy of the last rows, so that each field can be loaded in its longest form.
	tail [maxIdentityBytes]byte
}

func (reader *identityReader) hasMore() bool { return reader.offset < len(reader.data) }

// checkEnd fails if a row has exceeded the section, or had an invalid varint.
func (reader *identityReader) checkEnd() error {
	if reader.offset > len(reader.data) {
		return codec.ErrTruncated
	}
	return nil
}

// readRow requires hasMore, and sets the IDs, kind and times of row. The form of each ID is unpredictable, so it indexes
// tables instead of selecting a branch.
func (reader *identityReader) readRow(row *Row) {
	input := reader.data[reader.offset:]
	if len(input) < maxIdentityBytes {
		copy(reader.tail[:], input)
		input = reader.tail[:]
	}
	flags, offset, minVarintSize := input[0], 1, 1
	if row.Kind = int32(flags & kindMask); row.Kind == kindMask {
		kind, size := binary.Varint(input[offset:])
		row.Kind, offset, minVarintSize = int32(kind), offset+max(size, 0), size
	}

	form, newTraceID := flags&traceMask/traceIsCached, (*otlp.TraceID)(input[offset:])
	row.TraceID = *[...]*otlp.TraceID{newTraceID, &reader.traceIDs[input[offset]], &reader.traceID, newTraceID}[form]
	offset += int(traceIDSizes[form])
	// An ID that is not new is in its slot already.
	reader.traceID, reader.traceIDs[findSlot(row.TraceID[:])] = row.TraceID, row.TraceID

	form = flags & spanIsCached / spanIsCached
	row.SpanID = *[...]*otlp.SpanID{(*otlp.SpanID)(input[offset:]), &reader.spanIDs[input[offset]]}[form]
	offset += int(spanIDSizes[form])
	reader.spanIDs[findSlot(row.SpanID[:])] = row.SpanID

	var absentID, discardedID otlp.SpanID
	form = flags & parentMask / parentIsCached
	row.ParentSpanID = *[...]*otlp.SpanID{(*otlp.SpanID)(input[offset:]), &reader.spanIDs[input[offset]], &reader.parentSpanID, &absentID}[form]
	offset += int(spanIDSizes[form])
	*[...]*otlp.SpanID{&reader.spanIDs[findSlot(row.ParentSpanID[:])], &discardedID}[min(form, 1)] = row.ParentSpanID
	reader.parentSpanID = row.ParentSpanID

	startDifference, startSize := codec.DecodeUvarint(input[offset:])
	duration, durationSize := codec.DecodeUvarint(input[offset+max(startSize, 0):])
	reader.startUnixNanos += startDifference>>1 ^ -(startDifference & 1)
	row.StartUnixNanos, row.EndUnixNanos = reader.startUnixNanos, reader.startUnixNanos+duration
	if reader.offset += offset + startSize + durationSize; min(minVarintSize, startSize, durationSize) <= 0 {
		reader.offset = len(reader.data) + 1
	}
}

// These are the encoded sizes of an ID, by the value of its field in the flags.
var traceIDSizes, spanIDSizes = [...]uint8{16, 1, 0, 16}, [...]uint8{8, 1, 0, 0}

// VisitIdentities calls visit for each row of the result of AppendRows or AppendIncrement.
// The row has only its IDs, kind and times.
func VisitIdentities(encoded []byte, visit func(row *Row)) error {
	sections := codec.NewDecoder(encoded)
	sections.ReadVersion(formatVersion, incrementVersion)
	identities := identityReader{data: sections.ReadBytes()}
	var row Row
	for identities.hasMore() {
		identities.readRow(&row)
		if err := identities.checkEnd(); err != nil {
			return err
		}
		visit(&row)
	}
	return sections.Err()
}
