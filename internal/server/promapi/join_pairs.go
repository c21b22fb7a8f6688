package promapi

import (
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

const (
	// pairOverheadBytes estimates the map entries of one pair of series, in the engine and in joinPairs.
	pairOverheadBytes = 128
	// A result series is charged a sample for each step, up to maxReservedSampleCount.
	maxReservedSampleCount = 5000
)

// joinPairs finds the pairs of series that a binary operator will match, before the engine runs it. The engine copies
// the labels of both series for each distinct pair. A series' first copies are proportional to memory that the query
// already has, so only the further ones are charged.
type joinPairs struct {
	matching *parser.VectorMatching
	// signatureNames are the sorted labels that matching includes or ignores.
	signatureNames []string
	// resultBytes is the memory that a further match of a "many" series needs for its own result series.
	resultBytes int
	// copiedBytes is shared by all operators of a query.
	copiedBytes *int

	left, right joinOperand
	signatures  map[string]int
	// oneBySignature holds the last series of the "one" side with each signature. Stale entries have another step.
	oneBySignature []struct{ index, step int32 }
	// leftIndexes queues the series of each left sample, and leftSteps its step. The engine evaluates that operand first.
	leftIndexes, leftSteps []int32
	leftStep, step         int32
	pairs                  map[[2]int32]bool
}

type joinOperand struct {
	indexes map[labels.Labels]int32
	series  []joinedSeries
}

type joinedSeries struct {
	labelBytes, signature int
	lastMatch             int32 // An index in the other operand, or -1.
}

// limitJoinPairs makes the operator at path fail instead of exceeding maxJoinLabelBytes.
func (call *request) limitJoinPairs(binary *parser.BinaryExpr, path *nodePath) {
	matching := binary.VectorMatching
	if matching == nil || binary.Op.IsSetOperator() {
		return
	}
	join := &joinPairs{
		matching: matching, signatureNames: slices.Clone(matching.MatchingLabels), copiedBytes: &call.budget.joinBytes,
		left: joinOperand{indexes: map[labels.Labels]int32{}}, right: joinOperand{indexes: map[labels.Labels]int32{}},
		signatures: map[string]int{}, pairs: map[[2]int32]bool{},
	}
	if !matching.On {
		join.signatureNames = append(join.signatureNames, model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel)
	}
	slices.Sort(join.signatureNames)
	stepCount := path.findTimes().countTimes()
	if len(matching.Include) > 0 {
		join.resultBytes = floatSampleBytes * int(min(stepCount, maxReservedSampleCount))
	}
	binary.LHS, binary.RHS = call.wrapInHook(binary.LHS, join.addLeftStep), call.wrapInHook(binary.RHS, join.addRightStep)
}

func (join *joinPairs) appendIndexes(indexes []int32, operand *joinOperand, samples promql.Vector) []int32 {
	for _, sample := range samples {
		index, isKnown := operand.indexes[sample.Metric]
		if !isKnown {
			index = int32(len(operand.series))
			operand.indexes[sample.Metric] = index
			operand.series = append(operand.series, joinedSeries{
				labelBytes: int(sample.Metric.ByteSize()), signature: join.internSignature(sample.Metric), lastMatch: -1,
			})
		}
		indexes = append(indexes, index)
	}
	return indexes
}

func (join *joinPairs) internSignature(labelSet labels.Labels) int {
	encodeLabels := labelSet.BytesWithoutLabels
	if join.matching.On {
		encodeLabels = labelSet.BytesWithLabels
	}
	encoded := encodeLabels(nil, join.signatureNames...)
	signature, isKnown := join.signatures[string(encoded)]
	if !isKnown {
		signature = len(join.signatures)
		join.signatures[string(encoded)] = signature
		join.oneBySignature = append(join.oneBySignature, struct{ index, step int32 }{})
	}
	return signature
}

func (join *joinPairs) addLeftStep(samples promql.Vector) error {
	join.leftStep++
	join.leftIndexes = join.appendIndexes(join.leftIndexes, &join.left, samples)
	for range samples {
		join.leftSteps = append(join.leftSteps, join.leftStep)
	}
	return nil
}

func (join *joinPairs) addRightStep(samples promql.Vector) error {
	join.step++
	leftCount, _ := slices.BinarySearch(join.leftSteps, join.step+1)
	many, one := &join.left, &join.right
	manyIndexes, oneIndexes := join.leftIndexes[:leftCount], join.appendIndexes(nil, one, samples)
	if join.matching.Card == parser.CardOneToMany {
		many, one, manyIndexes, oneIndexes = one, many, oneIndexes, manyIndexes
	}
	for _, index := range oneIndexes {
		entry := &join.oneBySignature[one.series[index].signature]
		entry.index, entry.step = index, join.step
	}
	for _, index := range manyIndexes {
		series := &many.series[index]
		match := join.oneBySignature[series.signature]
		if match.step != join.step || match.index == series.lastMatch {
			continue
		}
		if pair := [2]int32{index, match.index}; !join.pairs[pair] {
			join.pairs[pair] = true
			join.chargePair(series, &one.series[match.index])
		}
		series.lastMatch, one.series[match.index].lastMatch = match.index, index
	}
	join.leftIndexes, join.leftSteps = join.leftIndexes[leftCount:], join.leftSteps[leftCount:]
	if *join.copiedBytes <= maxJoinLabelBytes {
		return nil
	}
	return newExecutionError(fmt.Errorf("the distinct pairs of series that binary operators match need more than the "+
		"limit of %d MiB; shorten the time range, or add label matchers", maxJoinLabelBytes>>20))
}

func (join *joinPairs) chargePair(many, one *joinedSeries) {
	if many.lastMatch >= 0 {
		*join.copiedBytes += 2*many.labelBytes + pairOverheadBytes + join.resultBytes
	}
	if one.lastMatch >= 0 {
		*join.copiedBytes += one.labelBytes * (1 + min(len(join.matching.Include), 1))
	}
}
