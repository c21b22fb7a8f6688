package cli

import (
	"context"
	"fmt"
	"net/url"
	"strconv"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
)

const (
	// maxValueRuleCount bounds the scans of one preview.
	maxValueRuleCount = 50
	// The table of a rule has its largest printedSeriesCount series, in its last previewWindowCount windows.
	printedSeriesCount, previewWindowCount = 20, 5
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
func listValueRules(ctx context.Context, client *api.Client, files []api.RuleFile) (recordingRules []*rules.Rule, err error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	ruleList, err := rules.Parse(files, status.WindowSeconds)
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

// queryRuleValues evaluates each rule over its last whole windows in the preview's range, or over the last one before its end.
func queryRuleValues(ctx context.Context, client *api.Client, ruleList []*rules.Rule, preview api.Preview) (values []ruleValues) {
	for _, rule := range ruleList {
		interval := rule.IntervalSeconds
		end := preview.End - preview.End%interval
		start := end - interval*min(max((end-preview.Start)/interval, 1), previewWindowCount)
		response, _, err := client.QueryTraceMetrics(ctx, url.Values{
			"q": {rule.Expression}, "start": {strconv.FormatInt(start, 10)}, "end": {strconv.FormatInt(end, 10)},
			"step": {strconv.FormatInt(interval, 10)}, "exemplars": {"0"},
		})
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
		if printSeries(output, shown, previewWindowCount); rule.Status == api.MetricsStatusPartial {
			output.printLine("Partial: %s", rule.Message)
		}
	}
}
