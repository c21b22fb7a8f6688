package promapi

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
)

// rewriteCounterSubqueries turns rate(x_total[5m:]) into rate(x_total[5m]), and rate(sum(x_total)[5m:]) into
// sum(rate(x_total[5m])), for each counter function. The engine would extrapolate from the subquery's samples.
func (call *request) rewriteCounterSubqueries(ctx context.Context, expression *parser.Expr) {
	var children []*parser.Expr
	switch node := (*expression).(type) {
	case *parser.Call:
		if rewritten := call.rewriteCounterSubquery(ctx, node); rewritten != nil {
			*expression = rewritten
			return
		}
		for index := range node.Args {
			children = append(children, &node.Args[index])
		}
	case *parser.AggregateExpr:
		children = append(children, &node.Expr, &node.Param)
	case *parser.BinaryExpr:
		children = append(children, &node.LHS, &node.RHS)
	case *parser.ParenExpr:
		children = append(children, &node.Expr)
	case *parser.StepInvariantExpr:
		children = append(children, &node.Expr)
	case *parser.SubqueryExpr:
		children = append(children, &node.Expr)
	case *parser.UnaryExpr:
		children = append(children, &node.Expr)
	}
	for _, child := range children {
		call.rewriteCounterSubqueries(ctx, child)
	}
}

// rewriteCounterSubquery returns the replacement of function, or nil if it has none.
func (call *request) rewriteCounterSubquery(ctx context.Context, function *parser.Call) parser.Expr {
	if !isCounterFunction(function.Func.Name) {
		return nil
	}
	subquery, isSubquery := function.Args[0].(*parser.SubqueryExpr)
	if !isSubquery {
		return nil
	}
	for operand := &subquery.Expr; ; {
		switch node := (*operand).(type) {
		case *parser.ParenExpr:
			operand = &node.Expr
		case *parser.AggregateExpr:
			if node.Op != parser.SUM || slices.Contains(node.Grouping, model.MetricNameLabel) {
				return nil
			}
			operand = &node.Expr
		case *parser.VectorSelector:
			// The function removes the name, after which the series of two metrics could be duplicates.
			families := call.listFamilies(newSelector(ctx, node.LabelMatchers))
			isCounter := func(member *family) bool { return member.view.IsCounter }
			if len(groupByName(families)) != 1 || !slices.ContainsFunc(families, isCounter) || node.Timestamp != nil {
				return nil
			}
			node.Timestamp = subquery.Timestamp
			node.OriginalOffset += subquery.OriginalOffset
			function.Args[0] = &parser.MatrixSelector{
				VectorSelector: node, Range: subquery.Range, EndPos: subquery.EndPos,
			}
			*operand = function
			return subquery.Expr
		default:
			return nil
		}
	}
}
