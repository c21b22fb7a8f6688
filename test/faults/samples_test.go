package faults

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const (
	windowSeconds = int64(window / time.Second)
	spanCountName = workload.SpanCountRuleName
)

var (
	scopePattern       = regexp.MustCompile(`^(span|resource|event)?\.`)
	invalidNamePattern = regexp.MustCompile(`\W`)
	aggregatePattern   = regexp.MustCompile(`\} \| (\w+)\(([^)]*)\)`)
)

type sampleKey struct {
	series      string
	unixSeconds int64
}

type sampleValue struct {
	number  float64 // The count, for a histogram.
	buckets string
	isStale bool
}

func (actual *sampleValue) addBucket(upperBound, count float64) {
	if count != 0 {
		actual.buckets += fmt.Sprintf("%.9g:%.0f ", upperBound, count)
	}
}

// isEqual allows for the rounding of a conversion from nanoseconds to seconds.
func (actual *sampleValue) isEqual(expected sampleValue) bool {
	return actual.buckets == expected.buckets && actual.isStale == expected.isStale && math.Abs(actual.number-expected.number) <= 1e-15*math.Abs(expected.number)
}

type sample struct {
	sampleKey
	value     sampleValue
	traceID   string // Of the exemplar.
	isPartial bool   // The series had the label partial="true", which the key omits.
}

// expectedSamples is the native API's sealed results, converted as docs/querying.md describes.
// It shares no code with the product's conversion.
type expectedSamples struct {
	// visible holds what a selector returns at each window boundary, and written what remote write sends.
	visible, written map[sampleKey]sample
	spanCounts       map[sampleKey]sample // The part of visible that is named spanCountName.
	results          []api.Result         // Sealed, and of all versions.
	ruleSets         []api.RuleSet
	rules            map[string]api.Rule // By version.
}

func buildExpectedSamples(sets []api.RuleSet, results []api.Result) (expected *expectedSamples, err error) {
	expected = &expectedSamples{visible: map[sampleKey]sample{}, written: map[sampleKey]sample{}, ruleSets: sets, rules: map[string]api.Rule{}}
	for _, set := range sets {
		for _, rule := range set.Rules {
			expected.rules[rule.Version] = rule
		}
	}
	for _, result := range results {
		if result.State != api.StateSealed {
			continue
		}
		if expected.results = append(expected.results, result); result.RuleVersion == findNewestVersion(sets, result) {
			err = cmp.Or(err, expected.addResult(expected.rules[result.RuleVersion], result))
		}
	}
	expected.spanCounts = maps.Clone(expected.visible)
	maps.DeleteFunc(expected.spanCounts, func(key sampleKey, _ sample) bool { return !strings.HasPrefix(key.series, spanCountName+"{") })
	return expected, err
}

func formatSeries(name string, group map[string]string, extraLabels model.LabelSet) string {
	labels := model.LabelSet{model.MetricNameLabel: model.LabelValue(name)}
	for field, text := range group {
		if text != "" {
			labels[model.LabelName(invalidNamePattern.ReplaceAllString(scopePattern.ReplaceAllString(field, ""), "_"))] = model.LabelValue(text)
		}
	}
	return model.Metric(labels.Merge(extraLabels)).String()
}

func (expected *expectedSamples) addResult(rule api.Rule, result api.Result) (err error) {
	end := result.WindowStart + rule.IntervalSeconds
	addVisible := func(series string, value sampleValue) {
		for key := (sampleKey{series, end}); key.unixSeconds < end+rule.IntervalSeconds; key.unixSeconds += windowSeconds {
			expected.visible[key] = sample{sampleKey: key, value: value}
		}
	}
	addWritten := func(series string, value sampleValue) {
		key, nextKey := sampleKey{series, end}, sampleKey{series, end + rule.IntervalSeconds}
		expected.written[key] = sample{sampleKey: key, value: value, traceID: result.ExemplarTraceID}
		if _, isPresent := expected.written[nextKey]; !isPresent {
			expected.written[nextKey] = sample{sampleKey: nextKey, value: sampleValue{isStale: true}}
		}
	}
	aggregate := aggregatePattern.FindStringSubmatch(rule.Expression)
	function, arguments := aggregate[1], strings.Split(aggregate[2], ", ")
	addNumber := func(text string, extraLabels model.LabelSet) {
		number, parseErr := strconv.ParseFloat(text, 64)
		if err = errors.Join(err, parseErr); arguments[0] == "duration" {
			number /= 1e9
		}
		series := formatSeries(rule.Name, result.Group, extraLabels)
		addVisible(series, sampleValue{number: number})
		addWritten(series, sampleValue{number: number})
	}
	series, histogram := formatSeries(rule.Name, result.Group, nil), sampleValue{number: float64(result.Count)}
	switch {
	case function == "quantile_over_time":
		for quantile, text := range result.Quantiles {
			addNumber(text, model.LabelSet{"quantile": model.LabelValue(quantile)})
		}
	case function != "histogram_over_time":
		addNumber(result.Value, nil)
	case len(arguments) == 1: // The workload's histograms are of durations, so no value is negative or infinite.
		for index, bucket := range result.NativeBuckets {
			histogram.addBucket(float64(bucket.Sign)*math.Exp2(float64(bucket.Index)/8), float64(result.Buckets[index]))
		}
		addVisible(series, histogram)
		addWritten(series, histogram)
	default:
		var cumulativeCount float64
		for index, count := range result.Buckets {
			bound := math.Inf(1)
			if index+1 < len(arguments) {
				duration, parseErr := time.ParseDuration(arguments[index+1])
				bound, err = duration.Seconds(), errors.Join(err, parseErr)
			}
			histogram.addBucket(bound, float64(count))
			cumulativeCount += float64(count)
			addWritten(formatSeries(rule.Name+":bucket", result.Group, model.LabelSet{"le": model.LabelValue(fmt.Sprint(bound))}), sampleValue{number: cumulativeCount})
		}
		addVisible(series, histogram)
	}
	return err
}

var windowEndNames = []string{"spanfold_sealed_window_end_seconds", "spanfold_settled_window_end_seconds"}

// checkWindowEnds checks the gauges of windowEndNames.
func (expected *expectedSamples) checkWindowEnds(found *findings, samples []sample) {
	isReceived := map[sampleKey]bool{}
	for _, actual := range samples {
		if slices.Contains(windowEndNames, actual.series) {
			isReceived[actual.sampleKey] = true
			found.expectTrue("remote_write_progress", actual.value == sampleValue{number: float64(actual.unixSeconds)},
				"received %+v, expected its time as its value", actual)
		}
	}
	for key := range expected.written {
		for _, key.series = range windowEndNames {
			found.expectTrue("remote_write_progress", isReceived[key], "%+v has no sample", key)
		}
	}
}

func (expected *expectedSamples) checkRemoteWrite(found *findings, samples []sample) {
	expected.checkWindowEnds(found, samples)
	received, hasExemplar := map[sampleKey]sample{}, map[sampleKey]bool{}
	// One series of a group suffices for its exemplar, so this key has only the metric's name.
	makeExemplarKey := func(source sample) sampleKey {
		name, _, _ := strings.Cut(source.series, "{")
		return sampleKey{name + " " + source.traceID, source.unixSeconds}
	}
	var newestSeconds int64
	for _, actual := range samples {
		if strings.Contains(actual.series, partialSuffix) || slices.Contains(windowEndNames, actual.series) {
			continue
		}
		_, isRepeated := received[actual.sampleKey]
		received[actual.sampleKey], hasExemplar[makeExemplarKey(actual)] = actual, true
		sealed, isExpected := expected.written[actual.sampleKey]
		found.expectTrue("remote_write_value", isExpected && actual.value.isEqual(sealed.value) && (actual.traceID == "" || actual.traceID == sealed.traceID), "received %+v, expected %+v", actual, sealed)
		if isSentSeparately(actual.series) {
			continue
		}
		found.expectTrue("remote_write_order", isRepeated || actual.unixSeconds >= newestSeconds, "%+v first arrived after a sample of time %d", actual, newestSeconds)
		newestSeconds = max(newestSeconds, actual.unixSeconds)
	}
	for key, sealed := range expected.written {
		_, isReceived := received[key]
		found.expectTrue("remote_write_missing", isReceived && (sealed.traceID == "" || hasExemplar[makeExemplarKey(sealed)]), "expected %+v, received %+v", sealed, received[key])
	}
}
