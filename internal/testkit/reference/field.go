package reference

import (
	"encoding/hex"
	"math"
	"regexp"
	"strconv"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

type fieldReader func(*Span) value

// Indexed by the OTLP enumeration value.
var (
	statusNames = []string{"unset", "ok", "error"}
	kindNames   = []string{"unspecified", "internal", "server", "client", "producer", "consumer"}
)

var intrinsicReaders = map[string]fieldReader{
	"span:name":          func(span *Span) value { return makeString(span.Name()) },
	"span:statusMessage": func(span *Span) value { return makeString(span.Status().Message()) },
	"span:status":        func(span *Span) value { return makeEnumeration(typeStatus, statusNames, int(span.Status().Code())) },
	"span:kind":          func(span *Span) value { return makeEnumeration(typeKind, kindNames, int(span.Kind())) },
	"span:duration":      func(span *Span) value { return makeDuration(span.StartTimestamp(), span.EndTimestamp()) },
	"span:id":            func(span *Span) value { return formatSpanID(span.SpanID()) },
	"trace:id":           func(span *Span) value { return formatTraceID(span.TraceID()) },
	"span:parentID": func(span *Span) value {
		if span.ParentSpanID().IsEmpty() {
			return value{}
		}
		return formatSpanID(span.ParentSpanID())
	},
	"instrumentation:name":    func(span *Span) value { return makeString(span.ScopeSpans.Scope().Name()) },
	"instrumentation:version": func(span *Span) value { return makeString(span.ScopeSpans.Scope().Version()) },
	"link:traceID":            makeLinkReader(func(link ptrace.SpanLink) value { return formatTraceID(link.TraceID()) }),
	"link:spanID":             makeLinkReader(func(link ptrace.SpanLink) value { return formatSpanID(link.SpanID()) }),
	"event:name":              makeEventReader(func(_ *Span, event ptrace.SpanEvent) value { return makeString(event.Name()) }),
	"event:timeSinceStart": makeEventReader(func(span *Span, event ptrace.SpanEvent) value {
		return makeDuration(span.StartTimestamp(), event.Timestamp())
	}),
}

var (
	quotedPartPattern  = regexp.MustCompile(quotedSyntax)
	quotedPartReplacer = strings.NewReplacer(`\"`, `"`, `\\`, `\`, `"`, "")
)

func unquoteName(name string) string {
	return quotedPartPattern.ReplaceAllStringFunc(name, quotedPartReplacer.Replace)
}

// findFieldReader returns nil if text does not name a field.
func findFieldReader(text string) fieldReader {
	if joinedFieldPattern.MatchString(text) {
		return findJoinedReader(text)
	}
	scope, name, isAttribute := strings.Cut(text, ".")
	if !isAttribute {
		if !strings.Contains(text, ":") {
			text = "span:" + text
		}
		return intrinsicReaders[text]
	}
	name = unquoteName(name)
	switch scope {
	case "":
		return func(span *Span) value {
			if attribute := readAttribute(span.Attributes(), name); attribute.valueType != typeMissing {
				return attribute
			}
			return readAttribute(span.ResourceSpans.Resource().Attributes(), name)
		}
	case "span":
		return func(span *Span) value { return readAttribute(span.Attributes(), name) }
	case "resource":
		return func(span *Span) value { return readAttribute(span.ResourceSpans.Resource().Attributes(), name) }
	case "instrumentation":
		return func(span *Span) value { return readAttribute(span.ScopeSpans.Scope().Attributes(), name) }
	case "event":
		return makeEventReader(func(_ *Span, event ptrace.SpanEvent) value { return readAttribute(event.Attributes(), name) })
	case "link":
		return makeLinkReader(func(link ptrace.SpanLink) value { return readAttribute(link.Attributes(), name) })
	default:
		return nil
	}
}

// readAttribute relies on pcommon.Map.Get returning the first of duplicate keys.
func readAttribute(attributes pcommon.Map, name string) value {
	if attribute, isPresent := attributes.Get(name); isPresent {
		return convertAttribute(attribute)
	}
	return value{}
}

func makeEventReader(read func(*Span, ptrace.SpanEvent) value) fieldReader {
	return func(span *Span) value {
		return collectValues(span.Events().Len(), func(index int) value { return read(span, span.Events().At(index)) })
	}
}

func makeLinkReader(read func(ptrace.SpanLink) value) fieldReader {
	return func(span *Span) value {
		return collectValues(span.Links().Len(), func(index int) value { return read(span.Links().At(index)) })
	}
}

func collectValues(count int, read func(index int) value) value {
	var repeated value
	for index := range count {
		if element := read(index); element.valueType != typeMissing {
			repeated.valueType, repeated.elements = typeRepeated, append(repeated.elements, element)
		}
	}
	return repeated
}

func makeEnumeration(enumerationType valueType, names []string, code int) value {
	if code < 0 || code >= len(names) {
		return value{valueType: enumerationType, text: strconv.Itoa(code)}
	}
	return value{valueType: enumerationType, text: names[code]}
}

func makeDuration(start, end pcommon.Timestamp) value {
	return makeNumber(makeInteger(int64(min(max(start, end)-start, math.MaxInt64))))
}

func formatSpanID(id pcommon.SpanID) value   { return makeString(hex.EncodeToString(id[:])) }
func formatTraceID(id pcommon.TraceID) value { return makeString(hex.EncodeToString(id[:])) }
