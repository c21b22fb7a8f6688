package ruletest

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
)

// traceMatches holds the spans of a test until their traces are whole, which the bounds of keep rules need.
type traceMatches map[otlp.TraceID]*matchedTrace

type matchedTrace struct {
	tracepolicy.Extent
	spanCount uint32
	spans     []matchedSpans
}

// matchedSpans is count equal spans.
type matchedSpans struct {
	count   int64
	clauses []*tracepolicy.Clause
}

func (traces traceMatches) addSpans(span *otlp.Span, count int64, clauses []*tracepolicy.Clause) {
	trace := traces[span.TraceID]
	if trace == nil {
		trace = &matchedTrace{}
		traces[span.TraceID] = trace
	}
	trace.AddSpan(span.StartUnixNanos, span.EndUnixNanos)
	trace.spanCount += uint32(count)
	trace.spans = append(trace.spans, matchedSpans{count, slices.Clone(clauses)})
}

// countByRule adds the spans that match each keep or sample rule to counts, by name.
func (traces traceMatches) countByRule(counts map[string]int64) {
	for _, trace := range traces {
		for _, spans := range trace.spans {
			isCounted := map[string]bool{}
			for _, clause := range spans.clauses {
				if name := clause.Rule.Name; !isCounted[name] && clause.Bound.IsReachedBy(trace.GetDuration(), trace.spanCount) {
					counts[name], isCounted[name] = counts[name]+spans.count, true
				}
			}
		}
	}
}
