package search

import (
	"errors"
	"math"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/tracestatus"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// maxTextBytes bounds each text in a summary, and each tag. A stack trace can have 64 KiB.
const maxTextBytes = 1 << 10

// TraceSummary describes the stored spans of one trace, except those that are out of window.
type TraceSummary struct {
	ID                           otlp.TraceID
	HasRoot                      bool
	RootService, RootName        string
	StartUnixNanos, EndUnixNanos uint64
	MatchCount                   int
	Matches                      []SpanSummary // The first TraceQuery.SpansPerTrace.
	// Status is the status that a lookup of the trace returns. Its Trace field is nil.
	Status api.Trace

	evidence tracestatus.Evidence
}

// SpanSummary describes one matching span.
type SpanSummary struct {
	ID                           otlp.SpanID
	Name                         string
	StartUnixNanos, EndUnixNanos uint64  // StartUnixNanos <= EndUnixNanos.
	Labels                       []Label // The span's values of the fields in the filter.
}

// Label is an attribute key or the name of an intrinsic, with its label text as in a rule's group.
type Label struct{ Name, Text string }

func formatFieldName(field traceql.Field) string {
	if field.Intrinsic == traceql.IntrinsicNone {
		return field.Attribute
	}
	return field.String()
}

func truncateText[Text string | []byte](text Text) string {
	if len(text) > maxTextBytes {
		return string(text[:maxTextBytes]) + "…"
	}
	return string(text)
}

// summarizeTrace omits the older spans of a trace that exceeds NewTraceBudget, once it has found a match.
func (current *operation) summarizeTrace(id otlp.TraceID, filter traceql.Expression, query TraceQuery) (TraceSummary, error) {
	fields := slices.DeleteFunc(traceql.AppendFields(nil, filter), func(field traceql.Field) bool {
		return field.Intrinsic == traceql.IntrinsicName || field.Intrinsic == traceql.IntrinsicDuration
	})
	evaluator := compileFilter(filter, fields...)
	evaluator.SetDeadlineCheck(current.checkLimits)
	budget, decided := NewTraceBudget(), current.fetchSummary(id)
	summary := TraceSummary{StartUnixNanos: math.MaxUint64, evidence: tracestatus.NewEvidence(id, decided)}
	err := current.StreamSpans(current.snapshot, id, decided, func(spans []traceblock.StoredSpan) error {
		if budget.ChargeSpans(spans) != nil && summary.MatchCount > 0 {
			return errLimitReached
		}
		if err := summary.addSpans(spans, evaluator, fields, query); err != nil {
			return err
		}
		return current.checkLimits()
	})
	if errors.Is(err, errLimitReached) {
		summary.evidence.IsTooLarge = true
		return summary, nil
	}
	return summary, err
}

func (summary *TraceSummary) addSpans(spans []traceblock.StoredSpan, evaluator *match.Evaluator, fields []traceql.Field, query TraceQuery) error {
	var span otlp.Span
	for _, stored := range spans {
		span.Envelope = stored.Envelope
		if err := summary.evidence.AddSpan(stored, &span); err != nil {
			return err
		}
		if stored.Reason == traceblock.ReasonOutOfWindow {
			continue
		}
		start := min(span.StartUnixNanos, span.EndUnixNanos)
		summary.ID, summary.StartUnixNanos, summary.EndUnixNanos = span.TraceID, min(summary.StartUnixNanos, start), max(summary.EndUnixNanos, span.EndUnixNanos)
		if span.ParentSpanID == (otlp.SpanID{}) && !summary.HasRoot {
			summary.HasRoot, summary.RootService, summary.RootName = true, truncateText(span.Envelope.FindServiceName()), truncateText(span.Name)
		}
		matches := evaluator.Evaluate(&span)
		if len(matches) == 0 {
			continue
		}
		if summary.MatchCount++; len(summary.Matches) < query.SpansPerTrace {
			summary.Matches = append(summary.Matches, SpanSummary{
				ID: span.SpanID, Name: truncateText(span.Name), StartUnixNanos: start, EndUnixNanos: span.EndUnixNanos,
				Labels: listLabels(fields, matches[0].GroupKey),
			})
		}
	}
	return nil
}

// listLabels returns the first nonempty label of each field name.
func listLabels(fields []traceql.Field, groupKey []byte) []Label {
	var labels []Label
	for index, text := range match.DecodeGroupKey(groupKey) {
		name := formatFieldName(fields[index])
		if text != "" && !slices.ContainsFunc(labels, func(label Label) bool { return label.Name == name }) {
			labels = append(labels, Label{Name: name, Text: truncateText(text)})
		}
	}
	return labels
}
