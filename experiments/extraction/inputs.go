package extraction

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	resourceAttributesField = 1
	eventAttributesField    = 3
	linkAttributesField     = 4
)

// InputExtractor stores the fields that any rule references, and evaluates the rules at reduce.
type InputExtractor struct {
	evaluator    *match.Evaluator
	keysByScope  [traceql.ScopeInstrumentation + 1]map[string]bool
	needsSpanIDs bool
	lastSequence uint64
	message      []byte
	span         otlp.Span
}

// NewInputExtractor returns an extractor for program.
func NewInputExtractor(program *match.Program) *InputExtractor {
	extractor := &InputExtractor{evaluator: match.NewEvaluator(program), span: otlp.Span{Envelope: &otlp.Envelope{}}}
	for scope := range extractor.keysByScope {
		extractor.keysByScope[scope] = map[string]bool{}
	}
	for _, rule := range program.Rules() {
		extractor.collectFields(rule.Query.Filter)
		extractor.collectFields(rule.Query.Field)
		for _, field := range rule.Query.GroupBy {
			extractor.collectFields(field)
		}
	}
	return extractor
}

func (extractor *InputExtractor) collectFields(expression traceql.Expression) {
	switch node := expression.(type) {
	case traceql.Unary:
		extractor.collectFields(node.Operand)
	case traceql.Binary:
		extractor.collectFields(node.Left)
		extractor.collectFields(node.Right)
	case traceql.Field:
		if node.Intrinsic == traceql.IntrinsicSpanID || node.Intrinsic == traceql.IntrinsicParentID {
			extractor.needsSpanIDs = true
		}
		extractor.keysByScope[node.Scope][node.Attribute] = true
		if node.Scope == traceql.ScopeSpanOrResource {
			extractor.keysByScope[traceql.ScopeSpan][node.Attribute] = true
			extractor.keysByScope[traceql.ScopeResource][node.Attribute] = true
		}
	}
}

func (extractor *InputExtractor) isReferenced(scope traceql.Scope, attribute []byte) bool {
	key, _ := otlp.SplitAttribute(attribute)
	return extractor.keysByScope[scope][string(key)]
}

// appendProjection appends a validated message without its unreferenced attributes.
func (extractor *InputExtractor) appendProjection(extract, message []byte, scope traceql.Scope, attributesField protowire.Number) []byte {
	extractor.message = extractor.message[:0]
	for len(message) > 0 {
		number, wireType, tagBytes := protowire.ConsumeTag(message)
		field := message[:tagBytes+protowire.ConsumeFieldValue(number, wireType, message[tagBytes:])]
		message = message[len(field):]
		if number == attributesField {
			if attribute, _ := protowire.ConsumeBytes(field[tagBytes:]); !extractor.isReferenced(scope, attribute) {
				continue
			}
		}
		extractor.message = append(extractor.message, field...)
	}
	return codec.AppendBytes(extract, extractor.message)
}

// AppendSpan implements Extractor. The byte 1 precedes each list element, and 0 ends a list.
func (extractor *InputExtractor) AppendSpan(extract []byte, span *otlp.Span) []byte {
	if envelope := span.Envelope; envelope.Sequence == extractor.lastSequence {
		extract = append(extract, 0)
	} else {
		extractor.lastSequence = envelope.Sequence
		extract = extractor.appendProjection(append(extract, 1), envelope.Resource, traceql.ScopeResource, resourceAttributesField)
		extract = codec.AppendBytes(extract, envelope.Scope)
	}
	if extractor.needsSpanIDs {
		extract = append(append(extract, span.SpanID[:]...), span.ParentSpanID[:]...)
	}
	start := uint64(0) // Only event:timeSinceStart depends on the absolute time.
	if len(span.Events) > 0 {
		start = span.StartUnixNanos
	}
	extract = binary.AppendUvarint(binary.AppendUvarint(extract, start), span.EndUnixNanos-min(span.StartUnixNanos, span.EndUnixNanos))
	extract = codec.AppendVarints(extract, int64(span.Kind), int64(span.StatusCode))
	extract = codec.AppendBytes(codec.AppendBytes(extract, span.Name), span.StatusMessage)
	for _, attribute := range span.Attributes {
		if extractor.isReferenced(traceql.ScopeSpan, attribute) {
			extract = codec.AppendBytes(append(extract, 1), attribute)
		}
	}
	extract = append(extract, 0)
	for _, event := range span.Events {
		extract = extractor.appendProjection(append(extract, 1), event, traceql.ScopeEvent, eventAttributesField)
	}
	extract = append(extract, 0)
	for _, link := range span.Links {
		extract = extractor.appendProjection(append(extract, 1), link, traceql.ScopeLink, linkAttributesField)
	}
	return append(extract, 0)
}

// ReadMatches implements Extractor.
func (extractor *InputExtractor) ReadMatches(extract *codec.Decoder, traceID otlp.TraceID) []match.Match {
	span := &extractor.span
	if extract.ReadUint8() != 0 {
		span.Envelope.Resource, span.Envelope.Scope = extract.ReadBytes(), extract.ReadBytes()
		span.Envelope.Sequence++
	}
	if extractor.needsSpanIDs {
		copy(span.SpanID[:], extract.ReadFixed(8))
		copy(span.ParentSpanID[:], extract.ReadFixed(8))
	}
	span.TraceID, span.StartUnixNanos = traceID, extract.ReadUvarint()
	span.EndUnixNanos = span.StartUnixNanos + extract.ReadUvarint()
	span.Kind, span.StatusCode = int32(extract.ReadVarint()), int32(extract.ReadVarint())
	span.Name, span.StatusMessage = extract.ReadBytes(), extract.ReadBytes()
	span.Attributes, span.Events, span.Links = readList(span.Attributes[:0], extract), readList(span.Events[:0], extract), readList(span.Links[:0], extract)
	return extractor.evaluator.Evaluate(span)
}

func readList(list [][]byte, extract *codec.Decoder) [][]byte {
	for extract.ReadUint8() != 0 {
		list = append(list, extract.ReadBytes())
	}
	return list
}
