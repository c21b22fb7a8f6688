package match

import (
	"cmp"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// predicate is a distinct operand of the top-level && of filters.
type predicate struct {
	id        int // In order of first use.
	condition *expression
	terms     termSet
	classes   classSet // If condition reads only inputClass: the classes for which it is true.
	// isGuard marks the placeholder of a resource condition in the span trie. It has no condition.
	isGuard           bool
	resourceCondition int32
}

func (p *predicate) readsOnly(inputs inputSet) bool { return p.condition.inputs&^inputs == 0 }

// termKind is the lookup method of an indexTerm, from the most selective to the least.
type termKind uint8

const (
	termEqual termKind = iota
	termPattern
	termRange
	termPresent
	termNone // The kind of a predicate that cannot be indexed.
)

// indexTerm is a test of one field that a fieldIndex can look up.
type indexTerm struct {
	kind       termKind
	field      int32
	comparison *expression // Of field with a constant; nil for termPresent.
}

// termSet is a necessary condition: a predicate is true only if at least one of its terms is.
type termSet struct {
	list         []indexTerm
	kind         termKind // The least selective kind in list.
	isSufficient bool     // A true term implies a true predicate.
}

// findTerms returns a necessary condition for x to be true or, if isNegated, false.
func findTerms(x *expression, isNegated bool) termSet {
	switch x.opcode {
	case opcodeNot:
		return findTerms(x.left, !isNegated)
	case opcodeAnd, opcodeOr:
		left, right := findTerms(x.left, isNegated), findTerms(x.right, isNegated)
		if (x.opcode == opcodeAnd) != isNegated {
			if right.kind < left.kind {
				left = right
			}
			return termSet{list: left.list, kind: left.kind}
		}
		if kind := max(left.kind, right.kind); kind != termNone {
			return termSet{list: append(left.list, right.list...), kind: kind, isSufficient: left.isSufficient && right.isSufficient}
		}
	case opcodeIsMissing:
		if isNegated && x.left.opcode == opcodeField {
			return newTermSet(indexTerm{kind: termPresent, field: x.left.field}, true)
		}
	default:
		return findComparisonTerms(x, isNegated)
	}
	return termSet{kind: termNone}
}

func findComparisonTerms(x *expression, isNegated bool) termSet {
	if isNegated || x.trimsZeros || x.roundsOperands || x.left.opcode != opcodeField || x.right.opcode != opcodeConstant {
		if operand := findRequiredField(x); operand != nil {
			return newTermSet(indexTerm{kind: termPresent, field: operand.field}, false)
		}
		return termSet{kind: termNone}
	}
	constant := x.right.constant
	switch {
	case x.operator == traceql.OperatorEqual:
		// A decimal string is indexed as a number, but "1.0" = "1" is false. A wide integer is indexed as its nearest float64.
		hasSharedKey := constant.isNumeric && (constant.valueType == typeString || constant.number.MayEqualRoundedWide())
		return newTermSet(indexTerm{termEqual, x.left.field, x}, !hasSharedKey)
	case x.operator == traceql.OperatorMatch:
		return newTermSet(indexTerm{termPattern, x.left.field, x}, true)
	case constant.valueType == typeNumber && constant.isNumeric:
		return newTermSet(indexTerm{termRange, x.left.field, x}, true)
	default:
		return newTermSet(indexTerm{kind: termPresent, field: x.left.field}, false)
	}
}

func newTermSet(term indexTerm, isSufficient bool) termSet {
	return termSet{list: []indexTerm{term}, kind: term.kind, isSufficient: isSufficient}
}

// findRequiredField returns a field without which x is unknown, or nil.
func findRequiredField(x *expression) *expression {
	switch x.opcode {
	case opcodeField:
		return x
	case opcodeCompare, opcodeArithmetic:
		return cmp.Or(findRequiredField(x.right), findRequiredField(x.left))
	default:
		return nil
	}
}

// classSet is a bit set of span classes. A class is a (kind, status) pair; all
// undefined kinds share one value, as do all undefined statuses.
type classSet uint32

const (
	undefinedKind            = 6
	undefinedStatus          = 3
	allClasses      classSet = 1<<((undefinedKind+1)*(undefinedStatus+1)) - 1
)

func getClass(kind, status int32) classSet {
	return 1 << (min(uint32(kind), undefinedKind)*(undefinedStatus+1) + min(uint32(status), undefinedStatus))
}
