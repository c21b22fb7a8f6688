package traceblock

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// The tokens of parentStream. A parent in the same row group is parentFirstDistance plus the zigzag encoding of the
// row's position minus the parent's.
const (
	parentAbsent = iota
	// parentExternal means that the ID is in spanIDStream, after those of the rows.
	parentExternal
	parentSameExternal // The last ID that was parentExternal.
	parentFirstDistance

	spanIDBytes = len(otlp.SpanID{})
)

// identityEncoder writes the IDs and times of a row group.
type identityEncoder struct {
	// positions maps the hash of a span ID to a row of the group. A stale or colliding slot only makes a parent external.
	positions [1 << 13]uint16
}

func (encoder *identityEncoder) findSlot(id otlp.SpanID) *uint16 {
	return &encoder.positions[binary.LittleEndian.Uint64(id[:])*0x9e3779b97f4a7c15>>(64-13)]
}

func (encoder *identityEncoder) appendRows(streams *[rowStreamCount][]byte, rows []spanbatch.Row, order []uint32) {
	clear(encoder.positions[:])
	var previousStart uint64
	for _, rowIndex := range order {
		row := &rows[rowIndex]
		streams[spanIDStream] = append(streams[spanIDStream], row.SpanID[:]...)
		startDifference := protowire.EncodeZigZag(int64(row.StartUnixNanos - previousStart))
		times, startWidth := appendTrimmed(streams[timeStream], startDifference)
		times, durationWidth := appendTrimmed(times, row.EndUnixNanos-row.StartUnixNanos)
		streams[timeStream], streams[timeWidthStream] = times, append(streams[timeWidthStream], startWidth|durationWidth<<4)
		previousStart = row.StartUnixNanos
	}
	var previousID otlp.TraceID
	var externalParent otlp.SpanID
	for start, end := 0, 0; start < len(order); start = end {
		id, sharedBytes := rows[order[start]].TraceID, 0
		for ; end < len(order) && rows[order[end]].TraceID == id; end++ {
			*encoder.findSlot(rows[order[end]].SpanID) = uint16(end)
		}
		for sharedBytes < traceIDBytes-1 && id[sharedBytes] == previousID[sharedBytes] {
			sharedBytes++
		}
		header := uint64((end-start-1)*traceIDBytes + sharedBytes)
		streams[traceStream] = append(binary.AppendUvarint(streams[traceStream], header), id[sharedBytes:]...)
		previousID = id
		for position := start; position < end; position++ {
			parent, token := rows[order[position]].ParentSpanID, uint64(parentExternal)
			switch parentPosition := int(*encoder.findSlot(parent)); parent {
			case otlp.SpanID{}:
				token = parentAbsent
			case rows[order[parentPosition]].SpanID:
				token = parentFirstDistance + protowire.EncodeZigZag(int64(position-parentPosition))
			case externalParent:
				token = parentSameExternal
			default:
				streams[spanIDStream], externalParent = append(streams[spanIDStream], parent[:]...), parent
			}
			streams[parentStream] = binary.AppendUvarint(streams[parentStream], token)
		}
	}
}

// decodeTraces fills decoder.traces, and sets the trace of all rows.
func (decoder *groupDecoder) decodeTraces() error {
	input, trace := codec.NewDecoder(decoder.frames.readStream(traceStream)), traceFragment{}
	for decoder.traces = decoder.traces[:0]; int(trace.end) < len(decoder.rows); {
		header, previousID := input.ReadUvarint(), trace.traceID
		spanCount, suffix := header/uint64(traceIDBytes)+1, trace.traceID[header%uint64(traceIDBytes):]
		copy(suffix, input.ReadFixed(uint64(len(suffix))))
		isAscending := trace.end == 0 || compareTraceIDs(&previousID, &trace.traceID) < 0
		if !isAscending || spanCount > uint64(len(decoder.rows))-uint64(trace.end) {
			return errInvalidReference
		}
		trace.start, trace.end = trace.end, trace.end+uint32(spanCount)
		for position := trace.start; position < trace.end; position++ {
			decoder.rows[position].traceIndex = uint16(len(decoder.traces))
		}
		decoder.traces = append(decoder.traces, trace)
	}
	return input.Err()
}

// decodeTimes sets the times of all rows.
func (decoder *groupDecoder) decodeTimes() error {
	widths, times := decoder.frames.readStream(timeWidthStream), decoder.frames.readStream(timeStream)
	if len(widths) != len(decoder.rows) {
		return codec.ErrTruncated
	}
	const maxReadBytes = 15 + 8
	rows, offset, start := decoder.rows[:len(widths)], 0, uint64(0)
	for position, width := range widths {
		var startWord, durationWord uint64
		startWidth, durationWidth := width&0xf, width>>4
		if offset+maxReadBytes <= len(times) {
			next := (*[maxReadBytes]byte)(times[offset:])
			startWord, durationWord = binary.LittleEndian.Uint64(next[:]), binary.LittleEndian.Uint64(next[startWidth:][:8])
		} else {
			startWord, durationWord = loadWord(times, offset), loadWord(times, offset+int(startWidth))
		}
		start += uint64(protowire.DecodeZigZag(startWord & masksByWidth[startWidth]))
		rows[position].startUnixNanos, rows[position].endUnixNanos = start, start+durationWord&masksByWidth[durationWidth]
		offset += int(startWidth + durationWidth)
	}
	if offset != len(times) {
		return codec.ErrTruncated
	}
	return nil
}

// decodeParents sets the parents of all rows.
func (decoder *groupDecoder) decodeParents() error {
	decoder.spanIDs = decoder.frames.readStream(spanIDStream)
	idCount, lastExternal := len(decoder.spanIDs)/spanIDBytes, len(decoder.rows)
	if !decoder.readRowIntegers(parentStream) || idCount < len(decoder.rows) {
		return codec.ErrTruncated
	}
	for position, token := range decoder.integers {
		number := position + 1 - int(protowire.DecodeZigZag(uint64(token-parentFirstDistance)))
		switch token {
		case parentAbsent:
			number = 0
		case parentExternal:
			lastExternal++
			number = lastExternal
		case parentSameExternal:
			number = lastExternal
		}
		if uint(number) > uint(idCount) {
			return errInvalidReference
		}
		decoder.rows[position].parentNumber = uint16(number)
	}
	return nil
}

// getIdentity returns the IDs, kind and times of a row. Its span and parent IDs need PartSpanIDs.
func (decoder *groupDecoder) getIdentity(row *decodedRow) spanbatch.Row {
	identity := spanbatch.Row{
		TraceID: decoder.getTraceID(row), Kind: decoder.classes[row.classIndex].kind,
		StartUnixNanos: row.startUnixNanos, EndUnixNanos: row.endUnixNanos,
	}
	if decoder.projection.parts[PartSpanIDs] {
		identity.SpanID, identity.ParentSpanID = decoder.getSpanIDs(row)
	}
	return identity
}

func (decoder *groupDecoder) getSpanIDs(row *decodedRow) (id, parentID otlp.SpanID) {
	if row.parentNumber != 0 {
		parentID = otlp.SpanID(decoder.spanIDs[int(row.parentNumber-1)*spanIDBytes:])
	}
	return otlp.SpanID(decoder.spanIDs[int(row.position)*spanIDBytes:]), parentID
}

func (decoder *groupDecoder) getTraceID(row *decodedRow) otlp.TraceID {
	return decoder.traces[row.traceIndex].traceID
}
