package traceql

import (
	"fmt"
	"math"
	"math/big"
	"slices"
)

// maxAlternativeCount limits the expansion of && over ||.
const maxAlternativeCount = 16

// Alternative is true for a span that matches Filter, which reads only that span, in a trace with at least MinDuration
// nanoseconds and MinSpanCount spans.
type Alternative struct {
	Filter       Expression
	MinDuration  int64
	MinSpanCount uint32
}

var trueLiteral = Literal{Type: TypeBool, Number: Number{Int: 1}}

// SplitTraceBounds returns alternatives whose disjunction equals filter. It fails if filter reads other spans in any way
// but through lower bounds on trace:duration and trace:spanCount. So a span that matches also does with further spans.
func SplitTraceBounds(filter Expression) ([]Alternative, error) {
	if !HasJoinedField(filter) {
		return []Alternative{{Filter: filter}}, nil
	}
	binary, _ := filter.(Binary)
	if !binary.Operator.IsLogical() {
		return parseTraceBound(filter)
	}
	left, err := SplitTraceBounds(binary.Left)
	if err != nil {
		return nil, err
	}
	right, err := SplitTraceBounds(binary.Right)
	if err != nil {
		return nil, err
	}
	alternatives := slices.Concat(left, right)
	if binary.Operator == OperatorAnd {
		alternatives = nil
		for _, first := range left {
			for _, second := range right {
				alternatives = append(alternatives, first.intersect(second))
			}
		}
	}
	if len(alternatives) > maxAlternativeCount {
		return nil, fmt.Errorf("its trace bounds expand to more than %d alternatives; split it into several rules", maxAlternativeCount)
	}
	return alternatives, nil
}

func (alternative Alternative) intersect(other Alternative) Alternative {
	if literal, isLiteral := alternative.Filter.(Literal); isLiteral && literal == trueLiteral {
		alternative.Filter = other.Filter
	} else if literal, isLiteral := other.Filter.(Literal); !isLiteral || literal != trueLiteral {
		alternative.Filter = Binary{Operator: OperatorAnd, Left: alternative.Filter, Right: other.Filter}
	}
	alternative.MinDuration = max(alternative.MinDuration, other.MinDuration)
	alternative.MinSpanCount = max(alternative.MinSpanCount, other.MinSpanCount)
	return alternative
}

// parseTraceBound returns no alternative for a bound that no trace reaches.
func parseTraceBound(condition Expression) ([]Alternative, error) {
	fields := AppendFields(nil, condition)
	joined := fields[slices.IndexFunc(fields, Field.IsJoined)]
	if joined.Intrinsic != IntrinsicTraceDuration && joined.Intrinsic != IntrinsicTraceSpanCount {
		return nil, fmt.Errorf("it cannot read `%s`: of the fields of other spans, it can read only trace:duration and trace:spanCount", joined.Text)
	}
	binary, _ := condition.(Binary)
	high, low := binary.Left, binary.Right
	if binary.Operator == OperatorLess || binary.Operator == OperatorLessOrEqual {
		high, low = low, high
	}
	_, isField := high.(Field)
	limit, _ := low.(Literal)
	isStrict := binary.Operator == OperatorGreater || binary.Operator == OperatorLess
	isInclusive := binary.Operator == OperatorGreaterOrEqual || binary.Operator == OperatorLessOrEqual
	if !isField || limit.Type != TypeNumber || !isStrict && !isInclusive || math.IsNaN(limit.Number.Float) {
		return nil, fmt.Errorf("it accepts only a lower bound on `%s`: a comparison with a number by > or >=, combined with other conditions by && or ||", joined.Text)
	}
	minimum, exists := findLeastInteger(limit.Number, isStrict)
	switch {
	case exists && joined.Intrinsic == IntrinsicTraceDuration:
		return []Alternative{{Filter: trueLiteral, MinDuration: minimum}}, nil
	case exists && minimum <= math.MaxUint32:
		return []Alternative{{Filter: trueLiteral, MinSpanCount: uint32(minimum)}}, nil
	}
	return nil, nil
}

// findLeastInteger returns the least nonnegative int64 that exceeds limit or, unless isStrict, equals it.
func findLeastInteger(limit Number, isStrict bool) (_ int64, exists bool) {
	exact := new(big.Float).SetInt64(limit.Int)
	if limit.IsFloat {
		exact = big.NewFloat(limit.Float)
	}
	truncated, accuracy := exact.Int64()
	switch {
	case exact.Sign() < 0:
		return 0, true
	case accuracy == big.Exact && !isStrict:
		return truncated, true
	}
	return truncated + 1, truncated < math.MaxInt64
}
