package search

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// maxTextBytes bounds each text in a summary, and each tag. A stack trace can have 64 KiB.
const maxTextBytes = 1 << 10

// Label is an attribute key or the name of an intrinsic, with its label text as in a rule's group.
type Label struct {
	Name, Text string
	// Type is otlp.ValueInt, ValueFloat or ValueBool for an aggregate or a selected field with such a value.
	Type otlp.ValueType
}

func truncateText[Text string | []byte](text Text) string {
	if len(text) > maxTextBytes {
		return string(text[:maxTextBytes]) + "…"
	}
	return string(text)
}

// summarizeSpan takes the matches of labelProgram. It lists the first nonempty label of each field name.
func (compiled *compiledSearch) summarizeSpan(span *otlp.Span, matches []match.Match) SpanSummary {
	summary := SpanSummary{
		ID: span.SpanID, Name: truncateText(span.Name), StartUnixNanos: min(span.StartUnixNanos, span.EndUnixNanos), EndUnixNanos: span.EndUnixNanos,
	}
	if len(matches) == 0 { // The evaluator was interrupted.
		return summary
	}
	for index, text := range match.DecodeGroupKey(matches[0].GroupKey) {
		field := compiled.labelFields[index]
		added := Label{Name: field.FormatKey(), Text: truncateText(text)}
		if text == "" || slices.ContainsFunc(summary.Labels, func(label Label) bool { return label.Name == added.Name }) {
			continue
		}
		if index < compiled.selectedCount {
			added.Type = findValueType(span, field)
		}
		summary.Labels = append(summary.Labels, added)
	}
	return summary
}

// findValueType returns the type of a number or boolean, and otherwise 0.
func findValueType(span *otlp.Span, field traceql.Field) otlp.ValueType {
	if field.Type() == traceql.TypeNumber {
		return otlp.ValueInt
	}
	field = spanset.Rewrite(field).(traceql.Field)
	valueType := otlp.DecodeValue(spanset.FindAttribute(span, field)).Type
	if field.Intrinsic == traceql.IntrinsicNone && (valueType == otlp.ValueInt || valueType == otlp.ValueFloat || valueType == otlp.ValueBool) {
		return valueType
	}
	return 0
}

func listSpansetLabels(set spanset.Spanset) (labels []Label) {
	for _, attribute := range set.ListAttributes() {
		added := Label{Name: attribute.Key, Text: truncateText(attribute.Text)}
		if attribute.IsNumber {
			if added.Text, added.Type = string(attribute.Number.AppendText(nil)), otlp.ValueInt; attribute.Number.IsFloat {
				added.Type = otlp.ValueFloat
			}
		}
		labels = append(slices.DeleteFunc(labels, func(label Label) bool { return label.Name == added.Name }), added)
	}
	return labels
}
