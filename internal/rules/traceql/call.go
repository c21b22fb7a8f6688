package traceql

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/base/regexpbudget"
	"github.com/spanfold/spanfold/internal/rules/replace"
)

// ScalarFunction identifies a function of the values of one span.
type ScalarFunction uint8

// The scalar functions. All but ScalarCoalesce and ScalarWhen are text functions: they read and return text.
const (
	ScalarCoalesce ScalarFunction = iota
	ScalarConcat
	ScalarLower
	ScalarReplace
	ScalarUpper
	ScalarWhen
)

var scalarFunctions = [...]struct {
	name, parameters                   string
	minArgumentCount, maxArgumentCount int
}{
	ScalarCoalesce: {"coalesce", "value, ...", 1, maxOperatorCount},
	ScalarConcat:   {"concat", "value, value, ...", 2, maxOperatorCount},
	ScalarLower:    {"lower", "value", 1, 1},
	ScalarReplace:  {"replace", `value, "pattern", "replacement"`, 3, 3},
	ScalarUpper:    {"upper", "value", 1, 1},
	ScalarWhen:     {"when", "condition, value", 2, 2},
}

// Call applies a ScalarFunction.
type Call struct {
	Function  ScalarFunction
	Arguments []Expression
	// Replacer is the pattern and the replacement of ScalarReplace.
	Replacer   *replace.Replacer
	resultType Type
}

// String implements Expression.
func (c Call) String() string {
	texts := make([]string, len(c.Arguments))
	for index, argument := range c.Arguments {
		texts[index] = argument.String()
	}
	return scalarFunctions[c.Function].name + "(" + strings.Join(texts, ", ") + ")"
}

// listAlternatives returns the arguments whose value the call can return unchanged.
func (c Call) listAlternatives() []Expression {
	switch c.Function {
	case ScalarCoalesce:
		return c.Arguments
	case ScalarWhen:
		return c.Arguments[1:]
	default:
		return nil
	}
}

// parseValue parses an expression other than nil.
func (p *parser) parseValue() (Expression, error) {
	start := p.peekToken()
	expression, err := p.parseExpression()
	if err == nil && getType(expression) == TypeNil {
		return nil, p.newErrorf(start, "`nil` has no value")
	}
	return expression, err
}

// parseCall parses the argument list that follows name.
func (p *parser) parseCall(name token) (Expression, error) {
	var names []string
	for _, definition := range scalarFunctions {
		names = append(names, definition.name)
	}
	index := slices.Index(names, name.text)
	if index < 0 {
		return nil, p.newErrorf(name, "unknown function %s; the functions of a value are %s", name, strings.Join(names, ", "))
	}
	call := Call{Function: ScalarFunction(index)}
	p.consumeToken()
	for p.peekToken().text != ")" && len(call.Arguments) == 0 || p.acceptToken(",") {
		if err := p.countOperator(p.peekToken()); err != nil {
			return nil, err
		}
		argument, err := p.parseValue()
		if err != nil {
			return nil, err
		}
		call.Arguments = append(call.Arguments, argument)
	}
	if err := p.expectToken(")"); err != nil {
		return nil, err
	}
	if err := p.checkCall(&call); err != nil {
		return nil, p.newErrorf(name, "function %s: %v", name, err)
	}
	return call, nil
}

// checkCall checks the arguments of call, and sets its other fields.
func (p *parser) checkCall(call *Call) (err error) {
	definition, count := scalarFunctions[call.Function], len(call.Arguments)
	if count < definition.minArgumentCount || count > definition.maxArgumentCount {
		return fmt.Errorf("the argument count is %d, expected `%s(%s)`", count, definition.name, definition.parameters)
	}
	call.resultType = TypeString
	switch call.Function {
	case ScalarCoalesce:
		call.resultType = getType(call.Arguments[0])
		if slices.ContainsFunc(call.Arguments, func(argument Expression) bool { return getType(argument) != call.resultType }) {
			call.resultType = TypeDynamic
		}
	case ScalarWhen:
		call.resultType = getType(call.Arguments[1])
		if conditionType := getType(call.Arguments[0]); conditionType != TypeBool && conditionType != TypeDynamic {
			err = fmt.Errorf("the first argument is a %s, expected a condition", conditionType)
		}
	case ScalarReplace:
		call.Replacer, err = p.parseReplacer(call.Arguments[1], call.Arguments[2])
	default:
	}
	return err
}

func (p *parser) parseReplacer(patternArgument, replacementArgument Expression) (*replace.Replacer, error) {
	pattern, _ := patternArgument.(Literal)
	replacement, _ := replacementArgument.(Literal)
	if pattern.Type != TypeString || replacement.Type != TypeString {
		return nil, errors.New("the pattern and the replacement must be string literals")
	}
	p.foldedRuneCount += regexpbudget.CountFoldedRunes(pattern.Text)
	instructionCount, err := p.patternBudget.ChargePattern(pattern.Text)
	if instructionCount > replace.MaxInstructionCount {
		return nil, fmt.Errorf("the regular expression compiles to %d instructions, the limit is %d",
			instructionCount, replace.MaxInstructionCount)
	} else if err != nil {
		return nil, err
	}
	replacer, err := replace.NewReplacer(pattern.Text, replacement.Text)
	if err != nil {
		return nil, err
	}
	if p.replaceStepsPerByte += replacer.StepsPerByte; p.replaceStepsPerByte > replace.MaxStepsPerByte {
		return nil, fmt.Errorf("the replacements of the expression take up to %d steps per byte, the limit is %d; "+
			"write `+` or `*` instead of a large repetition count", p.replaceStepsPerByte, replace.MaxStepsPerByte)
	}
	return replacer, nil
}
