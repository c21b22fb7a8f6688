package promapi

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/spanfold/spanfold/internal/query"
)

// maxAnnotationCount bounds the warnings and the infos of a response.
const maxAnnotationCount = 10

func (call *request) evaluateInstantQuery(ctx context.Context) (response, error) {
	now := time.Now()
	if now.Sub(time.Unix(call.Now, 0)).Abs() > currentTimeSlackSeconds*time.Second {
		now = time.Unix(call.Now, 0) // This node's clock disagrees with the cluster.
	}
	evaluationTime := call.form.parseTime("time", now)
	return call.evaluateQuery(ctx, func(options promql.QueryOpts) (promql.Query, error) {
		return call.engine.NewInstantQuery(ctx, &call.querier, options, call.form.Get("query"), evaluationTime)
	})
}

func (call *request) evaluateRangeQuery(ctx context.Context) (response, error) {
	start, end := call.form.parseTimeRange(time.Time{}, time.Time{})
	step := call.form.parseDuration("step", 0)
	if call.form.err == nil && end.Sub(start)/step > maxStepCount {
		call.form.reportInvalid("step", fmt.Sprintf("at most %d steps from start to end", maxStepCount))
	}
	return call.evaluateQuery(ctx, func(options promql.QueryOpts) (promql.Query, error) {
		return call.engine.NewRangeQuery(ctx, &call.querier, options, call.form.Get("query"), start, end, step)
	})
}

// visitFamilies calls visit for each family of each selector. It fails first if a parameter was invalid.
func (call *request) visitFamilies(ctx context.Context, selectors [][]*labels.Matcher, visit func(*family) error) error {
	return call.visitListedFamilies(ctx, selectors, call.listFamilies, visit)
}

// visitAllViews is visitFamilies with every view whose name matches.
func (call *request) visitAllViews(
	ctx context.Context, selectors [][]*labels.Matcher, visit func(*family) error,
) error {
	return call.visitListedFamilies(ctx, selectors, call.listAllViews, visit)
}

func (call *request) visitListedFamilies(
	ctx context.Context, selectors [][]*labels.Matcher, list func(selector) []*family, visit func(*family) error,
) error {
	if call.form.err != nil {
		return call.form.err
	}
	for _, matchers := range selectors {
		for _, selected := range list(newSelector(ctx, matchers)) {
			// A query visits its selectors before it reads any, so all its series end with the same window.
			call.Coverage = call.ForJoins(query.FindMaxJoinWindows(call.versions[selected.ruleName]))
			if err := visit(selected); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (call *request) buildQueryOptions() promql.QueryOpts {
	return promql.NewPrometheusQueryOpts(false, call.lookback, nil)
}

// getStatement returns the AST that query will execute.
func getStatement(query promql.Query) (*parser.EvalStmt, error) {
	statement, isEvaluation := query.Statement().(*parser.EvalStmt)
	if !isEvaluation {
		return nil, fmt.Errorf("the engine prepared a statement of type %T, expected %T", query.Statement(), statement)
	}
	return statement, nil
}

func (call *request) evaluateQuery(ctx context.Context, newQuery func(promql.QueryOpts) (promql.Query, error)) (response, error) {
	// Stale markers end every series, so the default lookback only has to reach the newest window of any rule.
	var maxIntervalSeconds int64
	err := call.visitFamilies(ctx, call.form.parseQuerySelectors(), func(selected *family) error {
		maxIntervalSeconds = max(maxIntervalSeconds, selected.maxIntervalSeconds)
		return nil
	})
	defaultLookback := time.Duration(maxIntervalSeconds+maxSettleDelaySeconds) * time.Second
	call.lookback = call.form.parseDuration("lookback_delta", defaultLookback)
	limit := call.form.parseLimit()
	if err = cmp.Or(err, call.form.err); err != nil {
		return response{}, err
	}
	query, err := newQuery(call.buildQueryOptions())
	if err != nil {
		return response{}, newParameterError("query", err)
	}
	body := response{release: query.Close}
	statement, err := getStatement(query)
	if err != nil {
		return body, err
	}
	defer call.removeHooks()
	if err := call.rewriteStatement(ctx, statement); err != nil {
		return body, err
	}
	result := query.Exec(ctx)
	if result.Err != nil {
		return body, result.Err
	}
	if err := call.removeWithheldPoints(result); err != nil {
		return body, err
	}
	body.Warnings, body.Infos = result.Warnings.AsStrings(call.form.Get("query"), maxAnnotationCount, maxAnnotationCount)
	switch value := result.Value.(type) {
	case promql.Matrix:
		body.Data = applyLimit(&body, value, limit)
	case promql.Vector:
		body.Data = applyLimit(&body, value, limit)
	default:
		body.Data = value
	}
	return body, nil
}

func (call *request) formatQuery(context.Context) (response, error) {
	expression := call.form.parseQuery(maxFormattedQueryDepth)
	if call.form.err != nil {
		return response{}, call.form.err
	}
	return response{Data: expression.Pretty(0)}, nil
}
