package aggregate

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// maxTrimmedEntryCount ends a trimmed residual, which bounds the memory of sorting it.
const maxTrimmedEntryCount = 1 << 18

// valueInterval holds the numbers after those of the previous interval, whose nearest float64 has up to maxKey.
type valueInterval struct {
	maxKey uint64
	// maxIntegerKey is that of the greatest int64 up to the interval's end, if hasIntegers.
	maxIntegerKey uint64
	hasIntegers   bool
	isBand        bool
}

// QuantileBands divides all numbers into intervals, for each row key of a large group. A band is an interval whose
// values are retained. Replacing a value of any other interval by one of the same interval changes no rank in a band.
type QuantileBands map[string][]valueInterval

// TrimmedRun holds residuals with the span counts and exemplars of the original ones, and the same values in the bands.
// They must only be finalized, and only if QuantileBands.ContainsRanks.
type TrimmedRun struct {
	Table *sortedtable.Reader
	// valueCounts has the number of values in each interval, by row key.
	valueCounts map[string][]uint64
}

// ContainsRanks reports whether runs have the quantiles of the residuals that they were trimmed from.
func (bands QuantileBands) ContainsRanks(runs []TrimmedRun, quantiles []traceql.Quantile) bool {
	var selector quantileSelector
	for key, intervals := range bands {
		counts, totalCount := make([]uint64, len(intervals)), uint64(0)
		for _, run := range runs {
			for index, count := range run.valueCounts[key] {
				counts[index], totalCount = counts[index]+count, totalCount+count
			}
		}
		ranks, lastRank := selector.computeRanks(quantiles, totalCount), uint64(0)
		for index, interval := range intervals {
			for lastRank += counts[index]; len(ranks) > 0 && ranks[0].key <= lastRank; ranks = ranks[1:] {
				if !interval.isBand {
					return false
				}
			}
		}
	}
	return true
}

// TrimRows is the second pass. It copies the residuals of the keys that have no bands.
func (bands QuantileBands) TrimRows(rows sortedtable.Iterator) (run TrimmedRun, err error) {
	run.valueCounts = map[string][]uint64{}
	writer := sortedtable.NewWriter(sortedtable.Options{})
	var trimmer residualTrimmer
	for hasRow := rows.Next(); hasRow; {
		if trimmer.intervals = bands[string(rows.Key())]; trimmer.intervals == nil {
			writer.Add(rows.Key(), rows.Value())
			hasRow = rows.Next()
			continue
		}
		key := bytes.Clone(rows.Key())
		trimmer.valueCounts = make([]uint64, len(trimmer.intervals))
		run.valueCounts[string(key)] = trimmer.valueCounts
		for isInGroup := true; isInGroup; {
			if err := trimmer.addResidual(rows.Value()); err != nil {
				return run, wrapCorruption(key, err)
			}
			hasRow = rows.Next()
			isInGroup = hasRow && bytes.Equal(rows.Key(), key)
			if !isInGroup || len(trimmer.floats)+len(trimmer.integers)+len(trimmer.wideIntegers) >= maxTrimmedEntryCount {
				writer.Add(key, trimmer.finishResidual())
			}
		}
	}
	if err = rows.Err(); err == nil {
		run.Table, err = sortedtable.OpenBytes(writer.Finish())
	}
	return run, err
}

// residualTrimmer trims residuals of one group, and merges them into one.
type residualTrimmer struct {
	intervals        []valueInterval
	valueCounts      []uint64
	merged           header
	floats, integers []sortEntry
	wideIntegers     []wideEntry
	sorter           radixSorter
	value            []byte
}

func (trimmer *residualTrimmer) addResidual(value []byte) error {
	rowHeader, parts, err := splitQuantileResidual(value)
	if err != nil {
		return err
	}
	floats, integers := multisetReader{data: parts.floats}, multisetReader{data: parts.integers}
	for index, interval := range trimmer.intervals {
		previousCount := floats.totalCount + integers.totalCount
		trimmer.floats = floats.appendInterval(trimmer.floats, interval.maxKey, interval.isBand)
		if interval.hasIntegers {
			trimmer.integers = integers.appendInterval(trimmer.integers, interval.maxIntegerKey, interval.isBand)
		}
		trimmer.valueCounts[index] += floats.totalCount + integers.totalCount - previousCount
	}
	wideIntegers := wideReader{decoder: codec.NewDecoder(parts.wideIntegers)}
	for previousIndex := -1; wideIntegers.readEntry(); {
		entry := wideIntegers.entry
		index := findInterval(trimmer.intervals, binary.BigEndian.Uint64(entry.key))
		if trimmer.valueCounts[index] += entry.count; index == previousIndex && !trimmer.intervals[index].isBand {
			trimmer.wideIntegers[len(trimmer.wideIntegers)-1].count += entry.count
		} else {
			trimmer.wideIntegers = append(trimmer.wideIntegers, wideEntry{key: bytes.Clone(entry.key), count: entry.count})
		}
		previousIndex = index
	}
	return cmp.Or(floats.err, integers.err, wideIntegers.err, trimmer.merged.addHeader(&rowHeader),
		checkValueCount(floats.totalCount+integers.totalCount+wideIntegers.totalCount, rowHeader.count))
}

// finishResidual returns the residuals since the previous call as one, which is valid until the next call.
func (trimmer *residualTrimmer) finishResidual() []byte {
	trimmer.merged.kind = kindMultiset
	value := appendWideMultiset(trimmer.merged.appendEncoded(trimmer.value[:0]), trimmer.wideIntegers)
	value = insertLengthPrefix(appendMultiset(value, &trimmer.sorter, trimmer.floats), len(value))
	trimmer.value = appendMultiset(value, &trimmer.sorter, trimmer.integers)
	trimmer.merged, trimmer.floats, trimmer.integers, trimmer.wideIntegers = header{}, trimmer.floats[:0], trimmer.integers[:0], nil
	return trimmer.value
}

// appendInterval reads the entries up to maxKey. It appends them all if isBand, and otherwise one with all their values.
func (reader *multisetReader) appendInterval(entries []sortEntry, maxKey uint64, isBand bool) []sortEntry {
	previousCount := reader.totalCount
	for stepBytes := max(minBlockBytes, len(reader.data)/blockCount); !isBand && len(reader.data) > 0; {
		ahead := *reader
		if ahead.skipBytes(stepBytes); ahead.entry.key > maxKey {
			break
		}
		*reader = ahead
	}
	for ahead := *reader; ahead.readEntry() && ahead.entry.key <= maxKey || ahead.err != nil; {
		if *reader = ahead; ahead.err != nil {
			return entries
		}
		if isBand {
			entries = append(entries, ahead.entry)
		}
	}
	if !isBand && reader.totalCount > previousCount {
		entries = append(entries, sortEntry{key: reader.entry.key, payload: reader.totalCount - previousCount})
	}
	return entries
}
