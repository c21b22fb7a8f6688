// Package traceql parses and type-checks the span filters of TraceQL and
// its metrics functions. docs/rules.md defines the language.
package traceql

import (
	"math/big"
	"strconv"
)

// Query is a parsed, type-checked rule expression. It is immutable.
type Query struct {
	Filter    Expression // Never nil: {} is the literal true.
	Function  Function   // FunctionNone for a bare filter.
	Field     Expression // The aggregated value; nil for FunctionNone, FunctionCount and FunctionRate.
	Quantiles []Quantile // FunctionQuantile only, in the order written.
	Bounds    []Number   // FunctionHistogram only: strictly ascending inclusive upper bounds.
	GroupBy   []GroupItem
	// PatternBytes is the estimated memory of its regular expressions, once they are compiled.
	PatternBytes int64
	// FoldedRuneCount sums regexpbudget.CountFoldedRunes over its regular expressions.
	FoldedRuneCount int64
	// TrimsTraceIDs is true if one of them has Pattern.TrimsLeadingZeros.
	TrimsTraceIDs bool
	// IsLegacy selects the semantics of release 0.1.0, under which the windows of its stored rule sets must finish.
	// docs/formats/rule-set.md lists the differences.
	IsLegacy bool
	// IsRevised is true if the legacy semantics of the same text can select other spans, events, links or buckets.
	IsRevised bool
	// IsDecimalOnly selects the unit that release 0.2.0 gave a native histogram: only decimalConversions count.
	IsDecimalOnly bool
	// HasSeparateGroupFields selects the semantics of releases up to 0.3.0 for the events or links that only by() reads:
	// each field comes from the first one that has it.
	HasSeparateGroupFields bool
	// RoundsWideIntegers selects the semantics of releases up to 0.3.0, which read a wide integer as the nearest float64.
	RoundsWideIntegers bool
}

// Quantile is an argument of quantile_over_time.
type Quantile struct {
	Text  string   // As written.
	Value *big.Rat // Exact, in [0, 1].
}

// Function identifies an aggregation function.
type Function uint8

// The aggregation functions.
const (
	FunctionNone Function = iota
	FunctionCount
	FunctionRate
	FunctionSum
	FunctionMin
	FunctionMax
	FunctionAverage
	FunctionQuantile
	FunctionNativeHistogram
	FunctionHistogram
	FunctionCountDistinct
)

var functionNames = [...]string{
	FunctionCount:           "count_over_time",
	FunctionRate:            "rate",
	FunctionSum:             "sum_over_time",
	FunctionMin:             "min_over_time",
	FunctionMax:             "max_over_time",
	FunctionAverage:         "avg_over_time",
	FunctionQuantile:        "quantile_over_time",
	FunctionNativeHistogram: "histogram_over_time",
	FunctionHistogram:       "histogram_over_time",
	FunctionCountDistinct:   "count_distinct_over_time",
}

// String returns the function's name in TraceQL, or "" for FunctionNone.
func (f Function) String() string { return functionNames[f] }

// Expression is a Field, Literal, Unary, Binary or Call value.
type Expression interface {
	// String returns a canonical form: it parses to an equivalent expression,
	// and expressions with equal forms evaluate identically.
	String() string
}

// Type is the static type of an expression.
type Type uint8

// The static types.
const (
	TypeDynamic Type = iota // An attribute: the type is known only at evaluation.
	TypeNil
	TypeBool
	TypeNumber // Integers, floats and durations.
	TypeString
	TypeStatus
	TypeKind
)

// String returns the type's name in error messages.
func (t Type) String() string {
	return [...]string{"attribute", "nil", "boolean", "number", "string", "status", "kind"}[t]
}

// StatusNames and KindNames map OTLP enumeration values to TraceQL literals.
var (
	StatusNames = []string{"unset", "ok", "error"}
	KindNames   = []string{"unspecified", "internal", "server", "client", "producer", "consumer"}
)

// Literal is a constant.
type Literal struct {
	Type Type
	// Number is the value of TypeNumber. Number.Int is also the OTLP value of
	// TypeStatus and TypeKind, and 0 or 1 for TypeBool.
	Number     Number
	Text       string // The value of TypeString.
	IsDuration bool   // The number was written with a unit of time.
}

// String implements Expression.
func (l Literal) String() string {
	switch l.Type {
	case TypeBool:
		return strconv.FormatBool(l.Number.Int != 0)
	case TypeNumber:
		if l.Number.IsFloat { // The exponent distinguishes 2.0 from 2, which divide differently.
			return strconv.FormatFloat(l.Number.Float, 'e', -1, 64)
		}
		return strconv.FormatInt(l.Number.Int, 10)
	case TypeString:
		return strconv.Quote(l.Text)
	case TypeStatus:
		return StatusNames[l.Number.Int]
	case TypeKind:
		return KindNames[l.Number.Int]
	default:
		return "nil"
	}
}

// Operator identifies a unary or binary operator.
type Operator uint8

// The operators.
const (
	OperatorAnd Operator = iota + 1
	OperatorOr
	OperatorEqual
	OperatorNotEqual
	OperatorLess
	OperatorLessOrEqual
	OperatorGreater
	OperatorGreaterOrEqual
	OperatorMatch
	OperatorNotMatch
	OperatorAdd
	OperatorSubtract
	OperatorMultiply
	OperatorDivide
	OperatorModulo
	OperatorPower
	OperatorNot
	OperatorNegate
)

var operatorSymbols = []string{"", "&&", "||", "=", "!=", "<", "<=", ">", ">=", "=~", "!~", "+", "-", "*", "/", "%", "^", "!", "-"}

// String returns the operator's symbol.
func (o Operator) String() string { return operatorSymbols[o] }

// IsLogical reports whether o is && or ||.
func (o Operator) IsLogical() bool { return o == OperatorAnd || o == OperatorOr }

// IsComparison reports whether o is one of = != < <= > >= =~ !~.
func (o Operator) IsComparison() bool { return o >= OperatorEqual && o <= OperatorNotMatch }

// IsArithmetic reports whether o is one of the binary operators + - * / % ^.
func (o Operator) IsArithmetic() bool { return o >= OperatorAdd && o <= OperatorPower }

// Unary applies OperatorNot or OperatorNegate.
type Unary struct {
	Operator Operator
	Operand  Expression
}

// String implements Expression.
func (u Unary) String() string { return "(" + u.Operator.String() + u.Operand.String() + ")" }

// Binary applies a logical, comparison or arithmetic operator.
type Binary struct {
	Operator    Operator
	Left, Right Expression
	// Pattern is Right compiled and anchored at both ends, for OperatorMatch and OperatorNotMatch.
	Pattern *Pattern
}

// String implements Expression.
func (b Binary) String() string {
	left := b.Left.String()
	if b.Operator == OperatorPower && left[0] == '-' { // -2 ^ 2 is -(2 ^ 2).
		left = "(" + left + ")"
	}
	return "(" + left + " " + b.Operator.String() + " " + b.Right.String() + ")"
}
