package export

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/spanfold/spanfold/internal/export/counter"
	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/state"
)

// maxZeroAgeSeconds keeps the zero of a long window within the hour for which Prometheus accepts old samples.
const maxZeroAgeSeconds = 30 * 60

// planSamples makes next send the zeros or the totals. Those of an expired window are skipped, but later totals include them.
func (source *counterSource) planSamples(snapshot *state.Snapshot, next *unit) {
	windowEnd, windowSeconds := next.sequence, snapshot.Settings.WindowSeconds()
	position := source.getCursor(snapshot).Export.Counters
	isExpired := windowEnd <= source.findLastExpiredEnd(snapshot)
	sendsZeros := position.Stage == state.CounterStageApplied && !isExpired
	if position.Stage = state.CounterStageAnnounced; !sendsZeros {
		position.Stage, next.nextSequence = state.CounterStageIdle, windowEnd+windowSeconds
	}
	next.counters, next.visitItems = &position, visitNoItems
	if isExpired {
		next.skippedWindowCount = 1
		return
	}
	next.visitItems = func(visit itemVisitor) error {
		withObjects, err := snapshot.ReadObjects(source.environment.Meta, selectCounterObjects(source.index, counter.TableTotals).Range())
		if err != nil {
			return err
		}
		totals, err := source.openTable(source.findTotals(withObjects))
		if err != nil {
			return err
		}
		encoder, err := source.newEncoder(windowEnd, visit)
		if err != nil {
			return err
		}
		if sendsZeros { // The millisecond puts a zero after the stale marker or last sample of a series that returns.
			encoder.timestamp = (windowEnd-min(windowSeconds, maxZeroAgeSeconds))*1000 + 1
		}
		groups := counterEncoder{
			seriesEncoder: encoder, sendsZeros: sendsZeros, isWithheld: position.IsWithheld, builder: labels.NewBuilder(labels.EmptyLabels()),
		}
		err = counter.VisitGroups(totals, sendsZeros, groups.encodeGroup)
		if err != nil || sendsZeros || position.IsWithheld || source.index != 0 {
			return err
		}
		return encoder.encodeClusterGauge(windowEndNames[state.KindWriteCounters], windowEnd)
	}
}

type counterEncoder struct {
	*seriesEncoder
	sendsZeros bool
	// isWithheld leaves only zeros and stale markers.
	isWithheld bool
	builder    *labels.Builder
}

// encodeGroup makes separate items of floats and native histograms, because a destination may refuse only the latter.
func (encoder counterEncoder) encodeGroup(group *counter.Group) error {
	encoder.ruleName = group.RuleName
	for _, itemType := range []sampleType{floatSample, histogramSample} {
		for index := range group.Series {
			series := &group.Series[index]
			if (series.Value.Histogram != nil) != (itemType == histogramSample) || (encoder.sendsZeros && !series.IsNew) {
				continue
			}
			if err := encoder.encodeSeries(group.Labels, series); err != nil {
				return err
			}
		}
		if encoder.sampleCount > 0 {
			if err := encoder.finishItem(group.ID + uint64(itemType)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (encoder counterEncoder) encodeSeries(groupLabels labels.Labels, series *counter.Series) error {
	sample, exemplars := series.Value, []prompb.Exemplar(nil)
	switch {
	case series.IsEnded:
		sample = promview.Value{Float: math.Float64frombits(value.StaleNaN)}
	case encoder.sendsZeros && sample.Histogram != nil:
		sample.Histogram = &histogram.Histogram{Schema: sample.Histogram.Schema}
	case encoder.sendsZeros:
		sample.Float = 0
	case encoder.isWithheld:
		return nil
	case series.TraceID != "":
		exemplarLabels := []prompb.Label{{Name: promview.TraceIDLabel, Value: series.TraceID}}
		exemplars = []prompb.Exemplar{{Labels: exemplarLabels, Value: series.ExemplarValue, Timestamp: encoder.timestamp}}
	}
	encoder.builder.Reset(groupLabels)
	encoder.builder.Set(model.MetricNameLabel, series.Name)
	if series.Bound != "" {
		encoder.builder.Set(promview.BucketLabel, series.Bound)
	}
	return encoder.encodeSample(encoder.builder.Labels(), sample, exemplars)
}
