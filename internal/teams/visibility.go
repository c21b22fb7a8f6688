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

// MaskResource returns what other teams see of a Resource message body: its first ServiceNameKey attribute.
func MaskResource(resource []byte) []byte {
	for attribute := range otlp.IterateField(resource, resourceAttributesField) {
		if key, anyValue := otlp.SplitAttribute(attribute); string(key) == ServiceNameKey {
			masked := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), key)
			masked = protowire.AppendBytes(protowire.AppendTag(masked, 2, protowire.BytesType), anyValue)
			return protowire.AppendBytes(protowire.AppendTag(nil, resourceAttributesField, protowire.BytesType), masked)
		}
	}
	return nil
}
