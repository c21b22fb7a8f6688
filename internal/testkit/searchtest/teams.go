package searchtest

import (
	"fmt"
	"math/rand/v2"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/testkit/reference"
)

const (
	// TeamsFile gives the service shop of GenerateTraces to the team shop, after PlantMarkers. The selector of shop also
	// matches a masked resource.
	TeamsFile = `teams:
- {name: backend, selector: '{ resource.service.namespace = "backend" }'}
- {name: shop, selector: '{ resource.service.name != nil }'}`
	// Marker is in every key and value that PlantMarkers adds to the spans of the team backend.
	Marker = "marker"
)

// IsShopSpan reports whether the team shop owns span.
func IsShopSpan(span reference.Span) bool {
	name, _ := span.ResourceSpans.Resource().Attributes().Get("service.name")
	return name.Str() == "shop"
}

// PlantMarkers takes a result of GenerateTraces. It replaces all that the team shop cannot see with random values, so
// the results for two generators differ only in those.
func PlantMarkers(random *rand.Rand, parts []ptrace.Traces) {
	drawMarker := func() string { return fmt.Sprint(Marker, "-", random.IntN(4)) }
	addMarkers := func(attributes pcommon.Map) {
		for range random.IntN(3) {
			attributes.PutStr(drawElement(random, "tier", "type", "service.name", drawMarker()), drawElement(random, "gold", "io", drawMarker()))
		}
	}
	for _, part := range parts {
		for _, resourceSpans := range part.ResourceSpans().All() {
			attributes, scopeSpans := resourceSpans.Resource().Attributes(), resourceSpans.ScopeSpans().At(0)
			if name, _ := attributes.Get("service.name"); name.Str() == "shop" {
				attributes.PutStr("service.namespace", "shop")
				continue
			}
			attributes.PutStr("service.namespace", "backend")
			attributes.PutStr(drawElement(random, "tier", drawMarker()), drawMarker())
			resourceSpans.SetSchemaUrl(drawMarker())
			scopeSpans.SetSchemaUrl(drawMarker())
			scopeSpans.Scope().SetName(drawMarker())
			scopeSpans.Scope().SetVersion(drawMarker())
			addMarkers(scopeSpans.Scope().Attributes())
			span := scopeSpans.Spans().At(0)
			span.Attributes().Clear()
			span.Attributes().PutInt("size", random.Int64N(10))
			addMarkers(span.Attributes())
			span.Status().SetMessage(drawElement(random, "", drawMarker()))
			span.TraceState().FromRaw("vendor=" + drawMarker())
			span.SetFlags(random.Uint32N(4))
			span.SetDroppedAttributesCount(random.Uint32N(4))
			for range random.IntN(3) {
				event, link := span.Events().AppendEmpty(), span.Links().AppendEmpty()
				event.SetName(drawMarker())
				event.SetTimestamp(span.StartTimestamp() + pcommon.Timestamp(random.IntN(1e6)))
				link.SetTraceID(pcommon.TraceID{1, byte(random.Uint32())})
				link.SetSpanID(pcommon.SpanID{1})
				addMarkers(event.Attributes())
				addMarkers(link.Attributes())
			}
		}
	}
}

// MaskTraces returns what the team shop sees of parts.
func MaskTraces(parts []ptrace.Traces) (masked []ptrace.Traces) {
	isVisible := map[pcommon.TraceID]bool{}
	for _, part := range parts {
		for span := range reference.IterateSpans(part) {
			isVisible[span.TraceID()] = isVisible[span.TraceID()] || IsShopSpan(span)
		}
	}
	for _, part := range parts {
		masked = append(masked, ptrace.NewTraces())
		for span := range reference.IterateSpans(part) {
			if isVisible[span.TraceID()] {
				copyVisibleFields(span, masked[len(masked)-1].ResourceSpans().AppendEmpty())
			}
		}
	}
	return masked
}

func copyVisibleFields(span reference.Span, target ptrace.ResourceSpans) {
	copied := target.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	if IsShopSpan(span) {
		span.ResourceSpans.Resource().CopyTo(target.Resource())
		span.CopyTo(copied)
		return
	}
	name, _ := span.ResourceSpans.Resource().Attributes().Get("service.name")
	target.Resource().Attributes().PutStr("service.name", name.Str())
	copied.SetTraceID(span.TraceID())
	copied.SetSpanID(span.SpanID())
	copied.SetParentSpanID(span.ParentSpanID())
	copied.SetName(span.Name())
	copied.SetKind(span.Kind())
	copied.SetStartTimestamp(span.StartTimestamp())
	copied.SetEndTimestamp(span.EndTimestamp())
	copied.Status().SetCode(span.Status().Code())
}
