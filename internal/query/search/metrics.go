package search

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/spanset"
	"github.com/spanfold/spanfold/internal/query/tracemetrics"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// A metrics query may read metricsBytesPerWorker for each worker, if that exceeds maxScannedBytes.
	metricsBytesPerWorker = 4 << 30
	// It omits row groups to read about these shares of its limit: the second if that would end its exactness.
	estimateByteShare, exactByteShare = 0.25, 0.8
	// partSeconds is the time within which the blocks with the parts of a trace are counted for its variance.
	partSeconds = 60
)

// MetricsResult is the result of a metrics query.
type MetricsResult struct {
	// Grid is the part of the requested one whose traces are stored.
	Grid   tracemetrics.Grid
	Series []tracemetrics.Series
	// IsExact says that the result is that of all acknowledged spans in Grid.
	IsExact bool
	// Omissions says which spans the result lacks because of a limit or a loss. Notes says what else a reader must know.
	Omissions, Notes []string
	Coverage         Coverage
}

// ParseMetrics parses a TraceQL metrics query.
func ParseMetrics(text string) (traceql.SeriesExpression, error) {
	expression, err := traceql.ParseMetrics(text)
	if err != nil {
		return nil, api.NewBadRequestError(fmt.Errorf("invalid query %.200q: %w", text, err))
	}
	return expression, nil
}

func newLimitError(cause error) error {
	return &api.Error{StatusCode: http.StatusUnprocessableEntity, Message: cause.Error()}
}

func formatTime(unixSeconds int64) string {
	return time.Unix(unixSeconds, 0).UTC().Format(time.RFC3339)
}

// QueryMetrics evaluates text over the stored spans that end in grid, whose range must have whole seconds.
// If a cost limit stops it, the result lacks the older steps, or without any step is an error.
func (searcher *Searcher) QueryMetrics(ctx context.Context, text string, grid tracemetrics.Grid) (MetricsResult, error) {
	expression, err := ParseMetrics(text)
	if err != nil {
		return MetricsResult{}, err
	}
	return runOperation(ctx, searcher, func(current *operation) (MetricsResult, error) {
		current.extraScannedBytes = max(metricsBytesPerWorker*int64(len(current.environment.View.Get().Workers))-maxScannedBytes, 0)
		aggregations, results := traceql.ListAggregations(expression), map[*traceql.Aggregation][]tracemetrics.Series{}
		run := &metricsRun{operation: current, MetricsResult: MetricsResult{IsExact: true}, aggregationCount: len(aggregations)}
		if err := run.selectRange(grid); err != nil {
			return MetricsResult{}, err
		}
		for _, aggregation := range aggregations {
			if results[aggregation], err = run.aggregateSpans(aggregation); err != nil {
				return MetricsResult{}, err
			}
		}
		run.Series, run.Coverage = tracemetrics.Evaluate(expression, results, run.Grid), current.reportCoverage()
		run.IsExact = run.IsExact && len(run.Omissions) == 0
		return run.MetricsResult, nil
	})
}

// metricsRun is one metrics query on a query node.
type metricsRun struct {
	*operation
	MetricsResult
	aggregationCount int
	times            TimeRange
	blocks           []*state.Object
}

func addText(texts *[]string, applies bool, format string, arguments ...any) {
	if text := fmt.Sprintf(format, arguments...); applies && !slices.Contains(*texts, text) {
		*texts = append(*texts, text)
	}
}

// selectRange omits the times whose spans have expired or are not stored yet, because their values would be low.
func (run *metricsRun) selectRange(grid tracemetrics.Grid) (err error) {
	firstTime, storedTime := run.findExpiry(run.snapshot).expiredBefore, run.snapshot.FindWatermark(state.KindStore).CoveredTime
	run.Grid = grid.Clip(firstTime*1000, storedTime*1000)
	addText(&run.Notes, run.Grid.StartMillis > grid.StartMillis, "the result begins at %s, because earlier traces have expired", formatTime(firstTime))
	addText(&run.Notes, storedTime*1000 < grid.EndMillis, "the result ends at %s, because later spans are not stored yet", formatTime(storedTime))
	if run.times = (TimeRange{Start: run.Grid.StartMillis / 1000, End: run.Grid.EndMillis / 1000}); run.times.Start == run.times.End {
		return nil
	}
	hasLoss := run.snapshot.HasLossNear(run.times.Start, run.times.End, 0) || slices.ContainsFunc(run.snapshot.Losses, func(loss *state.Loss) bool {
		return loss.Cause == state.LossOfBlocks && loss.End >= run.times.Start
	})
	addText(&run.Omissions, hasLoss, "an accepted loss or a restore may have removed spans of the range")
	run.blocks, err = run.selectBlocks(state.CollectionBlocks, run.times)
	sortForScan(run.blocks, run.times, run.snapshot.Settings)
	return err
}

// requiresError reports whether each span that satisfies condition has the error status.
func requiresError(condition traceql.Expression) bool {
	binary, _ := condition.(traceql.Binary)
	switch binary.Operator {
	case traceql.OperatorAnd:
		return requiresError(binary.Left) || requiresError(binary.Right)
	case traceql.OperatorOr:
		return requiresError(binary.Left) && requiresError(binary.Right)
	default:
		return binary.Operator == traceql.OperatorEqual && (binary.String() == "(status = error)" || binary.String() == "(error = status)")
	}
}

// findSampleRatio returns the lowest probability with which a span that pipeline returns is stored.
func (run *metricsRun) findSampleRatio(pipeline traceql.Pipeline) float64 {
	cost := spanset.SelectTraceCondition(pipeline, 1, func(condition traceql.Expression) float64 {
		if requiresError(condition) {
			return 0
		}
		return 1
	}).Cost
	lowestEver := run.snapshot.FindLowestSampleRatio(math.MaxInt64)
	if cost == 0 || lowestEver == 1 {
		return 1
	}
	addText(&run.Notes, lowestEver == 0, "the estimate omits the traces that had a sample ratio of 0, unless they were kept for an error or a rule")
	change := run.snapshot.Settings.GetChange()
	ratio := change.Values.SampleRatio
	if change.SampleRatioSince >= run.times.Start {
		ratio = change.Lowest.SampleRatio
	}
	if lowest := run.snapshot.FindLowestPositiveRatio(run.times.Start); lowest > 0 {
		ratio = min(ratio, lowest)
	}
	return min(ratio, math.Nextafter(1, 0))
}

// computeStride returns the metricsParameters.Stride that keeps one aggregation within its share of the limit.
func (run *metricsRun) computeStride(mayBeExact bool) int {
	totalBytes, share := int64(0), estimateByteShare
	for _, block := range run.blocks {
		totalBytes += block.Size
	}
	if mayBeExact {
		share = exactByteShare
	}
	return 1 + int(float64(totalBytes)*float64(run.aggregationCount)/(share*float64(maxScannedBytes+run.extraScannedBytes)))
}

func (run *metricsRun) aggregateSpans(aggregation *traceql.Aggregation) ([]tracemetrics.Series, error) {
	ratio := run.findSampleRatio(aggregation.Pipeline)
	parameters := metricsParameters{
		Query: aggregation.Text, Grid: run.Grid, MayBeExact: ratio == 1, Stride: run.computeStride(ratio == 1),
		LegacyRatio: run.snapshot.Settings.GetChange().Initial.SampleRatio,
	}
	tally, decodeErr := tracemetrics.NewTally(aggregation, parameters.MayBeExact), error(nil)
	request := scanRequest[metricsParameters, []byte]{
		method: transport.MethodQueryMetrics, times: run.times, getParameters: func() metricsParameters { return parameters },
		addResult: func(encoded []byte) { decodeErr = cmp.Or(decodeErr, tally.AddEncoded(encoded, run.Grid)) },
		isDone:    func() bool { return tally.IsOverflowed || decodeErr != nil },
	}
	compiled := compileAggregation(aggregation)
	if compiled.plan != nil {
		request.relatedSeconds = relatedSeconds
	} else if (!parameters.MayBeExact || parameters.Stride > 1) && !compiled.selectsRoots {
		request.relatedSeconds = partSeconds
	}
	request.relatedSeconds = run.findRelatedSeconds(request.relatedSeconds, planCondition(compiled.spanCondition))
	unfinished, err := scanBlocks(run.operation, request, run.blocks)
	coveredStart := run.times.Start
	if isLimitError(err) {
		partial := describePartialScan(err, unfinished, run.times)
		if coveredStart, err = partial.Covered.Start, nil; coveredStart*1000 > run.Grid.FindStart(run.Grid.CountSteps()-1) {
			return nil, newLimitError(partial.cause)
		}
		addText(&run.Omissions, true, "the steps before %s are missing: %s", formatTime(coveredStart), partial.cause)
	}
	if err = cmp.Or(err, decodeErr); err != nil {
		return nil, err
	}
	if tally.IsThinned {
		ratio /= float64(parameters.Stride)
	}
	series, isPrecise, err := tally.BuildSeries(run.Grid, 1/ratio)
	if err != nil {
		return nil, newLimitError(err)
	}
	for _, target := range series {
		for step := 0; step < len(target.Points) && run.Grid.FindStart(step) < coveredStart*1000; step++ {
			target.Points[step].Value = math.NaN()
		}
	}
	run.IsExact = run.IsExact && ratio == 1 && isPrecise && !tally.HasSampledSpan
	addText(&run.Notes, tally.IsThinned, "the range is large, so at least 1 of every %d stored traces was read", parameters.Stride)
	addText(&run.Notes, !isPrecise && aggregation.Comparison != nil, "an attribute has so many values that the counts of its listed ones may be low")
	addText(&run.Omissions, tally.HasUnevaluatedTrace, "a trace was omitted: %s", spanset.ErrTraceTooLarge)
	addText(&run.Omissions, tally.HasLongTrace, "a trace lasted over %d minutes, so the query may not have related all its spans", relatedSeconds/60)
	return series, nil
}
