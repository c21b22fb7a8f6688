package match

import (
	"bytes"
	"encoding/binary"
	"regexp"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

type opcode uint8

// The opcodes from opcodeCompare on produce a truth value.
const (
	opcodeConstant opcode = iota
	opcodeField
	opcodeArithmetic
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
	field     int32 // Of opcodeField: an index in Program.fields.
	// temporary is the index in Evaluator.temporaries that holds a computed
	// value. It is unique in one predicate or aggregated expression.
	temporary     int32
	cacheID       uint32 // Of a pattern: its prefix in the keys of Evaluator.patternCache.
	left, right   *expression
	constant      *value
	pattern       *regexp.Regexp
	patternPrefix []byte
}

// computeValue returns a read-only value that is valid until another expression tree is evaluated.
func (e *Evaluator) computeValue(x *expression) *value {
	if x.opcode == opcodeField {
		return &e.fields.getState(x.field).value
	}
	if x.opcode == opcodeConstant {
		return x.constant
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
		result.setArithmetic(x.operator, left.getFirst(), right)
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
		} else if x.pattern != nil && left.valueType == typeString && len(left.data) <= maxCachedTextBytes {
			return toTruth(e.matchCachedPattern(x, left.data))
		}
		if left.isNumeric && right.isNumeric && right.valueType == typeNumber && x.pattern == nil {
			return truthTrue * truth(x.orderMask>>(computeOrder(left.number, right.number)+1)&1)
		}
		return x.compareValues(left, right)
	}
}

// maxCachedTextBytes excludes statements and stack traces, which rarely repeat, from the pattern cache.
const maxCachedTextBytes = 256

// buildPatternKey returns the patternCache key of text, valid until e.keyBuffer is reused.
func (e *Evaluator) buildPatternKey(cacheID uint32, text []byte) []byte {
	e.keyBuffer = append(binary.LittleEndian.AppendUint32(e.keyBuffer[:0], cacheID), text...)
	return e.keyBuffer
}

// matchCachedPattern caches a match as a nonempty list, and a mismatch as an empty one.
func (e *Evaluator) matchCachedPattern(x *expression, text []byte) bool {
	if !bytes.HasPrefix(text, x.patternPrefix) {
		return false
	}
	key := e.buildPatternKey(x.cacheID, text)
	result, isCached := e.patternCache.findList(key)
	if !isCached {
		if x.pattern.Match(text) {
			result = []int32{0}
		}
		e.patternCache.cacheList(key, result)
	}
	return len(result) > 0
}
