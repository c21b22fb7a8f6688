package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/reference"
)

// findEnd returns the end of the last window of spans.
func findEnd(spans []sentSpan) (end int64) {
	for _, span := range spans {
		end = max(end, span.getWindow()+windowSeconds)
	}
	return end
}

// listResponses describes the results, windows and traces of spans, and the rules, in sorted lines.
// The lines hold only fields that release 0.1.0 has, and none that depends on the current time.
func listResponses(ctx context.Context, client *api.Client, spans []sentSpan) (lines []string, err error) {
	end := findEnd(spans)
	err = client.StreamResults(ctx, api.ResultQuery{End: &end}, func(result api.Result) error {
		lines = append(lines, describeResult(result))
		return nil
	})
	if err != nil {
		return nil, err
	}
	windows, err := client.ListWindows(ctx, nil, &end)
	if err != nil {
		return nil, err
	}
	for _, window := range windows {
		lines = append(lines, describeWindow(window))
	}
	for _, number := range []int64{1, 2} {
		set, err := client.GetRuleSet(ctx, number)
		if err != nil {
			return nil, err
		}
		for _, rule := range set.Rules {
			lines = append(lines, fmt.Sprintf("rule %d %s %s team=%s interval=%d %s",
				number, rule.Name, rule.Version, rule.Team, rule.IntervalSeconds, rule.Expression))
		}
	}
	for _, span := range spans {
		if span.Name == "deferred" {
			continue // Whether it is stored depends on the other spans of its flush.
		}
		description, err := describeTrace(ctx, client, span)
		if err != nil {
			return nil, err
		}
		lines = append(lines, fmt.Sprintf("trace %03d %s", span.TraceNumber, description))
	}
	slices.Sort(lines)
	// Two spans of one trace give the same line. Any other repetition is an error, and stays visible.
	isRepeatedTrace := func(left, right string) bool { return left == right && strings.HasPrefix(left, "trace ") }
	return slices.CompactFunc(lines, isRepeatedTrace), nil
}

func describeResult(result api.Result) string {
	if strings.HasPrefix(result.Rule, "daily_") || strings.HasPrefix(result.Rule, "minutely_") {
		result.State = "any" // These windows end after the last span's, so their state depends on the current time.
	}
	return fmt.Sprintf("result %s %d %s %s labels=%q group=%q count=%d value=%q %v %v %v",
		result.Rule, result.WindowStart, result.RuleVersion, result.State, result.Labels, result.Group,
		result.Count, result.Value, result.Quantiles, result.Buckets, result.NativeBuckets)
}

// describeWindow counts deferred spans as folded, because their number depends on how recovery groups the records.
func describeWindow(window api.Window) string {
	audit := window.Audit
	deferredCount := audit.RawByReason["cardinality"]
	return fmt.Sprintf("window %d %s rule_set=%d rejected=%d unique=%d folded=%d raw=%d duplicate=%d error=%d rule=%d",
		window.WindowStart, window.State, window.RuleSet, window.RejectedSpanCount, audit.Unique,
		audit.Folded+deferredCount, audit.Raw-deferredCount, audit.Duplicate,
		audit.RawByReason["error"], audit.RawByReason["rule"])
}

func describeTrace(ctx context.Context, client *api.Client, span sentSpan) (string, error) {
	trace, err := client.GetTrace(ctx, span.getTraceID().String())
	failure, isAPIError := errors.AsType[*api.Error](err)
	if isAPIError && failure.StatusCode == http.StatusNotFound {
		return "absent", nil
	}
	if err != nil {
		return "", err
	}
	stored, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(trace.Trace)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s %v keep_reason=%s folded=%d %s",
		trace.Status, trace.Reasons, trace.KeepReason, trace.FoldedSpanCount, describeSpans(stored)), nil
}

func describeSpans(traces ptrace.Traces) string {
	var descriptions []string
	for span := range reference.IterateSpans(traces) {
		descriptions = append(descriptions, fmt.Sprintf("{%s %s parent=%s %s %d-%d %v %v}",
			span.Name(), span.SpanID(), span.ParentSpanID(), span.Status().Code(), span.StartTimestamp(),
			span.EndTimestamp(), span.Attributes().AsRaw(), span.ResourceSpans.Resource().Attributes().AsRaw()))
	}
	slices.Sort(descriptions)
	return strings.Join(descriptions, " ")
}
