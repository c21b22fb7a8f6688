package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
)

const (
	// maxValueRuleCount bounds the scans of one preview.
	maxValueRuleCount = 50
	// A rule is evaluated over up to maxWindowCount windows. Its table has the largest series, in the last windows with values.
	maxWindowCount, printedSeriesCount, printedWindowCount = 60, 20, 5
)

// ruleValues is the result of a recording rule over the stored traces of its last windows.
type ruleValues struct {
	Name            string `json:"name"`
	IntervalSeconds int64  `json:"interval_seconds"`
	*api.MetricsResponse
	// Error replaces the response.
	Error string `json:"error,omitempty"`
}

// listValueRules returns the recording rules of files.
func listValueRules(files []api.RuleFile, windowSeconds int64) (recordingRules []*rules.Rule, err error) {
	ruleList, err := rules.Parse(files, windowSeconds)
	for _, rule := range ruleList {
		if !rule.Keep {
			recordingRules = append(recordingRules, rule)
		}
	}
	if err == nil && len(recordingRules) > maxValueRuleCount {
		err = fmt.Errorf("--values takes at most %d recording rules, found %d; pass a file with the new ones", maxValueRuleCount, len(recordingRules))
	}
	return recordingRules, err
}

// queryRuleValues evaluates each rule over the last whole windows of the preview's range: at least one, and only one if
// more exceed a limit.
func queryRuleValues(ctx context.Context, client *api.Client, ruleList []*rules.Rule, preview api.Preview) (values []ruleValues) {
	for _, rule := range ruleList {
		interval := rule.IntervalSeconds
		end := preview.End - preview.End%interval
		queryWindows := func(windowCount int64) (api.MetricsResponse, error) {
			response, _, err := client.QueryTraceMetrics(ctx, url.Values{
				"q": {rule.Expression}, "start": {strconv.FormatInt(end-windowCount*interval, 10)}, "end": {strconv.FormatInt(end, 10)},
				"step": {strconv.FormatInt(interval, 10)}, "exemplars": {"0"}, "team": {rule.Team},
			})
			return response, err
		}
		windowCount := min(max((end-preview.Start)/interval, 1), maxWindowCount)
		response, err := queryWindows(windowCount)
		if failure, hasStatus := errors.AsType[*api.Error](err); hasStatus && failure.StatusCode == http.StatusUnprocessableEntity && windowCount > 1 {
			response, err = queryWindows(1)
		}
		added := ruleValues{Name: rule.Name, IntervalSeconds: interval, MetricsResponse: &response}
		if err != nil {
			added.MetricsResponse, added.Error = nil, err.Error()
		}
		values = append(values, added)
	}
	return values
}

func printRuleValues(output *printer, values []ruleValues) {
	for _, rule := range values {
		if output.printLine(""); rule.Error != "" {
			output.printLine("%s has no values: %s", rule.Name, rule.Error)
			continue
		}
		shown := *rule.MetricsResponse
		shown.Series = selectLargestSeries(shown.Series, printedSeriesCount)
		output.printLine("%s per %s, %s: %d of %d series", rule.Name, formatSeconds(rule.IntervalSeconds), rule.Accuracy, len(shown.Series), len(rule.Series))
		if printSeries(output, shown, printedWindowCount); rule.Status == api.MetricsStatusPartial {
			output.printLine("Partial: %s", rule.Message)
		}
	}
}
