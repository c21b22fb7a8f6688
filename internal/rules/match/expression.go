package match

import (
	"github.com/spanfold/spanfold/internal/base/lazydfa"
	"github.com/spanfold/spanfold/internal/rules/replace"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

type opcode uint8

// The opcodes from opcodeCompare on produce a truth value.
const (
	opcodeConstant opcode = iota
	opcodeField
	opcodeArithmetic
	opcodeCall
	opcodeCompare
	opcodeIsMissing
	opcodeNot
	opcodeAnd
	opcodeOr
)

// inputSet is the set of inputs that an expression reads.
type inputSet uint8

const (
	inputResource inputSet = 1 << iota
	inputClass             // The span's kind and status.
	inputSpan              // Everything else.
)

// expression is a compiled TraceQL expression. != and !~ are compiled to
// opcodeNot, and a comparison with one constant has it on the right.
type expression struct {
	opcode    opcode
	operator  traceql.Operator // Of opcodeArithmetic and opcodeCompare.
	inputs    inputSet
	orderMask uint8 // Of opcodeCompare: bit order+1 is set if satisfiesOrder(operator, order).
	// field is an index in Program.fields: the only field that the expression reads, unless inputs is empty or
	// readsManyFields is set.
	field           int32
	readsManyFields bool
	trimsZeros      bool // See traceql.Pattern.TrimsLeadingZeros.
	// roundsOperands is set if traceql.Query.RoundsWideIntegers can change the operator's result.
	roundsOperands bool
	// temporary is the index in Evaluator.temporaries that holds a computed
	// value. It is unique in one predicate or aggregated expression.
	temporary      int32
	left, right    *expression
	constant       *value
	pattern        *lazydfa.Pattern
	durationBounds []int64 // See findDurationBounds.
	// labelID numbers the distinct items of by() from 1.
	labelID int32
	// These describe opcodeCall, which takes left and, for coalesce and concat, right.
	function traceql.ScalarFunction
	replacer *replace.Replacer
}

// getOperands returns the numbers that the operator of x reads from its numeric operands.
func (x *expression) getOperands(left, right *value) (leftNumber, rightNumber traceql.Number) {
	if x.roundsOperands {
		return left.number.RoundWide(), right.number.RoundWide()
	}
	return left.number, right.number
}

// computeValue returns a read-only value that is valid until another expression tree is evaluated.
func (e *Evaluator) computeValue(x *expression) *value {
	if x.opcode == opcodeField {
		return &e.fields.getState(x.field).value
	}
	if x.opcode == opcodeConstant {
		return x.constant
	}
	if x.opcode == opcodeCall {
		return e.computeCall(x)
	}
	result := &e.temporaries[x.temporary]
	if x.opcode == opcodeArithmetic {
		left, right := e.computeValue(x.left), x.right.constant
		if left.valueType == typeMissing {
			return left
		}
		if right == nil {
			right = e.computeValue(x.right).getFirst()
		}
		result.setArithmetic(x, left.getFirst(), right)
	} else if condition := e.computeTruth(x); condition == truthUnknown {
		result.setMissing()
	} else {
		result.setCode(typeBool, int64(condition/truthTrue))
	}
	return result
}

func (e *Evaluator) computeTruth(x *expression) truth {
	switch x.opcode {
	case opcodeIsMissing:
		return toTruth(e.computeValue(x.left).valueType == typeMissing)
	case opcodeNot:
		return e.computeTruth(x.left).negate()
	case opcodeAnd:
		if left := e.computeTruth(x.left); left != truthFalse {
			return min(left, e.computeTruth(x.right))
		}
		return truthFalse
	case opcodeOr:
		if left := e.computeTruth(x.left); left != truthTrue {
			return max(left, e.computeTruth(x.right))
		}
		return truthTrue
	default:
		left, right := e.computeValue(x.left), x.right.constant
		if left.valueType == typeMissing {
			return truthUnknown
		}
		if right == nil {
			right = e.computeValue(x.right)
		}
		if left.isNumeric && right.isNumeric && right.valueType == typeNumber && x.pattern == nil && !x.roundsOperands {
			return truthTrue * truth(x.orderMask>>(computeOrder(left.number, right.number)+1)&1)
		}
		return e.compareValues(x, left, right)
	}
}
