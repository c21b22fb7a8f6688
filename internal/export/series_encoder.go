package export

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/promview"
)

// seriesEncoder makes one item, a WriteRequest, of each group's samples at windowEnd, so the buckets
// of a histogram never come from different attempts. It reuses its slices.
type seriesEncoder struct {
	windowEnd int64
	// timestamp is the time of the samples, in Unix milliseconds.
	timestamp int64
	visit     itemVisitor
	labels    clusterLabels
	ruleName  string // Of the current item.

	builder     *labels.Builder
	series      [1]prompb.TimeSeries
	values      []promview.Value
	encoded     []byte
	sampleCount int
	sampleType  sampleType
}

// encodeResult gives the result's exemplar to its last series: the overflow bucket or the last quantile.
func (encoder *seriesEncoder) encodeResult(metric *promview.Metric, labelSets []labels.Labels, finalValue []byte) error {
	result, err := aggregate.DecodeResult(metric.Rule, finalValue)
	if err != nil {
		return err
	}
	encoder.values = metric.AppendValues(encoder.values[:0], &result)
	for index, labelSet := range labelSets {
		var exemplars []prompb.Exemplar
		if result.Exemplar != nil && index == len(labelSets)-1 {
			exemplar := metric.BuildExemplar(result.Exemplar, encoder.windowEnd)
			exemplars = []prompb.Exemplar{{Labels: prompb.FromLabels(exemplar.Labels, nil), Value: exemplar.Value, Timestamp: exemplar.Ts}}
		}
		if err := encoder.encodeSample(labelSet, encoder.values[index], exemplars); err != nil {
			return err
		}
	}
	return nil
}

func (encoder *seriesEncoder) encodeStaleMarkers(labelSets []labels.Labels, continuedSeries map[uint64]bool) error {
	for _, labelSet := range labelSets {
		if continuedSeries[labelSet.Hash()] {
			continue
		}
		if err := encoder.encodeSample(labelSet, promview.Value{Float: math.Float64frombits(value.StaleNaN)}, nil); err != nil {
			return err
		}
	}
	return nil
}

func (encoder *seriesEncoder) encodeSample(labelSet labels.Labels, sample promview.Value, exemplars []prompb.Exemplar) error {
	series, timestamp := &encoder.series[0], encoder.timestamp
	*series = prompb.TimeSeries{Labels: prompb.FromLabels(encoder.addExternalLabels(labelSet), series.Labels), Samples: series.Samples[:0], Histograms: series.Histograms[:0], Exemplars: exemplars}
	if sample.Histogram != nil {
		encoder.sampleType = histogramSample
		series.Histograms = append(series.Histograms, prompb.FromIntHistogram(timestamp, sample.Histogram))
	} else {
		series.Samples = append(series.Samples, prompb.Sample{Timestamp: timestamp, Value: sample.Float})
	}
	request := prompb.WriteRequest{Timeseries: encoder.series[:]}
	offset, size := len(encoder.encoded), request.Size()
	encoder.encoded = slices.Grow(encoder.encoded, size)[:offset+size]
	encoder.sampleCount++
	_, err := request.MarshalToSizedBuffer(encoder.encoded[offset:])
	return err
}

// encodeClusterGauge makes an item of one sample that describes the whole window.
func (encoder *seriesEncoder) encodeClusterGauge(name string, number int64, extraLabels ...labels.Label) error {
	encoder.ruleName = ""
	labelSet := encoder.labels.buildGaugeLabels(name, extraLabels)
	if err := encoder.encodeSample(labelSet, promview.Value{Float: float64(number)}, nil); err != nil {
		return err
	}
	return encoder.finishItem(xxh3.HashString(name))
}

func (encoder *seriesEncoder) finishItem(id uint64) error {
	err := encoder.visit(itemKey{id, encoder.ruleName, encoder.sampleType}, encoder.encoded, encoder.sampleCount)
	encoder.encoded, encoder.sampleCount, encoder.sampleType = encoder.encoded[:0], 0, floatSample
	return err
}
