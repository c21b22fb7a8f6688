package traceql

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
)

// aggregateOperand stands for the result of an aggregate in a type check. It is the aggregate's source text.
type aggregateOperand string

func (operand aggregateOperand) String() string { return string(operand) }

// resolveOperand returns an aggregateOperand for the Field by which the condition of an AggregateFilter reads an aggregate.
func (p *parser) resolveOperand(operand Expression) Expression {
	if field, isField := operand.(Field); isField && p.aggregates != nil {
		return aggregateOperand(field.Attribute)
	}
	return operand
}

func getType(expression Expression) Type {
	switch typed := expression.(type) {
	case aggregateOperand:
		return TypeNumber
	case Literal:
		return typed.Type
	case Field:
		return typed.Type()
	case Call:
		return typed.resultType
	case Unary:
		if typed.Operator == OperatorNegate {
			return TypeNumber
		}
	case Binary:
		if typed.Operator.IsArithmetic() {
			return TypeNumber
		}
	}
	return TypeBool
}

func newTypeError(expression Expression, expected Type) error {
	return fmt.Errorf("`%s` has type %s, expected %s", expression, getType(expression), expected)
}

func checkBoolean(expression Expression) error {
	if actual := getType(expression); actual != TypeBool && actual != TypeDynamic {
		return newTypeError(expression, TypeBool)
	}
	return nil
}

// checkNumeric accepts every expression that can evaluate to a number or a numeric string.
func checkNumeric(expression Expression) error {
	actual := getType(expression)
	isNumeric := actual == TypeNumber || actual == TypeDynamic || actual == TypeString
	if literal, isLiteral := expression.(Literal); isLiteral {
		_, isNumeric = literal.toNumber()
	}
	if !isNumeric {
		return newTypeError(expression, TypeNumber)
	}
	return nil
}

func (l Literal) toNumber() (Number, bool) {
	if l.Type == TypeString {
		return ParseDecimal([]byte(l.Text))
	}
	return l.Number, l.Type == TypeNumber
}

func checkAggregatedField(query *Query) error {
	if query.Function != FunctionCountDistinct {
		return checkNumeric(query.Field)
	}
	if getType(query.Field) == TypeNil {
		return errors.New("`nil` has no value")
	}
	return nil
}

// checkBinary checks the operand types, and parses the pattern of =~ and !~ into binary.
func (p *parser) checkBinary(binary *Binary) error {
	left, right := p.resolveOperand(binary.Left), p.resolveOperand(binary.Right)
	switch operator := binary.Operator; {
	case operator.IsLogical():
		return cmp.Or(checkBoolean(left), checkBoolean(right))
	case operator.IsArithmetic():
		if literal, isLiteral := right.(Literal); isLiteral && (operator == OperatorDivide || operator == OperatorModulo) {
			if divisor, isNumeric := literal.toNumber(); isNumeric && divisor.ToFloat() == 0 {
				return errors.New("division by zero")
			}
		}
		return cmp.Or(checkNumeric(left), checkNumeric(right))
	case operator == OperatorMatch || operator == OperatorNotMatch:
		return p.checkMatch(binary)
	default:
		return cmp.Or(checkComparison(operator, left, right), checkComparison(operator, right, left))
	}
}

// checkComparison checks the requirements that the type of operand imposes on operator and on other.
func checkComparison(operator Operator, operand, other Expression) error {
	operandType, otherType := getType(operand), getType(other)
	switch operandType {
	case TypeDynamic, TypeString:
		return nil
	case TypeNumber:
		if otherType == TypeNil {
			return nil
		}
		return checkNumeric(other)
	case TypeNil:
		switch other.(type) {
		case Field, Call, aggregateOperand:
		default:
			return fmt.Errorf("only a field or a function can be compared with nil, found `%s`", other)
		}
	case TypeBool:
		if err := checkBoolean(other); err != nil {
			return fmt.Errorf("%w, the type of `%s`", err, operand)
		}
	case TypeStatus, TypeKind:
		if otherType != operandType && otherType != TypeNil {
			names := StatusNames
			if operandType == TypeKind {
				names = KindNames
			}
			return fmt.Errorf("cannot compare `%s` with %s `%s`; the intrinsic `%s` is compared with the unquoted keywords %s, and attributes with quoted strings",
				operand, otherType, other, operandType, strings.Join(names, ", "))
		}
	}
	if operator != OperatorEqual && operator != OperatorNotEqual {
		return fmt.Errorf("`%s` has type %s, which supports only = and !=", operand, operandType)
	}
	return nil
}

func (p *parser) checkMatch(binary *Binary) (err error) {
	if left := p.resolveOperand(binary.Left); getType(left) != TypeString && getType(left) != TypeDynamic {
		return newTypeError(left, TypeString)
	}
	literal, isLiteral := binary.Right.(Literal)
	if !isLiteral || literal.Type != TypeString {
		return fmt.Errorf("the regular expression must be a string literal, found `%s`", binary.Right)
	}
	binary.Pattern, err = p.parsePattern(literal.Text, binary.Left)
	return err
}
