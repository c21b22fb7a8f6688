package search

import (
	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/neighborhood"
)

// maxPreviewJoinBytes is the memory from which a preview joins the traces that it has read. A trace of twice that size is
// joined in parts.
const maxPreviewJoinBytes = 16 << 20

// previewJoin evaluates the rules across spans over the traces of one block.
type previewJoin struct {
	*previewEvaluation
	spans         *neighborhood.SpanSet
	evaluator     *match.Evaluator
	windowSeconds int64
	lastTraceID   otlp.TraceID
	weights       map[uint64]float64 // Of the sampled traces of spans, by hash.
}

// addSpan requires the spans of one trace to be consecutive.
func (join *previewJoin) addSpan(span *otlp.Span, observed observation) error {
	if size := join.spans.Size(); size >= maxPreviewJoinBytes && (span.TraceID != join.lastTraceID || size >= 2*maxPreviewJoinBytes) {
		if err := join.evaluateSpans(); err != nil {
			return err
		}
	}
	if join.lastTraceID = span.TraceID; observed.stratum == stratumSampled {
		join.weights[observed.traceHash] = observed.weight
	}
	return join.spans.AddSpan(span, int64(span.EndUnixNanos/1e9)/join.windowSeconds*join.windowSeconds, observed.stratum == stratumKept)
}

func (join *previewJoin) evaluateSpans() error {
	defer clear(join.weights)
	return join.spans.Join(func(span *otlp.Span, _ int64, isKept bool) error {
		observed := observation{stratumKept, xxh3.Hash(span.TraceID[:]), 1}
		if !isKept {
			observed.stratum, observed.weight = stratumSampled, join.weights[observed.traceHash]
		}
		join.addMatches(join.evaluator, span, observed)
		return join.checkDeadline()
	})
}
