package spanset

import (
	"encoding/binary"
	"math"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Protobuf field numbers.
const (
	keyField, valueField                   = 1, 2 // Of KeyValue.
	stringField, integerField, doubleField = 1, 3, 4
	resourceAttributesField                = 1
)

// joinState holds what the spans of one trace give to the fields of other spans.
type joinState struct {
	keys []string // By Plan.joinedFields.
	// values has the AnyValue of each span for each parent or root field that its Node lacks. valueEnds has their ends,
	// by span and then by sources.
	sources   []traceql.Field
	values    []byte
	valueEnds []uint32
	// sourceIndexes has, by Plan.joinedFields, an index in sources or -1.
	sourceIndexes []int

	root                 int32
	firstStart, lastEnd  uint64
	errorCount           int64
	span                 otlp.Span
	attributeList        [][]byte
	attributes, anyValue []byte
}

func newJoinState(plan *Plan) (state joinState) {
	for _, field := range plan.joinedFields {
		sourceIndex := -1
		if source := field.FindSource(); source.Intrinsic == traceql.IntrinsicNone || source.Intrinsic == traceql.IntrinsicName {
			sourceIndex, state.sources = len(state.sources), append(state.sources, field)
		}
		state.keys, state.sourceIndexes = append(state.keys, formatJoinedKey(field)), append(state.sourceIndexes, sourceIndex)
	}
	return state
}

func (state *joinState) beginTrace() {
	state.values, state.valueEnds = state.values[:0], append(state.valueEnds[:0], 0)
	state.root, state.firstStart, state.lastEnd, state.errorCount = noSpan, math.MaxUint64, 0, 0
}

func computeDuration(start, end uint64) int64 { return int64(min(end-min(start, end), math.MaxInt64)) }

func (state *joinState) measureDuration() uint64 {
	return uint64(computeDuration(state.firstStart, state.lastEnd))
}

// recordSources takes the span of the last node.
func (e *Evaluator) recordSources(span Span) error {
	state, index := &e.join, int32(len(e.nodes)-1)
	node, start := &e.nodes[index], len(state.values)
	state.firstStart, state.lastEnd = min(state.firstStart, node.StartUnixNanos), max(state.lastEnd, node.EndUnixNanos)
	state.errorCount += int64(toInteger(node.StatusCode == otlp.StatusCodeError))
	if node.isRoot() && e.isPreferred(index, state.root) {
		state.root = index
	}
	for _, field := range state.sources {
		if field.IsOfParent() || state.root == index {
			state.values = appendSourceValue(state.values, field.FindSource(), span.LoadSpan())
		}
		state.valueEnds = append(state.valueEnds, uint32(len(state.values)))
	}
	return e.chargeBytes(len(state.values) - start + 4*len(state.sources))
}

func appendSourceValue(values []byte, source traceql.Field, span *otlp.Span) []byte {
	if source.Intrinsic == traceql.IntrinsicName {
		return appendBytesField(values, stringField, span.Name)
	}
	return append(values, FindAttribute(span, source)...)
}

// FindAttribute returns the AnyValue of an attribute of the span or its resource, or nil.
func FindAttribute(span *otlp.Span, field traceql.Field) []byte {
	if field.Scope == traceql.ScopeSpan || field.Scope == traceql.ScopeSpanOrResource {
		if value := otlp.FindAttribute(span.Attributes, field.Attribute); len(value) > 0 || field.Scope == traceql.ScopeSpan {
			return value
		}
	} else if field.Scope != traceql.ScopeResource {
		return nil
	}
	for attribute := range otlp.IterateField(span.Envelope.Resource, resourceAttributesField) {
		if key, value := otlp.SplitAttribute(attribute); string(key) == field.Attribute {
			return value
		}
	}
	return nil
}

func appendBytesField[Text string | []byte](buffer []byte, number protowire.Number, text Text) []byte {
	return append(binary.AppendUvarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(len(text))), text...)
}

// encodeNumber returns an AnyValue, which is empty for NaN. It is valid until the next call.
func (state *joinState) encodeNumber(number traceql.Number) []byte {
	switch value := state.anyValue[:0]; {
	case number.IsNaN():
		return nil
	case number.IsFloat:
		state.anyValue = protowire.AppendFixed64(protowire.AppendTag(value, doubleField, protowire.Fixed64Type), math.Float64bits(number.Float))
	default:
		state.anyValue = protowire.AppendVarint(protowire.AppendTag(value, integerField, protowire.VarintType), uint64(number.Int))
	}
	return state.anyValue
}

func (state *joinState) encodeCode(names []string, code int32) []byte {
	if code >= 0 && int(code) < len(names) {
		state.anyValue = appendBytesField(state.anyValue[:0], stringField, names[code])
	} else {
		state.anyValue = appendBytesField(state.anyValue[:0], stringField, strconv.Itoa(int(code)))
	}
	return state.anyValue
}

func (state *joinState) beginAttributes() {
	state.attributes, state.attributeList = state.attributes[:0], state.attributeList[:0]
}

func (state *joinState) addAttribute(key string, anyValue []byte) {
	start := len(state.attributes)
	state.attributes = appendBytesField(appendBytesField(state.attributes, keyField, key), valueField, anyValue)
	state.attributeList = append(state.attributeList, state.attributes[start:])
}

// JoinSpan returns span, which has the given index in the last trace, with the attributes that the results of Rewrite
// read. It is valid until the next call.
func (e *Evaluator) JoinSpan(index int32, span *otlp.Span) *otlp.Span {
	state := &e.join
	if len(state.keys) == 0 {
		return span
	}
	// These precede the span's attributes, and are present even without a value, so no attribute can replace them.
	state.beginAttributes()
	for position, key := range state.keys {
		state.addAttribute(key, e.encodeJoinedField(position, index))
	}
	state.attributeList = append(state.attributeList, span.Attributes...)
	state.span = *span
	state.span.Attributes = state.attributeList
	return &state.span
}

// encodeJoinedField returns the AnyValue of Plan.joinedFields[position] for a span. It is valid until the next call.
func (e *Evaluator) encodeJoinedField(position int, index int32) []byte {
	state, field := &e.join, &e.plan.joinedFields[position]
	switch {
	case field.IsOfParent():
		e.linkParents()
		index = e.namedParents[index]
	case field.IsOfRoot():
		index = state.root
	case field.Scope == traceql.ScopeTree:
		e.numberSpans()
	}
	if index == noSpan {
		return nil
	}
	var integer int64
	switch node := &e.nodes[index]; field.Intrinsic {
	case traceql.IntrinsicParentKind:
		return state.encodeCode(traceql.KindNames, node.Kind)
	case traceql.IntrinsicParentStatus:
		return state.encodeCode(traceql.StatusNames, node.StatusCode)
	case traceql.IntrinsicParentDuration:
		integer = computeDuration(node.StartUnixNanos, node.EndUnixNanos)
	case traceql.IntrinsicTraceDuration:
		integer = int64(state.measureDuration())
	case traceql.IntrinsicTraceSpanCount:
		integer = int64(len(e.nodes))
	case traceql.IntrinsicTraceErrorCount:
		integer = state.errorCount
	case traceql.IntrinsicChildCount:
		integer = int64(e.positions[index].childCount)
	case traceql.IntrinsicNestedSetLeft:
		integer = int64(e.positions[index].left)
	case traceql.IntrinsicNestedSetRight:
		integer = int64(e.positions[index].right)
	case traceql.IntrinsicNestedSetParent:
		integer = int64(e.findParentNumber(index))
	default:
		ends := state.valueEnds[int(index)*len(state.sources)+state.sourceIndexes[position]:]
		return state.values[ends[0]:ends[1]]
	}
	return state.encodeNumber(traceql.Number{Int: integer})
}
