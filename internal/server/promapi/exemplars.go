package promapi

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/promview"
)

// exemplarBytes is the approximate memory of one exemplar.
const exemplarBytes = 128

type encodedExemplar struct {
	Labels    labels.Labels     `json:"labels"`
	Value     model.SampleValue `json:"value"`
	Timestamp int64             `json:"timestamp"`
}

type seriesExemplars struct {
	SeriesLabels labels.Labels     `json:"seriesLabels"`
	Exemplars    []encodedExemplar `json:"exemplars"`
}

// exemplarSeries holds exemplars by window end, so one that two selectors match is listed once.
type exemplarSeries = *labeled[map[int64]encodedExemplar]

func (call *request) listExemplars(ctx context.Context) (response, error) {
	table, windows := newSeriesTable[map[int64]encodedExemplar](call.budget), call.form.parseWindows()
	windows.first = max(windows.first, call.tracesRetainedFrom)
	addExemplar := func(part *segment, windowEnd int64, result *aggregate.Result, group []seriesOfGroup[exemplarSeries]) error {
		if result.Exemplar == nil || windowEnd-part.Rule.IntervalSeconds < call.tracesRetainedFrom {
			return nil
		}
		exemplar := part.metric.BuildExemplar(result.Exemplar, windowEnd)
		series := findExemplarSeries(part.metric, group, exemplar.Value)
		if series == nil {
			return nil
		}
		if series.data == nil {
			series.data = map[int64]encodedExemplar{}
		}
		series.data[windowEnd] = encodedExemplar{Labels: exemplar.Labels, Value: model.SampleValue(exemplar.Value), Timestamp: windowEnd}
		return call.budget.chargeBytes(exemplarBytes)
	}
	err := call.visitFamilies(ctx, call.form.parseQuerySelectors(), func(selected *family) error {
		if err := call.reportListedWindows(ctx, selected, windows); err != nil {
			return err
		}
		_, err := seriesScan[exemplarSeries]{
			source: &call.querier, family: selected, getSeries: table.getOrAddSeries, visitRow: addExemplar,
		}.readRows(ctx, windows)
		return err
	})
	found := []seriesExemplars{}
	for _, series := range table.listSorted() {
		var exemplars []encodedExemplar
		for _, windowEnd := range slices.Sorted(maps.Keys(series.data)) {
			exemplars = append(exemplars, series.data[windowEnd])
		}
		if exemplars != nil {
			found = append(found, seriesExemplars{SeriesLabels: series.labels, Exemplars: exemplars})
		}
	}
	return response{Data: found, isEmpty: len(found) == 0}, err
}

// findExemplarSeries returns the lowest selected bucket that holds value, which may not exist.
// Without buckets, it returns the group's last selected series.
func findExemplarSeries(metric *promview.Metric, group []seriesOfGroup[exemplarSeries], value float64) exemplarSeries {
	if metric.SeriesLabels[0].Name != promview.BucketLabel {
		return group[len(group)-1].series
	}
	for _, bucket := range group {
		if bound, _ := strconv.ParseFloat(metric.SeriesLabels[bucket.index].Value, 64); value <= bound {
			return bucket.series
		}
	}
	return nil
}
