package search

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// ParseFilter parses `{ condition }`. Empty text matches every span.
func ParseFilter(text string) (traceql.Expression, error) {
	query, err := traceql.ParseSpanFilter(cmp.Or(strings.TrimSpace(text), "{}"))
	if err != nil {
		return nil, api.NewBadRequestError(fmt.Errorf("invalid filter %.200q: %w", text, err))
	}
	return query.Filter, nil
}

func compileProgram(filter traceql.Expression, fields ...traceql.Field) *match.Program {
	return match.Compile([]*rules.Rule{{Query: &traceql.Query{Filter: filter, GroupBy: traceql.GroupByFields(fields...)}}})
}

// compileFilter returns an evaluator that yields one match, with the labels of fields, for a span that satisfies filter.
func compileFilter(filter traceql.Expression, fields ...traceql.Field) *match.Evaluator {
	return match.NewEvaluator(compileProgram(filter, fields...))
}

// compileTest returns a test of spans, which is not safe for concurrent use. checkDeadline may be nil.
func compileTest(filter traceql.Expression, checkDeadline func() error) func(*otlp.Span) bool {
	return newTest(compileProgram(filter), checkDeadline)
}

func newTest(program *match.Program, checkDeadline func() error) func(*otlp.Span) bool {
	evaluator := match.NewEvaluator(program)
	evaluator.SetDeadlineCheck(checkDeadline)
	return func(span *otlp.Span) bool { return len(evaluator.Evaluate(span)) > 0 }
}

// testCache is compileTest for the blocks of one goroutine, which then share each test.
type testCache func(traceql.Expression) func(*otlp.Span) bool

func newTestCache(checkDeadline func() error) testCache {
	tests := map[string]func(*otlp.Span) bool{}
	return func(filter traceql.Expression) func(*otlp.Span) bool {
		text := filter.String()
		if tests[text] == nil {
			tests[text] = compileTest(filter, checkDeadline)
		}
		return tests[text]
	}
}

// NewFilterEvaluator returns an evaluator that yields one match for a span that satisfies the filter in text.
func NewFilterEvaluator(text string) (*match.Evaluator, error) {
	filter, err := ParseFilter(text)
	if err != nil {
		return nil, err
	}
	return compileFilter(filter), nil
}

var trueLiteral = spanset.True
