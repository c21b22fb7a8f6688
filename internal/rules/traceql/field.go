package traceql

import (
	"strings"
	"unicode"
)

// Scope identifies the OTLP message that holds a field.
type Scope uint8

// The scopes.
const (
	ScopeSpanOrResource Scope = iota // ".name": the span first, then the resource.
	ScopeSpan
	ScopeResource
	ScopeEvent
	ScopeLink
	ScopeInstrumentation
	// The following scopes are those of other spans of the trace.
	ScopeParentSpan
	ScopeParentResource
	ScopeRootSpan
	ScopeRootResource
	ScopeTrace // All its spans. It has no attributes.
	ScopeTree  // The span's position among them. It has no attributes, and only a Search reads it.
)

var scopePrefixes = []string{
	".", "span.", "resource.", "event.", "link.", "instrumentation.",
	"parent.span.", "parent.resource.", "root.span.", "root.resource.",
}

// Intrinsic identifies a field that is not an attribute.
type Intrinsic uint8

// The intrinsics.
const (
	IntrinsicNone Intrinsic = iota
	IntrinsicName
	IntrinsicStatus
	IntrinsicStatusMessage
	IntrinsicKind
	IntrinsicDuration
	IntrinsicSpanID
	IntrinsicParentID
	IntrinsicTraceID
	IntrinsicEventName
	IntrinsicEventTimeSinceStart
	IntrinsicLinkTraceID
	IntrinsicLinkSpanID
	IntrinsicInstrumentationName
	IntrinsicInstrumentationVersion
	IntrinsicParentName
	IntrinsicParentKind
	IntrinsicParentStatus
	IntrinsicParentDuration
	IntrinsicRootName
	IntrinsicRootService
	IntrinsicTraceDuration
	IntrinsicTraceSpanCount
	IntrinsicTraceErrorCount
	IntrinsicChildCount
	IntrinsicNestedSetLeft
	IntrinsicNestedSetRight
	IntrinsicNestedSetParent
)

var intrinsics = [...]struct {
	name, alias string
	scope       Scope
	valueType   Type
}{
	IntrinsicName:                   {"name", "span:name", ScopeSpan, TypeString},
	IntrinsicStatus:                 {"status", "span:status", ScopeSpan, TypeStatus},
	IntrinsicStatusMessage:          {"statusMessage", "span:statusMessage", ScopeSpan, TypeString},
	IntrinsicKind:                   {"kind", "span:kind", ScopeSpan, TypeKind},
	IntrinsicDuration:               {"duration", "span:duration", ScopeSpan, TypeNumber},
	IntrinsicSpanID:                 {"span:id", "", ScopeSpan, TypeString},
	IntrinsicParentID:               {"span:parentID", "", ScopeSpan, TypeString},
	IntrinsicTraceID:                {"trace:id", "", ScopeSpan, TypeString},
	IntrinsicEventName:              {"event:name", "", ScopeEvent, TypeString},
	IntrinsicEventTimeSinceStart:    {"event:timeSinceStart", "", ScopeEvent, TypeNumber},
	IntrinsicLinkTraceID:            {"link:traceID", "", ScopeLink, TypeString},
	IntrinsicLinkSpanID:             {"link:spanID", "", ScopeLink, TypeString},
	IntrinsicInstrumentationName:    {"instrumentation:name", "", ScopeInstrumentation, TypeString},
	IntrinsicInstrumentationVersion: {"instrumentation:version", "", ScopeInstrumentation, TypeString},
	IntrinsicParentName:             {"parent:name", "", ScopeParentSpan, TypeString},
	IntrinsicParentKind:             {"parent:kind", "", ScopeParentSpan, TypeKind},
	IntrinsicParentStatus:           {"parent:status", "", ScopeParentSpan, TypeStatus},
	IntrinsicParentDuration:         {"parent:duration", "", ScopeParentSpan, TypeNumber},
	IntrinsicRootName:               {"trace:rootName", "rootName", ScopeRootSpan, TypeString},
	IntrinsicRootService:            {"trace:rootService", "rootServiceName", ScopeRootResource, TypeDynamic},
	IntrinsicTraceDuration:          {"trace:duration", "traceDuration", ScopeTrace, TypeNumber},
	IntrinsicTraceSpanCount:         {"trace:spanCount", "", ScopeTrace, TypeNumber},
	IntrinsicTraceErrorCount:        {"trace:errorCount", "", ScopeTrace, TypeNumber},
	IntrinsicChildCount:             {"span:childCount", "childCount", ScopeTree, TypeNumber},
	IntrinsicNestedSetLeft:          {"nestedSetLeft", "", ScopeTree, TypeNumber},
	IntrinsicNestedSetRight:         {"nestedSetRight", "", ScopeTree, TypeNumber},
	IntrinsicNestedSetParent:        {"nestedSetParent", "", ScopeTree, TypeNumber},
}

// Field references an attribute or an intrinsic.
type Field struct {
	Text      string // As written.
	Scope     Scope
	Intrinsic Intrinsic // IntrinsicNone for an attribute.
	Attribute string    // The attribute's key, unquoted.
	// isDuration is set only by ConvertToAttribute.
	isDuration bool
}

// Type returns the field's static type.
func (f Field) Type() Type { return intrinsics[f.Intrinsic].valueType }

// String implements Expression.
func (f Field) String() string {
	if f.Intrinsic != IntrinsicNone {
		return intrinsics[f.Intrinsic].name
	}
	if f.Attribute == "" || strings.ContainsFunc(f.Attribute, isAttributeDelimiter) || strings.Contains(f.Attribute, `"`) ||
		(f.Scope == ScopeSpanOrResource && isDigit(f.Attribute[0])) {
		return scopePrefixes[f.Scope] + `"` + attributeEscaper.Replace(f.Attribute) + `"`
	}
	return scopePrefixes[f.Scope] + f.Attribute
}

var attributeEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

// isAttributeDelimiter reports whether character ends an unquoted attribute name.
func isAttributeDelimiter(character rune) bool {
	return unicode.IsSpace(character) || strings.ContainsRune("{}()=~!<>&|^,", character)
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }
