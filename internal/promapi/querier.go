package promapi

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/promview"
)

// maxSettleDelaySeconds is how long an instant query waits for the next window to settle before a series goes stale.
const maxSettleDelaySeconds = 300

// querier serves the selectors of one request.
type querier struct {
	storage.LabelQuerier // Nil: the engine calls only Select and Close.
	*results
	budget      *budget
	checkpoints *checkpointCache
	// lookback is the engine's lookback delta in this request.
	lookback time.Duration
}

func (reader *querier) Querier(_, _ int64) (storage.Querier, error) { return reader, nil }

func (reader *querier) Close() error { return nil }

func (reader *querier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &seriesSet{}
	for _, selected := range reader.listFamilies(matchers) {
		loader := seriesLoader{querier: reader, family: selected, windows: selectWindows(hints.Start, hints.End), isInstant: hints.Step == 0, output: set}
		if hints.Range == 0 {
			// Of the windows in the lookback before the first step, only the newest can be visible.
			firstStep := (hints.Start + reader.lookback.Milliseconds() - 1) / 1000
			loader.windows.first = max(loader.windows.first, min(firstStep, reader.settledBoundary)-selected.maxIntervalSeconds+1)
		}
		loadSeries := loader.loadWindowSeries
		if selected.isCounter {
			loadSeries = loader.loadCounters
		} else if hints.Func == "rate" || hints.Func == "irate" || hints.Func == "increase" {
			set.warnings.Add(fmt.Errorf("%s() needs a counter, but each sample of %q is the result of one window; use sum_over_time(), or a counter view such as %s_count", hints.Func, selected.metricName, selected.ruleName))
		}
		if err := loadSeries(ctx); err != nil {
			return storage.ErrSeriesSet(err)
		}
	}
	return set
}

// seriesLoader loads the series of one family.
type seriesLoader struct {
	*querier
	family    *family
	windows   windowRange
	isInstant bool // The selector is evaluated at one time only.
	output    *seriesSet
}

// findExpiry returns the time from which the sample of a window is stale: the end of the next window.
// An instant query sees the newest window until the next settles, because it would otherwise rarely see any.
func (loader *seriesLoader) findExpiry(part *segment, windowEnd int64) int64 {
	expiry := min(windowEnd+part.Rule.IntervalSeconds, part.successorWindowEnd)
	if loader.isInstant && expiry > loader.settledBoundary {
		return expiry + maxSettleDelaySeconds
	}
	return expiry
}

// readSamples calls addSample for each sample of the family in windows, with the data of its series in table.
func readSamples[Data any](ctx context.Context, loader *seriesLoader, table *seriesTable[Data], windows windowRange, addSample func(*Data, sample) error) ([]*segment, error) {
	scan := seriesScan[*labeled[Data]]{source: loader.results, family: loader.family, getSeries: table.getOrAddSeries}
	var values []promview.Value
	scan.visitRow = func(part *segment, windowEnd int64, result *aggregate.Result, group []seriesOfGroup[*labeled[Data]]) error {
		values = part.metric.AppendValues(values[:0], result)
		for _, member := range group {
			if err := addSample(&member.series.data, newSample(part, windowEnd, values[member.index])); err != nil {
				return err
			}
		}
		return nil
	}
	return scan.readRows(ctx, windows)
}

// loadWindowSeries loads series with one sample per window, and a stale marker after each run of windows.
func (loader *seriesLoader) loadWindowSeries(ctx context.Context) error {
	table := newSeriesTable[[]sample](loader.budget)
	_, err := readSamples(ctx, loader, table, loader.windows, func(samples *[]sample, next sample) error {
		*samples = append(*samples, next)
		return loader.budget.chargeBytes(next.measureBytes())
	})
	if err != nil {
		return err
	}
	for _, source := range table.listSorted() {
		series, samples := promql.Series{Metric: source.labels}, source.data
		if samples[0].histogram == nil {
			series.Floats = make([]promql.FPoint, 0, len(samples)+1)
		}
		slices.SortFunc(samples, compareWindowEnds)
		for index, current := range samples {
			appendPoint(&series, current.windowEnd*1000, current)
			if expiry := loader.findExpiry(current.segment, current.windowEnd); index+1 == len(samples) || expiry < samples[index+1].windowEnd {
				appendStaleMarker(&series, expiry)
			}
		}
		source.data, loader.output.unread = nil, append(loader.output.unread, series)
	}
	return nil
}
