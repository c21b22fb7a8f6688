package traceblock

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/teams"
)

// This file is the only place that masks the spans of other teams for a teams.Reader. Scans and lookups both pass
// through it, so no evaluator, and no cache above the stored pages, gets a hidden field.

// spanMasker masks spans for one reader. It is not safe for concurrent use.
type spanMasker struct {
	reader *teams.Reader
	// envelopes interns the masked envelopes, so that their identity does not show which hidden resources are equal.
	envelopes map[string]*otlp.Envelope
	// lastResult is that of findEnvelope for lastEnvelope.
	lastEnvelope, lastResult *otlp.Envelope
	// byResource caches findMaskedEnvelope by the index in resourceDictionary.
	byResource []cachedResult[*otlp.Envelope]
	masked     otlp.Span
	decoded    otlp.Span
}

// newSpanMasker returns nil for a nil reader.
func newSpanMasker(reader *teams.Reader) *spanMasker {
	if reader == nil {
		return nil
	}
	return &spanMasker{reader: reader, envelopes: map[string]*otlp.Envelope{}}
}

// findMaskedEnvelope returns the envelope that replaces those of a resource, or nil if the reader owns it.
func (masker *spanMasker) findMaskedEnvelope(resource []byte) *otlp.Envelope {
	if masker.reader.Owns(resource) {
		return nil
	}
	resource = masker.reader.MaskResource(resource)
	if masker.envelopes[string(resource)] == nil {
		masker.envelopes[string(resource)] = &otlp.Envelope{Resource: append([]byte(nil), resource...)}
	}
	return masker.envelopes[string(resource)]
}

// findEnvelope is findMaskedEnvelope for an immutable envelope.
func (masker *spanMasker) findEnvelope(envelope *otlp.Envelope) *otlp.Envelope {
	if envelope != masker.lastEnvelope {
		masker.lastEnvelope, masker.lastResult = envelope, masker.findMaskedEnvelope(envelope.Resource)
	}
	return masker.lastResult
}

// maskSpan returns a span with only the visible fields of span. It is valid until the next call.
func (masker *spanMasker) maskSpan(span *otlp.Span, envelope *otlp.Envelope) *otlp.Span {
	masker.masked = otlp.Span{
		Envelope: envelope, TraceID: span.TraceID, SpanID: span.SpanID, ParentSpanID: span.ParentSpanID, Name: span.Name,
		Kind: span.Kind, StatusCode: span.StatusCode, StartUnixNanos: span.StartUnixNanos, EndUnixNanos: span.EndUnixNanos,
	}
	return &masker.masked
}

// maskStoredSpan masks stored, unless the reader owns it. It does not modify the bytes of stored.Encoded.
func (masker *spanMasker) maskStoredSpan(stored *StoredSpan) error {
	envelope := masker.findEnvelope(stored.Envelope)
	if envelope == nil {
		return nil
	}
	err := masker.decoded.Decode(stored.Encoded)
	stored.Envelope, stored.Encoded, stored.IsMasked = envelope, encodeMaskedSpan(masker.maskSpan(&masker.decoded, envelope)), true
	return wrapCorruption(err)
}

// encodeMaskedSpan returns the Span message body of a result of maskSpan.
func encodeMaskedSpan(span *otlp.Span) []byte {
	const traceIDField, spanIDField, parentIDField, nameField, kindField, startField, endField, statusField = 1, 2, 4, 5, 6, 7, 8, 15
	const statusCodeField, typicalFixedBytes = 3, 72
	encoded := make([]byte, 0, typicalFixedBytes+len(span.Name))
	appendBytes := func(number protowire.Number, value []byte) {
		encoded = protowire.AppendBytes(protowire.AppendTag(encoded, number, protowire.BytesType), value)
	}
	appendBytes(traceIDField, span.TraceID[:])
	appendBytes(spanIDField, span.SpanID[:])
	if span.ParentSpanID != (otlp.SpanID{}) {
		appendBytes(parentIDField, span.ParentSpanID[:])
	}
	appendBytes(nameField, span.Name)
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, kindField, protowire.VarintType), uint64(span.Kind))
	encoded = protowire.AppendFixed64(protowire.AppendTag(encoded, startField, protowire.Fixed64Type), span.StartUnixNanos)
	encoded = protowire.AppendFixed64(protowire.AppendTag(encoded, endField, protowire.Fixed64Type), span.EndUnixNanos)
	appendBytes(statusField, protowire.AppendVarint(protowire.AppendTag(nil, statusCodeField, protowire.VarintType), uint64(span.StatusCode)))
	return encoded
}

// MaskSpans masks and sorts spans that are not in a block yet, in place. It does nothing if reader is nil.
func MaskSpans(reader *teams.Reader, spans []StoredSpan) error {
	if reader == nil {
		return nil
	}
	masker := newSpanMasker(reader)
	for index := range spans {
		if err := masker.maskStoredSpan(&spans[index]); err != nil {
			return err
		}
	}
	SortMaskedSpans(spans)
	return nil
}

// HasOwnSpan reports whether one of spans is not masked.
func HasOwnSpan(spans []StoredSpan) bool {
	for index := range spans {
		if !spans[index].IsMasked {
			return true
		}
	}
	return false
}

// SetReader makes each scan with projection mask the spans that reader does not own. reader may be nil.
func (projection *Projection) SetReader(reader *teams.Reader) {
	if projection.reader = reader; reader != nil {
		projection.AddField(Field{Part: PartResource})
	}
}

// IsMasked reports whether the span is hidden from the projection's reader. It does not load the span.
func (cursor *Cursor) IsMasked() bool {
	return cursor.masker != nil && cursor.findMaskedEnvelope() != nil
}

// findMaskedEnvelope requires cursor.masker. It returns nil for a span of the reader.
func (cursor *Cursor) findMaskedEnvelope() *otlp.Envelope {
	masker := cursor.masker
	if cursor.reader == nil {
		return masker.findEnvelope(cursor.span.Envelope)
	}
	index := cursor.row.headers[resourceDictionary]
	result := findCachedResult(&masker.byResource, index)
	if result == nil {
		result = new(cachedResult[*otlp.Envelope])
	}
	if !result.isKnown {
		resource, _ := spanbatch.SplitHeader(cursor.reader.dictionaries.readValue(resourceDictionary, index))
		result.isKnown, result.value = true, masker.findMaskedEnvelope(resource)
	}
	return result.value
}

// findMaskedResult is findResult for a masked span. Those never share a result with the reader's spans.
func (mapping *Mapping[Result]) findMaskedResult(cursor *Cursor) *cachedResult[Result] {
	var index uint32
	switch mapping.Field.Part {
	case PartResource, PartAttributeOrResource:
		index = cursor.row.headers[resourceDictionary]
	case PartStatus:
		_, statusCode := cursor.GetKindAndStatusCode()
		index = uint32(statusCode)
	case PartEventTimes, PartSpanIDs, PartTraceIDAndTimes:
		return nil
	default:
	}
	return findCachedResult(&mapping.maskedResults, index)
}
