package promapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// A counter is the sum of a series' windows since its last restart, and exists for counterLifetimeSeconds after each
// window with a value. So it depends on no process's memory, and its cost does not grow with the history.
// journal/prometheus-view.md has the alternatives.
const (
	secondsPerDay          = 24 * 3600
	counterLifetimeSeconds = secondsPerDay
)

// findDayStart returns the midnight from which the counter that includes a window counts.
func findDayStart(windowEnd int64) int64 { return max(windowEnd-1, 0) / secondsPerDay * secondsPerDay }

// restartTimes holds the ascending times at which a rule changes its layout. All its counters restart then, and at
// each UTC midnight.
type restartTimes []int64

// findStart returns the time from which the counter that includes a window counts.
func (restarts restartTimes) findStart(windowEnd int64) int64 {
	if index, _ := slices.BinarySearch(restarts, windowEnd); index > 0 {
		return max(restarts[index-1], findDayStart(windowEnd))
	}
	return findDayStart(windowEnd)
}

// addToTotal makes total the counter at the newest of the windows that were added to it, in any order.
func (restarts restartTimes) addToTotal(total *sample, next sample) (err error) {
	switch totalStart, nextStart := restarts.findStart(total.windowEnd), restarts.findStart(next.windowEnd); {
	case total.segment == nil || totalStart < nextStart:
		*total = next.buildZero()
	case nextStart < totalStart:
		return nil
	}
	total.float, total.windowEnd = total.float+next.float, max(total.windowEnd, next.windowEnd)
	if next.histogram != nil {
		_, _, _, err = total.histogram.Add(next.histogram)
		total.histogram.CounterResetHint = histogram.UnknownCounterReset
	}
	return err
}

// isCounterLive reports whether a counter exists at windowEnd. lastValueEnd is 0 if it has had no value.
func isCounterLive(lastValueEnd, windowEnd int64) bool {
	return lastValueEnd > 0 && windowEnd-lastValueEnd <= counterLifetimeSeconds
}

// counterInput holds the windows of one series.
type counterInput struct {
	// base is the counter at the last window with a value before the requested ones, or zero if there is none.
	// Its value is complete only if no restart lies between them.
	base    sample
	samples []sample
}

// findPreviousWindowEnd returns the end of the last window before samples[index], or 0 if none is known.
func (input *counterInput) findPreviousWindowEnd(index int) int64 {
	if index > 0 {
		return input.samples[index-1].windowEnd
	}
	return input.base.windowEnd
}

func (point *sample) buildZero() sample {
	zero := sample{segment: point.segment}
	if point.histogram != nil {
		zero.histogram = &histogram.FloatHistogram{Schema: point.histogram.Schema, CustomValues: point.histogram.CustomValues}
	}
	return zero
}

// readCounterInputs returns the series that have a sample in windows. For a counter view, it adds those that
// exist at their start, and sets loader.restarts.
func (loader *seriesLoader) readCounterInputs(
	ctx context.Context, windows windowRange,
) (inputs []*labeled[counterInput], segments []*segment, err error) {
	table, checkpointEnd := newSeriesTable[counterInput](loader.budget), windows.first-1
	if loader.family.view.IsCounter {
		historyStart, err := loader.loadRestarts(ctx, windows)
		if err != nil {
			return nil, nil, err
		}
		if checkpointEnd, err = loader.loadCheckpoint(ctx, table, historyStart, windows.first); err != nil {
			return nil, nil, err
		}
	}
	unread := windowRange{first: checkpointEnd + 1, last: windows.last}
	segments, err = readSamples(ctx, loader, table, unread, func(input *counterInput, next sample) error {
		if next.windowEnd < windows.first {
			return loader.restarts.addToTotal(&input.base, next)
		}
		input.samples = append(input.samples, next)
		return loader.budget.chargeBytes(next.measureBytes())
	})
	return table.listSorted(), segments, err
}

// loadRestarts sets loader.restarts. The counters in windows depend on no window that ends by historyStart.
func (loader *seriesLoader) loadRestarts(ctx context.Context, windows windowRange) (historyStart int64, err error) {
	historyStart = max(windows.first-counterLifetimeSeconds-1, 0)
	unfiltered := loader.removeLabelMatchers(loader.family)
	segments, err := loader.listSegments(ctx, unfiltered, windowRange{first: historyStart + 1, last: windows.last})
	loader.restarts = nil
	for _, change := range unfiltered.listLayoutChanges(segments) {
		loader.restarts = append(loader.restarts, change.after.Start)
	}
	if len(segments) > 0 {
		historyStart = max(historyStart, min(segments[0].Start, windows.first-1))
	}
	return historyStart, err
}

func (loader *seriesLoader) loadCounters(ctx context.Context) error {
	// The next window can put a zero at its start, or just before its end.
	windows := loader.limitToVisible(loader.family, windowRange{first: loader.windows.first - 1, last: loader.windows.last + loader.family.maxIntervalSeconds})
	if windows.first > windows.last {
		return nil
	}
	loaded, segments, err := loader.readCounterInputs(ctx, windows)
	for index := 0; err == nil && index < len(loaded); index++ {
		input := loaded[index]
		builder := counterBuilder{loader: loader, series: promql.Series{Metric: input.labels}, total: input.data.base}
		err = cmp.Or(ctx.Err(), builder.addWindows(segments, windows, input.data.samples))
		input.data = counterInput{}
		loader.output.addSeries(builder.series)
	}
	return err
}

// counterBuilder builds one counter. It has a zero at the start of its first window with a value, and then a point
// at every window end while it exists.
type counterBuilder struct {
	loader *seriesLoader
	series promql.Series
	// total is the counter at the last window with a value.
	total sample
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
			if !isCounterLive(builder.total.windowEnd, windowEnd) {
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
	restarts, windowStart := builder.loader.restarts, next.windowEnd-next.segment.Rule.IntervalSeconds
	start := restarts.findStart(next.windowEnd)
	switch {
	case builder.total.windowEnd > start:
	case builder.last.windowEnd < windowStart:
		builder.appendValue(next.segment, windowStart, next.buildZero())
	case windowStart == start:
		// The restart must be visible also if the counter does not decrease. An earlier zero would replace the
		// values that queries have returned before this window settled.
		appendPoint(&builder.series, next.windowEnd*1000-1, next.buildZero())
	}
	return restarts.addToTotal(&builder.total, next)
}

func (builder *counterBuilder) appendTotal(part *segment, seconds int64) {
	if builder.total.windowEnd > builder.loader.restarts.findStart(seconds) {
		builder.appendValue(part, seconds, builder.total.clone())
	} else {
		builder.appendValue(part, seconds, part.zero.buildZero())
	}
}

func (builder *counterBuilder) appendValue(part *segment, seconds int64, value sample) {
	if builder.expiry != 0 && builder.expiry < seconds {
		appendStaleMarker(&builder.series, builder.expiry)
	}
	builder.last = value
	builder.last.windowEnd, builder.expiry = seconds, builder.loader.findExpiry(part, seconds)
	appendPoint(&builder.series, seconds*1000, builder.last)
}
