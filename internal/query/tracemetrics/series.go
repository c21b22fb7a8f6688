package tracemetrics

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// The labels that Tempo's API defines.
const (
	NameLabel                  = "__name__"
	quantileLabel, bucketLabel = "p", "__bucket"
	// MissingText is the label text of a missing or empty value.
	MissingText = "nil"
)

// maxPointCount limits the series times the steps of one Aggregation.
const maxPointCount = 2_000_000

// ErrTooManyPoints says that a result has exceeded maxPointCount.
var ErrTooManyPoints = fmt.Errorf("the series times the steps exceed the limit of %d; narrow the filter or by(), or lengthen the step", maxPointCount)

// Series has one Point for each step of a Grid.
type Series struct {
	Labels    []Label
	Points    []Point
	Exemplars []Exemplar
}

// Label is a text, which for a quantile or a bucket is that of Number.
type Label struct {
	Key, Text string
	Number    float64
	IsNumber  bool
	// IsMissing distinguishes a missing value from one that equals MissingText.
	IsMissing bool
}

// Point is absent if Value is NaN. The true value is within Margin of it in 95% of the cases. Margin is NaN if unknown.
type Point struct{ Value, Margin float64 }

var absentPoint = Point{Value: math.NaN(), Margin: math.NaN()}

// IsAbsent reports whether the step has no value.
func (point Point) IsAbsent() bool { return math.IsNaN(point.Value) }

func (point Point) divideBy(divisor float64) Point {
	return Point{point.Value / divisor, point.Margin / divisor}
}

// Exemplar is a span of one step.
type Exemplar struct {
	TraceID   otlp.TraceID
	EndMillis int64
	Step      int
	// Value is the span's, or NaN for a function that counts.
	Value float64
}

// seriesBuilder converts one Tally.
type seriesBuilder struct {
	*Tally
	grid        Grid
	query       *traceql.Query
	unit        float64      // The divisor of values.
	dispersions []dispersion // By group.
	series      []Series
	// firstSeries has, by the key of a cell without its step, the index of its series, or of that of its first quantile.
	firstSeries map[cellKey]int
}

// BuildSeries returns the result in the order of its labels, and whether it has the precision of the spans. The tally
// is then unusable. sampleWeight is the weight of an ordinary sampled span, or 1 if every matching span is stored.
func (tally *Tally) BuildSeries(grid Grid, sampleWeight float64) (series []Series, isPrecise bool, err error) {
	if tally.IsOverflowed {
		return nil, false, ErrTooManyGroups
	}
	builder := seriesBuilder{Tally: tally, grid: grid, query: &tally.aggregation.Query, unit: 1, firstSeries: map[cellKey]int{}}
	if builder.query.HasDurationResults() {
		builder.unit = 1e9
	}
	isCount := builder.query.Function == traceql.FunctionCount || builder.query.Function == traceql.FunctionRate
	if isCount && len(builder.query.GroupBy) == 0 && grid.CountSteps() > 0 { // The result is 0, not empty.
		tally.findCell(makeCellKey(tally.InternGroup(nil), 0, 0))
	}
	builder.dispersions = tally.estimateDispersions(sampleWeight)
	if tally.aggregation.Comparison != nil {
		isPrecise, err = builder.addComparison()
	} else {
		isPrecise, err = tally.bins.droppedBits == 0, builder.addCells(sampleWeight > 1 || tally.HasSampledSpan)
	}
	slices.SortStableFunc(builder.series, func(left, right Series) int { return slices.CompareFunc(left.Labels, right.Labels, compareLabels) })
	return builder.series, isPrecise, err
}

func compareLabels(left, right Label) int {
	return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(left.Number, right.Number), cmp.Compare(left.Text, right.Text))
}

func newTextLabel(key, text string) Label {
	return Label{Key: key, Text: cmp.Or(text, MissingText), IsMissing: text == ""}
}

func newNumberLabel(key string, number float64) Label {
	return Label{Key: key, Text: strconv.FormatFloat(number, 'g', -1, 64), Number: number, IsNumber: true}
}

// addSeries adds a series whose steps are absent, or for a function that counts, have no spans.
func (builder *seriesBuilder) addSeries(labels []Label, least dispersion) error {
	if (len(builder.series)+1)*builder.grid.CountSteps() > maxPointCount {
		return ErrTooManyPoints
	}
	points := slices.Repeat([]Point{absentPoint}, builder.grid.CountSteps())
	for step := 0; step < len(points) && builder.isCounting(); step++ {
		points[step] = builder.estimateCount(new(Moments), step, least)
	}
	builder.series = append(builder.series, Series{Labels: labels, Points: points})
	return nil
}

func (builder *seriesBuilder) isHistogram() bool {
	return builder.query.Function == traceql.FunctionHistogram || builder.query.Function == traceql.FunctionNativeHistogram
}

func (builder *seriesBuilder) isCounting() bool {
	return builder.query.Field == nil || builder.isHistogram()
}

func (builder *seriesBuilder) estimateCount(total *Moments, step int, least dispersion) Point {
	if builder.query.Function == traceql.FunctionRate {
		return total.estimateCount(least).divideBy(builder.grid.measureSeconds(step))
	}
	return total.estimateCount(least)
}

// findSeries returns the series of a cell: one, or one per quantile.
func (builder *seriesBuilder) findSeries(group Group, bucket int) ([]Series, error) {
	key, query := makeCellKey(group, 0, bucket), builder.query
	if _, isKnown := builder.firstSeries[key]; !isKnown {
		builder.firstSeries[key] = len(builder.series)
		var labels, lastLabels []Label
		for index, text := range match.DecodeGroupKey([]byte(builder.groupKeys[group])) {
			labels = append(labels, newTextLabel(query.GroupBy[index].Key, text))
		}
		for _, quantile := range query.Quantiles {
			number, _ := quantile.Value.Float64()
			lastLabels = append(lastLabels, newNumberLabel(quantileLabel, number))
		}
		if builder.isHistogram() {
			lastLabels = []Label{newNumberLabel(bucketLabel, findBound(query, bucket)/builder.unit)}
		} else if len(labels)+len(lastLabels) == 0 {
			lastLabels = []Label{{Key: NameLabel, Text: query.Function.String()}}
		}
		for index := range max(len(lastLabels), 1) {
			if err := builder.addSeries(slices.Concat(labels, lastLabels[index:min(index+1, len(lastLabels))]), builder.dispersions[group]); err != nil {
				return nil, err
			}
		}
	}
	return builder.series[builder.firstSeries[key]:][:max(len(query.Quantiles), 1)], nil
}

func (builder *seriesBuilder) addCells(isSampled bool) error {
	binsByCell := builder.sortBins()
	observedMargin := 0.0 // That of an extreme or a distinct count, which a sample only bounds.
	if isSampled {
		observedMargin = math.NaN()
	}
	for index := range builder.cells {
		target := &builder.cells[index]
		group, step, bucket := target.Key.split()
		series, err := builder.findSeries(group, bucket)
		if err != nil {
			return err
		}
		exemplar := Exemplar{TraceID: target.ExemplarID, EndMillis: int64(target.ExemplarEndNanos / 1e6), Step: step, Value: target.Max / builder.unit}
		switch point, least := &series[0].Points[step], builder.dispersions[group]; builder.query.Function {
		case traceql.FunctionSum:
			*point = target.estimateSum(least).divideBy(builder.unit)
		case traceql.FunctionAverage:
			*point = target.estimateAverage(least).divideBy(builder.unit)
		case traceql.FunctionMin:
			*point = Point{target.Min / builder.unit, observedMargin}
		case traceql.FunctionMax:
			*point = Point{target.Max / builder.unit, observedMargin}
		case traceql.FunctionCountDistinct:
			*point, exemplar.Value = Point{float64(len(binsByCell[index])), observedMargin}, math.NaN()
		case traceql.FunctionQuantile:
			for position, quantile := range builder.query.Quantiles {
				series[position].Points[step] = builder.estimateQuantile(target, binsByCell[index], quantile.Value, least).divideBy(builder.unit)
			}
		default:
			if *point = builder.estimateCount(&target.Moments, step, least); !builder.isHistogram() {
				exemplar.Value = math.NaN()
			}
		}
		if last := &series[len(series)-1]; exemplar.EndMillis != 0 {
			last.Exemplars = append(last.Exemplars, exemplar)
		}
	}
	return nil
}
