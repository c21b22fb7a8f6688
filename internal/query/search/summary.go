package search

import (
	"errors"
	"math"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/query/tracestatus"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	// MaxSpansetCount is the most spansets that the summary of a trace lists.
	MaxSpansetCount = 100
	// maxListedSpanCount bounds the spans of all of them.
	maxListedSpanCount = 1000
	// maxLargeTraceCount bounds the traces above newSmallTraceBudget on which a node evaluates a plan at once.
	maxLargeTraceCount = 2
)

// TraceSummary describes the stored spans of one trace, except those that are out of window.
type TraceSummary struct {
	ID                           otlp.TraceID
	HasRoot                      bool
	RootService, RootName        string
	StartUnixNanos, EndUnixNanos uint64
	// Spansets has the first MaxSpansetCount of SpansetCount.
	Spansets     []SpansetSummary
	SpansetCount int
	// Status is the status that a lookup of the trace returns. Its Trace field is nil.
	Status api.Trace

	evidence tracestatus.Evidence
	// isUnevaluated says that the trace is too large to tell whether it matches.
	isUnevaluated bool
}

// SpansetSummary describes one set of matching spans.
type SpansetSummary struct {
	MatchCount int
	Matches    []SpanSummary // The first TraceQuery.SpansPerTrace.
	Labels     []Label       // The results of by() and aggregates.
}

// SpanSummary describes one matching span.
type SpanSummary struct {
	ID                           otlp.SpanID
	Name                         string
	StartUnixNanos, EndUnixNanos uint64  // StartUnixNanos <= EndUnixNanos.
	Labels                       []Label // The span's values of the fields in the filters and select().
}

// traceSummarizer builds the summary of one trace.
type traceSummarizer struct {
	TraceSummary
	query *TraceQuery
	// labeler matches the spans that satisfy compiledSearch.spanCondition, and groups them by its labelFields.
	labeler *match.Evaluator
	// streamSpans passes the same batches at each call.
	streamSpans func(visit func([]traceblock.StoredSpan) error) error
	checkLimits func() error

	// span and filterTests make it a spanset.Span.
	span        otlp.Span
	filterTests []func(*otlp.Span) bool
	root        spanset.Node // Valid if HasRoot.
	isCounted   bool         // The summary's times, root and evidence have all spans.
}

func (current *operation) summarizeTrace(id otlp.TraceID, query *TraceQuery) (TraceSummary, error) {
	decided := current.fetchSummary(id)
	spans, err := current.FindSpans(current.snapshot, id, decided, newSmallTraceBudget())
	if query.plan != nil && errors.Is(err, traceblock.ErrBudgetExceeded) {
		for !current.largeTraceSlots.acquire(time.Second) {
			if err := current.checkLimits(); err != nil {
				return TraceSummary{}, err
			}
		}
		defer current.largeTraceSlots.release()
	}
	summarizer := traceSummarizer{query: query, checkLimits: current.checkLimits}
	summarizer.evidence = tracestatus.NewEvidence(id, decided)
	summarizer.streamSpans = func(visit func([]traceblock.StoredSpan) error) error {
		return current.streamFoundSpans(id, spans, err, visit)
	}
	return summarizer.buildSummary()
}

func (summarizer *traceSummarizer) buildSummary() (TraceSummary, error) {
	compiled := summarizer.query.compiledSearch
	summarizer.StartUnixNanos, summarizer.labeler = math.MaxUint64, match.NewEvaluator(compiled.labelProgram)
	summarizer.labeler.SetDeadlineCheck(summarizer.checkLimits)
	addSpansets := summarizer.addEvaluatedSpansets
	if compiled.plan == nil {
		addSpansets = summarizer.addMatchingSpans
	}
	err := addSpansets()
	if summarizer.isUnevaluated = errors.Is(err, spanset.ErrTraceTooLarge); summarizer.isUnevaluated || errors.Is(err, errLimitReached) {
		summarizer.evidence.IsTooLarge, err = true, nil
	}
	return summarizer.TraceSummary, err
}

// visitSpans is a spanset.Trace. Once a spanset exists, it omits the older spans of a trace that exceeds NewTraceBudget.
func (summarizer *traceSummarizer) visitSpans(visit func(spanset.Span) error) error {
	defer func() { summarizer.isCounted = true }()
	budget, span := NewTraceBudget(), &summarizer.span
	return summarizer.streamSpans(func(spans []traceblock.StoredSpan) (err error) {
		if !summarizer.isCounted && budget.ChargeSpans(spans) != nil && len(summarizer.Spansets) > 0 {
			return errLimitReached
		}
		for _, stored := range spans {
			if span.Envelope = stored.Envelope; summarizer.isCounted {
				err = span.Decode(stored.Encoded)
			} else {
				err = summarizer.countSpan(stored)
			}
			if err == nil && stored.Reason != traceblock.ReasonOutOfWindow {
				err = visit(summarizer)
			}
			if err != nil {
				return err
			}
		}
		return summarizer.checkLimits()
	})
}

// countSpan also decodes stored.
func (summarizer *traceSummarizer) countSpan(stored traceblock.StoredSpan) error {
	summary, span := &summarizer.TraceSummary, &summarizer.span
	if err := summary.evidence.AddSpan(stored, span); err != nil || stored.Reason == traceblock.ReasonOutOfWindow {
		return err
	}
	summary.ID, summary.EndUnixNanos = span.TraceID, max(summary.EndUnixNanos, span.EndUnixNanos)
	summary.StartUnixNanos = min(summary.StartUnixNanos, span.StartUnixNanos, span.EndUnixNanos)
	if span.ParentSpanID != (otlp.SpanID{}) {
		return nil
	}
	if node := describeNode(span); !summary.HasRoot || node.IsPreferredTo(&summarizer.root) {
		summarizer.root = node
		summary.HasRoot, summary.RootService, summary.RootName = true, truncateText(span.Envelope.FindServiceName()), truncateText(span.Name)
	}
	return nil
}

func describeNode(span *otlp.Span) spanset.Node {
	return spanset.Node{
		ID: span.SpanID, ParentID: span.ParentSpanID, Kind: span.Kind, StatusCode: span.StatusCode,
		StartUnixNanos: span.StartUnixNanos, EndUnixNanos: span.EndUnixNanos,
	}
}

func (summarizer *traceSummarizer) LoadSpan() *otlp.Span { return &summarizer.span }

func (summarizer *traceSummarizer) ReadNode(node *spanset.Node) {
	span := &summarizer.span
	*node = describeNode(span)
	for index, test := range summarizer.filterTests {
		if test(span) {
			node.Filters |= 1 << index
		}
	}
}

// addMatchingSpans serves a search without a plan, in constant memory.
func (summarizer *traceSummarizer) addMatchingSpans() error {
	return summarizer.visitSpans(func(spanset.Span) error {
		matches := summarizer.labeler.Evaluate(&summarizer.span)
		if len(matches) == 0 {
			return nil
		}
		if summarizer.SpansetCount == 0 {
			summarizer.Spansets, summarizer.SpansetCount = make([]SpansetSummary, 1), 1
		}
		set := &summarizer.Spansets[0]
		if set.MatchCount++; len(set.Matches) < summarizer.query.SpansPerTrace {
			set.Matches = append(set.Matches, summarizer.query.summarizeSpan(&summarizer.span, matches))
		}
		return nil
	})
}

func (summarizer *traceSummarizer) addEvaluatedSpansets() error {
	query := summarizer.query
	for _, program := range query.filterPrograms {
		summarizer.filterTests = append(summarizer.filterTests, newTest(program, summarizer.checkLimits))
	}
	evaluator := spanset.NewEvaluator(query.plan, summarizer.checkLimits)
	sets, err := evaluator.Evaluate(summarizer.visitSpans)
	if err != nil || len(sets) == 0 {
		return err
	}
	summarizer.SpansetCount, sets = len(sets), sets[:min(len(sets), MaxSpansetCount)]
	summarizer.Spansets = make([]SpansetSummary, len(sets))
	setsBySpan := map[int32]*SpansetSummary{}
	for position, set := range sets {
		summarizer.Spansets[position] = SpansetSummary{MatchCount: len(set.Spans), Labels: listSpansetLabels(set)}
		for _, index := range set.Spans[:min(len(set.Spans), query.SpansPerTrace, maxListedSpanCount/len(sets))] {
			setsBySpan[index] = &summarizer.Spansets[position]
		}
	}
	index := int32(-1)
	return summarizer.visitSpans(func(spanset.Span) error {
		index++
		if set := setsBySpan[index]; set != nil {
			span := evaluator.JoinSpan(index, &summarizer.span)
			set.Matches = append(set.Matches, query.summarizeSpan(span, summarizer.labeler.Evaluate(span)))
		}
		return nil
	})
}
