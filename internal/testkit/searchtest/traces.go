// Package searchtest generates random traces and TraceQL searches, and evaluates those naively. Like package reference,
// which tests its spans, it shares no code with the product.
package searchtest

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/testkit/reference"
)

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// GenerateTraces returns traces that end in the second before end, with their spans divided at random among partCount
// parts. They have several roots, missing parents, cycles, and IDs that a client and a server span share. A span's
// duration is unique within its trace.
func GenerateTraces(random *rand.Rand, traceCount, partCount int, end time.Time) []ptrace.Traces {
	parts := make([]ptrace.Traces, partCount)
	for index := range parts {
		parts[index] = ptrace.NewTraces()
	}
	for range traceCount {
		var id pcommon.TraceID
		for index := range id {
			id[index] = byte(random.Uint32())
		}
		spanCount := 1 + random.IntN(drawElement(random, 3, 12, 12, 40))
		for index, durationRank := range random.Perm(spanCount) {
			resourceSpans := drawElement(random, parts...).ResourceSpans().AppendEmpty()
			resourceSpans.Resource().Attributes().PutStr("service.name", drawElement(random, "shop", "cart", "db"))
			span := resourceSpans.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
			span.SetTraceID(id)
			span.SetEndTimestamp(pcommon.NewTimestampFromTime(end.Add(-time.Duration(random.IntN(1000)) * time.Millisecond)))
			span.SetStartTimestamp(span.EndTimestamp() - pcommon.Timestamp(durationRank+1)*10e6)
			linkSpan(random, span, index, spanCount)
			describeSpan(random, span)
		}
	}
	return parts
}

func linkSpan(random *rand.Rand, span ptrace.Span, index, spanCount int) {
	number, parentNumber := index+1, 0
	if index > 0 {
		parentNumber = drawElement(random, index, 1+random.IntN(index))
	}
	switch random.IntN(25) {
	case 0:
		parentNumber = random.IntN(spanCount + 2)
	case 1, 2:
		number = max(index, 1)
	}
	span.SetSpanID(pcommon.SpanID{7: byte(number)})
	span.SetParentSpanID(pcommon.SpanID{7: byte(parentNumber)})
}

func describeSpan(random *rand.Rand, span ptrace.Span) {
	span.SetKind(drawElement(random, ptrace.SpanKindServer, ptrace.SpanKindClient, ptrace.SpanKindInternal))
	span.SetName(drawElement(random, "get", "put", "list"))
	if random.IntN(8) == 0 {
		span.Status().SetCode(ptrace.StatusCodeError)
		span.Events().AppendEmpty().Attributes().PutStr("type", drawElement(random, "io", "timeout"))
	}
	if random.IntN(3) > 0 {
		span.Attributes().PutStr("tier", drawElement(random, "gold", "free", "free"))
	}
	if random.IntN(3) > 0 {
		span.Attributes().PutInt("size", random.Int64N(10))
	}
}

// Trace holds the spans of one trace, and the parent of each in its tree, or -1.
type Trace struct {
	Spans   []reference.Span
	parents []int
}

// GroupTraces copies the spans of parts. It adds the fields that package reference lacks as attributes.
func GroupTraces(parts []ptrace.Traces) map[pcommon.TraceID]*Trace {
	traces := map[pcommon.TraceID]*Trace{}
	for _, part := range parts {
		copied := ptrace.NewTraces()
		part.CopyTo(copied)
		for span := range reference.IterateSpans(copied) {
			traces[span.TraceID()] = cmp.Or(traces[span.TraceID()], new(Trace))
			traces[span.TraceID()].Spans = append(traces[span.TraceID()].Spans, span)
		}
	}
	for _, trace := range traces {
		slices.SortFunc(trace.Spans, func(left, right reference.Span) int {
			leftID, rightID := left.SpanID(), right.SpanID()
			return cmp.Or(cmp.Compare(left.StartTimestamp(), right.StartTimestamp()), bytes.Compare(leftID[:], rightID[:]),
				cmp.Compare(left.EndTimestamp(), right.EndTimestamp()))
		})
		for index := range trace.Spans {
			trace.parents = append(trace.parents, trace.findParent(index))
		}
		trace.addTreeFields()
		trace.Spans = reference.JoinTrace(trace.Spans, 1<<40, 0)
	}
	return traces
}

func (trace *Trace) findParent(index int) int {
	span := trace.Spans[index]
	findSpan := func(id pcommon.SpanID, kinds ...ptrace.SpanKind) int {
		return slices.IndexFunc(trace.Spans, func(other reference.Span) bool {
			return other.Span != span.Span && other.SpanID() == id && (len(kinds) == 0 || other.Kind() == kinds[0])
		})
	}
	if client := findSpan(span.SpanID(), ptrace.SpanKindClient); client >= 0 && span.Kind() == ptrace.SpanKindServer {
		return client
	}
	if server := findSpan(span.ParentSpanID(), ptrace.SpanKindServer); server >= 0 {
		return server
	}
	return findSpan(span.ParentSpanID())
}

func (trace *Trace) addTreeFields() {
	var number int64
	var visitSpan func(index int, parentNumber int64)
	visitSpan = func(index int, parentNumber int64) {
		attributes := trace.Spans[index].Attributes()
		number++
		left := number
		for child, parent := range trace.parents {
			if parent == index {
				visitSpan(child, left)
			}
		}
		number++
		attributes.PutInt("nestedSetParent", parentNumber)
		attributes.PutInt("nestedSetLeft", left)
		attributes.PutInt("nestedSetRight", number)
	}
	for index, span := range trace.Spans {
		for _, key := range []string{"nestedSetParent", "nestedSetLeft", "nestedSetRight"} {
			span.Attributes().PutInt(key, 0)
		}
		children := slices.DeleteFunc(slices.Clone(trace.parents), func(parent int) bool { return parent != index })
		span.Attributes().PutInt("childCount", int64(len(children)))
	}
	for index, span := range trace.Spans {
		if trace.parents[index] < 0 && span.ParentSpanID().IsEmpty() {
			visitSpan(index, -1)
		}
	}
	for _, span := range trace.Spans {
		if span.ParentSpanID().IsEmpty() {
			span.Attributes().PutInt("nestedSetParent", -1)
		}
	}
}

// isAncestor follows at most one step per span, so it ends in a cycle.
func (trace *Trace) isAncestor(ancestor, index int) bool {
	for range trace.Spans {
		if index = trace.parents[index]; index < 0 || index == ancestor {
			return index == ancestor
		}
	}
	return false
}
