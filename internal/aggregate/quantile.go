package aggregate

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The body of a quantile residual is a length-prefixed multiset of floats followed by a multiset
// of integers: no 64-bit key orders both types exactly.

// encodeFloatKey maps a float64 other than NaN to a key of the same order.
func encodeFloatKey(value float64) uint64 {
	encoded := math.Float64bits(value)
	return encoded ^ (extendSign(encoded) | signBit)
}

func decodeFloatKey(key uint64) float64 {
	return math.Float64frombits(key ^ (extendSign(^key) | signBit))
}

// insertLengthPrefix inserts the length of dst[start:] at start.
func insertLengthPrefix(dst []byte, start int) []byte {
	if len(dst) == start {
		return append(dst, 0)
	}
	var prefix [binary.MaxVarintLen64]byte
	return slices.Insert(dst, start, binary.AppendUvarint(prefix[:0], uint64(len(dst)-start))...)
}

// Payloads of the entries that appendQuantileBody takes.
const (
	payloadFloat   = 0
	payloadInteger = 1 // Equal to the multiplicity, so an integer entry needs no conversion.
)

// appendQuantileBody encodes values, which it overwrites.
func appendQuantileBody(dst []byte, sorter *radixSorter, values []sortEntry) []byte {
	floatCount := 0
	for index, value := range values {
		if value.payload == payloadFloat {
			values[index] = values[floatCount]
			values[floatCount] = sortEntry{key: value.key, payload: 1}
			floatCount++
		}
	}
	dst = insertLengthPrefix(appendMultiset(dst, sorter, values[:floatCount]), len(dst))
	return appendMultiset(dst, sorter, values[floatCount:])
}

func splitQuantileBody(body []byte) (floats, integers []byte, err error) {
	decoder := codec.NewDecoder(body)
	return decoder.ReadBytes(), decoder.ReadRemaining(), decoder.Err()
}

// quantileMerger merges the bodies of quantile residuals.
type quantileMerger struct {
	multisets        multisetMerger
	floats, integers [][]byte
}

func (merger *quantileMerger) appendMerged(dst []byte, bodies [][]byte, spanCount uint64) ([]byte, error) {
	merger.floats, merger.integers = merger.floats[:0], merger.integers[:0]
	for _, body := range bodies {
		floats, integers, err := splitQuantileBody(body)
		if err != nil {
			return nil, err
		}
		if len(floats) > 0 {
			merger.floats = append(merger.floats, floats)
		}
		merger.integers = append(merger.integers, integers)
	}
	merged, floatCount, err := merger.multisets.appendMerged(dst, merger.floats)
	if err != nil {
		return nil, err
	}
	merged, integerCount, err := merger.multisets.appendMerged(insertLengthPrefix(merged, len(dst)), merger.integers)
	return merged, cmp.Or(err, checkValueCount(floatCount+integerCount, spanCount))
}

// quantileSelector finds nearest-rank quantiles in one pass over an encoded body.
type quantileSelector struct {
	ranks                               []sortEntry // The payload is the index of the quantile in the rule.
	values                              []traceql.Number
	sorter                              radixSorter
	count, product, quotient, remainder big.Int
}

// computeRanks returns max(1, ceil(quantile * count)) for each quantile, in ascending order.
func (selector *quantileSelector) computeRanks(quantiles []traceql.Quantile, count uint64) []sortEntry {
	selector.ranks = selector.ranks[:0]
	selector.count.SetUint64(count)
	for index, quantile := range quantiles {
		rank := uint64(1)
		if count > 1 {
			selector.product.Mul(quantile.Value.Num(), &selector.count)
			selector.quotient.QuoRem(&selector.product, quantile.Value.Denom(), &selector.remainder)
			rank = max(1, selector.quotient.Uint64()+uint64(selector.remainder.Sign()))
		}
		selector.ranks = append(selector.ranks, sortEntry{key: rank, payload: uint64(index)})
	}
	selector.sorter.sortEntries(selector.ranks)
	return selector.ranks
}

// appendQuantiles appends one number for each of quantiles.
func (selector *quantileSelector) appendQuantiles(dst, body []byte, quantiles []traceql.Quantile, spanCount uint64) ([]byte, error) {
	floatData, integerData, err := splitQuantileBody(body)
	if err != nil {
		return nil, err
	}
	ranks := selector.computeRanks(quantiles, spanCount)
	selector.values = resizeBuffer(selector.values, len(quantiles))
	floats, integers := multisetReader{data: floatData}, multisetReader{data: integerData}
	rank := uint64(0)
	for hasFloat, hasInteger := floats.readEntry(), integers.readEntry(); hasFloat || hasInteger; {
		value, float := traceql.Number{Int: decodeIntegerKey(integers.entry.key)}, makeFloat(decodeFloatKey(floats.entry.key))
		if hasFloat && (!hasInteger || traceql.CompareNumbers(float, value) < 0) {
			value, rank = float, rank+floats.entry.payload
			hasFloat = floats.readEntry()
		} else {
			rank += integers.entry.payload
			hasInteger = integers.readEntry()
		}
		for ; len(ranks) > 0 && ranks[0].key <= rank; ranks = ranks[1:] {
			selector.values[ranks[0].payload] = value
		}
	}
	for _, value := range selector.values {
		dst = appendNumber(dst, value)
	}
	return dst, cmp.Or(floats.err, integers.err, checkValueCount(rank, spanCount))
}
