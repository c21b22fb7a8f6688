package search

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// ParseSearch parses a TraceQL search. Empty text matches every span.
func ParseSearch(text string) (*traceql.Search, error) {
	search, err := traceql.ParseSearch(cmp.Or(strings.TrimSpace(text), "{}"))
	if err != nil {
		return nil, api.NewBadRequestError(fmt.Errorf("invalid query %.200q: %w", text, err))
	}
	return search, nil
}

// compiledSearch is what a query node needs to summarize the traces of a search. It is immutable.
type compiledSearch struct {
	search *traceql.Search
	// relatedSeconds is that of scanRequest. It is 0 if a span matches by itself.
	relatedSeconds int64
	// condition is that of a span that matches by itself.
	condition traceblock.Condition
	// plan is nil if, in addition, labelFields are those of the span itself.
	plan           *spanset.Plan
	filterPrograms []*match.Program // For Plan.OwnConditions.
	// labelFields are the first selectedCount fields of select(), and then those of the filters.
	labelFields   []traceql.Field
	selectedCount int
	labelProgram  *match.Program
}

func compileSearch(search *traceql.Search) *compiledSearch {
	var selected, filtered []traceql.Field
	traceql.VisitStages(search.Pipeline, func(stage traceql.Stage) {
		switch typed := stage.(type) {
		case traceql.Selection:
			selected = append(selected, typed.Fields...)
		case traceql.SpansetFilter:
			filtered = traceql.AppendFields(filtered, typed.Condition)
		}
	})
	isInEverySummary := func(field traceql.Field) bool {
		return field.Intrinsic == traceql.IntrinsicName || field.Intrinsic == traceql.IntrinsicDuration
	}
	selected = slices.DeleteFunc(selected, isInEverySummary)
	spanCondition, isExact := spanset.FindSpanCondition(search.Pipeline)
	compiled := &compiledSearch{
		search: search, condition: planCondition(spanCondition), selectedCount: len(selected),
		labelFields: append(selected, slices.DeleteFunc(filtered, isInEverySummary)...),
	}
	if !isExact {
		compiled.relatedSeconds = relatedSeconds
	}
	var outputs []traceql.Expression
	var rewritten []traceql.Field
	for _, field := range compiled.labelFields {
		outputs, rewritten = append(outputs, field), append(rewritten, spanset.Rewrite(field).(traceql.Field))
	}
	compiled.labelProgram = compileProgram(spanCondition, rewritten...)
	if !isExact || slices.ContainsFunc(selected, traceql.Field.IsJoined) {
		compiled.plan = spanset.Compile(search.Pipeline, outputs...)
		for _, condition := range compiled.plan.OwnConditions {
			compiled.filterPrograms = append(compiled.filterPrograms, compileProgram(condition))
		}
	}
	return compiled
}
