package search

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// ParseFilter parses `{ condition }`. Empty text matches every span.
func ParseFilter(text string) (traceql.Expression, error) {
	query, err := traceql.ParseSearch(cmp.Or(strings.TrimSpace(text), "{}"))
	if err != nil {
		return nil, api.NewBadRequestError(fmt.Errorf("invalid filter %.200q: %w", text, err))
	}
	return query.Filter, nil
}

// compileFilter returns an evaluator that yields one match, with the labels of fields, for a span that satisfies filter.
func compileFilter(filter traceql.Expression, fields ...traceql.Field) *match.Evaluator {
	return match.NewEvaluator(match.Compile([]*rules.Rule{{Query: &traceql.Query{Filter: filter, GroupBy: traceql.GroupByFields(fields...)}}}))
}

// compileTest returns a test of spans, which is not safe for concurrent use. checkDeadline may be nil.
func compileTest(filter traceql.Expression, checkDeadline func() error) func(*otlp.Span) bool {
	evaluator := compileFilter(filter)
	if checkDeadline != nil {
		evaluator.SetDeadlineCheck(checkDeadline)
	}
	return func(span *otlp.Span) bool { return len(evaluator.Evaluate(span)) > 0 }
}

// NewFilterEvaluator returns an evaluator that yields one match for a span that satisfies the filter in text.
func NewFilterEvaluator(text string) (*match.Evaluator, error) {
	filter, err := ParseFilter(text)
	if err != nil {
		return nil, err
	}
	return compileFilter(filter), nil
}

var trueLiteral traceql.Expression = traceql.Literal{Type: traceql.TypeBool, Number: traceql.Number{Int: 1}}
