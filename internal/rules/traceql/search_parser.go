package traceql

import (
	"slices"
	"strings"
)

var (
	relationsBySymbol = map[string]Relation{
		">>": RelationDescendant, "<<": RelationAncestor, ">": RelationChild, "<": RelationParent, "~": RelationSibling,
	}
	aggregatesByName = map[string]Function{
		"count": FunctionCount, "sum": FunctionSum, "min": FunctionMin, "max": FunctionMax, "avg": FunctionAverage,
	}
)

// ParseSearch parses and type-checks a pipeline, optionally followed by hints. A non-nil error is an *Error.
func ParseSearch(text string) (*Search, error) {
	p, err := newSearchParser(text)
	if err != nil {
		return nil, err
	}
	search := new(Search)
	if search.Pipeline, err = p.parsePipeline(); err != nil {
		return nil, err
	}
	if beginsFunction(p.tokens) {
		return nil, p.newErrorf(p.tokens[1], "%s returns time series, not traces: send the query to /api/metrics/query_range", p.tokens[1])
	}
	return search, p.parseEnd("`|`, an operator between filters")
}

func newSearchParser(text string) (*parser, error) {
	p, err := newParser(text, nil)
	if err == nil {
		p.acceptsJoins, p.isSearch = true, true
	}
	return p, err
}

// parseEnd parses the hints. alternatives describes what else could follow.
func (p *parser) parseEnd(alternatives string) error {
	if p.acceptToken("with") {
		if err := p.parseList(p.parseHint); err != nil {
			return err
		}
	}
	if next := p.peekToken(); next.kind != tokenEnd {
		return p.newErrorf(next, "expected %s, or the end of the query, found %s", alternatives, next)
	}
	return nil
}

// parseParentheses requires that the next token opens them.
func parseParentheses[Result any](p *parser, parseContents func() (Result, error)) (result Result, err error) {
	start := p.consumeToken()
	if p.nestingDepth++; p.nestingDepth >= maxNestingDepth {
		return result, p.newErrorf(start, "expression is nested more than %d levels deep", maxNestingDepth)
	}
	result, err = parseContents()
	if p.nestingDepth--; err != nil {
		return result, err
	}
	return result, p.expectToken(")")
}

// parseList parses one or more items between parentheses.
func (p *parser) parseList(parseItem func() error) error {
	if err := p.expectToken("("); err != nil {
		return err
	}
	for isFirst := true; isFirst || p.acceptToken(","); isFirst = false {
		if err := p.countOperator(p.peekToken()); err != nil {
			return err
		}
		if err := parseItem(); err != nil {
			return err
		}
	}
	return p.expectToken(")")
}

// parseHint ignores the hint: a search always returns the most recent traces, and the cost of metrics decides their sampling.
func (p *parser) parseHint() error {
	if name := p.consumeToken(); name.kind != tokenIdentifier {
		return p.newErrorf(name, "expected a hint such as `most_recent=true`, found %s", name)
	}
	if err := p.expectToken("="); err != nil {
		return err
	}
	start := p.peekToken()
	value, err := p.parseUnary()
	if _, isLiteral := value.(Literal); err == nil && !isLiteral {
		return p.newErrorf(start, "the value of a hint must be a constant, found %s", start)
	}
	return err
}

func (p *parser) parsePipeline() (pipeline Pipeline, err error) {
	for len(pipeline) == 0 || !beginsFunction(p.tokens) && p.acceptToken("|") {
		if err := p.countOperator(p.peekToken()); err != nil {
			return nil, err
		}
		stage, err := p.parseStage()
		if err != nil {
			return nil, err
		}
		pipeline = append(pipeline, stage)
	}
	return pipeline, nil
}

func (p *parser) parseStage() (Stage, error) {
	first := p.tokens[slices.IndexFunc(p.tokens, func(next token) bool { return next.text != "(" })]
	_, isAggregate := aggregatesByName[first.text]
	switch {
	case p.acceptToken("by"):
		items, err := p.parseGroupBy()
		return Grouping{Items: items}, err
	case p.acceptToken("select"):
		return p.parseSelection()
	case p.acceptToken("coalesce"):
		if err := p.expectToken("("); err != nil {
			return nil, err
		}
		return Coalescing{}, p.expectToken(")")
	case isAggregate || first.kind == tokenNumber && p.filterCount > 0:
		return p.parseAggregateFilter()
	case first.text != "{" && p.filterCount > 0:
		return nil, p.newErrorf(first,
			"expected a { } filter, select(), by(), coalesce(), a comparison of count(), sum(), avg(), min() or max(), "+
				"or a metrics function such as rate(), found %s", first)
	}
	return p.parseSpansetChain()
}

func (p *parser) parseSelection() (Stage, error) {
	var selection Selection
	err := p.parseList(func() error {
		start := p.peekToken()
		expression, err := p.parseExpression()
		field, isField := expression.(Field)
		if err == nil && !isField {
			return p.newErrorf(start, "select() takes fields, found `%s`", p.source[start.offset:p.consumedEnd])
		}
		selection.Fields = append(selection.Fields, field)
		return err
	})
	return selection, err
}

func (p *parser) parseAggregateFilter() (Stage, error) {
	var filter AggregateFilter
	start := p.peekToken()
	p.aggregates = &filter.Aggregates
	condition, err := p.parseBinary(precedenceComparison)
	if p.aggregates, filter.Condition = nil, condition; err == nil && !IsCondition(condition) {
		return nil, p.newErrorf(start, "an aggregate must be compared, as in `%s > 1`", p.source[start.offset:p.consumedEnd])
	}
	return filter, err
}

// parseAggregate parses the argument list that follows name.
func (p *parser) parseAggregate(name token) (_ Expression, err error) {
	function, isKnown := aggregatesByName[name.text]
	if !isKnown {
		return nil, p.newErrorf(name, "unknown aggregate %s; the aggregates are count, sum, avg, min and max", name)
	}
	p.consumeToken()
	aggregate, aggregates, start := Aggregate{Function: function}, p.aggregates, p.peekToken()
	if function != FunctionCount {
		p.aggregates = nil
		if aggregate.Argument, err = p.parseExpression(); err != nil {
			return nil, err
		}
		if err := checkNumeric(aggregate.Argument); err != nil {
			return nil, p.newErrorf(start, "invalid argument of %s: %v", name, err)
		}
	}
	if err := p.expectToken(")"); err != nil {
		return nil, err
	}
	aggregate.Key = p.source[name.offset:p.consumedEnd]
	p.aggregates, *aggregates = aggregates, append(*aggregates, aggregate)
	return Field{Scope: ScopeSpan, Attribute: aggregate.Key}, nil
}

// parseSpansetChain parses a chain of && or a chain of ||. See parseExpression.
func (p *parser) parseSpansetChain() (Stage, error) {
	left, err := p.parseStructuralChain()
	for chainOperator := p.peekOperator(); err == nil && p.peekOperator().IsLogical(); {
		if p.peekOperator() != chainOperator {
			return nil, p.newErrorf(p.peekToken(), "mixing && and || between filters requires parentheses")
		}
		operation := SpansetOperation{Left: left}
		if p.consumeToken(); chainOperator == OperatorOr {
			operation.Relation = RelationEither
		}
		operation.Right, err = p.parseStructuralChain()
		left = operation
	}
	return left, err
}

func (p *parser) parseStructuralChain() (Stage, error) {
	left, err := p.parseSpansetOperand()
	for err == nil {
		symbol, isNegated := strings.CutPrefix(p.peekToken().text, "!")
		symbol, isUnion := strings.CutPrefix(symbol, "&")
		relation, isStructural := relationsBySymbol[symbol]
		if !isStructural {
			break
		}
		p.consumeToken()
		operation := SpansetOperation{Relation: relation, Left: left, IsNegated: isNegated, IsUnion: isUnion}
		operation.Right, err = p.parseSpansetOperand()
		left = operation
	}
	return left, err
}

func (p *parser) parseSpansetOperand() (Stage, error) {
	start := p.peekToken()
	if start.text == "(" {
		return parseParentheses(p, p.parsePipeline)
	}
	if p.filterCount++; p.filterCount > MaxFilterCount {
		return nil, p.newErrorf(start, "the query has more than %d filters", MaxFilterCount)
	}
	condition, err := p.parseOpenFilter()
	if err != nil {
		return nil, err
	}
	return SpansetFilter{Condition: condition, Index: p.filterCount - 1}, p.expectToken("}")
}
