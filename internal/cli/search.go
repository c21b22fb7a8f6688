package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// SearchCommand prints the stored traces that match a TraceQL query, or the series of a metrics query.
type SearchCommand struct {
	APIFlags

	Query string        `arg:"" help:"TraceQL query, such as '{ root.span.tier = \"gold\" && status = error }'."`
	Since string        `default:"1h" placeholder:"DURATION" help:"Length of the time range, such as 15m or 2d."`
	End   timeBound     `placeholder:"TIME" help:"End of the time range: Unix seconds, RFC 3339, or a duration before now. Default: now."`
	Limit int           `default:"20" help:"Most traces, up to 1000."`
	Spans int           `default:"1" help:"Most listed spans of each spanset, up to 100."`
	Step  time.Duration `help:"For a metrics query, such as '{} | rate() by (name)': the length of each step. Default: one value for the range."`
}

func (command *SearchCommand) encodeParameters() (url.Values, error) {
	since, err := traceql.ParseDuration(command.Since)
	if err != nil || since <= 0 {
		return nil, fmt.Errorf("--since is %q, expected a positive duration such as 15m or 2d", command.Since)
	}
	if command.Limit < 1 || command.Spans < 1 {
		return nil, fmt.Errorf("--limit is %d and --spans is %d, expected at least 1", command.Limit, command.Spans)
	}
	parameters := url.Values{"q": {command.Query}, "limit": {strconv.Itoa(command.Limit)}, "spss": {strconv.Itoa(command.Spans)}}
	end := time.Now()
	if seconds := command.End.unixSeconds; seconds != nil {
		end = time.Unix(*seconds, 0)
		parameters.Set("end", strconv.FormatInt(*seconds, 10))
	}
	parameters.Set("start", strconv.FormatInt(max(end.Add(-since).Unix(), 1), 10))
	return parameters, nil
}

// Run prints the traces, newest first, and the warnings to standard error. It then fails if the search was partial.
func (command *SearchCommand) Run(ctx context.Context) error {
	parameters, err := command.encodeParameters()
	if err != nil {
		return err
	}
	if traceql.IsMetricsQuery(command.Query) {
		return command.printMetrics(ctx, parameters)
	}
	response, warnings, err := command.newClient().SearchTraces(ctx, parameters)
	if err != nil {
		return err
	}
	err = command.writeDocument(response, func(output *printer) { printSearchTraces(output, response.Traces) })
	return cmp.Or(err, reportWarnings(warnings, response.Metrics.CompletedJobs < response.Metrics.TotalJobs))
}

func (command *SearchCommand) printMetrics(ctx context.Context, parameters url.Values) error {
	if command.Step != 0 {
		parameters.Set("step", command.Step.String())
	}
	response, warnings, err := command.newClient().QueryTraceMetrics(ctx, parameters)
	if err != nil {
		return err
	}
	err = command.writeDocument(response, func(output *printer) { printSeries(output, response, math.MaxInt) })
	return cmp.Or(err, reportWarnings(warnings, response.Status == api.MetricsStatusPartial))
}

// reportWarnings prints warnings to standard error, and fails if isPartial.
func reportWarnings(warnings []api.Warning, isPartial bool) error {
	for _, warning := range warnings {
		fmt.Fprintln(os.Stderr, "warning:", escapeText(warning.Text))
	}
	if isPartial {
		return errors.New("the result is partial")
	}
	return nil
}

func printSearchTraces(output *printer, traces []api.SearchTrace) {
	if len(traces) == 0 {
		output.printLine("No stored trace matches.")
		return
	}
	table := output.startTable("TRACE", "START", "DURATION", "SERVICE", "ROOT", "MATCHED", "SPAN")
	for _, trace := range traces {
		cells := []any{
			trace.TraceID, formatUnixTime(int64(trace.StartTimeUnixNano / 1e9)), time.Duration(trace.DurationMs) * time.Millisecond,
			trace.RootServiceName, trace.RootTraceName,
		}
		for _, set := range trace.SpanSets {
			matched := formatAttributes(strconv.Itoa(set.Matched), set.Attributes)
			for _, span := range set.Spans {
				description := fmt.Sprintf("%s (%s)", span.Name, time.Duration(span.DurationNanos).Round(time.Microsecond))
				table.addRow(append(cells, matched, formatAttributes(description, span.Attributes))...)
				cells, matched = []any{"", "", "", "", ""}, ""
			}
		}
	}
	table.flushRows()
}

func formatAttributes(prefix string, attributes []api.KeyValue) string {
	texts := []string{prefix}
	for _, attribute := range attributes {
		texts = append(texts, attribute.Key+"="+attribute.Value.FormatText())
	}
	return strings.Join(texts, " ")
}
