package ruletest

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

const quantilePrefix = "quantile "

func formatRowKey(windowStart time.Duration, group map[string]string) string {
	var labels []string
	for _, field := range slices.Sorted(maps.Keys(group)) {
		labels = append(labels, fmt.Sprintf("%s: %q", field, group[field]))
	}
	return fmt.Sprintf("window %s, group {%s}", windowStart, strings.Join(labels, ", "))
}

// formatFields returns the text of each field that a test can check.
func formatFields(result api.Result) map[string]string {
	fields := map[string]string{"count": strconv.FormatUint(result.Count, 10)}
	if result.Value != "" {
		fields["value"] = result.Value
	}
	if result.Sum != "" {
		fields["sum"] = result.Sum
	}
	for quantile, value := range result.Quantiles {
		fields[quantilePrefix+quantile] = value
	}
	if result.Buckets != nil {
		fields["buckets"] = fmt.Sprint(result.Buckets)
	}
	if result.NativeBuckets != nil {
		fields["native_buckets"] = fmt.Sprintf("%+v", result.NativeBuckets)
	}
	return fields
}

// compareWith reports each wrong, missing and unexpected row.
func (expected expectation) compareWith(actual evaluation, reportFailure func(line int, cause string)) {
	if expected.rule.Keep {
		if count := actual.keepMatchCounts[expected.rule.Name]; strconv.FormatInt(count, 10) != expected.matchCount {
			reportFailure(expected.line, fmt.Sprintf("matches is %d, expected %s", count, expected.matchCount))
		}
		return
	}
	unmatched := map[string]map[string]string{}
	for _, result := range actual.results[expected.rule.Name] {
		unmatched[formatRowKey(time.Duration(result.WindowStart)*time.Second, result.Group)] = formatFields(result)
	}
	for _, row := range expected.rows {
		fields := unmatched[row.key]
		if fields == nil {
			reportFailure(row.line, row.key+": the row is missing")
			continue
		}
		delete(unmatched, row.key)
		for _, name := range slices.Sorted(maps.Keys(row.fields)) {
			if fields[name] != row.fields[name] {
				reportFailure(row.line, fmt.Sprintf("%s: %s is %s, expected %s", row.key, name, expected.describeField(fields, name), expected.describeField(row.fields, name)))
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(unmatched)) {
		var descriptions []string
		for _, name := range slices.Sorted(maps.Keys(unmatched[key])) {
			descriptions = append(descriptions, name+" "+expected.describeField(unmatched[key], name))
		}
		reportFailure(expected.line, key+": unexpected row with "+strings.Join(descriptions, ", "))
	}
}

// describeField adds the unit to a duration.
func (expected expectation) describeField(fields map[string]string, name string) string {
	if nanoseconds, err := strconv.ParseInt(fields[name], 10, 64); err == nil && name != "count" && expected.rule.Query.IsDuration() {
		return time.Duration(nanoseconds).String()
	}
	return fields[name]
}
