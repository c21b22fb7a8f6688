package promapi

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// stepQueue holds the samples of an operand between the two calls of wrapInHook. The engine evaluates nothing else
// meanwhile, so at most one queue of a query has samples.
type stepQueue struct {
	series  []queuedSeries
	indexes map[queuedSeries]int
	// steps has only the steps with samples, so that the queue's memory is proportional to samples that the engine counted.
	steps               []queuedStep
	pushCount, popCount int
}

type queuedStep struct {
	number  int // The first step is 1.
	samples []queuedSample
}

type queuedSeries struct {
	labelSet  labels.Labels
	dropsName bool
}

type queuedSample struct {
	seriesIndex int
	value       float64
	histogram   *histogram.FloatHistogram
}

func (queue *stepQueue) pushStep(samples promql.Vector) {
	if queue.pushCount++; len(samples) == 0 {
		return
	}
	if queue.indexes == nil {
		queue.indexes = map[queuedSeries]int{}
	}
	step := make([]queuedSample, 0, len(samples))
	for _, sample := range samples {
		series := queuedSeries{labelSet: sample.Metric, dropsName: sample.DropName}
		index, isKnown := queue.indexes[series]
		if !isKnown {
			index = len(queue.series)
			queue.indexes[series], queue.series = index, append(queue.series, series)
		}
		step = append(step, queuedSample{seriesIndex: index, value: sample.F, histogram: sample.H})
	}
	queue.steps = append(queue.steps, queuedStep{number: queue.pushCount, samples: step})
}

// popStep appends the samples of the oldest step to output. The engine sets their timestamps.
func (queue *stepQueue) popStep(output promql.Vector) promql.Vector {
	if queue.popCount++; len(queue.steps) == 0 || queue.steps[0].number != queue.popCount {
		return output
	}
	for _, sample := range queue.steps[0].samples {
		series := queue.series[sample.seriesIndex]
		output = append(output, promql.Sample{Metric: series.labelSet, DropName: series.dropsName, F: sample.value, H: sample.histogram})
	}
	queue.steps[0] = queuedStep{}
	if queue.steps = queue.steps[1:]; len(queue.steps) == 0 {
		*queue = stepQueue{}
	}
	return output
}
