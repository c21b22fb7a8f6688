package traceblock

import (
	"slices"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// Condition is a necessary condition for a span to match a filter. The zero value is true for all spans.
// It is immutable, so scans can share it.
type Condition struct {
	Operator Operator
	Operands []Condition // Of OperatorAnd and OperatorOr.
	Key      Key
	Value    ValueHash // Of OperatorEqual.
	// Filter, unless nil, is true for the span, and reads only Key. Key is then KeyName or a span attribute.
	Filter traceql.Expression
	// RequiredTexts all occur in one string value of Key.
	RequiredTexts    [][]byte
	MinDurationNanos uint64       // Of OperatorDuration.
	TraceID          otlp.TraceID // Of OperatorTraceID.
}

// Operator is the type of a Condition.
type Operator uint8

// The operators. Filter and RequiredTexts apply to OperatorEqual and OperatorPresent.
const (
	OperatorTrue Operator = iota
	OperatorAnd
	OperatorOr
	// OperatorEqual says that Key has Value, or an array with that element.
	OperatorEqual
	OperatorPresent
	OperatorDuration
	OperatorTraceID
)

// requiresError reports whether an operand of a condition with OperatorAnd tests for the error status.
func (condition *Condition) requiresError() bool {
	return slices.ContainsFunc(condition.Operands, func(operand Condition) bool {
		return operand.Operator == OperatorEqual && operand.Key == KeyStatus && operand.Value == otlp.StatusCodeError
	})
}

// selectGroupKey returns the most selective key for the condition, given whether the span has the error status.
func (condition *Condition) selectGroupKey(isError bool) Key {
	switch {
	case condition.Operator != OperatorEqual || condition.Key != KeyServiceName:
		return condition.Key
	case isError:
		return keyErrorService
	}
	return keyService
}
