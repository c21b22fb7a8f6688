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

// readRow sets the IDs, kind and times of row.
func (state *identityState) readRow(input *codec.Decoder, row *Row) {
	flags := input.ReadUint8()
	row.Kind = int32(flags & kindMask)
	if row.Kind == kindMask {
		row.Kind = int32(input.ReadVarint())
	}
	switch flags & traceMask {
	case traceIsPrevious:
	case traceIsCached:
		state.traceID = state.traceIDs[input.ReadUint8()]
	default:
		copy(state.traceID[:], input.ReadFixed(uint64(len(state.traceID))))
		state.traceIDs[findSlot(state.traceID[:])] = state.traceID
	}
	row.SpanID = state.readSpanID(input, flags&spanIsCached != 0)
	switch flags & parentMask {
	case parentIsPrevious:
	case parentIsAbsent:
		state.parentSpanID = otlp.SpanID{}
	default:
		state.parentSpanID = state.readSpanID(input, flags&parentMask == parentIsCached)
	}
	state.startUnixNanos += uint64(input.ReadVarint())
	row.TraceID, row.ParentSpanID = state.traceID, state.parentSpanID
	row.StartUnixNanos, row.EndUnixNanos = state.startUnixNanos, state.startUnixNanos+input.ReadUvarint()
}

func (state *identityState) readSpanID(input *codec.Decoder, isCached bool) (id otlp.SpanID) {
	if isCached {
		return state.spanIDs[input.ReadUint8()]
	}
	binary.LittleEndian.PutUint64(id[:], input.ReadUint64())
	state.spanIDs[findSlot(id[:])] = id
	return id
}

// VisitIdentities calls visit for each row of the result of AppendRows or AppendIncrement.
// The row has only its IDs, kind and times.
func VisitIdentities(encoded []byte, visit func(row *Row)) error {
	sections := codec.NewDecoder(encoded)
	sections.ReadVersion(formatVersion, incrementVersion)
	input := codec.NewDecoder(sections.ReadBytes())
	var state identityState
	var row Row
	for input.HasMore() {
		state.readRow(&input, &row)
		if err := input.Err(); err != nil {
			return err
		}
		visit(&row)
	}
	return sections.Err()
}
