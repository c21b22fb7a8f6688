package tracemetrics

import (
	"fmt"
	"math"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The limits of a Tally. docs/reference/limits.md states them.
const (
	maxCellCount, maxBinCount = 200_000, 400_000
	maxGroupKeyBytes          = 16 << 20
)

// ErrTooManyGroups says that a Tally has exceeded a limit.
var ErrTooManyGroups = fmt.Errorf("the result exceeds the limit of %d values over all groups and steps, %d distinct values, or %d MiB of labels; "+
	"narrow the filter or by(), or lengthen the step", maxCellCount, maxBinCount, maxGroupKeyBytes>>20)

// Group is an index in the group keys of one Tally.
type Group int32

// cellKey has a Group in the high 32 bits, then a step, and a histogram's bucket in the low bucketBits.
type cellKey uint64

const bucketBits = 12

func makeCellKey(group Group, step, bucket int) cellKey {
	return cellKey(group)<<32 | cellKey(step)<<bucketBits | cellKey(bucket)
}

func (key cellKey) split() (group Group, step, bucket int) {
	return Group(key >> 32), int(uint32(key) >> bucketBits), int(key % (1 << bucketBits))
}

// Moments are weighted sums over spans, exported for their encoding. A span is sampled if its weight exceeds 1.
type Moments struct {
	Count, Sum                     float64
	SampledCount, SampledMagnitude float64
	// These estimate the variances of Count and Sum, and their covariance.
	CountVariance, SumVariance, Covariance float64
}

func (total *Moments) addMoments(other *Moments) {
	total.Count, total.Sum = total.Count+other.Count, total.Sum+other.Sum
	total.SampledCount, total.SampledMagnitude = total.SampledCount+other.SampledCount, total.SampledMagnitude+other.SampledMagnitude
	total.CountVariance, total.SumVariance = total.CountVariance+other.CountVariance, total.SumVariance+other.SumVariance
	total.Covariance += other.Covariance
}

// cell describes the spans of one key. Its exemplar is the span with the value Max.
type cell struct {
	Key cellKey
	Moments
	Min, Max         float64
	ExemplarID       otlp.TraceID
	ExemplarEndNanos uint64
}

// offerExemplar breaks a tie by the end time, because the order of the spans depends on values that a team cannot see.
func (target *cell) offerExemplar(value float64, endUnixNanos uint64, id *otlp.TraceID) {
	if value > target.Max || value == target.Max && endUnixNanos > target.ExemplarEndNanos {
		target.Max, target.ExemplarID, target.ExemplarEndNanos = value, *id, endUnixNanos
	}
}

// traceTotals are the unweighted sums of the last sampled trace of a cell.
type traceTotals struct {
	traceNumber int
	count, sum  float64
}

// Tally accumulates the spans of one Aggregation. It is not safe for concurrent use.
type Tally struct {
	Flags
	aggregation *traceql.Aggregation
	// groupKeys are as match.Match.GroupKey.
	groupKeys     []string
	groups        map[string]Group
	groupKeyBytes int
	comparison    comparisonState

	cells       []cell
	lastTraces  []traceTotals // By cell.
	cellIndexes map[cellKey]int32
	// recentCells has the last index in cells for each hash of a key.
	recentCells [1 << 12]int32
	bins        binTable
}

// Flags say why a Tally is not exact.
type Flags struct {
	HasSampledSpan bool
	// IsThinned says that only a sample of the stored traces was read.
	IsThinned bool
	// HasLongTrace says that a trace may have been evaluated without some of its spans.
	HasLongTrace bool
	// HasUnevaluatedTrace says that a trace is omitted because of its size.
	HasUnevaluatedTrace bool
	// IsOverflowed says that the tally has reached a limit. It is then invalid.
	IsOverflowed bool
}

// NewTally returns an empty tally. Unless mayBeExact, it soon rounds the values of quantiles.
func NewTally(aggregation *traceql.Aggregation, mayBeExact bool) *Tally {
	tally := &Tally{aggregation: aggregation, groups: map[string]Group{}, cellIndexes: map[cellKey]int32{}}
	tally.comparison = comparisonState{attributes: map[string]*comparedAttribute{}, valueSets: map[string]*ValueSet{}}
	tally.bins = newBinTable(aggregation.Query.Function == traceql.FunctionQuantile, mayBeExact)
	return tally
}

// InternGroup does not retain key.
func (tally *Tally) InternGroup(key []byte) Group {
	group, isKnown := tally.groups[string(key)]
	if isKnown {
		return group
	}
	if tally.aggregation.Comparison != nil {
		if prefix, isAdmitted := tally.admitValue(key); !isAdmitted {
			return tally.InternGroup(prefix)
		}
	}
	group, tally.groupKeys = Group(len(tally.groupKeys)), append(tally.groupKeys, string(key))
	tally.groups[tally.groupKeys[group]], tally.groupKeyBytes = group, tally.groupKeyBytes+len(key)
	tally.IsOverflowed = tally.IsOverflowed || tally.groupKeyBytes > maxGroupKeyBytes
	return group
}

func (tally *Tally) findCell(key cellKey) int32 {
	recent := &tally.recentCells[uint64(key)*0x9e3779b97f4a7c15>>(64-12)]
	if int(*recent) < len(tally.cells) && tally.cells[*recent].Key == key {
		return *recent
	}
	index, isKnown := tally.cellIndexes[key]
	if !isKnown {
		index = int32(len(tally.cells))
		tally.cellIndexes[key], tally.lastTraces = index, append(tally.lastTraces, traceTotals{})
		tally.cells = append(tally.cells, cell{Key: key, Min: math.Inf(1), Max: math.Inf(-1)})
		tally.IsOverflowed = tally.IsOverflowed || len(tally.cells) > maxCellCount
	}
	*recent = index
	return index
}

// Span is a matching span.
type Span struct {
	TraceID      otlp.TraceID
	EndUnixNanos uint64
	Step         int
	// Value is the function's argument, or without one the duration, which then selects the exemplar.
	Value  traceql.Number
	Weight float64
	// TraceNumber is positive, and differs between the traces of one tally, whose spans must be consecutive.
	TraceNumber int
	// PartCount is at least the number of tallies that get spans of the trace. The square of a trace's total is at
	// most that many times the sum of the squares of its parts, so the variance is not underestimated.
	PartCount int
}

// AddSpan serves all functions but compare().
func (tally *Tally) AddSpan(group Group, span *Span) {
	value := span.Value.ToFloat()
	index := tally.addValue(makeCellKey(group, span.Step, tally.findBucket(span.Value)), value, span)
	if tally.aggregation.Query.Function == traceql.FunctionQuantile {
		tally.addBin(bin{Cell: uint64(index), Bits: encodeOrdered(value), Weight: span.Weight, SampledWeight: span.getSampledWeight()})
	}
}

// AddText is AddSpan for count_distinct_over_time.
func (tally *Tally) AddText(group Group, text []byte, span *Span) {
	index := tally.addValue(makeCellKey(group, span.Step, 0), span.Value.ToFloat(), span)
	tally.addBin(bin{Cell: uint64(index), Bits: xxh3.Hash(text)})
}

func (tally *Tally) addBin(added bin) {
	if !tally.bins.addBin(added) {
		tally.IsOverflowed = true
	}
}

func (span *Span) getSampledWeight() float64 {
	if span.Weight > 1 {
		return span.Weight
	}
	return 0
}

func (tally *Tally) addValue(key cellKey, value float64, span *Span) (cellIndex int32) {
	cellIndex = tally.findCell(key)
	target, weight := &tally.cells[cellIndex], span.Weight
	target.Count, target.Sum = target.Count+weight, target.Sum+weight*value
	if value < target.Min {
		target.Min = value
	}
	target.offerExemplar(value, span.EndUnixNanos, &span.TraceID)
	if weight <= 1 {
		return cellIndex
	}
	trace, factor := &tally.lastTraces[cellIndex], weight*(weight-1)*float64(span.PartCount)
	if tally.HasSampledSpan = true; trace.traceNumber != span.TraceNumber {
		*trace = traceTotals{traceNumber: span.TraceNumber}
	}
	target.SampledCount, target.SampledMagnitude = target.SampledCount+weight, target.SampledMagnitude+weight*math.Abs(value)
	target.CountVariance += factor * (2*trace.count + 1)
	target.SumVariance += factor * value * (2*trace.sum + value)
	target.Covariance += factor * (trace.sum + value*(trace.count+1))
	trace.count, trace.sum = trace.count+1, trace.sum+value
	return cellIndex
}

// exponentOffset makes the bucket of every positive float64 positive.
const exponentOffset = 1100

// findBucket returns the index of an explicit bound, or the exponent of the next power of two plus exponentOffset.
func (tally *Tally) findBucket(value traceql.Number) int {
	switch query := &tally.aggregation.Query; query.Function {
	case traceql.FunctionHistogram:
		return sort.Search(len(query.Bounds), func(index int) bool { return traceql.CompareNumbers(value, query.Bounds[index]) <= 0 })
	case traceql.FunctionNativeHistogram:
		fraction, exponent := math.Frexp(min(value.ToFloat(), math.MaxFloat64))
		if fraction <= 0 {
			return 0
		} else if fraction == 0.5 {
			exponent--
		}
		return exponent + exponentOffset
	default:
		return 0
	}
}

// findBound is the inverse of findBucket.
func findBound(query *traceql.Query, bucket int) float64 {
	switch {
	case query.Function == traceql.FunctionNativeHistogram && bucket == 0:
		return 0
	case query.Function == traceql.FunctionNativeHistogram:
		return math.Ldexp(1, bucket-exponentOffset)
	case bucket < len(query.Bounds):
		return query.Bounds[bucket].ToFloat()
	}
	return math.Inf(1)
}

// AddTally merges a tally of the same Aggregation. Only a tally that has merged others is encoded or becomes series.
func (tally *Tally) AddTally(other *Tally) {
	other.flushValueSets()
	tally.Flags = Flags{
		HasSampledSpan: tally.HasSampledSpan || other.HasSampledSpan, HasLongTrace: tally.HasLongTrace || other.HasLongTrace,
		HasUnevaluatedTrace: tally.HasUnevaluatedTrace || other.HasUnevaluatedTrace, IsOverflowed: tally.IsOverflowed || other.IsOverflowed,
		IsThinned: tally.IsThinned || other.IsThinned,
	}
	if tally.IsOverflowed {
		return
	}
	groups, cellIndexes := make([]Group, len(other.groupKeys)), make([]int32, len(other.cells))
	for index, key := range other.groupKeys {
		groups[index] = tally.InternGroup([]byte(key))
	}
	for index := range other.cells {
		source := &other.cells[index]
		group, step, bucket := source.Key.split()
		cellIndexes[index] = tally.findCell(makeCellKey(groups[group], step, bucket))
		target := &tally.cells[cellIndexes[index]]
		target.addMoments(&source.Moments)
		target.Min = min(target.Min, source.Min)
		target.offerExemplar(source.Max, source.ExemplarEndNanos, &source.ExemplarID)
	}
	tally.bins.roundValues(other.bins.droppedBits)
	tally.bins.reserveBins(len(other.bins.bins))
	for _, added := range other.bins.bins {
		added.Cell = uint64(cellIndexes[added.Cell])
		tally.addBin(added)
	}
}
