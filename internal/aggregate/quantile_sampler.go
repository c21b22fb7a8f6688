package aggregate

import (
	"cmp"
	"encoding/binary"
	"math"
	"sort"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	// A multiset is sampled in blockCount blocks of at least minBlockBytes, so a band has about 1/blockCount of its values.
	blockCount, minBlockBytes = 256, 16
	// A group retains one sample of each bound per bytesPerSample of its residuals, and at least minSampleCount.
	bytesPerSample, minSampleCount = 4096, 1024
	// A band extends by 1/marginDivisor of the values in both directions, so that it still has its rank after late spans.
	marginDivisor = 1000
)

// upperBounds holds weighted keys. For any key, at least the weight of the entries up to it has values up to it.
type upperBounds struct {
	entries     []sortEntry
	totalWeight uint64
}

// addBound merges neighbors into the greater one when there are maxCount entries.
func (bounds *upperBounds) addBound(key, weight uint64, maxCount int, sorter *radixSorter) {
	bounds.entries, bounds.totalWeight = append(bounds.entries, sortEntry{key: key, payload: weight}), bounds.totalWeight+weight
	if len(bounds.entries) < maxCount {
		return
	}
	sorter.sortEntries(bounds.entries)
	merged, maxWeight := bounds.entries[:1], bounds.totalWeight/uint64(maxCount/4)+1
	for _, entry := range bounds.entries[1:] {
		if last := &merged[len(merged)-1]; last.key == entry.key || last.payload+entry.payload <= maxWeight {
			last.key, last.payload = entry.key, last.payload+entry.payload
		} else {
			merged = append(merged, entry)
		}
	}
	bounds.entries = merged
}

// findBound returns a key that is not less than that of the value with rank, plus the margin. The entries must be sorted.
func (bounds *upperBounds) findBound(rank uint64) uint64 {
	var weight uint64
	for _, entry := range bounds.entries {
		if weight += entry.payload; weight > rank && weight-rank > bounds.totalWeight/marginDivisor {
			return entry.key
		}
	}
	return math.MaxUint64
}

// groupSample bounds the values of one group by the encodeFloatKey of their nearest float64.
type groupSample struct {
	// invertedLower has the complements of lower bounds.
	upper, invertedLower upperBounds
	maxCount             int
}

// QuantileSampler is the first of two passes that select exact quantiles in a small fraction of the residuals' memory.
type QuantileSampler struct {
	groups map[string]*groupSample
	sorter radixSorter
}

// NewQuantileSampler returns a sampler of the row keys in bytesByKey, which has the approximate size of their residuals.
func NewQuantileSampler(bytesByKey map[string]int64) *QuantileSampler {
	sampler := &QuantileSampler{groups: map[string]*groupSample{}}
	for key, byteCount := range bytesByKey {
		sampler.groups[key] = &groupSample{maxCount: max(minSampleCount, int(byteCount/bytesPerSample))}
	}
	return sampler
}

// AddRows samples residuals of a quantile, in any order.
func (sampler *QuantileSampler) AddRows(rows sortedtable.Iterator) error {
	for rows.Next() {
		if group := sampler.groups[string(rows.Key())]; group != nil {
			if err := sampler.addResidual(group, rows.Value()); err != nil {
				return wrapCorruption(rows.Key(), err)
			}
		}
	}
	return rows.Err()
}

func splitQuantileResidual(value []byte) (rowHeader header, parts quantileParts, err error) {
	body, err := rowHeader.decodeKind(value, kindMultiset)
	if err == nil {
		parts, err = splitQuantileBody(body)
	}
	return rowHeader, parts, err
}

// convertIntegerKey returns the encodeFloatKey of the float64 that is nearest to an integer.
func convertIntegerKey(key uint64) uint64 { return encodeFloatKey(float64(decodeIntegerKey(key))) }

func (sampler *QuantileSampler) addResidual(group *groupSample, value []byte) error {
	_, parts, err := splitQuantileResidual(value)
	if err != nil {
		return err
	}
	addBlock := func(firstKey, lastKey, valueCount uint64) {
		group.upper.addBound(lastKey, valueCount, group.maxCount, &sampler.sorter)
		group.invertedLower.addBound(^firstKey, valueCount, group.maxCount, &sampler.sorter)
	}
	wideIntegers := wideReader{decoder: codec.NewDecoder(parts.wideIntegers)}
	for wideIntegers.readEntry() {
		key := binary.BigEndian.Uint64(wideIntegers.entry.key)
		addBlock(key, key, wideIntegers.entry.count)
	}
	return cmp.Or(wideIntegers.err, visitBlocks(parts.floats, addBlock), visitBlocks(parts.integers, func(firstKey, lastKey, valueCount uint64) {
		addBlock(convertIntegerKey(firstKey), convertIntegerKey(lastKey), valueCount)
	}))
}

func visitBlocks(multiset []byte, visit func(firstKey, lastKey, valueCount uint64)) error {
	reader, blockBytes := multisetReader{data: multiset}, max(minBlockBytes, len(multiset)/blockCount)
	for previousCount := uint64(0); reader.readEntry(); previousCount = reader.totalCount {
		firstKey := reader.entry.key
		reader.skipBytes(blockBytes)
		visit(firstKey, reader.entry.key, reader.totalCount-previousCount)
	}
	return reader.err
}

// SelectBands returns bands that contain the ranks of quantiles in the sampled residuals.
func (sampler *QuantileSampler) SelectBands(quantiles []traceql.Quantile) QuantileBands {
	bands := QuantileBands{}
	var selector quantileSelector
	for key, group := range sampler.groups {
		sampler.sorter.sortEntries(group.upper.entries)
		sampler.sorter.sortEntries(group.invertedLower.entries)
		var intervals []valueInterval
		for _, rank := range selector.computeRanks(quantiles, group.upper.totalWeight) {
			minKey := ^group.invertedLower.findBound(group.upper.totalWeight - rank.key + 1)
			if minKey > 0 && (len(intervals) == 0 || minKey-1 > intervals[len(intervals)-1].maxKey) {
				intervals = append(intervals, newValueInterval(minKey-1, false))
			}
			intervals = append(intervals, newValueInterval(group.upper.findBound(rank.key), true))
		}
		bands[key] = append(intervals, newValueInterval(math.MaxUint64, false))
	}
	return bands
}

func newValueInterval(maxKey uint64, isBand bool) valueInterval {
	interval := valueInterval{maxKey: maxKey, isBand: isBand, hasIntegers: convertIntegerKey(0) <= maxKey}
	for bit := uint64(signBit); bit > 0; bit >>= 1 {
		if convertIntegerKey(interval.maxIntegerKey|bit) <= maxKey {
			interval.maxIntegerKey |= bit
		}
	}
	return interval
}

// findInterval returns the index of the interval that has the number whose nearest float64 has key.
func findInterval(intervals []valueInterval, key uint64) int {
	return sort.Search(len(intervals), func(index int) bool { return intervals[index].maxKey >= key })
}
