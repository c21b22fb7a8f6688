package cli

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/tracemetrics"
)

// formatEstimate prints an exact value with up to 15 significant digits, and an estimate with four.
func formatEstimate(value api.MetricsValue, accuracy string) string {
	formatRounded := func(number float64, digitCount int) string {
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(number, 'e', digitCount-1, 64), 64) // The text is that of a float64.
		return strconv.FormatFloat(rounded, 'f', -1, 64)
	}
	switch {
	case accuracy == api.AccuracyExact:
		return formatRounded(value.Value, 15)
	case value.Margin == nil:
		return "~" + formatRounded(value.Value, 4)
	}
	return fmt.Sprintf("%s ± %s", formatRounded(value.Value, 4), formatRounded(*value.Margin, 2))
}

func formatSeriesLabels(labels []api.KeyValue) string {
	var texts []string
	for _, label := range labels {
		text := label.Value.FormatText()
		if text == tracemetrics.MissingText && !label.IsMissing {
			text = strconv.Quote(text)
		}
		if label.Key != tracemetrics.NameLabel {
			texts = append(texts, label.Key+"="+text)
		}
	}
	return "{" + strings.Join(texts, ", ") + "}"
}

// printSeries prints one row per series, with one column for each of maxStepCount steps: the last ones before any that have only zeros.
func printSeries(output *printer, response api.MetricsResponse, maxStepCount int) {
	if len(response.Series) == 0 {
		output.printLine("No stored span matches.")
		return
	}
	valuesBySeries, hasTimestamp := make([]map[int64]api.MetricsValue, len(response.Series)), map[int64]bool{}
	var lastNonzero int64
	for index, series := range response.Series {
		if valuesBySeries[index] = map[int64]api.MetricsValue{}; series.MetricsValue != nil {
			series.Samples = []api.MetricsSample{{MetricsValue: *series.MetricsValue}}
		}
		for _, sample := range series.Samples {
			valuesBySeries[index][sample.TimestampMs], hasTimestamp[sample.TimestampMs] = sample.MetricsValue, true
			if sample.Value != 0 {
				lastNonzero = max(lastNonzero, sample.TimestampMs)
			}
		}
	}
	timestamps, header := slices.Sorted(maps.Keys(hasTimestamp)), []any{"GROUP"}
	timestamps = timestamps[max(slices.Index(timestamps, lastNonzero)+1-maxStepCount, 0):]
	timestamps = timestamps[:min(len(timestamps), maxStepCount)]
	for _, timestamp := range timestamps {
		if timestamp == 0 {
			header = append(header, "VALUE")
		} else {
			header = append(header, "TO "+time.UnixMilli(timestamp).UTC().Format(time.TimeOnly))
		}
	}
	table := output.startTable(header...)
	for index, series := range response.Series {
		cells := []any{formatSeriesLabels(series.Labels)}
		for _, timestamp := range timestamps {
			if value, isPresent := valuesBySeries[index][timestamp]; isPresent {
				cells = append(cells, formatEstimate(value, response.Accuracy))
			} else {
				cells = append(cells, "")
			}
		}
		table.addRow(cells...)
	}
	table.flushRows()
}

// selectLargestSeries returns the maxCount series with the highest sums of magnitudes, in their order.
func selectLargestSeries(series []api.MetricsSeries, maxCount int) []api.MetricsSeries {
	if len(series) <= maxCount {
		return series
	}
	sums := make([]float64, len(series))
	for index, source := range series {
		for _, sample := range source.Samples {
			sums[index] += math.Abs(sample.Value)
		}
	}
	minSum := slices.Sorted(slices.Values(sums))[len(sums)-maxCount]
	tieCount := maxCount - len(slices.DeleteFunc(slices.Clone(sums), func(sum float64) bool { return sum <= minSum }))
	var selected []api.MetricsSeries
	for index, sum := range sums {
		if sum == minSum {
			tieCount--
		}
		if sum > minSum || sum == minSum && tieCount >= 0 {
			selected = append(selected, series[index])
		}
	}
	return selected
}
