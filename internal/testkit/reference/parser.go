package reference

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
)

// Rule is a parsed rule expression. It is immutable.
type Rule struct {
	Function string // As written; empty for a keep rule.

	filter            *expression
	resourceConjuncts []*expression
	field             *expression
	quantiles         map[string]*big.Rat // By their text.
	bounds            []number
	groupBy           []groupItem   // Sorted by key, without duplicates.
	selectors         []*expression // See RestrictToTeam.
}

type groupItem struct {
	key  string // The label after `as`, or else the field as written.
	node *expression
}

// Operator precedences, loosest first.
const (
	precedenceLogical = iota + 1
	precedenceComparison
	precedenceSum
	precedenceProduct
	precedencePower
)

var precedenceByOperator = map[string]int{
	"&&": precedenceLogical, "||": precedenceLogical,
	"=": precedenceComparison, "!=": precedenceComparison, "=~": precedenceComparison, "!~": precedenceComparison,
	"<": precedenceComparison, "<=": precedenceComparison, ">": precedenceComparison, ">=": precedenceComparison,
	"+": precedenceSum, "-": precedenceSum,
	"*": precedenceProduct, "/": precedenceProduct, "%": precedenceProduct,
	"^": precedencePower,
}

// parser records its first error and then behaves as at the end of the input.
type parser struct {
	tokens []string
	err    error
}

// ParseRule parses the expression of a recording rule or a keep rule.
func ParseRule(text string) (*Rule, error) {
	tokens, err := splitTokens(text)
	input := &parser{tokens, err}
	rule := &Rule{filter: &expression{literal: makeBoolean(true)}}
	input.expectToken("{")
	if input.peekToken(0) != "}" {
		rule.filter = input.parseExpression(precedenceLogical)
	}
	input.expectToken("}")
	if input.acceptToken("|") {
		input.parseFunction(rule)
		if input.acceptToken("by") {
			rule.groupBy = input.parseGroupBy()
		}
	}
	input.expectToken("")
	if input.err != nil {
		return nil, fmt.Errorf("parse %q: %w", text, input.err)
	}
	rule.resourceConjuncts = rule.filter.listResourceConjuncts()
	return rule, nil
}

func (input *parser) recordError(format string, arguments ...any) {
	if input.err == nil {
		input.err, input.tokens = fmt.Errorf(format, arguments...), nil
	}
}

// peekToken returns "" beyond the end of the input.
func (input *parser) peekToken(offset int) string {
	if offset >= len(input.tokens) {
		return ""
	}
	return input.tokens[offset]
}

func (input *parser) readToken() string {
	token := input.peekToken(0)
	input.tokens = input.tokens[min(1, len(input.tokens)):]
	return token
}

func (input *parser) acceptToken(expected string) bool {
	if input.peekToken(0) != expected {
		return false
	}
	input.readToken()
	return true
}

func (input *parser) expectToken(expected string) {
	if actual := input.readToken(); actual != expected {
		input.recordError("token is %q, expected %q", actual, expected)
	}
}

func (input *parser) parseFunction(rule *Rule) {
	rule.Function = input.readToken()
	input.expectToken("(")
	switch rule.Function {
	case functionCount, functionRate:
	case functionSum, functionMin, functionMax, functionAverage, functionCountDistinct, functionQuantile, functionHistogram:
		rule.field = input.parseExpression(precedenceSum)
	default:
		input.recordError("unknown function %q", rule.Function)
	}
	rule.quantiles = map[string]*big.Rat{}
	for rule.Function == functionQuantile && input.acceptToken(",") {
		text := input.readToken()
		quantile, isValid := new(big.Rat).SetString(text)
		if !isValid || quantile.Cmp(big.NewRat(1, 1)) > 0 {
			input.recordError("quantile %q is not a number in [0, 1]", text)
		}
		rule.quantiles[text] = quantile
	}
	for rule.Function == functionHistogram && input.acceptToken(",") {
		bound := input.parseOperand().literal
		if bound.valueType != typeNumber {
			input.recordError("histogram bound %d is not a number", len(rule.bounds))
		}
		rule.bounds = append(rule.bounds, bound.number)
	}
	input.expectToken(")")
}

func (input *parser) parseGroupBy() (items []groupItem) {
	input.expectToken("(")
	for len(items) == 0 || input.acceptToken(",") {
		node := input.parseExpression(precedenceLogical)
		item := groupItem{key: node.text, node: node}
		if input.acceptToken("as") {
			item.key = input.readToken()
		} else if node.nodeType != nodeField {
			input.recordError("item %d of by() is not a field, and has no label", len(items))
		}
		items = append(items, item)
	}
	input.expectToken(")")
	slices.SortFunc(items, func(left, right groupItem) int { return strings.Compare(left.key, right.key) })
	return slices.CompactFunc(items, func(left, right groupItem) bool { return left.key == right.key })
}

func (input *parser) parseExpression(minPrecedence int) *expression {
	left := input.parseOperand()
	for precedenceByOperator[input.peekToken(0)] >= minPrecedence {
		operator := input.readToken()
		// The limit makes ^ right-associative.
		right := input.parseExpression(min(precedenceByOperator[operator]+1, precedencePower))
		left = input.combineOperands(operator, left, right)
	}
	return left
}

func (input *parser) combineOperands(operator string, left, right *expression) *expression {
	isNil := func(node *expression) bool {
		return node.nodeType == nodeLiteral && node.literal.valueType == typeMissing
	}
	if operator == "=" {
		left, right = expandID(left, right), expandID(right, left)
	}
	node := &expression{nodeType: nodeComparison, text: operator, left: left, right: right}
	switch {
	case operator == "&&":
		node.nodeType = nodeAnd
	case operator == "||":
		node.nodeType = nodeOr
	case operator == "!=":
		return &expression{nodeType: nodeNot, left: input.combineOperands("=", left, right)}
	case operator == "!~":
		return &expression{nodeType: nodeNot, left: input.combineOperands("=~", left, right)}
	case operator == "=" && isNil(right):
		return &expression{nodeType: nodeIsMissing, left: left}
	case operator == "=" && isNil(left):
		return &expression{nodeType: nodeIsMissing, left: right}
	case operator == "=~":
		var err error
		if right.literal.valueType != typeString {
			input.recordError("the right operand of a regular expression operator is not a string literal")
		} else if node.pattern, err = regexp.Compile(`(?s)^(?:` + right.literal.text + `)$`); err != nil {
			input.recordError("compile regular expression: %w", err)
		}
	case precedenceByOperator[operator] > precedenceComparison:
		node.nodeType = nodeArithmetic
	}
	return node
}

var (
	idBitCounts = map[string]int{
		"trace:id": 128, "link:traceID": 128, "span:id": 64, "span:parentID": 64, "link:spanID": 64,
	}
	hexadecimalPattern = regexp.MustCompile(`^[[:xdigit:]]+$`)
)

// expandID returns operand, in the spelling of the ID field other if operand is a hexadecimal string.
func expandID(operand, other *expression) *expression {
	bitCount := idBitCounts[other.text]
	if bitCount == 0 || !hexadecimalPattern.MatchString(operand.literal.text) {
		return operand
	}
	id, _ := new(big.Int).SetString(operand.literal.text, 16)
	if other.text == "span:parentID" && id.Sign() == 0 {
		return &expression{}
	}
	return &expression{literal: makeString(fmt.Sprintf("%0*x", bitCount/4, id))}
}

func (input *parser) parseOperand() *expression {
	switch {
	case input.acceptToken("("):
		node := input.parseExpression(precedenceLogical)
		input.expectToken(")")
		return node
	case input.acceptToken("!"):
		return &expression{nodeType: nodeNot, left: input.parseExpression(precedenceProduct)}
	case input.acceptToken("-"):
		if literal, isLiteral := parseLiteral("-" + input.peekToken(0)); isLiteral && input.peekToken(1) != "^" {
			return &expression{text: "-" + input.readToken(), literal: literal}
		}
		return input.combineOperands("-", &expression{literal: makeNumber(makeInteger(0))}, input.parseExpression(precedencePower))
	}
	if literal, isLiteral := parseLiteral(input.peekToken(0)); isLiteral {
		return &expression{text: input.readToken(), literal: literal}
	}
	if input.peekToken(1) == "(" {
		return input.parseCall()
	}
	return input.parseField()
}

func (input *parser) parseField() *expression {
	text := input.readToken()
	reader := findFieldReader(text)
	if reader == nil {
		input.recordError("token is %q, expected a field", text)
	}
	return &expression{nodeType: nodeField, text: text, readField: reader}
}
