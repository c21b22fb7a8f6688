package promapi

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// A counter is the sum of a series' windows since the last UTC midnight. So it depends on no process's
// memory, and its cost does not grow with the history. journal/prometheus-view.md has the alternatives.
const secondsPerDay = 24 * 3600

// findDayStart returns the midnight from which the counter that includes a window counts.
func findDayStart(windowEnd int64) int64 { return max(windowEnd-1, 0) / secondsPerDay * secondsPerDay }

// counterInput holds the windows of one series.
type counterInput struct {
	// base is the sum of the day's windows before the requested ones. Its segment is nil if there are none.
	// Its windowEnd is the second before the requested windows.
	base    sample
	samples []sample
}

// findPreviousWindowEnd returns a time in the day of the last window before samples[index], or 0 if none is known.
func (input *counterInput) findPreviousWindowEnd(index int) int64 {
	if index > 0 {
		return input.samples[index-1].windowEnd
	}
	return input.base.windowEnd
}

// canAdd reports whether point has a value, with the layout of next.
func (point *sample) canAdd(next sample) bool {
	return point.segment == next.segment || point.segment != nil && point.segment.hasSameLayout(next.segment, nil)
}

// addSample restarts point at zero unless canAdd.
func (point *sample) addSample(next sample) (err error) {
	if !point.canAdd(next) {
		*point = next.buildZero()
	}
	point.float, point.segment = point.float+next.float, next.segment
	if next.histogram != nil {
		_, _, _, err = point.histogram.Add(next.histogram)
		point.histogram.CounterResetHint = histogram.UnknownCounterReset
	}
	return err
}

func (point *sample) buildZero() sample {
	zero := sample{segment: point.segment}
	if point.histogram != nil {
		zero.histogram = &histogram.FloatHistogram{Schema: point.histogram.Schema, CustomValues: point.histogram.CustomValues, Sum: math.NaN()}
	}
	return zero
}

// getMagnitude returns the number whose decrease tells rate() that a counter has restarted.
func (point *sample) getMagnitude() float64 {
	if point.histogram != nil {
		return point.histogram.Count
	}
	return point.float
}

// readCounterInputs returns the series that have a sample in windows. For a counter view, it adds those that
// have one earlier on the first day.
func (loader *seriesLoader) readCounterInputs(
	ctx context.Context, windows windowRange,
) (inputs []*labeled[counterInput], segments []*segment, err error) {
	table, checkpointEnd := newSeriesTable[counterInput](loader.budget), windows.first-1
	if loader.family.view.IsCounter {
		checkpointEnd, err = loader.loadCheckpoint(ctx, table, windows.first)
	}
	if err != nil {
		return nil, nil, err
	}
	unread := windowRange{first: checkpointEnd + 1, last: windows.last}
	segments, err = readSamples(ctx, loader, table, unread, func(input *counterInput, next sample) error {
		if next.windowEnd < windows.first {
			return input.base.addSample(next)
		}
		input.samples = append(input.samples, next)
		return loader.budget.chargeBytes(next.measureBytes())
	})
	inputs = table.listSorted()
	for _, input := range inputs {
		if input.data.base.segment != nil {
			input.data.base.windowEnd = windows.first - 1
		}
	}
	return inputs, segments, err
}

func (loader *seriesLoader) loadCounters(ctx context.Context) error {
	// The next window can put a zero at its start, and the previous second decides on a zero after midnight.
	windows := loader.limitToVisible(loader.family, windowRange{first: loader.windows.first - 1, last: loader.windows.last + loader.family.maxIntervalSeconds})
	if windows.first > windows.last {
		return nil
	}
	loaded, segments, err := loader.readCounterInputs(ctx, windows)
	for index := 0; err == nil && index < len(loaded); index++ {
		input := loaded[index]
		builder := counterBuilder{loader: loader, series: promql.Series{Metric: input.labels}, total: input.data.base, dayStart: findDayStart(windows.first)}
		err = cmp.Or(ctx.Err(), builder.addWindows(segments, windows, input.data.samples))
		input.data = counterInput{}
		loader.output.addSeries(builder.series)
	}
	return err
}

// counterBuilder builds one counter. It has a zero at the start of the day's first window with
// a value, and then a point at every window end of that day.
type counterBuilder struct {
	loader *seriesLoader
	series promql.Series
	// total counts from dayStart. Its segment is nil until the day's first value.
	total    sample
	dayStart int64
	// last is the newest point, and expiry the time from which it is stale. Both are zero if there is none.
	last   sample
	expiry int64
}

func (builder *counterBuilder) addWindows(segments []*segment, windows windowRange, samples []sample) (err error) {
	slices.SortFunc(samples, compareWindowEnds)
	for _, part := range segments {
		if !part.canContinue(builder.series.Metric) {
			continue
		}
		limited := part.limitWindows(windows)
		for windowEnd := limited.first; err == nil; windowEnd += part.Rule.IntervalSeconds {
			if builder.total.segment == nil || findDayStart(windowEnd) != builder.dayStart {
				if len(samples) == 0 {
					break
				}
				windowEnd = samples[0].windowEnd
			}
			if windowEnd > limited.last {
				break
			}
			chargedBytes := 0
			if len(samples) > 0 && samples[0].windowEnd == windowEnd {
				err, chargedBytes, samples = builder.addValue(samples[0]), samples[0].measureBytes(), samples[1:]
			}
			err = cmp.Or(err, builder.loader.budget.chargeBytes(builder.total.measureBytes()-chargedBytes))
			builder.appendTotal(part, windowEnd)
		}
	}
	if builder.expiry != 0 {
		appendStaleMarker(&builder.series, builder.expiry)
	}
	return err
}

// canContinue is false for the counter of a bound that the segment lacks.
// A bucket that no longer grows would distort histogram_quantile().
func (part *segment) canContinue(labelSet labels.Labels) bool {
	name := part.metric.SeriesLabels[0].Name
	return name == "" || slices.Contains(part.metric.SeriesLabels, labels.Label{Name: name, Value: labelSet.Get(name)})
}

func (builder *counterBuilder) addValue(next sample) error {
	if dayStart := findDayStart(next.windowEnd); dayStart != builder.dayStart || !builder.total.canAdd(next) {
		builder.total, builder.dayStart = next.buildZero(), dayStart
		if windowStart := next.windowEnd - next.segment.Rule.IntervalSeconds; builder.last.windowEnd < windowStart {
			builder.appendTotal(next.segment, windowStart)
		} else if next.getMagnitude() >= builder.last.getMagnitude() {
			// An extra point shortens rate()'s extrapolation, so it is added only if the restart is otherwise invisible.
			appendPoint(&builder.series, windowStart*1000+1, next.buildZero())
		}
	}
	return builder.total.addSample(next)
}

func (builder *counterBuilder) appendTotal(part *segment, seconds int64) {
	if builder.expiry != 0 && builder.expiry < seconds {
		appendStaleMarker(&builder.series, builder.expiry)
	}
	builder.last = builder.total.clone()
	builder.last.windowEnd, builder.expiry = seconds, builder.loader.findExpiry(part, seconds)
	appendPoint(&builder.series, seconds*1000, builder.last)
}
