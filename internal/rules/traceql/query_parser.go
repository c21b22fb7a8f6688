package traceql

import (
	"math/big"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spanfold/spanfold/internal/base/regexpbudget"
)

// Limits of one expression. They bound the recursion depth and the evaluation cost of a rule.
const (
	maxExpressionBytes = 64 << 10
	maxNestingDepth    = 64
	maxOperatorCount   = 2048
	maxListLength      = 1024 // Of quantiles, bounds and items of by().
	maxQuantileBits    = 256  // Of a quantile's denominator.
)

const wholeTraceCause = "needs the whole trace, but an expression is evaluated on one span at a time"

type parser struct {
	source        string
	tokens        []token // Unconsumed tokens; tokenEnd is never consumed.
	consumedEnd   int     // Byte offset of the end of the last consumed token.
	nestingDepth  int
	operatorCount int
	patternBudget regexpbudget.Budget
	// These become Query.IsLegacy, IsRevised, TrimsTraceIDs and FoldedRuneCount.
	isLegacy, isRevised, trimsTraceIDs bool
	foldedRuneCount                    int64
	// replaceStepsPerByte is the sum of StepsPerByte over the calls of replace.
	replaceStepsPerByte int
	stored              *StoredSemantics // Nil for a new expression.
	acceptsJoins        bool             // See Field.IsJoined.
	isSearch            bool
	// aggregates is nil outside the condition of an AggregateFilter, and within an aggregate's argument.
	aggregates  *[]Aggregate
	filterCount int
}

// StoredSemantics selects the meaning that an expression had when it was stored.
type StoredSemantics struct {
	IsLegacy bool // See Query.IsLegacy.
	// MayTrimTraceIDs is false for the semantics up to release 0.3.0, in which Query.TrimsTraceIDs is always false.
	MayTrimTraceIDs bool
}

// Parse parses and type-checks `{ filter }`, optionally followed by
// `| function(...)` and `by (...)`. A non-nil error is an *Error.
func Parse(text string) (*Query, error) { return ParseWithBudget(text, nil) }

// ParseWithBudget is Parse that also charges each regular expression to sharedBudget, unless it is nil.
func ParseWithBudget(text string, sharedBudget *regexpbudget.Budget) (*Query, error) {
	return parseQuery(text, sharedBudget, nil, true)
}

// ParseLegacy is ParseStored with the semantics of release 0.1.0.
func ParseLegacy(text string) (*Query, error) {
	return ParseStored(text, StoredSemantics{IsLegacy: true})
}

// ParseStored is Parse for an expression that some release has accepted. It neither limits nor performs case folding.
func ParseStored(text string, semantics StoredSemantics) (*Query, error) {
	return parseQuery(text, nil, &semantics, true)
}

// ParseSpanFilter is Parse for a filter of one span, without a function.
func ParseSpanFilter(text string) (*Query, error) { return parseQuery(text, nil, nil, false) }

func newParser(text string, sharedBudget *regexpbudget.Budget) (*parser, error) {
	if len(text) > maxExpressionBytes {
		return nil, newError(text, 0, "expression has %d bytes, the limit is %d", len(text), maxExpressionBytes)
	}
	if !utf8.ValidString(text) {
		return nil, newError(text, 0, "expression is not valid UTF-8")
	}
	tokens, err := tokenize(text)
	if err != nil {
		return nil, err
	}
	p := &parser{source: text, tokens: tokens}
	p.patternBudget = regexpbudget.Budget{Scope: "the expression", MaxBytes: regexpbudget.MaxQueryBytes, Parent: sharedBudget}
	return p, nil
}

func parseQuery(text string, sharedBudget *regexpbudget.Budget, stored *StoredSemantics, isRule bool) (*Query, error) {
	p, err := newParser(text, sharedBudget)
	if err != nil {
		return nil, err
	}
	isLegacy := stored != nil && stored.IsLegacy
	p.isLegacy, p.stored, p.acceptsJoins = isLegacy, stored, isRule
	query := &Query{IsLegacy: isLegacy}
	if query.Filter, err = p.parseFilter(); err != nil {
		return nil, err
	}
	if next := p.peekToken(); !isRule && next.kind != tokenEnd {
		return nil, p.newErrorf(next, "expected one filter only, found %s after it", next)
	}
	if p.acceptToken("|") {
		if err := p.parseFunction(query); err != nil {
			return nil, err
		}
		if p.acceptToken("by") {
			if query.GroupBy, err = p.parseGroupBy(); err != nil {
				return nil, err
			}
		}
	}
	if err := p.expectEnd(query); err != nil {
		return nil, err
	}
	query.PatternBytes = p.patternBudget.UsedBytes
	query.FoldedRuneCount, query.TrimsTraceIDs = p.foldedRuneCount, p.trimsTraceIDs
	query.IsRevised = !isLegacy && (p.isRevised || query.hasRevisedOutput())
	return query, nil
}

// hasRevisedOutput is the part of Query.IsRevised that concerns the function and by().
func (q *Query) hasRevisedOutput() bool {
	hasRevisedUnit := q.Function == FunctionNativeHistogram && q.IsDuration() && !isDurationIntrinsic(q.Field)
	return hasRevisedUnit || len(q.ListSelectedFields(ScopeEvent))+len(q.ListSelectedFields(ScopeLink)) > 0
}

func (p *parser) peekToken() token { return p.tokens[0] }

func (p *parser) consumeToken() token {
	next := p.tokens[0]
	if next.kind != tokenEnd {
		p.tokens = p.tokens[1:]
		p.consumedEnd = next.offset + len(next.text)
	}
	return next
}

// acceptToken consumes the next token if it equals text.
func (p *parser) acceptToken(text string) bool {
	if p.peekToken().text != text {
		return false
	}
	p.consumeToken()
	return true
}

func (p *parser) expectToken(text string) error {
	if !p.acceptToken(text) {
		return p.newErrorf(p.peekToken(), "expected `%s`, found %s", text, p.peekToken())
	}
	return nil
}

func (p *parser) newErrorf(position token, format string, arguments ...any) error {
	return newError(p.source, position.offset, format, arguments...)
}

// parseFilter parses one { } filter, which may be in parentheses.
func (p *parser) parseFilter() (Expression, error) {
	closingSymbols := []string{"}"}
	for p.acceptToken("(") {
		closingSymbols = append(closingSymbols, ")")
	}
	filter, err := p.parseOpenFilter()
	if err != nil {
		return nil, err
	}
	for _, symbol := range closingSymbols {
		if err := p.expectToken(symbol); err != nil {
			return nil, err
		}
		next := p.peekToken()
		if next.text == "||" { // Only this operator has the same meaning inside one filter.
			return nil, p.newErrorf(next, "%s between { } filters is not supported; write `{ (a) || (b) }`", next)
		}
		if slices.Contains(structuralSymbols, next.text) || slices.Contains([]string{"&&", ">", "<", "!~"}, next.text) {
			return nil, p.newErrorf(next, "%s between { } filters is not supported: it %s", next, wholeTraceCause)
		}
	}
	return filter, nil
}

// parseOpenFilter parses a { } filter up to its closing brace.
func (p *parser) parseOpenFilter() (Expression, error) {
	if !p.acceptToken("{") {
		return nil, p.newErrorf(p.peekToken(), "expected a TraceQL filter such as `{ status = error }`, found %s", p.peekToken())
	}
	var filter Expression = keywordLiterals["true"]
	if start := p.peekToken(); start.text != "}" {
		var err error
		if filter, err = p.parseExpression(); err != nil {
			return nil, err
		}
		if err := checkBoolean(filter); err != nil && p.peekToken().text == "}" {
			return nil, p.newErrorf(start, "invalid filter: %v", err)
		}
	}
	return filter, nil
}

func (p *parser) parseFunction(query *Query) error {
	name := p.consumeToken()
	index := slices.Index(functionNames[:], name.text)
	if index <= 0 {
		return p.describeUnknownFunction(name)
	}
	query.Function = Function(index)
	if err := p.expectToken("("); err != nil {
		return err
	}
	start := p.peekToken()
	if query.Function == FunctionCount || query.Function == FunctionRate {
		if !p.acceptToken(")") {
			return p.newErrorf(start, "%s takes no arguments: expected `)`, found %s", name, start)
		}
		return nil
	}
	if start.text == ")" {
		return p.newErrorf(start, "%s requires a field, such as `duration`", name)
	}
	var err error
	if query.Field, err = p.parseExpression(); err != nil {
		return err
	}
	if err := checkAggregatedField(query); err != nil {
		return p.newErrorf(start, "invalid argument of %s: %v", name, err)
	}
	for p.acceptToken(",") {
		if err := p.parseParameter(query); err != nil {
			return err
		}
	}
	if query.Function == FunctionQuantile && len(query.Quantiles) == 0 {
		return p.newErrorf(p.peekToken(), "%s requires a quantile, as in `quantile_over_time(duration, 0.99)`", name)
	}
	return p.expectToken(")")
}

func (p *parser) describeUnknownFunction(name token) error {
	switch name.text {
	case "count", "sum", "min", "max", "avg":
		return p.newErrorf(name, "`%s()` %s; to aggregate over a window, use `%[1]s_over_time`", name.text, wholeTraceCause)
	case "by", "select", "coalesce", "{":
		return p.newErrorf(name, "pipeline stage %s is not supported; a rule has the form `{ filter } | function() by (fields)`", name)
	default:
		return p.newErrorf(name, "expected a function, found %s; the supported functions are %s",
			name, strings.Join(slices.Compact(slices.Clone(functionNames[1:])), ", "))
	}
}

// parseParameter parses one quantile or histogram bound.
func (p *parser) parseParameter(query *Query) error {
	start := p.peekToken()
	if query.Function != FunctionQuantile && query.Function != FunctionNativeHistogram && query.Function != FunctionHistogram {
		return p.newErrorf(start, "`%s` takes one argument", query.Function)
	}
	if len(query.Quantiles)+len(query.Bounds) == maxListLength {
		return p.newErrorf(start, "`%s` has more than %d parameters", query.Function, maxListLength)
	}
	parameter, err := p.parseUnary()
	if err != nil {
		return err
	}
	text := p.source[start.offset:p.consumedEnd]
	literal, isLiteral := parameter.(Literal)
	if !isLiteral || literal.Type != TypeNumber {
		return p.newErrorf(start, "expected a number, found `%s`", text)
	}
	if query.Function == FunctionQuantile {
		return p.addQuantile(query, start, text)
	}
	// A bound in seconds or milliseconds would be taken as nanoseconds, and every span would overflow.
	if isDurationIntrinsic(query.Field) && literal.Number.ToFloat() > 0 && !literal.IsDuration {
		return p.newErrorf(start, "histogram bound `%s` of `%s` has no unit, expected a duration such as `100ms` or `0.5s`", text, query.Field)
	}
	if count := len(query.Bounds); count > 0 && CompareNumbers(query.Bounds[count-1], literal.Number) >= 0 {
		return p.newErrorf(start, "histogram bounds must be strictly ascending, but `%s` is not greater than the previous bound", text)
	}
	query.Function = FunctionHistogram
	query.Bounds = append(query.Bounds, literal.Number)
	return nil
}

func (p *parser) addQuantile(query *Query, start token, text string) error {
	value, isDecimal := new(big.Rat).SetString(text)
	if !isDecimal || value.Sign() < 0 || value.Cmp(big.NewRat(1, 1)) > 0 {
		return p.newErrorf(start, "quantile `%s` must be a decimal number from 0 to 1, such as 0.99", text)
	}
	if value.Denom().BitLen() > maxQuantileBits {
		return p.newErrorf(start, "quantile `%s` needs more than %d bits of precision", text, maxQuantileBits)
	}
	if slices.ContainsFunc(query.Quantiles, func(previous Quantile) bool { return previous.Text == text }) {
		return p.newErrorf(start, "duplicate quantile `%s`", text)
	}
	query.Quantiles = append(query.Quantiles, Quantile{Text: text, Value: value})
	return nil
}

func (p *parser) expectEnd(query *Query) error {
	next := p.peekToken()
	switch {
	case next.kind == tokenEnd:
		return nil
	case next.text == "with":
		return p.newErrorf(next, "query hints (`with`) are not supported: results are exact and never sampled")
	case query.Function == FunctionNone:
		return p.newErrorf(next, "expected `|` and a function, or the end of the expression, found %s", next)
	case next.text == "|" || p.peekOperator() != 0:
		return p.newErrorf(next, "%s after the function is not supported: apply topk, thresholds and arithmetic when querying the results", next)
	default:
		return p.newErrorf(next, "expected `by` or the end of the expression, found %s", next)
	}
}
