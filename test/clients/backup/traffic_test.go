package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
)

// traceKind is the root span's name, and determines the expected status of its trace.
type traceKind string

const (
	kindError     traceKind = "error"
	kindRule      traceKind = "rule"
	kindFolded    traceKind = "folded"
	kindLateError traceKind = "late_error"
	// kindFastClock is a span that ends in the future, so it is deferred if it is reduced before its window begins.
	kindFastClock traceKind = "fast_clock"
)

// expectedTraces holds the result of describeTrace. The status of kindFastClock depends on timing.
var expectedTraces = map[traceKind]string{
	kindError:     "complete [] keep_reason=error folded=0 spans=[error failure]",
	kindRule:      "complete [] keep_reason=rule folded=0 spans=[rule]",
	kindLateError: "incomplete [late_error] keep_reason=error folded=1 spans=[failure]",
	kindFolded:    "absent",
}

// sentSpan is the root of a trace, or its only child, which has the error status.
type sentSpan struct {
	TraceNumber uint64    `json:"trace"`
	Kind        traceKind `json:"kind"`
	IsChild     bool      `json:"is_child,omitempty"`
	EndTime     int64     `json:"end"`

	payload   []byte
	startTime int64 // 0 selects 1 s before EndTime.
}

func (span sentSpan) getTraceID() (id pcommon.TraceID) {
	binary.BigEndian.PutUint64(id[8:], span.TraceNumber)
	return id
}

func encodeRequest(spans []sentSpan) ([]byte, error) {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "checkout")
	outputs := resource.ScopeSpans().AppendEmpty().Spans()
	for _, span := range spans {
		output := outputs.AppendEmpty()
		output.SetTraceID(span.getTraceID())
		output.SetSpanID(pcommon.SpanID{1})
		output.SetName(string(span.Kind))
		output.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Unix(cmp.Or(span.startTime, span.EndTime-1), 0)))
		output.SetEndTimestamp(pcommon.NewTimestampFromTime(time.Unix(span.EndTime, 0)))
		output.Attributes().PutInt("amount", int64(span.TraceNumber))
		output.Attributes().PutEmptyBytes("payload").FromRaw(span.payload)
		if span.IsChild {
			output.SetName("failure")
			output.SetParentSpanID(output.SpanID())
			output.SetSpanID(pcommon.SpanID{2})
			output.Status().SetCode(ptrace.StatusCodeError)
		}
	}
	return new(ptrace.ProtoMarshaler).MarshalTraces(traces)
}

func exportSpans(tb testing.TB, cluster *localcluster.Cluster, spans []sentSpan) {
	tb.Helper()
	request, err := encodeRequest(spans)
	requireNoError(tb, err)
	client, err := exporter.Dial(cluster.FindNode("collector-0").OTLPHTTP)
	requireNoError(tb, err)
	defer client.Close()
	waitUntil(tb, func() error {
		_, err := client.Export(tb.Context(), request, exporter.Options{})
		return err
	})
}

func describeTrace(ctx context.Context, client *api.Client, span sentSpan) (string, error) {
	trace, err := client.GetTrace(ctx, span.getTraceID().String())
	if failure, isAPIError := errors.AsType[*api.Error](err); isAPIError && failure.StatusCode == http.StatusNotFound {
		return "absent", nil
	} else if err != nil {
		return "", err
	}
	decoded, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(trace.Trace)
	if err != nil {
		return "", err
	}
	var names []string
	for _, resource := range decoded.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, stored := range scope.Spans().All() {
				names = append(names, stored.Name())
			}
		}
	}
	slices.Sort(names)
	return fmt.Sprintf("%s %v keep_reason=%s folded=%d spans=%v", trace.Status, trace.Reasons, trace.KeepReason, trace.FoldedSpanCount, names), nil
}

func checkTraces(ctx context.Context, client *api.Client, spans []sentSpan) error {
	for _, span := range spans {
		if expected, isDetermined := expectedTraces[span.Kind]; isDetermined && !span.IsChild {
			if actual, err := describeTrace(ctx, client, span); err != nil || actual != expected {
				return errors.Join(err, fmt.Errorf("trace %d is %q, expected %q", span.TraceNumber, actual, expected))
			}
		}
	}
	return nil
}

// findQueryEnd returns the end of a query that includes the last window of spans.
func findQueryEnd(spans []sentSpan) int64 {
	return slices.MaxFunc(spans, func(left, right sentSpan) int { return int(left.EndTime - right.EndTime) }).EndTime + 1
}

// checkResults compares the sealed results of the rule "amount", up to the last window of spans, with sums over spans.
// The results of the windows of gapSpans, which are among spans, must be partial instead.
func checkResults(ctx context.Context, client *api.Client, spans []sentSpan, gapSpans ...sentSpan) error {
	states := map[int64]string{}
	for _, span := range gapSpans {
		states[span.EndTime-span.EndTime%windowSeconds] = api.StatePartial
	}
	counts, sums := map[int64]int{}, map[int64]uint64{}
	for _, span := range spans {
		window := span.EndTime - span.EndTime%windowSeconds
		counts[window], sums[window] = counts[window]+1, sums[window]+span.TraceNumber
	}
	var actual, expected []string
	for _, window := range slices.Sorted(maps.Keys(counts)) {
		state := cmp.Or(states[window], api.StateSealed)
		expected = append(expected, fmt.Sprintln(window, state, counts[window], sums[window]))
	}
	err := client.StreamResults(ctx, api.ResultQuery{Rule: "amount", End: new(findQueryEnd(spans))}, func(result api.Result) error {
		actual = append(actual, fmt.Sprintln(result.WindowStart, result.State, result.Count, result.Value))
		return nil
	})
	if slices.Sort(actual); err == nil && !slices.Equal(actual, expected) {
		return fmt.Errorf("the results are\n%sexpected\n%s", strings.Join(actual, ""), strings.Join(expected, ""))
	}
	return err
}
