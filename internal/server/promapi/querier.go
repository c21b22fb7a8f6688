package promapi

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/promview"
)

// querier serves the selectors of one request.
type querier struct {
	storage.LabelQuerier // Nil: the engine calls only Select and Close.
	*results
	budget      *budget
	slot        *slot
	checkpoints *checkpointCache
	// lookback is the engine's lookback delta in this request.
	lookback time.Duration
	sources  []seriesSource
	notes    responseNotes
	// isPartial gives every series of the request the label partial="true", unless its selector excludes that.
	// A query sets it before it loads the first series, so a group is one series on both sides of the seal.
	isPartial bool
	// readsHistogramSums says that a function of the request reads the Sum of a native histogram.
	readsHistogramSums bool
	// withheldMillis holds the times at which the result depends on a withheld window (withheld.go).
	withheldMillis map[int64]bool
}

func (reader *querier) Querier(_, _ int64) (storage.Querier, error) { return reader, nil }

func (reader *querier) Close() error { return nil }

// Select loads the series of a selector that bindSource has marked.
func (reader *querier) Select(
	ctx context.Context, _ bool, _ *storage.SelectHints, matchers ...*labels.Matcher,
) storage.SeriesSet {
	set := &seriesSet{}
	index, err := strconv.Atoi(matchers[len(matchers)-1].Value)
	if err == nil {
		err = reader.sources[index](ctx, set)
	}
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	return set
}

// loadSeries is the plan's seriesSource.
func (plan *selectorPlan) loadSeries(ctx context.Context, output *seriesSet) error {
	for _, planned := range plan.loaders {
		loader := *planned // The plan must not retain output.
		loader.output = output
		loadFamily := loader.loadWindowSeries
		if plan.isComputed {
			loadFamily = loader.loadFunctionValues
		} else if loader.family.view.IsCounter {
			loadFamily = loader.loadCounters
		}
		if err := loadFamily(ctx); err != nil {
			return err
		}
	}
	return nil
}

// seriesLoader loads the series of one family, whose segments are disjoint.
type seriesLoader struct {
	*querier
	plan   *selectorPlan
	family *family
	// windows holds the windows that the query may read.
	windows windowRange
	// repeated holds the unsettled steps that get the value of the newest settled window. It is zero if none do.
	repeated timeGrid
	output   *seriesSet
	restarts restartTimes // Of a counter view.
	// isLoadingCheckpoint is true during the reads whose sums a checkpoint will hold.
	isLoadingCheckpoint bool

	// These are set only if the plan has a function. segments includes the versions that label matchers reject.
	group    *rangeGroup
	segments []*segment
	steps    []stepWindows
}

func (loader *seriesLoader) isRepeated(stepMillis int64) bool {
	return loader.repeated.step > 0 && loader.repeated.first <= stepMillis && stepMillis <= loader.repeated.last
}

// planWindows decides which windows each step reads, and reports what they lack.
func (loader *seriesLoader) planWindows(ctx context.Context) error {
	planRanges := loader.reportMixedLayouts
	if loader.plan.function != nil {
		planRanges = loader.planSteps
	}
	for _, plan := range []func(context.Context) error{loader.planUnsettledSteps, loader.reportShortRange, planRanges} {
		if err := plan(ctx); err != nil {
			return err
		}
	}
	inputWindows := loader.windows
	if loader.family.view.IsCounter && loader.plan.function == nil {
		inputWindows.first = findDayStart(inputWindows.first) + 1
	}
	return loader.reportWindows(ctx, loader.family, inputWindows, loader.plan.combinesWindows)
}

// findExpiry returns the time from which the sample of a window is stale: the end of the next window,
// or for the newest settled window the end of the repeated steps.
func (loader *seriesLoader) findExpiry(part *segment, windowEnd int64) int64 {
	expiry := min(windowEnd+part.Rule.IntervalSeconds, part.successorWindowEnd)
	if expiry > loader.SettledBoundary && loader.isRepeated(loader.repeated.first) {
		return max(expiry, loader.repeated.last/1000+1)
	}
	return expiry
}

// readSamples calls addSample for each sample of the family in windows, with the data of its series in table.
func readSamples[Data any](ctx context.Context, loader *seriesLoader, table *seriesTable[Data], windows windowRange, addSample func(*Data, sample) error) ([]*segment, error) {
	scan := seriesScan[*labeled[Data]]{
		source: loader.querier, family: loader.family, getSeries: table.getOrAddSeries,
		summedBy: loader.plan.summedBy, ignoresExemplars: true, isInfrequent: loader.isLoadingCheckpoint,
	}
	var values []promview.Value
	var reportedSegment *segment
	var sums windowSums[Data]
	scan.visitRow = func(part *segment, windowEnd int64, result *aggregate.Result, group []seriesOfGroup[*labeled[Data]]) error {
		if result.LacksSum && part != reportedSegment && (loader.plan.function == nil || windowEnd >= loader.windows.first) {
			reportedSegment = part
			loader.reportMissingSum(part.metric)
		}
		if part.metric.CountsSpans() {
			values = append(values[:0], promview.Value{Float: float64(result.Count)})
		} else {
			values = part.metric.AppendValues(values[:0], result)
		}
		previousSumCount := len(sums.sums)
		for _, member := range group {
			next := newSample(part, windowEnd, values[member.index])
			if scan.summedBy != nil {
				sums.addSample(member.series, next)
				continue
			}
			loader.budget.estimate.addSample(next)
			if err := addSample(&member.series.data, next); err != nil {
				return err
			}
		}
		if addedCount := len(sums.sums) - previousSumCount; addedCount > 0 {
			loader.budget.addScanBytes(addedCount * windowSumBytes)
		}
		return loader.budget.checkSampleCount(len(sums.sums))
	}
	segments, err := scan.readRows(ctx, windows)
	for index := 0; err == nil && index < len(sums.sums); index++ {
		err = addSample(&sums.sums[index].series.data, sums.sums[index].sample)
	}
	return segments, err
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
		source.data = nil
		loader.output.addSeries(series)
	}
	return nil
}
