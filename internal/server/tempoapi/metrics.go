package tempoapi

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/tracemetrics"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

const (
	defaultStepCount                       = 100
	defaultExemplarCount, maxExemplarCount = 100, 10_000
	// maxSampleCount limits the series times the steps of a response.
	maxSampleCount = 500_000
)

// parseTime accepts Unix seconds, Unix nanoseconds and RFC 3339, and returns whole seconds.
func parseTime(request *http.Request, name string, defaultSeconds int64) (int64, error) {
	const minNanos = 1e17 // 1973. A lower number above math.MaxUint32 is probably in milliseconds.
	text := request.FormValue(name)
	if nanos, err := strconv.ParseInt(text, 10, 64); err == nil && nanos >= minNanos {
		return nanos / 1e9, nil
	}
	seconds, err := strconv.ParseFloat(cmp.Or(text, "0"), 64)
	if parsed, timeErr := time.Parse(time.RFC3339, text); timeErr == nil {
		seconds, err = float64(parsed.Unix()), nil
	}
	if err != nil || !(seconds >= 0 && seconds <= math.MaxUint32) {
		return 0, api.NewBadRequestError(fmt.Errorf("parameter %s is %.100q, expected Unix seconds, Unix nanoseconds or RFC 3339", name, text))
	}
	return cmp.Or(int64(seconds), defaultSeconds), nil
}

// parseMillis accepts a duration or seconds. It returns 0 for a parameter that is absent or 0.
func parseMillis(request *http.Request, name string) (int64, error) {
	text := cmp.Or(request.FormValue(name), "0")
	seconds, err := strconv.ParseFloat(text, 64)
	if duration, durationErr := traceql.ParseDuration(text); durationErr == nil {
		seconds, err = duration.Seconds(), nil
	}
	if err != nil || seconds != 0 && !(seconds >= 1e-3 && seconds <= math.MaxUint32) {
		return 0, api.NewBadRequestError(fmt.Errorf("parameter %s is %.100q, expected a duration of at least 1ms, such as 30s", name, text))
	}
	return int64(math.Round(seconds * 1e3)), nil
}

func parseGrid(request *http.Request, isInstant bool) (tracemetrics.Grid, error) {
	end, endErr := parseTime(request, "end", time.Now().Unix())
	sinceMillis, sinceErr := parseMillis(request, "since")
	start, startErr := parseTime(request, "start", max(end-cmp.Or((sinceMillis+999)/1000, defaultRangeSeconds), 0))
	stepMillis, stepErr := parseMillis(request, "step")
	if err := cmp.Or(endErr, sinceErr, startErr, stepErr); err != nil {
		return tracemetrics.Grid{}, err
	}
	if start >= end {
		return tracemetrics.Grid{}, api.NewBadRequestError(fmt.Errorf("start=%d is not before end=%d", start, end))
	}
	if isInstant {
		return tracemetrics.NewGrid(start*1000, end*1000, 0), nil
	}
	stepMillis = cmp.Or(stepMillis, (end-start+defaultStepCount-1)/defaultStepCount*1000)
	if stepCount := ((end-start)*1000 + stepMillis - 1) / stepMillis; stepCount > tracemetrics.MaxStepCount {
		return tracemetrics.Grid{}, api.NewBadRequestError(fmt.Errorf("the range has %d steps, the limit is %d; lengthen the step", stepCount, tracemetrics.MaxStepCount))
	}
	return tracemetrics.NewGrid(start*1000, end*1000, stepMillis), nil
}

func queryMetricsRange(source traceSource, request *http.Request) (response, error) {
	return queryMetrics(source, request, false)
}

func queryMetricsInstant(source traceSource, request *http.Request) (response, error) {
	return queryMetrics(source, request, true)
}

func queryMetrics(source traceSource, request *http.Request, isInstant bool) (response, error) {
	grid, gridErr := parseGrid(request, isInstant)
	exemplarCount, err := parseInteger(request, "exemplars", defaultExemplarCount, maxExemplarCount)
	if err = cmp.Or(gridErr, err); err != nil {
		return response{}, err
	}
	stall, err := source.findStall(grid.EndMillis / 1000)
	if err != nil {
		return response{}, err
	}
	result, err := source.QueryMetrics(request.Context(), cmp.Or(request.FormValue("q"), request.FormValue("query")), grid)
	switch stepCount := result.Grid.CountSteps(); {
	case err != nil:
		return response{}, err
	case stall.FailsEmptySearch && (isInstant || stepCount == 0): // Grafana shows no Warning header.
		return response{}, errors.New(stall.Warning)
	}
	formatter := seriesFormatter{grid: result.Grid, isExact: result.IsExact && stall.Warning == "", isInstant: isInstant}
	document := api.MetricsResponse{Metrics: formatMetrics(result.Coverage), Accuracy: api.AccuracyExact}
	if document.Series, err = formatter.formatSeries(result.Series, int(exemplarCount)); err != nil {
		return response{}, err
	}
	warnings := slices.Concat([]string{stall.Warning}, result.Omissions, result.Notes)
	if formatter.hasInfiniteValue {
		warnings = append(warnings, "infinite values are omitted")
	}
	if !formatter.isExact {
		document.Accuracy, warnings = api.AccuracyEstimated, append(warnings, "the values are estimates from the stored traces")
	}
	if document.Message = joinWarnings(warnings...); stall.Warning != "" || len(result.Omissions) > 0 {
		document.Status = api.MetricsStatusPartial
	}
	encoded, err := newJSONResponse(document, document.Message)
	encoded.accuracy = document.Accuracy
	return encoded, err
}

type seriesFormatter struct {
	grid               tracemetrics.Grid
	isExact, isInstant bool
	hasInfiniteValue   bool
}

func isFinite(number float64) bool { return !math.IsNaN(number) && !math.IsInf(number, 0) }

func (formatter *seriesFormatter) formatSeries(series []tracemetrics.Series, exemplarCount int) ([]api.MetricsSeries, error) {
	formatted, sampleCount := make([]api.MetricsSeries, len(series)), 0
	for index, source := range series {
		target := &formatted[index]
		for _, label := range source.Labels {
			value := api.AnyValue{String: &label.Text}
			if label.IsNumber && isFinite(label.Number) {
				value = api.AnyValue{Double: &label.Number}
			}
			target.Labels = append(target.Labels, api.KeyValue{Key: label.Key, Value: value, IsMissing: label.IsMissing})
		}
		target.Samples = formatter.formatSamples(source.Points)
		if sampleCount += len(target.Samples); sampleCount > maxSampleCount {
			return nil, &api.Error{StatusCode: http.StatusUnprocessableEntity, Message: fmt.Sprintf(
				"the result has %d series, and exceeds the limit of %d samples; add `| topk(10)`, or lengthen the step", len(series), maxSampleCount)}
		}
		if formatter.isInstant && len(target.Samples) > 0 {
			target.MetricsValue, target.Samples = &target.Samples[0].MetricsValue, nil
		}
	}
	if !formatter.isInstant {
		addExemplars(formatted, series, exemplarCount)
	}
	return formatted, nil
}

func (formatter *seriesFormatter) formatSamples(points []tracemetrics.Point) (samples []api.MetricsSample) {
	for step, point := range points {
		if !isFinite(point.Value) {
			formatter.hasInfiniteValue = formatter.hasInfiniteValue || !point.IsAbsent()
			continue
		}
		sample := api.MetricsSample{TimestampMs: formatter.grid.FindTimestamp(step), MetricsValue: api.MetricsValue{Value: point.Value}}
		if !formatter.isExact && isFinite(point.Margin) {
			sample.Margin = &point.Margin
		}
		samples = append(samples, sample)
	}
	return samples
}

// addExemplars divides time into maxCount periods, and adds the exemplar with the highest value of each.
func addExemplars(formatted []api.MetricsSeries, series []tracemetrics.Series, maxCount int) {
	type selection struct {
		seriesIndex int
		exemplar    tracemetrics.Exemplar
	}
	selections := make([]selection, maxCount)
	for index := 0; index < len(series) && maxCount > 0; index++ {
		points := series[index].Points
		for _, exemplar := range series[index].Exemplars {
			if math.IsNaN(exemplar.Value) {
				exemplar.Value = points[exemplar.Step].Value
			}
			selected := &selections[exemplar.Step*maxCount/len(points)]
			if !points[exemplar.Step].IsAbsent() && isFinite(exemplar.Value) && math.Abs(exemplar.Value) > math.Abs(selected.exemplar.Value) {
				*selected = selection{seriesIndex: index, exemplar: exemplar}
			}
		}
	}
	for _, selected := range selections {
		if exemplar := selected.exemplar; exemplar.Value != 0 { // Grafana ignores an exemplar of 0.
			formatted[selected.seriesIndex].Exemplars = append(formatted[selected.seriesIndex].Exemplars, api.MetricsExemplar{
				Labels: []api.KeyValue{{Key: "trace:id", Value: api.AnyValue{String: new(exemplar.TraceID.String())}}},
				Value:  exemplar.Value, TimestampMs: exemplar.EndMillis,
			})
		}
	}
}
