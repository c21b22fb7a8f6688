package traceql

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// Precedence levels of the left-associative operators that bind tighter than && and ||.
const (
	precedenceNone = iota
	precedenceComparison
	precedenceAdditive
	precedenceMultiplicative
)

var keywordLiterals = buildKeywordLiterals()

func buildKeywordLiterals() map[string]Literal {
	literals := map[string]Literal{
		"nil":    {Type: TypeNil},
		"false":  {Type: TypeBool},
		"true":   {Type: TypeBool, Number: Number{Int: 1}},
		"minInt": {Type: TypeNumber, Number: Number{Int: math.MinInt64}},
		"maxInt": {Type: TypeNumber, Number: Number{Int: math.MaxInt64}},
	}
	for code, name := range StatusNames {
		literals[name] = Literal{Type: TypeStatus, Number: Number{Int: int64(code)}}
	}
	for code, name := range KindNames {
		literals[name] = Literal{Type: TypeKind, Number: Number{Int: int64(code)}}
	}
	return literals
}

func getPrecedence(operator Operator) int {
	switch {
	case operator.IsComparison():
		return precedenceComparison
	case operator == OperatorAdd || operator == OperatorSubtract:
		return precedenceAdditive
	case operator == OperatorMultiply || operator == OperatorDivide || operator == OperatorModulo:
		return precedenceMultiplicative
	default:
		return precedenceNone
	}
}

// peekOperator returns the next token as an operator, or 0 if it is not one.
func (p *parser) peekOperator() Operator {
	return Operator(max(0, slices.Index(operatorSymbols, p.peekToken().text)))
}

// parseExpression parses a chain of && or a chain of ||. TraceQL gives both one
// precedence, unlike most languages, so a chain that mixes them is an error.
func (p *parser) parseExpression() (Expression, error) {
	chainStart := p.peekToken().offset
	left, err := p.parseBinary(precedenceComparison)
	if err != nil {
		return nil, err
	}
	chainOperator := p.peekOperator()
	var precedingText, previousText string
	for p.peekOperator().IsLogical() {
		operator, leftText := p.peekOperator(), p.source[chainStart:p.consumedEnd]
		symbol := p.consumeToken()
		rightStart := p.peekToken().offset
		right, err := p.parseBinary(precedenceComparison)
		if err != nil {
			return nil, err
		}
		rightText := p.source[rightStart:p.consumedEnd]
		if operator != chainOperator {
			return nil, p.newErrorf(symbol,
				"mixing && and || requires parentheses: write `(%[1]s %[2]s %[3]s) %[4]s %[5]s` (Tempo's reading) or `%[1]s %[2]s (%[3]s %[4]s %[5]s)`",
				precedingText, chainOperator, previousText, operator, rightText)
		}
		precedingText, previousText = leftText, rightText
		if left, err = p.buildBinary(symbol, Binary{Operator: operator, Left: left, Right: right}); err != nil {
			return nil, err
		}
	}
	if next := p.peekToken(); next.text == "==" {
		return nil, p.newErrorf(next, "the equality operator is `=`, not `==`")
	}
	return left, nil
}

// parseBinary parses operators of at least minPrecedence by precedence climbing.
func (p *parser) parseBinary(minPrecedence int) (Expression, error) {
	left, err := p.parseUnary()
	if err != nil {
		return nil, err
	}
	for operator := p.peekOperator(); getPrecedence(operator) >= minPrecedence; operator = p.peekOperator() {
		symbol := p.consumeToken()
		right, err := p.parseBinary(getPrecedence(operator) + 1)
		if err != nil {
			return nil, err
		}
		if left, err = p.buildBinary(symbol, Binary{Operator: operator, Left: left, Right: right}); err != nil {
			return nil, err
		}
	}
	return left, nil
}

func (p *parser) countOperator(position token) error {
	if p.operatorCount++; p.operatorCount > maxOperatorCount {
		return p.newErrorf(position, "expression has more than %d operators and function arguments", maxOperatorCount)
	}
	return nil
}

func (p *parser) buildBinary(symbol token, binary Binary) (Expression, error) {
	if err := p.countOperator(symbol); err != nil {
		return nil, err
	}
	if err := p.checkBinary(&binary); err != nil {
		return nil, p.newErrorf(symbol, "operator %s: %v", symbol, err)
	}
	if !p.isLegacy && (binary.Operator == OperatorEqual || binary.Operator == OperatorNotEqual) {
		binary.Left = p.normalizeID(binary.Left, binary.Right)
		binary.Right = p.normalizeID(binary.Right, binary.Left)
	}
	return simplifyRootTest(binary), nil
}

// parseUnary parses !, unary - and ^. Every unbounded recursion passes through it.
func (p *parser) parseUnary() (Expression, error) {
	start := p.peekToken()
	if p.nestingDepth == maxNestingDepth {
		return nil, p.newErrorf(start, "expression is nested more than %d levels deep", maxNestingDepth)
	}
	p.nestingDepth++
	defer func() { p.nestingDepth-- }()

	if p.acceptToken("-") {
		return p.parseNegation(start)
	}
	if p.acceptToken("!") {
		operand, err := p.parseBinary(precedenceMultiplicative)
		if err != nil {
			return nil, err
		}
		if err := checkBoolean(p.resolveOperand(operand)); err != nil {
			return nil, p.newErrorf(start, "operator `!`: %v; to negate a comparison, enclose it in parentheses", err)
		}
		return Unary{Operator: OperatorNot, Operand: operand}, nil
	}
	base, err := p.parsePrimary()
	if err != nil || p.peekOperator() != OperatorPower {
		return base, err
	}
	symbol := p.consumeToken()
	exponent, err := p.parseUnary()
	if err != nil {
		return nil, err
	}
	return p.buildBinary(symbol, Binary{Operator: OperatorPower, Left: base, Right: exponent})
}

// parseNegation parses the operand of a unary minus, and folds a negated number into a Literal.
func (p *parser) parseNegation(symbol token) (Expression, error) {
	minInt := keywordLiterals["minInt"]
	if p.peekToken().text == minInt.String()[1:] && p.tokens[1].text != "^" { // The magnitude alone overflows int64.
		p.consumeToken()
		return minInt, nil
	}
	operand, err := p.parseUnary()
	if err != nil {
		return nil, err
	}
	if err := checkNumeric(operand); err != nil {
		return nil, p.newErrorf(symbol, "operator `-`: %v", err)
	}
	literal, isLiteral := operand.(Literal)
	switch {
	case !isLiteral || literal.Type != TypeNumber || literal == minInt:
		return Unary{Operator: OperatorNegate, Operand: operand}, nil
	case literal.Number.IsFloat:
		literal.Number.Float = -literal.Number.Float
	default:
		literal.Number.Int = -literal.Number.Int
	}
	return literal, nil
}

func (p *parser) parsePrimary() (Expression, error) {
	if p.acceptToken("(") {
		expression, err := p.parseExpression()
		if err != nil {
			return nil, err
		}
		return expression, p.expectToken(")")
	}
	switch next := p.consumeToken(); next.kind {
	case tokenAttribute:
		return p.checkField(next, Field{Text: next.text, Scope: next.scope, Attribute: next.value})
	case tokenString:
		return Literal{Type: TypeString, Text: next.value}, nil
	case tokenNumber:
		number, err := p.parseNumber(next)
		return Literal{Type: TypeNumber, Number: number, IsDuration: strings.ContainsAny(next.text, "smhdwy")}, err
	case tokenIdentifier:
		if p.peekToken().text == "(" && p.aggregates != nil {
			return p.parseAggregate(next)
		}
		if p.peekToken().text == "(" {
			return p.parseCall(next)
		}
		return p.resolveIdentifier(next)
	default:
		return nil, p.newErrorf(next, "expected a field or a literal, found %s", next)
	}
}

func (p *parser) checkField(position token, field Field) (Expression, error) {
	if p.aggregates != nil {
		return nil, p.newErrorf(position, "%s must be in a { } filter or an aggregate, such as `max(%s)`", position, position.text)
	}
	if field.IsJoined() && !p.acceptsJoins || field.Scope == ScopeTree && !p.isSearch {
		return nil, p.newErrorf(position, "%s %s", position, wholeTraceCause)
	}
	return field, nil
}

func (p *parser) parseNumber(literal token) (Number, error) {
	text := literal.text
	if strings.Trim(text, "0123456789") == "" {
		integer, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return Number{}, p.newErrorf(literal, "integer %s exceeds the int64 range; write `span.a = %q` for equality "+
				"and `span.a + 0 > %[2]q` for an order, because two strings compare bytewise and a float literal is rounded",
				literal, text)
		}
		return Number{Int: integer}, nil
	}
	if float, err := strconv.ParseFloat(text, 64); err == nil && strings.Trim(text, "0123456789.eE+-") == "" {
		return Number{IsFloat: true, Float: float}, nil
	}
	duration, err := ParseDuration(text)
	if err != nil {
		return Number{}, p.newErrorf(literal, "invalid number or duration %s; the duration units are ns, us, ms, s, m, h, d, w and y", literal)
	}
	return Number{Int: int64(duration)}, nil
}

// ParseDuration parses a TraceQL duration: the union of Prometheus's syntax (1d12h) and Go's (1.5s, 10us).
func ParseDuration(text string) (time.Duration, error) {
	if duration, err := model.ParseDuration(text); err == nil {
		return time.Duration(duration), nil
	}
	return time.ParseDuration(text)
}

func (p *parser) resolveIdentifier(identifier token) (Expression, error) {
	name := identifier.text
	if literal, isKeyword := keywordLiterals[name]; isKeyword {
		return literal, nil
	}
	for intrinsic, definition := range intrinsics {
		if name == definition.name || name == definition.alias {
			return p.checkField(identifier, Field{Text: name, Scope: definition.scope, Intrinsic: Intrinsic(intrinsic)})
		}
	}
	if relation, key, _ := strings.Cut(name, "."); p.acceptsJoins && key != "" && (relation == "parent" || relation == "root") {
		return nil, p.newErrorf(identifier, "%s needs a scope: write `%s.span.%s` or `%[2]s.resource.%[3]s`", identifier, relation, key)
	}
	if name == "parent" && p.isSearch {
		return nil, p.newErrorf(identifier, "%s is not a field: write `span:parentID`, `parent:name` or `parent.span.KEY`", identifier)
	}
	if name == "parent" || strings.HasPrefix(name, "parent.") {
		return nil, p.newErrorf(identifier, "%s %s", identifier, wholeTraceCause)
	}
	if literal, isKeyword := keywordLiterals[strings.ToLower(name)]; isKeyword {
		return nil, p.newErrorf(identifier, "unknown identifier %s; keywords are case-sensitive: write `%s`", identifier, literal)
	}
	if strings.Contains(name, ":") {
		var names []string
		for _, definition := range intrinsics[1:] {
			if definition.scope != ScopeTree || p.isSearch {
				names = append(names, definition.name)
			}
		}
		return nil, p.newErrorf(identifier, "unknown intrinsic %s; the intrinsics are %s", identifier, strings.Join(names, ", "))
	}
	return nil, p.newErrorf(identifier,
		"unknown identifier `%[1]s`; an attribute needs a scope (span.%[1]s, resource.%[1]s or .%[1]s) and a string needs quotes (%[1]q)", name)
}
