package neighborhood

import (
	"encoding/binary"
	"math"
	"strconv"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The protobuf tags of the fields of a Status, a KeyValue and an AnyValue.
const (
	tagStatusCode              = 3 << 3
	tagKey, tagValue           = 1<<3 | 2, 2<<3 | 2
	tagString, tagBool, tagInt = 1<<3 | 2, 2 << 3, 3 << 3
)

var trueValue = []byte{tagBool, 1}

func appendStringValue(buffer, text []byte) []byte {
	return codec.AppendBytes(append(buffer, tagString), text)
}

// spanAssembler builds one joined span at a time.
type spanAssembler struct {
	plan *Plan
	// By index in plan.reaches and plan.slots.
	parentKeys, rootKeys [][]string
	span                 otlp.Span
	buffer, anyValue     []byte
}

func newSpanAssembler(plan *Plan) spanAssembler {
	listKeys := func(keysBySlot map[int]string) []string {
		keys := make([]string, len(plan.slots))
		for index, key := range keysBySlot {
			keys[index] = key
		}
		return keys
	}
	assembler := spanAssembler{plan: plan, span: otlp.Span{Envelope: &otlp.Envelope{Sequence: 1}}}
	for _, current := range plan.reaches {
		assembler.parentKeys = append(assembler.parentKeys, listKeys(current.parentKeys))
		assembler.rootKeys = append(assembler.rootKeys, listKeys(current.rootKeys))
	}
	return assembler
}

func (a *spanAssembler) assembleSpan(traceID *otlp.TraceID, own tupleReference, byReach []relatives) *otlp.Span {
	span := &a.span
	span.TraceID, span.Kind, span.StatusCode = *traceID, own.kind, own.status
	binary.BigEndian.PutUint64(span.SpanID[:], own.spanID)
	binary.BigEndian.PutUint64(span.ParentSpanID[:], own.parentID)
	span.StartUnixNanos, span.EndUnixNanos = own.startNanos, own.endNanos
	span.Attributes, span.Events, span.Links, a.buffer = span.Attributes[:0], span.Events[:0], span.Links[:0], a.buffer[:0]
	span.Status = binary.AppendUvarint(append(span.Status[:0], tagStatusCode), uint64(own.status))
	a.addOwnValues(own)
	for index, selected := range a.plan.reaches {
		found := &byReach[index]
		if parent := found.findParent(own.tuple); parent.tuple != nil {
			a.addValues(parent, a.parentKeys[index])
			a.addCode(selected.parentKindKey, traceql.KindNames, parent.kind)
			a.addCode(selected.parentStatusKey, traceql.StatusNames, parent.status)
			a.addInteger(selected.parentDurationKey, parent.endNanos-min(parent.startNanos, parent.endNanos))
		}
		if found.root.tuple != nil {
			a.addValues(found.root, a.rootKeys[index])
		}
		a.addInteger(selected.durationKey, found.totals.endNanos-min(found.totals.startNanos, found.totals.endNanos))
		a.addInteger(selected.spanCountKey, found.totals.spanCount)
		a.addInteger(selected.errorCountKey, found.totals.errorCount)
	}
	return span
}

func (a *spanAssembler) addOwnValues(own tupleReference) {
	for _, index := range own.chunk.getValueIndexes(own.tuple) {
		added := &own.chunk.values[index]
		slotIndex := own.chunk.planSlots[added.slotIndex]
		if slotIndex < 0 {
			continue
		}
		switch read := &a.plan.slots[slotIndex]; read.source.Scope {
		case traceql.ScopeEvent:
			a.span.Events = appendMessages(a.span.Events, added.data)
		case traceql.ScopeLink:
			a.span.Links = appendMessages(a.span.Links, added.data)
		default:
			a.addAttribute(read.ownKey, added.data)
		}
	}
}

func appendMessages(messages [][]byte, data []byte) [][]byte {
	for decoder := codec.NewDecoder(data); decoder.HasMore(); {
		messages = append(messages, decoder.ReadBytes())
	}
	return messages
}

func (a *spanAssembler) addValues(source tupleReference, keysBySlot []string) {
	for _, index := range source.chunk.getValueIndexes(source.tuple) {
		added := &source.chunk.values[index]
		if slotIndex := source.chunk.planSlots[added.slotIndex]; slotIndex >= 0 {
			a.addAttribute(keysBySlot[slotIndex], added.data)
		}
	}
}

// addAttribute, addInteger and addCode do nothing for an empty key.
func (a *spanAssembler) addAttribute(key string, anyValue []byte) {
	if key != "" {
		start := len(a.buffer)
		a.buffer = append(append(a.buffer, tagKey, byte(len(key))), key...)
		a.buffer = codec.AppendBytes(append(a.buffer, tagValue), anyValue)
		a.span.Attributes = append(a.span.Attributes, a.buffer[start:])
	}
}

func (a *spanAssembler) addInteger(key string, number uint64) {
	if key != "" {
		a.anyValue = binary.AppendUvarint(append(a.anyValue[:0], tagInt), min(number, math.MaxInt64))
		a.addAttribute(key, a.anyValue)
	}
}

// addCode adds the label text of a kind or status; see traceql.ReplaceFields.
func (a *spanAssembler) addCode(key string, names []string, code int32) {
	if key == "" {
		return
	}
	text := strconv.Itoa(int(code))
	if 0 <= code && int(code) < len(names) {
		text = names[code]
	}
	a.anyValue = appendStringValue(a.anyValue[:0], []byte(text))
	a.addAttribute(key, a.anyValue)
}
