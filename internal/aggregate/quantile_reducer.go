package aggregate

import (
	"math"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// A selection by rank probes each residual about 64 times per quantile. It is faster than a merge if the residuals have
// minReducedBytes per quantile on average.
const minReducedBytes = 256

// quantileReducer replaces all residuals of a group by one body with the same span count and the same quantiles, which
// has at most one distinct value per quantile. It finds those by a binary search over the keys, and merges nothing.
// The result must only be finalized.
type quantileReducer struct {
	quantiles []traceql.Quantile
	bodies    [][]byte
	bodyBytes int
	// floats and integers hold the first indexedCount of bodies.
	floats, integers indexedMultisets
	indexedCount     int
	valueCount       uint64
	hasWideIntegers  bool
	selector         quantileSelector
}

// reset starts a group. Without quantiles, no group is reducible.
func (reducer *quantileReducer) reset(quantiles []traceql.Quantile) {
	clear(reducer.bodies)
	reducer.quantiles, reducer.bodies, reducer.floats, reducer.integers = quantiles, reducer.bodies[:0], nil, nil
	reducer.bodyBytes, reducer.indexedCount, reducer.valueCount, reducer.hasWideIntegers = 0, 0, 0, false
}

func (reducer *quantileReducer) isReducible() bool {
	return len(reducer.quantiles) > 0 && !reducer.hasWideIntegers && reducer.bodyBytes >= minReducedBytes*len(reducer.quantiles)*len(reducer.bodies)
}

// addBody retains body. It indexes at once, so the work is spread between the caller's checks of cancellation.
func (reducer *quantileReducer) addBody(body []byte) error {
	reducer.bodies, reducer.bodyBytes = append(reducer.bodies, body), reducer.bodyBytes+len(body)
	for ; reducer.isReducible() && reducer.indexedCount < len(reducer.bodies); reducer.indexedCount++ {
		parts, err := splitQuantileBody(reducer.bodies[reducer.indexedCount])
		if reducer.hasWideIntegers = len(parts.wideIntegers) > 0; err != nil {
			return err
		}
		if err := reducer.addMultiset(&reducer.floats, parts.floats); err != nil {
			return err
		}
		if err := reducer.addMultiset(&reducer.integers, parts.integers); err != nil {
			return err
		}
	}
	return nil
}

func (reducer *quantileReducer) addMultiset(sets *indexedMultisets, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	set, err := indexMultiset(data)
	if err != nil {
		return err
	}
	count := set.checkpoints[len(set.checkpoints)-1].count
	if *sets, reducer.valueCount = append(*sets, set), reducer.valueCount+count; reducer.valueCount < count {
		return errMultisetOverflow
	}
	return nil
}

// appendReduced needs isReducible.
func (reducer *quantileReducer) appendReduced(dst []byte, spanCount uint64) ([]byte, error) {
	if err := checkValueCount(reducer.valueCount, spanCount); err != nil {
		return nil, err
	}
	var floats, integers []sortEntry
	var previousRank uint64
	ranks := reducer.selector.computeRanks(reducer.quantiles, spanCount)
	for index, rank := range ranks {
		// The value stands for all ranks up to its own, and the last value also for the remaining ones.
		lastRank := rank.key
		if index == len(ranks)-1 {
			lastRank = spanCount
		}
		if lastRank == previousRank {
			continue
		}
		key, isFloat := reducer.findKey(rank.key)
		if entry := (sortEntry{key: key, payload: lastRank - previousRank}); isFloat {
			floats = append(floats, entry)
		} else {
			integers = append(integers, entry)
		}
		previousRank = lastRank
	}
	dst = insertLengthPrefix(new(multisetWriter).appendEntries(dst, floats), len(dst))
	return new(multisetWriter).appendEntries(dst, integers), nil
}

// findKey returns the value with a rank, which must not be less than that of the previous call. The values before the
// bases of the multisets always have lower ranks.
func (reducer *quantileReducer) findKey(rank uint64) (key uint64, isFloat bool) {
	floats, integers := reducer.floats, reducer.integers
	if len(floats) > 0 {
		countValues := func(floatKey uint64) uint64 { return floats.seekKey(floatKey) + reducer.countIntegers(floatKey) }
		key = searchKeys(encodeFloatKey(math.Inf(-1)), encodeFloatKey(math.Inf(1)), rank, countValues, floats, integers)
		// The value is that float, or an integer between it and the previous float64.
		if rank -= floats.countSkipped(); reducer.countIntegers(key) < rank {
			return key, true
		}
	}
	return searchKeys(0, math.MaxUint64, rank, integers.seekKey, integers), false
}

// countIntegers is seekKey of the integers for the key of a float.
func (reducer *quantileReducer) countIntegers(floatKey uint64) uint64 {
	switch limit := math.Floor(decodeFloatKey(floatKey)); {
	case limit < math.MinInt64:
		for index := range reducer.integers {
			reducer.integers[index].probe = reducer.integers[index].base
		}
		return reducer.integers.countSkipped()
	case limit >= 1<<63:
		return reducer.integers.seekKey(math.MaxUint64)
	default:
		return reducer.integers.seekKey(encodeIntegerKey(int64(limit)))
	}
}

// searchKeys returns the least key in [low, high] for which countValues, which sets the probes of sets, reaches rank.
func searchKeys(low, high, rank uint64, countValues func(maxKey uint64) uint64, sets ...indexedMultisets) uint64 {
	for low < high {
		middle := low + (high-low)/2
		if countValues(middle) >= rank {
			high = middle
			continue
		}
		low = middle + 1
		for _, probed := range sets {
			probed.advanceBases()
		}
	}
	return low
}
