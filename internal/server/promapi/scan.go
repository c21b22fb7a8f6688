package promapi

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/ruleset"
)

// windowRange is the windows that end in [first, last], in Unix seconds.
type windowRange struct{ first, last int64 }

// selectWindows converts inclusive bounds in milliseconds.
func selectWindows(startMillis, endMillis int64) windowRange {
	return windowRange{first: (max(startMillis, 0) + 999) / 1000, last: endMillis / 1000}
}

// segment is the part of a family that one rule version provides.
type segment struct {
	ruleset.Period
	metric *promview.Metric
	// successorWindowEnd is the end of the first window of the version that follows, or ruleset.NoEnd.
	successorWindowEnd int64
	// zero is the value of a counter's window without spans. It must not be modified.
	zero sample
}

func newSegment(period ruleset.Period, metric *promview.Metric) *segment {
	part := &segment{Period: period, metric: metric, successorWindowEnd: ruleset.NoEnd}
	var zero promview.Value
	if metric.IsNativeHistogram() {
		zero = metric.AppendValues(nil, &aggregate.Result{Buckets: make([]uint64, len(metric.Rule.Query.Bounds)+1)})[0]
	}
	part.zero = newSample(part, 0, zero)
	return part
}

// hasSameLayout reports whether the values of both segments have the same type, unit and bounds.
// Of classic buckets, it compares those that matchers select: a bound that both have counts the same spans in both.
func (part *segment) hasSameLayout(other *segment, matchers selector) bool {
	listBuckets := func(metric *promview.Metric) []labels.Label {
		return slices.DeleteFunc(slices.Clone(metric.SeriesLabels), func(label labels.Label) bool {
			return label.Name != promview.BucketLabel || !matchers.matchesBound(label)
		})
	}
	left, right := part.zero.histogram, other.zero.histogram
	hasSameType := left == right || left != nil && right != nil && slices.Equal(left.CustomValues, right.CustomValues)
	return hasSameType && part.metric.HasSameUnit(other.metric) &&
		slices.Equal(listBuckets(part.metric), listBuckets(other.metric))
}

// listLayoutChanges ignores the segments of versions that are not in the family. segments is in time order.
func (selected *family) listLayoutChanges(segments []*segment) (changes []layoutChange) {
	var previous *segment
	for _, part := range segments {
		if selected.metrics[part.Rule.Version] == nil {
			continue
		}
		if previous != nil && !previous.hasSameLayout(part, selected.matchers) {
			changes = append(changes, layoutChange{before: previous, after: part})
		}
		previous = part
	}
	return changes
}

// limitWindows returns the segment's windows within windows. first is the end of one.
func (part *segment) limitWindows(windows windowRange) windowRange {
	interval := part.Rule.IntervalSeconds
	return windowRange{first: (max(windows.first, part.Start+1) + interval - 1) / interval * interval, last: min(windows.last, part.End)}
}

// listSegments returns the newest version at each time, in time order, or all versions if the selector names them.
func (source *results) listSegments(ctx context.Context, selected *family, windows windowRange) ([]*segment, error) {
	var segments []*segment
	if selected.matchers.namesVersion() {
		for _, version := range slices.Sorted(maps.Keys(selected.metrics)) {
			metric := selected.metrics[version]
			periods, err := source.listVersionPeriods(ctx, metric.Rule, windows.first, windows.last)
			if err != nil {
				return nil, wrapStorageError(err)
			}
			for _, period := range periods {
				segments = append(segments, newSegment(period, metric))
			}
		}
		return segments, nil
	}
	periods, err := source.listPeriods(ctx, selected.ruleName, windows.first, windows.last)
	for index, period := range periods {
		metric := selected.metrics[period.Rule.Version]
		if metric == nil {
			continue
		}
		part := newSegment(period, metric)
		if index+1 < len(periods) {
			part.successorWindowEnd = periods[index+1].Start + periods[index+1].Rule.IntervalSeconds
		}
		segments = append(segments, part)
	}
	return segments, wrapStorageError(err)
}

// seriesOfGroup is a selected series of a group. index is its position in the metric's SeriesLabels.
type seriesOfGroup[Series any] struct {
	index  int
	series Series
}

// seriesScan reads the rows of a family, and assigns them to the caller's series.
type seriesScan[Series any] struct {
	source *querier
	family *family
	// getSeries may be called more than once with the same labels.
	getSeries func(labelSet labels.Labels) (Series, error)
	// visitRow may be nil. group is not empty.
	visitRow func(part *segment, windowEnd int64, result *aggregate.Result, group []seriesOfGroup[Series]) error
	// isInfrequent says that the sealed windows are not worth caching.
	isInfrequent bool
	// ignoresExemplars lets visitRow get only the count of a result whose metric counts spans.
	ignoresExemplars bool
	// summedBy, unless nil, removes labels from the series, so that several groups share them.
	summedBy *grouping
}

// limitToVisible removes the windows that are not settled, and most of those that the partial matchers reject.
func (source *results) limitToVisible(selected *family, windows windowRange) windowRange {
	windows.last = min(windows.last, source.SettledBoundary)
	if selected.isSealedOnly() {
		windows.last = min(windows.last, source.SealedBoundary)
	} else if !selected.view.IsCounter && !selected.matchers.matchesLabel(promview.PartialLabel, "") && !source.HasLoss(windows.first-selected.maxIntervalSeconds, windows.last) {
		windows.first = max(windows.first, source.SealedBoundary+1)
	}
	return windows
}

// readRows reads one segment after another, and returns them.
func (scan seriesScan[Series]) readRows(ctx context.Context, windows windowRange) ([]*segment, error) {
	windows = scan.source.limitToVisible(scan.family, windows)
	segments, err := scan.source.listSegments(ctx, scan.family, windows)
	for index := 0; err == nil && index < len(segments); index++ {
		if limited := segments[index].limitWindows(windows); limited.first <= limited.last {
			err = wrapStorageError(scan.readSegment(ctx, segments[index], limited))
		}
	}
	return segments, err
}

func (scan seriesScan[Series]) readSegment(ctx context.Context, part *segment, windows windowRange) error {
	// scanRows merges all values of such a rule's unsealed windows, and the estimate has only their results.
	if function := part.Rule.Query.Function; function == traceql.FunctionCountDistinct || function == traceql.FunctionQuantile {
		scan.source.budget.estimate.endExemption()
	}
	matchers := scan.family.matchers.bindContext(ctx)
	acceptsPartial := !scan.family.isSealedOnly()
	// A counter that includes partial windows includes the sealed ones before them too.
	acceptsSealed := matchers.matchesLabel(promview.PartialLabel, "") || scan.family.view.IsCounter && acceptsPartial
	groups := groupIndex[Series]{
		seriesScan: scan, metric: part.metric, isPartial: acceptsPartial && scan.source.isPartial,
		byKey: map[string][]seriesOfGroup[Series]{}, byProjectedKey: map[string][]seriesOfGroup[Series]{},
	}
	for _, label := range part.metric.SeriesLabels {
		groups.isSelected = append(groups.isSelected, matchers.matchesBound(label))
	}
	var result aggregate.Result
	lastWindowEnd, acceptsWindow, needsOnlyCount := int64(-1), false, scan.ignoresExemplars && part.metric.CountsSpans()
	selection := query.RowSelection{Rule: part.Rule, FirstWindowEnd: windows.first, LastWindowEnd: windows.last, Groups: matchers.selectGroups(part.metric), GroupsKey: fmt.Sprint(matchers)}
	if selection.Cache.SkipsSealed = scan.isInfrequent || scan.visitRow == nil; scan.source.budget.seriesCount == 0 {
		selection.Cache.WrapFirstLoad = func(load func() error) error { return scan.source.slot.acquireAfter(ctx, load) }
	}
	if scan.source.budget.sampleBytes <= maxWaitingSampleBytes {
		selection.WrapLargeLoad = func(load func() error) error { return scan.source.slot.acquireAfterLongWait(ctx, load) }
	}
	selection.VisitNumbered = func(groupNumber int, key merge.ResultKey, value []byte) error {
		if key.WindowEnd != lastWindowEnd {
			isPartial := scan.source.IsPartial(key.WindowEnd-part.Rule.IntervalSeconds, key.WindowEnd)
			lastWindowEnd, acceptsWindow = key.WindowEnd, isPartial && acceptsPartial || !isPartial && acceptsSealed
		}
		if !acceptsWindow {
			return nil
		}
		group, err := groups.findNumberedSeries(groupNumber, key.GroupKey)
		if len(group) == 0 || scan.visitRow == nil {
			return err
		}
		if needsOnlyCount {
			result.Count, err = aggregate.DecodeSpanCount(value)
		} else {
			result, err = aggregate.DecodeResult(part.Rule, value)
		}
		if err != nil {
			return err
		}
		return scan.visitRow(part, key.WindowEnd, &result, group)
	}
	return scan.source.scanRows(ctx, selection, func(key merge.ResultKey, value []byte) error { return selection.VisitNumbered(-1, key, value) })
}

// labeled is the data that a request collects for one series.
type labeled[Data any] struct {
	labels labels.Labels
	data   Data
	// lastSumIndex is a hint for windowSums.
	lastSumIndex int
}

// seriesTable identifies series by their labels, so a series continues across rule versions.
type seriesTable[Data any] struct {
	budget   *budget
	byLabels map[string]*labeled[Data]
}

func newSeriesTable[Data any](budget *budget) *seriesTable[Data] {
	return &seriesTable[Data]{budget: budget, byLabels: map[string]*labeled[Data]{}}
}

func (table *seriesTable[Data]) getOrAddSeries(labelSet labels.Labels) (*labeled[Data], error) {
	key := string(labelSet.Bytes(nil))
	if series := table.byLabels[key]; series != nil {
		return series, nil
	}
	series := &labeled[Data]{labels: labelSet}
	table.byLabels[key] = series
	return series, table.budget.chargeSeries(labelSet)
}

func (table *seriesTable[Data]) listSorted() []*labeled[Data] {
	return slices.SortedFunc(maps.Values(table.byLabels), func(left, right *labeled[Data]) int { return labels.Compare(left.labels, right.labels) })
}
