package tracemetrics

import (
	"cmp"
	"math"
	"math/big"
	"slices"
)

const (
	// zScore is the normal distribution's bound for 95%.
	zScore = 1.96
	// Below minTraceCount sampled traces, the dispersion of a group is too uncertain to be used alone.
	minTraceCount = 30
)

// dispersion is the variance that each unit of a sampled count, or of a sampled sum, adds. It is about what one sampled
// trace contributes.
type dispersion struct{ count, sum float64 }

func (total *Moments) measureDispersion() (measured dispersion) {
	if total.SampledCount > 0 {
		measured.count = total.CountVariance / total.SampledCount
	}
	if total.SampledMagnitude > 0 {
		measured.sum = total.SumVariance / total.SampledMagnitude
	}
	return measured
}

func (own dispersion) raiseTo(other dispersion) dispersion {
	return dispersion{count: max(own.count, other.count), sum: max(own.sum, other.sum)}
}

// estimateDispersions returns the least dispersion of the cells of each group. sampleWeight is that of an unseen trace.
func (tally *Tally) estimateDispersions(sampleWeight float64) []dispersion {
	var overall Moments
	totals, dispersions := make([]Moments, len(tally.groupKeys)), make([]dispersion, len(tally.groupKeys))
	for index := range tally.cells {
		group, _, _ := tally.cells[index].Key.split()
		totals[group].addMoments(&tally.cells[index].Moments)
		overall.addMoments(&tally.cells[index].Moments)
	}
	for group, total := range totals {
		measured := total.measureDispersion()
		if total.SampledCount <= minTraceCount*measured.count {
			unseen := dispersion{count: sampleWeight - 1, sum: (sampleWeight - 1) * math.Abs(total.Sum) / max(total.Count, 1)}
			measured = measured.raiseTo(overall.measureDispersion()).raiseTo(unseen)
		}
		dispersions[group] = measured
	}
	return dispersions
}

// computeMargin returns the longer side of the score interval. The variance of an estimate grows with the true value, by
// unitVariance per unit, so unlike a multiple of the standard error this also holds for few sampled traces, or none.
func computeMargin(variance, unitVariance float64) float64 {
	shift := zScore * zScore * unitVariance / 2
	return shift + math.Sqrt(zScore*zScore*max(variance, 0)+shift*shift)
}

func (total *Moments) estimateCount(least dispersion) Point {
	unitVariance := total.measureDispersion().raiseTo(least).count
	return Point{Value: total.Count, Margin: computeMargin(unitVariance*total.SampledCount, unitVariance)}
}

func (total *Moments) estimateSum(least dispersion) Point {
	unitVariance := total.measureDispersion().raiseTo(least).sum
	return Point{Value: total.Sum, Margin: computeMargin(unitVariance*total.SampledMagnitude, unitVariance)}
}

// estimateAverage linearizes the ratio of the sum to the count.
func (total *Moments) estimateAverage(least dispersion) Point {
	average := total.Sum / total.Count
	variance := total.SumVariance - 2*average*total.Covariance + average*average*total.CountVariance
	return Point{Value: average, Margin: computeMargin(variance, total.measureDispersion().raiseTo(least).sum) / total.Count}
}

// sortBins returns the ascending bins of each cell. The table is then unusable.
func (tally *Tally) sortBins() [][]bin {
	counts, byCell, sorted := make([]int, len(tally.cells)), make([][]bin, len(tally.cells)), make([]bin, len(tally.bins.bins))
	for _, counted := range tally.bins.bins {
		counts[counted.Cell]++
	}
	for index, count := range counts {
		byCell[index], sorted = sorted[:0:count], sorted[count:]
	}
	for _, moved := range tally.bins.bins {
		byCell[moved.Cell] = append(byCell[moved.Cell], moved)
	}
	for _, bins := range byCell {
		slices.SortFunc(bins, func(left, right bin) int { return cmp.Compare(left.Bits, right.Bits) })
	}
	return byCell
}

// estimateQuantile returns the nearest rank. Its interval has the values below which the share of the weight may be the
// quantile. It has no margin if that interval can extend beyond the sampled values.
func (tally *Tally) estimateQuantile(target *cell, bins []bin, quantile *big.Rat, least dispersion) Point {
	share, _ := quantile.Float64()
	rank, _ := new(big.Rat).Mul(quantile, new(big.Rat).SetFloat64(target.Count)).Float64()
	unitVariance := target.measureDispersion().raiseTo(least).count
	var weight, sampledWeight float64 // Of the bins so far.
	// measureExcess returns by how much weight exceeds rank, and the margins of that towards each side.
	measureExcess := func() (excess, lowerMargin, upperMargin float64) {
		variance := unitVariance * ((1-share)*(1-share)*sampledWeight + share*share*(target.SampledCount-sampledWeight))
		return weight - rank, computeMargin(variance, share*unitVariance), computeMargin(variance, (1-share)*unitVariance)
	}
	value, lower, upper := math.NaN(), math.NaN(), math.NaN()
	excess, _, upperMargin := measureExcess()
	isBounded := unitVariance == 0 || excess+upperMargin < 0
	for index := 0; index < len(bins) && math.IsNaN(upper); index++ {
		weight, sampledWeight = weight+bins[index].Weight, sampledWeight+bins[index].SampledWeight
		lowest, highest := tally.bins.findRange(bins[index])
		lowest, highest = max(lowest, target.Min), min(highest, target.Max)
		excess, lowerMargin, upperMargin := measureExcess()
		if math.IsNaN(lower) && excess+upperMargin >= 0 {
			lower = lowest
		}
		if math.IsNaN(value) && (excess >= 0 || index == len(bins)-1) {
			value = lowest/2 + highest/2
		}
		if excess >= lowerMargin {
			upper = highest
		}
	}
	if !isBounded {
		return Point{Value: value, Margin: math.NaN()}
	}
	return Point{Value: value, Margin: max(value-lower, upper-value)}
}
