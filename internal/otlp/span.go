package otlp

import (
	"cmp"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// StatusCodeError is the Span.StatusCode of a failed operation.
const StatusCodeError = 2

const tagAttribute = 9<<3 | wireBytes

// Span is a view of one encoded span. Its slices are valid while the input is,
// and the next Decode overwrites Attributes, Events, Links and OtherFields.
type Span struct {
	Envelope *Envelope
	// Encoded is the Span message body, with unknown fields preserved.
	Encoded []byte

	TraceID TraceID
	// ParentSpanID is zero for a root span.
	SpanID, ParentSpanID         SpanID
	Name, StatusMessage          []byte
	Kind, StatusCode             int32
	StartUnixNanos, EndUnixNanos uint64
	// Attributes, Events and Links hold KeyValue, Event and Link message bodies.
	Attributes, Events, Links [][]byte
	// Status is the Status message body, or nil if the span has none.
	Status []byte
	// OtherFields is a copy of all remaining fields, with their tags: the trace state, the flags, the dropped counts
	// and unknown fields.
	OtherFields []byte

	// Defect is nonempty if the span is well-formed protobuf but has an invalid
	// ID, or is a placeholder (see reject.go). It names the field. Other spans of
	// the request are not affected.
	Defect string
}

// ComputeIdentity returns the value by which duplicates within a trace are detected.
func (s *Span) ComputeIdentity() uint64 {
	spanHash := ComputeSpanHash(s.SpanID, s.Kind, s.StartUnixNanos, s.EndUnixNanos)
	return ComputeIdentity(spanHash, s.StatusCode == StatusCodeError)
}

// ComputeIdentity combines a span's hash and error status. An error is never a duplicate of a span without one,
// because dropping it would hide the error.
func ComputeIdentity(spanHash uint64, isError bool) uint64 {
	if isError {
		return spanHash ^ 0x9e3779b97f4a7c15
	}
	return spanHash
}

// ComputeSpanHash hashes a span's ID, kind and times. The ID alone is not enough, because Zipkin instrumentation
// shares it between spans. The hash is stored, so its input must not change.
func ComputeSpanHash(id SpanID, kind int32, startUnixNanos, endUnixNanos uint64) uint64 {
	var input [28]byte
	copy(input[:], id[:])
	binary.LittleEndian.PutUint32(input[8:], uint32(kind))
	binary.LittleEndian.PutUint64(input[12:], startUnixNanos)
	binary.LittleEndian.PutUint64(input[20:], endUnixNanos)
	return xxh3.Hash(input[:])
}

// Decode fills every field of s but Envelope from a Span message body. It does
// not validate the contents of attributes, events and links. An error wraps
// ErrMalformed.
func (s *Span) Decode(encoded []byte) error {
	if !s.decodeFields(encoded) {
		return describeMalformed(spanSchema, encoded)
	}
	return nil
}

// decodeFields is Decode, and reports whether encoded is well-formed.
func (s *Span) decodeFields(encoded []byte) bool {
	s.Encoded, s.Name, s.StatusMessage, s.Defect = encoded, nil, nil, ""
	s.TraceID, s.SpanID, s.ParentSpanID = TraceID{}, SpanID{}, SpanID{}
	s.Kind, s.StatusCode, s.StartUnixNanos, s.EndUnixNanos = 0, 0, 0, 0
	s.Attributes, s.Events, s.Links = s.Attributes[:0], s.Events[:0], s.Links[:0]
	s.Status, s.OtherFields = nil, s.OtherFields[:0]

	for offset := 0; offset < len(encoded); {
		if encoded[offset] == tagAttribute {
			if offset = s.appendAttributes(encoded, offset); offset == len(encoded) {
				break
			}
		}
		// Most fields have a one-byte tag, and a fixed size or a one-byte length or value.
		// Those cases are decoded here, because readField is too large to be inlined.
		tag, start := uint64(encoded[offset]), offset+2
		var end int
		switch isShort := start <= len(encoded) && encoded[offset+1] < 0x80; {
		case tag&0x87 == wireBytes && isShort:
			end = start + int(encoded[offset+1])
		case tag&0x87 == wireFixed64:
			start, end = offset+1, offset+9
		case tag&0x87 == wireVarint && isShort:
			start, end = offset+1, offset+2
		default:
			tag, start, end = readField(encoded, offset)
		}
		if uint(end) > uint(len(encoded)) {
			return false
		}
		payload := encoded[start:end:end]
		if tag == tagAttribute {
			s.Attributes = append(s.Attributes, payload)
		} else if !s.setField(tag, payload, encoded[offset:end]) {
			return false
		}
		offset = end
	}
	switch {
	case s.Defect != "":
	case s.TraceID == TraceID{}:
		s.Defect = cmp.Or(findRejectionCause(encoded), "trace_id is missing or all zero")
	case s.SpanID == SpanID{}:
		s.Defect = "span_id is missing or all zero"
	}
	return true
}

// appendAttributes reads the consecutive attributes at encoded[offset:], and returns the offset after them. It may
// stop early, and does at one that is malformed or has 16 KiB or more.
func (s *Span) appendAttributes(encoded []byte, offset int) int {
	attributes := s.Attributes
	for len(encoded)-offset >= 4 {
		header := int(binary.LittleEndian.Uint32(encoded[offset:]) & 0xffffff)
		// The attributes may have any order, so no branch depends on whether the length has one byte or two.
		hasSecond := header >> 15 & 1
		start := offset + 2 + hasSecond
		end := start + (header>>8&0x7f | header>>9&0x3f80&-hasSecond)
		if header&0xff != tagAttribute || header&0x808000 == 0x808000 || end > len(encoded) {
			break
		}
		attributes, offset = append(attributes, encoded[start:end:end]), end
	}
	s.Attributes = attributes
	return offset
}

// setField stores a field other than attributes, and reports whether it is well-formed.
func (s *Span) setField(tag uint64, payload, field []byte) bool {
	switch tag {
	case 1<<3 | wireBytes:
		s.TraceID = decodeTraceID(payload)
		s.checkIDLength(payload, len(TraceID{}), "trace_id is not 16 bytes long")
	case 2<<3 | wireBytes:
		s.SpanID = decodeSpanID(payload)
		s.checkIDLength(payload, len(SpanID{}), "span_id is not 8 bytes long")
	case 4<<3 | wireBytes:
		s.ParentSpanID = decodeSpanID(payload)
		s.checkIDLength(payload, len(SpanID{}), "parent_span_id is not 8 bytes long")
	case 5<<3 | wireBytes:
		s.Name = payload
	case 6<<3 | wireVarint:
		s.Kind = int32(decodeVarint(payload))
	case 7<<3 | wireFixed64:
		s.StartUnixNanos = binary.LittleEndian.Uint64(payload)
	case 8<<3 | wireFixed64:
		s.EndUnixNanos = binary.LittleEndian.Uint64(payload)
	case 11<<3 | wireBytes:
		s.Events = append(s.Events, payload)
	case 13<<3 | wireBytes:
		s.Links = append(s.Links, payload)
		s.checkLinkIDs(payload)
	case 15<<3 | wireBytes:
		return s.mergeStatus(payload)
	default:
		s.OtherFields = append(s.OtherFields, field...)
		return spanSchema.acceptsTag(tag)
	}
	return true
}

// checkIDLength records defect unless id is empty or expectedLength bytes long.
func (s *Span) checkIDLength(id []byte, expectedLength int, defect string) {
	if len(id) != expectedLength && len(id) != 0 {
		s.Defect = defect
	}
}

func (s *Span) checkLinkIDs(link []byte) {
	for tag, payload := range iterateFields(link) {
		switch tag {
		case 1<<3 | wireBytes:
			s.checkIDLength(payload, len(TraceID{}), "links.trace_id is not 16 bytes long")
		case 2<<3 | wireBytes:
			s.checkIDLength(payload, len(SpanID{}), "links.span_id is not 8 bytes long")
		}
	}
}

// mergeStatus applies a Status message body, and reports whether it is well-formed.
func (s *Span) mergeStatus(status []byte) bool {
	if s.Status == nil {
		s.Status = status
	} else {
		s.Status = append(s.Status, status...) // The first body has no spare capacity, so this copies it.
	}
	for offset := 0; offset < len(status); {
		tag, start, end := readField(status, offset)
		switch {
		case end < 0:
			return false
		case tag == 2<<3|wireBytes:
			s.StatusMessage = status[start:end:end]
		case tag == 3<<3|wireVarint:
			s.StatusCode = int32(decodeVarint(status[start:end]))
		case !statusSchema.acceptsTag(tag):
			return false
		}
		offset = end
	}
	return true
}

// Event is a view of a span event. Its attributes are field 3.
type Event struct {
	TimeUnixNanos uint64
	Name          []byte
}

// DecodeEvent decodes a validated Event message body.
func DecodeEvent(encoded []byte) Event {
	var event Event
	for tag, payload := range iterateFields(encoded) {
		switch tag {
		case 1<<3 | wireFixed64:
			event.TimeUnixNanos = binary.LittleEndian.Uint64(payload)
		case 2<<3 | wireBytes:
			event.Name = payload
		}
	}
	return event
}

// AppendEventWithoutTime appends all fields of a validated Event message body but its time.
func AppendEventWithoutTime(dst, event []byte) []byte {
	for offset := 0; offset < len(event); {
		tag, _, end := readField(event, offset)
		if end < 0 {
			break
		}
		if tag != 1<<3|wireFixed64 {
			dst = append(dst, event[offset:end]...)
		}
		offset = end
	}
	return dst
}

// Link is a view of a span link. Its attributes are field 4.
type Link struct {
	TraceID TraceID
	SpanID  SpanID
}

// DecodeLink decodes a validated Link message body.
func DecodeLink(encoded []byte) Link {
	var link Link
	for tag, payload := range iterateFields(encoded) {
		switch tag {
		case 1<<3 | wireBytes:
			link.TraceID = decodeTraceID(payload)
		case 2<<3 | wireBytes:
			link.SpanID = decodeSpanID(payload)
		}
	}
	return link
}

// decodeTraceID returns the zero ID if payload has another length than an ID.
func decodeTraceID(payload []byte) TraceID {
	if len(payload) != len(TraceID{}) {
		return TraceID{}
	}
	return TraceID(payload)
}

// decodeSpanID returns the zero ID if payload has another length than an ID.
func decodeSpanID(payload []byte) SpanID {
	if len(payload) != len(SpanID{}) {
		return SpanID{}
	}
	return SpanID(payload)
}

// ShiftTimes adds offsetNanos, modulo 2^64, to the start, end and event times of
// a validated Span message body, in place. A zero time is unset and stays zero.
func ShiftTimes(encodedSpan []byte, offsetNanos int64) {
	shiftTime := func(payload []byte) {
		if unixNanos := binary.LittleEndian.Uint64(payload); unixNanos != 0 {
			binary.LittleEndian.PutUint64(payload, unixNanos+uint64(offsetNanos))
		}
	}
	for tag, payload := range iterateFields(encodedSpan) {
		switch tag {
		case 7<<3 | wireFixed64, 8<<3 | wireFixed64:
			shiftTime(payload)
		case 11<<3 | wireBytes:
			for eventTag, eventPayload := range iterateFields(payload) {
				if eventTag == 1<<3|wireFixed64 {
					shiftTime(eventPayload)
				}
			}
		}
	}
}
