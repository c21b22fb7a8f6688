package teams

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// ServiceNameKey is the only attribute that other teams see.
const ServiceNameKey = "service.name"

// IsVisibleField reports whether a team may read field of another team's span: its IDs, service, name, kind, times and
// status code, and what follows from those. A field of the parent or the root is visible if it is on that span.
// `.service.name` is not, because the span's attribute of that name precedes the resource's.
func IsVisibleField(field traceql.Field) bool {
	switch field.Intrinsic {
	case traceql.IntrinsicNone:
		return field.FindSource().Scope == traceql.ScopeResource && field.Attribute == ServiceNameKey
	case traceql.IntrinsicName, traceql.IntrinsicStatus, traceql.IntrinsicKind, traceql.IntrinsicDuration,
		traceql.IntrinsicSpanID, traceql.IntrinsicParentID, traceql.IntrinsicTraceID,
		traceql.IntrinsicParentName, traceql.IntrinsicParentKind, traceql.IntrinsicParentStatus, traceql.IntrinsicParentDuration,
		traceql.IntrinsicRootName, traceql.IntrinsicRootService,
		traceql.IntrinsicTraceDuration, traceql.IntrinsicTraceSpanCount, traceql.IntrinsicTraceErrorCount,
		traceql.IntrinsicChildCount, traceql.IntrinsicNestedSetLeft, traceql.IntrinsicNestedSetRight, traceql.IntrinsicNestedSetParent:
		return true
	default:
		return false
	}
}

// MaskResource returns what the reader sees of a Resource message body that it does not own: its first ServiceNameKey
// attribute. After WithRuleMasking, the attributes that the selectors read remain if the reader would own that.
func (reader *Reader) MaskResource(resource []byte) []byte {
	masked := appendAttribute(nil, resource, ServiceNameKey)
	if reader.isForRules && reader.Owns(masked) {
		for _, ownership := range reader.ownerships {
			for _, key := range ownership.resolver().ListKeys() {
				masked = appendAttribute(masked, resource, key)
			}
		}
	}
	return masked
}

// appendAttribute appends the first attribute with key of the Resource message body source, if any, to target.
func appendAttribute(target, source []byte, key string) []byte {
	for attribute := range otlp.IterateField(source, resourceAttributesField) {
		if actualKey, anyValue := otlp.SplitAttribute(attribute); string(actualKey) == key {
			encoded := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), actualKey)
			encoded = protowire.AppendBytes(protowire.AppendTag(encoded, 2, protowire.BytesType), anyValue)
			return protowire.AppendBytes(protowire.AppendTag(target, resourceAttributesField, protowire.BytesType), encoded)
		}
	}
	return target
}
