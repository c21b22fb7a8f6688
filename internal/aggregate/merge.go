package aggregate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// MergeRows returns one merged residual for each key of inputs. It holds the encoded residuals of
// one key at a time. The value of a key that occurs once is neither decoded nor validated.
func MergeRows(inputs []sortedtable.Iterator) sortedtable.Iterator {
	return &mergeIterator{source: sortedtable.Merge(inputs)}
}

// MergeAndFinalizeRows returns FinalizeRows of MergeRows. It selects the quantiles of large residuals without merging them.
func MergeAndFinalizeRows(inputs []sortedtable.Iterator, findRule func(rules.Version) *rules.Rule) sortedtable.Iterator {
	return FinalizeRows(&mergeIterator{source: sortedtable.Merge(inputs), findRule: findRule}, findRule)
}

type mergeIterator struct {
	// findRule is nil unless the rows will only be finalized.
	findRule  func(rules.Version) *rules.Rule
	source    sortedtable.Iterator
	isStarted bool
	hasRow    bool // source is positioned at the first row of the next key.

	key, value  []byte
	inputValues []byte // The concatenated input values of key.
	inputEnds   []int  // The end offset of each of them.
	merger      residualMerger
	err         error
}

func (rows *mergeIterator) Key() []byte   { return rows.key }
func (rows *mergeIterator) Value() []byte { return rows.value }
func (rows *mergeIterator) Err() error    { return rows.err }

func (rows *mergeIterator) Next() bool {
	if !rows.isStarted {
		rows.isStarted = true
		rows.advanceSource()
	}
	if !rows.hasRow || rows.err != nil {
		return false
	}
	rows.key = append(rows.key[:0], rows.source.Key()...)
	rows.inputValues, rows.inputEnds = rows.inputValues[:0], rows.inputEnds[:0]
	for isSameKey := true; isSameKey; isSameKey = rows.advanceSource() && bytes.Equal(rows.source.Key(), rows.key) {
		pushBytes(&rows.inputValues, rows.source.Value())
		rows.inputEnds = append(rows.inputEnds, len(rows.inputValues))
	}
	rows.value = rows.inputValues
	if len(rows.inputEnds) > 1 && rows.err == nil {
		rows.merger.reducer.reset(rows.findQuantiles())
		if rows.value, rows.err = rows.merger.mergeValues(rows.inputValues, rows.inputEnds); rows.err != nil {
			rows.err = wrapCorruption(rows.key, rows.err)
		}
	}
	return rows.err == nil
}

// findQuantiles returns those of the current row's rule, or nil if the row is not to be reduced.
func (rows *mergeIterator) findQuantiles() []traceql.Quantile {
	if rows.findRule != nil && len(rows.inputValues) >= minReducedBytes*len(rows.inputEnds) {
		version, _ := SplitKey(rows.key)
		if rule := rows.findRule(version); rule != nil {
			return rule.Query.Quantiles
		}
	}
	return nil
}

func (rows *mergeIterator) advanceSource() bool {
	if rows.hasRow = rows.source.Next(); !rows.hasRow {
		rows.err = rows.source.Err()
	}
	return rows.hasRow
}

// residualMerger holds the reusable memory for merging the residuals of one key.
type residualMerger struct {
	bodies        [][]byte // Those of histograms lack their sums.
	histogramSums [][]byte
	output        []byte
	sums          sumStore
	histograms    multisetMerger
	quantiles     quantileMerger
	reducer       quantileReducer
	distinctSets  distinctMerger
}

// mergeValues merges the concatenated values that end at ends. The result is valid until the next call.
func (merger *residualMerger) mergeValues(values []byte, ends []int) ([]byte, error) {
	var merged, next header
	body, err := merged.decode(values[:ends[0]])
	if err != nil {
		return nil, err
	}
	merger.bodies, merger.histogramSums = merger.bodies[:0], merger.histogramSums[:0]
	if err := merger.addBody(merged.kind, body); err != nil {
		return nil, err
	}
	for index := 1; index < len(ends); index++ {
		if body, err = next.decodeKind(values[ends[index-1]:ends[index]], merged.kind); err != nil {
			return nil, err
		}
		if err := merged.addHeader(&next); err != nil {
			return nil, err
		}
		if err := merger.addBody(next.kind, body); err != nil {
			return nil, err
		}
		if next.kind == kindHistogramWithoutSum {
			merged.kind = kindHistogramWithoutSum
		}
	}
	// The output is rarely longer than the inputs, so a large row is allocated once.
	output := merged.appendEncoded(slices.Grow(merger.output[:0], len(values)))
	merger.output, err = merger.appendMergedBody(output, merged.kind, merged.count)
	return merger.output, err
}

// addHeader adds the span count of next, and retains the preferred exemplar.
func (h *header) addHeader(next *header) error {
	if h.count += next.count; h.count < next.count {
		return errors.New("span count overflows 64 bits")
	}
	if next.hasExemplar && (!h.hasExemplar || next.exemplar.isPreferredTo(&h.exemplar)) {
		h.hasExemplar, h.exemplar = true, next.exemplar
	}
	return nil
}

func (merger *residualMerger) addBody(kind valueKind, body []byte) (err error) {
	if kind == kindHistogram {
		var sum []byte
		sum, body, err = splitHistogram(body)
		merger.histogramSums = append(merger.histogramSums, sum)
	}
	merger.bodies = append(merger.bodies, body)
	return err
}

func (merger *residualMerger) appendMergedBody(dst []byte, kind valueKind, spanCount uint64) ([]byte, error) {
	switch kind {
	case kindCount:
		for _, body := range merger.bodies {
			if err := checkEmpty(body); err != nil {
				return nil, err
			}
		}
		return dst, nil
	case kindSum:
		return merger.appendMergedSum(dst, merger.bodies)
	case kindMin, kindMax:
		return merger.appendMergedExtremum(dst, kind)
	case kindHistogram:
		withSum, err := merger.appendMergedSum(dst, merger.histogramSums)
		if err != nil {
			return nil, err
		}
		return merger.appendMergedBody(insertLengthPrefix(withSum, len(dst)), kindHistogramWithoutSum, spanCount)
	case kindHistogramWithoutSum:
		merged, valueCount, err := merger.histograms.appendMerged(dst, merger.bodies)
		return merged, cmp.Or(err, checkValueCount(valueCount, spanCount))
	case kindMultiset:
		for _, body := range merger.bodies {
			if err := merger.reducer.addBody(body); err != nil {
				return nil, err
			}
		}
		if merger.reducer.isReducible() {
			return merger.reducer.appendReduced(dst, spanCount)
		}
		return merger.quantiles.appendMerged(dst, merger.bodies, spanCount)
	case kindDistinctSet:
		return merger.distinctSets.appendMerged(dst, merger.bodies)
	default:
		return nil, fmt.Errorf("value kind %d cannot be merged", kind)
	}
}

func (merger *residualMerger) appendMergedSum(dst []byte, bodies [][]byte) ([]byte, error) {
	merger.sums.reset()
	index := merger.sums.createSum()
	for _, body := range bodies {
		if err := merger.sums.addEncoded(index, body); err != nil {
			return nil, err
		}
	}
	return merger.sums.appendSum(dst, index), nil
}

func (merger *residualMerger) appendMergedExtremum(dst []byte, kind valueKind) ([]byte, error) {
	var extremum traceql.Number
	for index, body := range merger.bodies {
		number, err := decodeNumber(body)
		if err != nil {
			return nil, err
		}
		if index > 0 {
			number = selectExtremum(kind, extremum, number)
		}
		extremum = number
	}
	return appendNumber(dst, extremum), nil
}
