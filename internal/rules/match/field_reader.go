package match

import (
	"bytes"
	"encoding/hex"
	"math"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// fieldDefinition is a distinct field that rules reference.
type fieldDefinition struct {
	scope                    traceql.Scope
	intrinsic                traceql.Intrinsic
	spanField, resourceField int32 // The two alternatives of traceql.ScopeSpanOrResource.
	key                      string
	keyHash                  uint8
	// These are the results of findKeySource.
	keySource   keySource
	fixedColumn spanbatch.ColumnID
}

func (d *fieldDefinition) isDuration() bool { return d.intrinsic == traceql.IntrinsicDuration }

func (d *fieldDefinition) isSpanAttribute() bool {
	return d.scope == traceql.ScopeSpan && d.intrinsic == traceql.IntrinsicNone
}

// A cached item is valid while its generation is at least fieldReader.generation, which counts spans.
const (
	// resourceGeneration marks an item that stays valid until the resource changes.
	resourceGeneration = math.MaxUint64
	// clearIntervalSpans is the number of spans after which expired states release the requests that they reference.
	clearIntervalSpans = 4096
)

// fieldState caches a field of the current span.
type fieldState struct {
	valueGeneration uint64
	value           value
	labelGeneration uint64
	label           []byte
}

// fieldArena holds the data that lives as long as one span, or as one resource.
type fieldArena struct {
	text     []byte
	elements []value
}

// maxRetainedLength is the largest buffer capacity that is reused, so that one huge span does not enlarge an Evaluator permanently.
const maxRetainedLength = 16 << 10

func truncateBuffer[T any](buffer *[]T) {
	if *buffer = (*buffer)[:0]; cap(*buffer) > maxRetainedLength {
		*buffer = nil
	}
}

// fieldReader decodes each field on first use, at most once per span or, for a
// resource attribute, once per run of spans with equal resources.
type fieldReader struct {
	program                            *Program
	span                               *otlp.Span
	generation                         uint64 // Positive.
	loadedResourceFields               []int32
	states                             []fieldState // By field.
	hasSpanAttributes                  bool         // spanAttributes is built, on first use, for the current span.
	spanAttributes, resourceAttributes attributeTable
	resource                           []byte // A copy, because resource fields outlive the request.
	encodedResourceAttributes          [][]byte
	spanArena, resourceArena           fieldArena
	// envelopeLabels holds the shortened labels of labeledEnvelope, or of the envelopes of the current rows.
	envelopeLabels  map[envelopeLabelKey][]byte
	labeledEnvelope otlp.Envelope // A copy of its resource and scope.

	// rows is nil unless the reader reads rows instead of spans; see row_reader.go.
	rows               *rowSet
	position           Position
	messagesGeneration uint64 // Of the events and links in span.
}

func (a *fieldArena) reset() {
	truncateBuffer(&a.text)
	truncateBuffer(&a.elements)
}

func (r *fieldReader) setSpan(span *otlp.Span) {
	r.span, r.hasSpanAttributes = span, false
	r.spanArena.reset()
	if r.generation++; r.generation%clearIntervalSpans != 0 {
		return
	}
	for field := range r.states {
		if r.states[field].valueGeneration != resourceGeneration {
			r.states[field] = fieldState{}
		}
	}
}

// setResource reports whether resource differs from the previous one.
func (r *fieldReader) setResource(resource []byte) bool {
	if bytes.Equal(resource, r.resource) {
		return false
	}
	for _, field := range r.loadedResourceFields {
		r.states[field] = fieldState{}
	}
	r.loadedResourceFields = r.loadedResourceFields[:0]
	r.resourceArena.reset()
	truncateBuffer(&r.resource)
	r.resource = append(r.resource, resource...)
	truncateBuffer(&r.encodedResourceAttributes)
	for attribute := range otlp.IterateField(r.resource, resourceAttributesField) {
		r.encodedResourceAttributes = append(r.encodedResourceAttributes, attribute)
	}
	r.resourceAttributes.setAttributes(r.encodedResourceAttributes)
	return true
}

// getSpanAttributes makes the one pass over the span's attributes that serves all rules.
func (r *fieldReader) getSpanAttributes() *attributeTable {
	if !r.hasSpanAttributes {
		r.hasSpanAttributes = true
		r.spanAttributes.setAttributes(r.span.Attributes)
	}
	return &r.spanAttributes
}

// maxLinearSearchKeyCount is the number of span attribute keys up to which a program, such as a few
// keep rules, searches the attributes for each key instead of hashing them all.
const maxLinearSearchKeyCount = 4

func (r *fieldReader) usesAttributeTable() bool {
	return r.rows == nil && len(r.program.spanKeys.entries) > maxLinearSearchKeyCount
}

// findSpanAttribute returns the AnyValue of a span attribute, or nil.
func (r *fieldReader) findSpanAttribute(definition *fieldDefinition) []byte {
	if r.usesAttributeTable() {
		return r.getSpanAttributes().findValue(definition)
	}
	return otlp.FindAttribute(r.span.Attributes, definition.key)
}

func (r *fieldReader) getState(field int32) *fieldState {
	state := &r.states[field]
	if state.valueGeneration < r.generation {
		r.loadField(field)
	}
	return state
}

// getLabel returns the label text of field.
func (r *fieldReader) getLabel(field int32) []byte {
	state := &r.states[field]
	if state.labelGeneration < r.generation {
		r.loadLabel(field)
	}
	return state.label
}

// getLegacyLabel is getLabel under the legacy semantics. The text of a collection differs, and is not cached.
func (r *fieldReader) getLegacyLabel(field int32) []byte {
	label := r.getLabel(field)
	if r.getState(field).value.getFirst().isCollection() {
		return r.formatFieldLabel(&r.spanArena, field, true)
	}
	return label
}

func (r *fieldReader) loadLabel(field int32) {
	state, arena := r.getState(field), &r.spanArena
	if state.valueGeneration == resourceGeneration {
		arena = &r.resourceArena
	}
	state.label, state.labelGeneration = r.formatFieldLabel(arena, field, false), state.valueGeneration
}

func (r *fieldReader) loadField(field int32) {
	definition, arena, state := &r.program.fields[field], &r.spanArena, &r.states[field]
	state.valueGeneration = r.generation
	result := &state.value
	result.setMissing()
	if r.rows != nil && r.loadRowField(result, field) {
		return
	}
	switch definition.scope {
	case traceql.ScopeSpan:
		if definition.intrinsic != traceql.IntrinsicNone {
			r.loadSpanIntrinsic(result, definition.intrinsic)
			return
		}
		arena.decodeValue(result, r.findSpanAttribute(definition))
	case traceql.ScopeResource:
		state.valueGeneration, r.loadedResourceFields = resourceGeneration, append(r.loadedResourceFields, field)
		r.resourceArena.decodeValue(result, r.resourceAttributes.findValue(definition))
	case traceql.ScopeSpanOrResource:
		if *result = r.getState(definition.spanField).value; result.valueType == typeMissing {
			*result = r.getState(definition.resourceField).value
		}
	case traceql.ScopeInstrumentation:
		r.loadMessageField(result, definition, r.span.Envelope.Scope)
		arena.decodeElements(result)
	case traceql.ScopeEvent, traceql.ScopeLink:
		r.loadRepeatedField(result, definition, r.getMessages(definition.scope), arena)
	}
}

func (r *fieldReader) loadSpanIntrinsic(result *value, intrinsic traceql.Intrinsic) {
	switch span := r.span; intrinsic {
	case traceql.IntrinsicName:
		result.setString(span.Name)
	case traceql.IntrinsicStatus:
		result.setCode(typeStatus, int64(span.StatusCode))
	case traceql.IntrinsicStatusMessage:
		result.setString(span.StatusMessage)
	case traceql.IntrinsicKind:
		result.setCode(typeKind, int64(span.Kind))
	case traceql.IntrinsicDuration:
		result.setNumber(computeDuration(span.StartUnixNanos, span.EndUnixNanos))
	case traceql.IntrinsicSpanID:
		result.setString(r.spanArena.formatID(span.SpanID[:]))
	case traceql.IntrinsicTraceID:
		result.setString(r.spanArena.formatID(span.TraceID[:]))
	default: // traceql.IntrinsicParentID
		if span.ParentSpanID != (otlp.SpanID{}) {
			result.setString(r.spanArena.formatID(span.ParentSpanID[:]))
		}
	}
}

// computeDuration returns end - start in nanoseconds, clamped to [0, math.MaxInt64].
func computeDuration(start, end uint64) traceql.Number {
	return traceql.Number{Int: int64(min(end-min(start, end), math.MaxInt64))}
}

// loadMessageField reads a field of one event, link or instrumentation scope into the missing value result.
func (r *fieldReader) loadMessageField(result *value, definition *fieldDefinition, message []byte) {
	switch definition.intrinsic {
	case traceql.IntrinsicEventName:
		result.setString(otlp.DecodeEvent(message).Name)
	case traceql.IntrinsicEventTimeSinceStart:
		result.setNumber(computeDuration(r.span.StartUnixNanos, otlp.DecodeEvent(message).TimeUnixNanos))
	case traceql.IntrinsicLinkTraceID:
		link := otlp.DecodeLink(message)
		result.setString(r.spanArena.formatID(link.TraceID[:]))
	case traceql.IntrinsicLinkSpanID:
		link := otlp.DecodeLink(message)
		result.setString(r.spanArena.formatID(link.SpanID[:]))
	case traceql.IntrinsicInstrumentationName:
		result.setString(otlp.DecodeScope(message).Name)
	case traceql.IntrinsicInstrumentationVersion:
		result.setString(otlp.DecodeScope(message).Version)
	default:
		result.setEncoded(findMessageAttribute(message, attributesFieldByScope[definition.scope], definition.key))
	}
}

// findMessageAttribute returns the AnyValue of the first attribute with key in a repeated field of message, or nil.
func findMessageAttribute(message []byte, fieldNumber int, key string) []byte {
	for attribute := range otlp.IterateField(message, fieldNumber) {
		if actualKey, anyValue := otlp.SplitAttribute(attribute); string(actualKey) == key {
			return anyValue
		}
	}
	return nil
}

// hasMessageField reports whether one event or link has field.
func (r *fieldReader) hasMessageField(field int32, message []byte) bool {
	var result value
	r.loadMessageField(&result, &r.program.fields[field], message)
	return result.valueType != typeMissing
}

// loadRepeatedField concatenates the values of a field over all events or links, flattening arrays.
func (r *fieldReader) loadRepeatedField(
	result *value, definition *fieldDefinition, messages [][]byte, arena *fieldArena,
) {
	start := len(arena.elements)
	for _, message := range messages {
		var element value
		r.loadMessageField(&element, definition, message)
		if element.valueType == typeMissing {
			continue
		}
		isFirst := len(arena.elements) == start
		if isFirst {
			arena.elements = append(arena.elements, value{})
		}
		if element.valueType == typeArray {
			arena.decodeElements(&element)
		} else {
			arena.elements = append(arena.elements, element)
		}
		if isFirst {
			arena.elements[start] = element
		}
	}
	if len(arena.elements) > start {
		result.valueType, result.elements = typeRepeated, arena.elements[start:]
	}
}

// decodeValue reads an AnyValue into the missing value result.
func (a *fieldArena) decodeValue(result *value, anyValue []byte) {
	if len(anyValue) == 0 {
		return
	}
	if result.setEncoded(anyValue); result.valueType == typeArray {
		a.decodeElements(result)
	}
}

// decodeElements appends the elements of an array to a.elements. It ignores other types.
func (a *fieldArena) decodeElements(array *value) {
	if array.valueType != typeArray {
		return
	}
	start := len(a.elements)
	for anyValue := range otlp.IterateField(array.data, collectionValuesField) {
		a.elements = append(a.elements, value{})
		a.elements[len(a.elements)-1].setEncoded(anyValue)
	}
	array.elements = a.elements[start:]
}

func (a *fieldArena) formatID(id []byte) []byte {
	start := len(a.text)
	a.text = hex.AppendEncode(a.text, id)
	return a.text[start:]
}
