package traceql

import "slices"

// Limits of a metrics query.
const (
	maxAggregationCount = 8
	defaultTopCount     = 10
	maxTopCount         = 1000
)

// SeriesExpression is an *Aggregation, Ranking, SeriesOperation or SeriesConstant value: a query that returns time series.
type SeriesExpression interface{ isSeriesExpression() }

// Aggregation applies a function to the spans that Pipeline returns. It is immutable.
type Aggregation struct {
	Text     string // Parses to this Aggregation.
	Pipeline Pipeline
	// Query has the function and by(). Its Function is FunctionCount for compare().
	Query      Query
	Comparison *Comparison // Nil except for compare().
}

// Comparison holds the arguments of compare().
type Comparison struct {
	Selection Expression
	TopCount  int
	// A selected span also starts in [StartUnixNanos, EndUnixNanos), unless both are 0.
	StartUnixNanos, EndUnixNanos int64
}

// Ranking is topk() or bottomk().
type Ranking struct {
	Operand  SeriesExpression
	Count    int
	IsBottom bool
}

// SeriesOperation applies + - * or /, or keeps the values of Left that satisfy a comparison with the constant Right.
type SeriesOperation struct {
	Operator    Operator
	Left, Right SeriesExpression
}

// SeriesConstant is a number. A duration is in seconds.
type SeriesConstant float64

func (*Aggregation) isSeriesExpression()    {}
func (Ranking) isSeriesExpression()         {}
func (SeriesOperation) isSeriesExpression() {}
func (SeriesConstant) isSeriesExpression()  {}

// ListAggregations returns those of expression, from left to right.
func ListAggregations(expression SeriesExpression) []*Aggregation {
	switch typed := expression.(type) {
	case *Aggregation:
		return []*Aggregation{typed}
	case Ranking:
		return ListAggregations(typed.Operand)
	case SeriesOperation:
		return append(ListAggregations(typed.Left), ListAggregations(typed.Right)...)
	}
	return nil
}

// beginsFunction reports whether tokens begin with `|` and a metrics function.
func beginsFunction(tokens []token) bool {
	return tokens[0].text == "|" && (tokens[1].text == "compare" || slices.Index(functionNames[:], tokens[1].text) > 0)
}

// IsMetricsQuery reports whether text has a metrics function. It may still be invalid.
func IsMetricsQuery(text string) bool {
	p, err := newParser(text, nil)
	for ; err == nil && p.peekToken().kind != tokenEnd; p.consumeToken() {
		if beginsFunction(p.tokens) {
			return true
		}
	}
	return false
}

// ParseMetrics parses and type-checks a metrics query, optionally followed by hints. A non-nil error is an *Error.
func ParseMetrics(text string) (SeriesExpression, error) {
	p, err := newSearchParser(text)
	if err != nil {
		return nil, err
	}
	start := p.peekToken()
	expression, err := p.parseSeries()
	if err != nil {
		return nil, err
	}
	if count := len(ListAggregations(expression)); count == 0 || count > maxAggregationCount {
		return nil, p.newErrorf(start, "the query has %d metrics functions, expected 1 to %d, as in `{} | rate()`", count, maxAggregationCount)
	}
	return expression, p.parseEnd("`| topk(N)`, `| bottomk(N)`, a comparison with a number, arithmetic")
}

// parseSeries parses arithmetic, followed by rankings and comparisons.
func (p *parser) parseSeries() (SeriesExpression, error) {
	expression, err := p.parseSeriesArithmetic(precedenceAdditive)
	for err == nil {
		switch operator := p.peekOperator(); {
		case operator >= OperatorEqual && operator <= OperatorGreaterOrEqual:
			p.consumeToken()
			comparison := SeriesOperation{Operator: operator, Left: expression}
			comparison.Right, err = p.parseSeriesConstant()
			expression = comparison
		case p.acceptToken("|"):
			expression, err = p.parseRanking(expression)
		default:
			return expression, nil
		}
	}
	return nil, err
}

func (p *parser) parseRanking(operand SeriesExpression) (SeriesExpression, error) {
	name := p.consumeToken()
	if name.text != "topk" && name.text != "bottomk" {
		return nil, p.newErrorf(name, "expected topk or bottomk after a metrics function, found %s", name)
	}
	if err := p.expectToken("("); err != nil {
		return nil, err
	}
	count, err := p.parseInteger(1, 1<<31-1)
	if err != nil {
		return nil, err
	}
	return Ranking{Operand: operand, Count: int(count), IsBottom: name.text == "bottomk"}, p.expectToken(")")
}

func (p *parser) parseLiteral() (Literal, error) {
	start := p.peekToken()
	if err := p.countOperator(start); err != nil {
		return Literal{}, err
	}
	expression, err := p.parseUnary()
	literal, _ := expression.(Literal)
	if err == nil && literal.Type != TypeNumber {
		err = p.newErrorf(start, "expected a number, found %s", start)
	}
	return literal, err
}

func (p *parser) parseInteger(minimum, maximum int64) (int64, error) {
	start := p.peekToken()
	literal, err := p.parseLiteral()
	if number := literal.Number; err == nil && (number.IsFloat || number.Int < minimum || number.Int > maximum) {
		err = p.newErrorf(start, "expected an integer from %d to %d, found %s", minimum, maximum, start)
	}
	return literal.Number.Int, err
}

func (p *parser) parseSeriesConstant() (SeriesExpression, error) {
	literal, err := p.parseLiteral()
	if literal.IsDuration {
		return SeriesConstant(literal.Number.ToFloat() / 1e9), err
	}
	return SeriesConstant(literal.Number.ToFloat()), err
}

func (p *parser) parseSeriesArithmetic(minPrecedence int) (SeriesExpression, error) {
	left, err := p.parseSeriesOperand()
	for operator := p.peekOperator(); err == nil && operator != OperatorModulo && getPrecedence(operator) >= minPrecedence; operator = p.peekOperator() {
		p.consumeToken()
		operation := SeriesOperation{Operator: operator, Left: left}
		operation.Right, err = p.parseSeriesArithmetic(getPrecedence(operator) + 1)
		left = operation
	}
	return left, err
}

// beginsSeriesParentheses reports whether the next token opens parentheses that enclose no filter, or a metrics function.
func (p *parser) beginsSeriesParentheses() bool {
	hasFilter := false
	for index, depth := 0, 0; index < len(p.tokens)-1 && (depth > 0 || index == 0); index++ {
		switch text := p.tokens[index].text; {
		case text == "(":
			depth++
		case text == ")":
			depth--
		case index > 0 && beginsFunction(p.tokens[index:]):
			return true
		default:
			hasFilter = hasFilter || text == "{"
		}
	}
	return p.peekToken().text == "(" && !hasFilter
}

func (p *parser) parseSeriesOperand() (SeriesExpression, error) {
	start := p.peekToken()
	if start.kind == tokenNumber || start.text == "-" {
		return p.parseSeriesConstant()
	}
	if !p.beginsSeriesParentheses() {
		return p.parseAggregation()
	}
	return parseParentheses(p, p.parseSeries)
}

func (p *parser) parseAggregation() (_ SeriesExpression, err error) {
	aggregation, start := &Aggregation{Query: Query{Filter: keywordLiterals["true"]}}, p.peekToken()
	p.filterCount = 0
	if aggregation.Pipeline, err = p.parsePipeline(); err != nil {
		return nil, err
	}
	if !p.acceptToken("|") {
		return nil, p.newErrorf(p.peekToken(), "expected `|` and a metrics function such as `rate()`, found %s", p.peekToken())
	}
	if p.acceptToken("compare") {
		aggregation.Query.Function = FunctionCount
		aggregation.Comparison, err = p.parseComparison()
	} else if err = p.parseFunction(&aggregation.Query); err == nil && p.acceptToken("by") {
		aggregation.Query.GroupBy, err = p.parseGroupBy()
	}
	aggregation.Text = p.source[start.offset:p.consumedEnd]
	return aggregation, err
}

// parseComparison parses the argument list of compare().
func (p *parser) parseComparison() (comparison *Comparison, err error) {
	comparison = &Comparison{TopCount: defaultTopCount}
	if err := p.expectToken("("); err != nil {
		return nil, err
	}
	if comparison.Selection, err = p.parseOpenFilter(); err != nil {
		return nil, err
	}
	if err = p.expectToken("}"); err == nil && p.acceptToken(",") {
		var count int64
		count, err = p.parseInteger(1, maxTopCount)
		comparison.TopCount = int(count)
	}
	if err == nil && p.acceptToken(",") {
		if comparison.StartUnixNanos, err = p.parseInteger(0, 1<<63-1); err == nil {
			err = p.expectToken(",")
		}
		if err == nil {
			comparison.EndUnixNanos, err = p.parseInteger(comparison.StartUnixNanos, 1<<63-1)
		}
	}
	if err != nil {
		return nil, err
	}
	return comparison, p.expectToken(")")
}
