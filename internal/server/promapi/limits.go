package promapi

import (
	"cmp"
	"fmt"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/spanfold/spanfold/internal/meta"
)

const (
	maxRequestBytes = 256 << 10
	maxStepCount    = 11_000
	// maxQueuedRequestCount requests wait for one of Limits.MaxConcurrency slots. Further ones are refused.
	maxQueuedRequestCount = 256
	floatSampleBytes      = 16
	// samplesPerSubqueryStep is the memory that the engine does not count for a step of a subquery: its statistics, and the
	// growing buffers through which a function reads one series.
	samplesPerSubqueryStep = 5
)

// Limits bound the cost of the API on one node.
type Limits struct {
	MaxSamples     int           `default:"5000000" help:"Samples that one Prometheus API request may load. Histograms and labels count as one sample per 16 bytes."`
	MaxSeries      int           `default:"100000" help:"Series that one Prometheus API request may select."`
	Timeout        time.Duration `default:"30s" help:"Time limit of a Prometheus API request, including its time in the queue. At most 2m."`
	MaxConcurrency int           `default:"8" help:"Prometheus API requests that a query node evaluates at once."`
	// MemoryBytes is the memory at which the process would be killed, or 0 if that is unknown.
	MemoryBytes int64 `kong:"-"`
}

// Validate reports a limit that is not positive, or a timeout that outlasts the request's metadata revision.
func (limits Limits) Validate() error {
	if min(limits.MaxSamples, limits.MaxSeries, limits.MaxConcurrency) <= 0 || limits.Timeout <= 0 {
		return fmt.Errorf("--promql-max-samples=%d --promql-max-series=%d --promql-timeout=%s --promql-max-concurrency=%d: expected positive values",
			limits.MaxSamples, limits.MaxSeries, limits.Timeout, limits.MaxConcurrency)
	}
	if limits.Timeout > meta.HistoryDuration {
		return fmt.Errorf("--promql-timeout=%s: expected at most %s", limits.Timeout, meta.HistoryDuration)
	}
	return nil
}

// budget counts what all selectors of one request have loaded.
type budget struct {
	limits                   Limits
	seriesCount, sampleBytes int
	joinBytes                int // See joinPairs.
	valueSeriesBytes         int // See limitCountValues.
	created                  createdLabels
	estimate                 *memoryEstimate
}

// chargeStatement charges what the engine allocates without counting it. paths starts with the statement.
func (used *budget) chargeStatement(paths []*nodePath) error {
	remainingSampleCount := int64(used.limits.MaxSamples)
	for _, path := range paths {
		stepCount := path.findTimes().countTimes()
		used.estimate.maxStepCount = max(used.estimate.maxStepCount, float64(stepCount))
		used.estimate.totalStepCount += float64(stepCount)
		if canWarnAtEachStep(path.node) {
			used.estimate.warningCount += float64(stepCount)
		}
		switch node := path.node.(type) {
		case *parser.SubqueryExpr:
			remainingSampleCount -= samplesPerSubqueryStep * stepCount
		case *parser.Call:
			if node.Func.Name == "absent_over_time" { // The engine does not count its result.
				remainingSampleCount -= stepCount
			}
		}
		if remainingSampleCount < 0 {
			return newExecutionError(fmt.Errorf("the steps of the subqueries, at %d samples each, and of absent_over_time need more than "+
				"%d samples (--promql-max-samples); use a longer step or a shorter range", samplesPerSubqueryStep, used.limits.MaxSamples))
		}
	}
	used.created.sourceNames, used.created.joinPaths = map[string]bool{}, map[*parser.VectorSelector]*joinPath{}
	used.created.addExpression(paths[0])
	used.checkExemption()
	return cmp.Or(used.created.checkSize(used.limits.MaxSamples), used.created.checkJoins(used.limits.MaxSamples))
}

func (used *budget) chargeSeries(labelSet labels.Labels) error {
	if used.seriesCount++; used.seriesCount > used.limits.MaxSeries {
		return used.newSeriesError(labelSet.Get(model.MetricNameLabel))
	}
	used.created.addSeries(labelSet)
	used.created.activateHooks(used.limits.MaxSamples)
	if err := used.created.checkSize(used.limits.MaxSamples); err != nil {
		return err
	}
	return used.chargeBytes(int(labelSet.ByteSize()))
}

func (used *budget) newSeriesError(metricName string) error {
	return newExecutionError(fmt.Errorf("the request selects more than %d series (--promql-max-series), the last of metric %q; add label matchers",
		used.limits.MaxSeries, metricName))
}

func (used *budget) chargeBytes(byteCount int) error {
	used.sampleBytes += byteCount
	if err := used.checkSampleCount(used.sampleBytes / floatSampleBytes); err != nil {
		return err
	}
	used.checkExemption()
	return nil
}

func (used *budget) checkSampleCount(sampleCount int) error {
	if sampleCount > used.limits.MaxSamples {
		return newExecutionError(fmt.Errorf("the request loads more than %d samples (--promql-max-samples); add label matchers or shorten the time range", used.limits.MaxSamples))
	}
	return nil
}
