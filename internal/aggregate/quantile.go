package aggregate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The body of a quantile residual is a length-prefixed multiset of floats followed by a multiset
// of integers: no 64-bit key orders both types exactly. Wide integers, if there are any, precede them.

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

// quantileParts holds the encoded multisets of a body.
type quantileParts struct{ wideIntegers, floats, integers []byte }

func splitQuantileBody(body []byte) (parts quantileParts, err error) {
	body, hasWideIntegers := bytes.CutPrefix(body, []byte(widePrefix))
	decoder := codec.NewDecoder(body)
	if hasWideIntegers {
		parts.wideIntegers = decoder.ReadBytes()
	}
	parts.floats, parts.integers = decoder.ReadBytes(), decoder.ReadRemaining()
	return parts, decoder.Err()
}

// quantileMerger merges the bodies of quantile residuals.
type quantileMerger struct {
	multisets        multisetMerger
	floats, integers [][]byte
}

func (merger *quantileMerger) appendMerged(dst []byte, bodies [][]byte, spanCount uint64) ([]byte, error) {
	merger.floats, merger.integers = merger.floats[:0], merger.integers[:0]
	var wideEntries []wideEntry
	var wideCount uint64
	for _, body := range bodies {
		parts, err := splitQuantileBody(body)
		wideIntegers := wideReader{decoder: codec.NewDecoder(parts.wideIntegers)}
		for wideIntegers.readEntry() {
			wideEntries = append(wideEntries, wideIntegers.entry)
		}
		if err := cmp.Or(err, wideIntegers.err); err != nil {
			return nil, err
		}
		if len(parts.floats) > 0 {
			merger.floats = append(merger.floats, parts.floats)
		}
		merger.integers = append(merger.integers, parts.integers)
		wideCount += wideIntegers.totalCount
	}
	dst = appendWideMultiset(dst, wideEntries)
	merged, floatCount, err := merger.multisets.appendMerged(dst, merger.floats)
	if err != nil {
		return nil, err
	}
	merged, integerCount, err := merger.multisets.appendMerged(insertLengthPrefix(merged, len(dst)), merger.integers)
	return merged, cmp.Or(err, checkValueCount(wideCount+floatCount+integerCount, spanCount))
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
	parts, err := splitQuantileBody(body)
	if err != nil {
		return nil, err
	}
	ranks := selector.computeRanks(quantiles, spanCount)
	selector.values = resizeBuffer(selector.values, len(quantiles))
	floats, integers := multisetReader{data: parts.floats}, multisetReader{data: parts.integers}
	wideIntegers := wideReader{decoder: codec.NewDecoder(parts.wideIntegers)}
	rank, hasWide := uint64(0), wideIntegers.readEntry()
	addValue := func(value traceql.Number, count uint64) {
		for rank += count; len(ranks) > 0 && ranks[0].key <= rank; ranks = ranks[1:] {
			selector.values[ranks[0].payload] = value
		}
	}
	var wide traceql.Number // Of wideIntegers.entry.
	if hasWide {
		wide = decodeNumberKey(wideIntegers.entry.key)
	}
	addWideValuesBelow := func(limit traceql.Number) {
		for hasWide && compareStoredNumbers(wide, limit) < 0 {
			addValue(wide, wideIntegers.entry.count)
			if hasWide = wideIntegers.readEntry(); hasWide {
				wide = decodeNumberKey(wideIntegers.entry.key)
			}
		}
	}
	for hasFloat, hasInteger := floats.readEntry(), integers.readEntry(); hasFloat || hasInteger; {
		value, float := traceql.Number{Int: decodeIntegerKey(integers.entry.key)}, makeFloat(decodeFloatKey(floats.entry.key))
		count := integers.entry.payload
		if hasFloat && (!hasInteger || traceql.CompareNumbers(float, value) < 0) {
			value, count = float, floats.entry.payload
			hasFloat = floats.readEntry()
		} else {
			hasInteger = integers.readEntry()
		}
		addWideValuesBelow(value)
		addValue(value, count)
	}
	addWideValuesBelow(makeFloat(math.Inf(1)))
	for _, value := range selector.values {
		dst = appendNumber(dst, value)
	}
	return dst, cmp.Or(floats.err, integers.err, wideIntegers.err, checkValueCount(rank, spanCount))
}
