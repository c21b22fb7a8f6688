package promapi

import (
	"cmp"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/spanfold/spanfold/internal/promview"
)

// sample is the value of a series in one window: histogram if it is not nil, and otherwise float.
type sample struct {
	windowEnd int64
	float     float64
	histogram *histogram.FloatHistogram
	segment   *segment
}

func newSample(part *segment, windowEnd int64, source promview.Value) sample {
	created := sample{windowEnd: windowEnd, float: source.Float, segment: part}
	if source.Histogram != nil {
		created.histogram = source.Histogram.ToFloat(nil)
	}
	return created
}

func (point *sample) clone() sample {
	cloned := *point
	if point.histogram != nil {
		cloned.histogram = point.histogram.Copy()
	}
	return cloned
}

func (point *sample) divideBy(divisor float64) {
	point.float /= divisor
	if point.histogram != nil {
		point.histogram.Div(divisor)
	}
}

func (point *sample) measureBytes() int {
	if point.histogram != nil {
		return point.histogram.Size()
	}
	return floatSampleBytes
}

func compareWindowEnds(left, right sample) int { return cmp.Compare(left.windowEnd, right.windowEnd) }

func appendPoint(series *promql.Series, millis int64, source sample) {
	if source.histogram != nil {
		series.Histograms = append(series.Histograms, promql.HPoint{T: millis, H: source.histogram})
	} else {
		series.Floats = append(series.Floats, promql.FPoint{T: millis, F: source.float})
	}
}

func appendStaleMarker(series *promql.Series, seconds int64) {
	appendPoint(series, seconds*1000, sample{float: math.Float64frombits(value.StaleNaN)})
}

// seriesSet is a storage.SeriesSet in memory.
type seriesSet struct {
	unread   []storage.Series
	current  storage.Series
	warnings annotations.Annotations
}

func (set *seriesSet) addSeries(series promql.Series) {
	set.unread = append(set.unread, promql.NewStorageSeries(series))
}

func (set *seriesSet) Next() bool {
	if len(set.unread) == 0 {
		return false
	}
	set.current, set.unread = set.unread[0], set.unread[1:]
	return true
}

func (set *seriesSet) At() storage.Series                { return set.current }
func (set *seriesSet) Err() error                        { return nil }
func (set *seriesSet) Warnings() annotations.Annotations { return set.warnings }
