package verify

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
)

var _ Cluster = (*api.Client)(nil)

// testSpan is a span of the window [1000, 1010), unless endSecond is set. Span 1 is the root of its trace.
type testSpan struct {
	traceNumber, spanNumber int
	duration, endSecond     int64
	isError                 bool
	name                    string
}

var (
	errorRoot       = testSpan{traceNumber: 1, spanNumber: 1, duration: 1}
	errorChild      = testSpan{traceNumber: 1, spanNumber: 2, duration: 2, isError: true}
	foldedChild     = testSpan{traceNumber: 2, spanNumber: 2, duration: 4}
	lateErrorRoot   = testSpan{traceNumber: 2, spanNumber: 1, duration: 8, isError: true}
	healthyRoot     = testSpan{traceNumber: 3, spanNumber: 1, duration: 16}
	keptRoot        = testSpan{traceNumber: 4, spanNumber: 1, duration: 32, name: "keep"}
	outOfWindowRoot = testSpan{traceNumber: 5, spanNumber: 1, endSecond: 995}
	countedInDoubt  = testSpan{traceNumber: 6, spanNumber: 1, duration: 100}
	absentInDoubt   = testSpan{traceNumber: 7, spanNumber: 1, duration: 200}
)

func (span testSpan) getTraceID() pcommon.TraceID {
	return pcommon.TraceID{byte(span.traceNumber >> 8), byte(span.traceNumber)}
}

// fixture is a History and a Cluster whose replies are correct for it.
type fixture struct {
	t        testing.TB
	history  *History
	status   api.Status
	ruleSets []api.RuleSet
	windows  []api.Window
	results  []api.Result
	traces   map[string]*api.Trace
}

// Indexes of fixture.results.
const (
	countIndex = iota
	sumIndex
	maxIndex
)

func newFixture(t testing.TB, options Options) *fixture {
	t.Helper()
	test := &fixture{
		t: t, history: NewHistory(options), traces: map[string]*api.Trace{},
		status: api.Status{WindowSeconds: 10, SealedBefore: 1100, ClusterTime: 1200},
		ruleSets: []api.RuleSet{{Number: 1, Rules: []api.Rule{
			{Name: "count", Version: "count", IntervalSeconds: 10, Expression: "{} | count_over_time()"},
			{Name: "sum", Version: "sum", IntervalSeconds: 20, Expression: "{} | sum_over_time(duration)"},
			{Name: "max", Version: "max", IntervalSeconds: 10, Expression: "{} | max_over_time(duration)"},
			{Name: "unmatched", Version: "unmatched", IntervalSeconds: 10, Expression: "{ false } | count_over_time()"},
			{Name: "keep", Version: "keep", Keep: true, Expression: `{ name = "keep" }`},
		}}},
		windows: []api.Window{
			{WindowStart: 990, State: api.StateSealed, RuleSet: 1, RejectedSpanCount: 1},
			{WindowStart: 1000, State: api.StateSealed, RuleSet: 1, Audit: api.Audit{
				Unique: 7, Folded: 3, Raw: 4, Duplicate: 1, RawByReason: map[string]uint64{keepError: 3, keepRule: 1},
			}},
		},
		results: []api.Result{makeResult("count", 7, 7), makeResult("sum", 7, 163), makeResult("max", 7, 100)},
	}
	test.sendSpans(1005, Attempt{Outcome: OutcomeInDoubt}, errorRoot, countedInDoubt, absentInDoubt)
	test.sendSpans(1006, Attempt{Outcome: OutcomeAcknowledged}, errorRoot, foldedChild, healthyRoot, keptRoot)
	test.sendSpans(1007, Attempt{Outcome: OutcomeRejected}, testSpan{traceNumber: 8, spanNumber: 1})
	test.sendSpans(1035, Attempt{Outcome: OutcomePartialSuccess, RejectedSpanCount: 2, Message: "admissible end times are [1000, 1600)"},
		errorChild, healthyRoot, outOfWindowRoot, testSpan{traceNumber: 1})
	test.sendSpans(1037, Attempt{Outcome: OutcomeAcknowledged}, lateErrorRoot)
	test.storeTrace(keepError, errorRoot, errorChild)
	markIncomplete(test.storeTrace(keepError, lateErrorRoot), api.ReasonLateError, 1)
	test.storeTrace(keepRule, keptRoot)
	test.storeTrace(keepOutOfWindow, outOfWindowRoot)
	return test
}

func makeResult(rule string, count uint64, value int) api.Result {
	return api.Result{Rule: rule, RuleVersion: rule, WindowStart: 1000, State: api.StateSealed, Count: count, Value: strconv.Itoa(value), ExemplarTraceID: errorRoot.getTraceID().String()}
}

func markIncomplete(trace *api.Trace, reason string, foldedSpanCount uint64) {
	trace.Status, trace.Reasons, trace.FoldedSpanCount = api.TraceIncomplete, []string{reason}, foldedSpanCount
}

func (test *fixture) encodeSpans(marshaler ptrace.Marshaler, spans []testSpan) []byte {
	traces := ptrace.NewTraces()
	resourceSpans := traces.ResourceSpans().AppendEmpty()
	resourceSpans.Resource().Attributes().PutStr("service.name", "quote")
	scopeSpans := resourceSpans.ScopeSpans().AppendEmpty()
	scopeSpans.SetSchemaUrl("scope-schema")
	for _, source := range spans {
		end := pcommon.Timestamp(cmp.Or(source.endSecond, 1004) * 1e9)
		span := scopeSpans.Spans().AppendEmpty()
		span.SetTraceID(source.getTraceID())
		span.SetSpanID(pcommon.SpanID{byte(source.spanNumber)})
		span.SetParentSpanID(pcommon.SpanID{byte(source.spanNumber - 1)})
		span.SetName(source.name)
		span.TraceState().FromRaw("vendor=1")
		span.SetStartTimestamp(end - pcommon.Timestamp(source.duration))
		span.SetEndTimestamp(end)
		if source.isError {
			span.Status().SetCode(ptrace.StatusCodeError)
		}
	}
	encoded, err := marshaler.MarshalTraces(traces)
	if err != nil {
		test.t.Fatal(err)
	}
	return encoded
}

func (test *fixture) sendSpans(second int64, attempt Attempt, spans ...testSpan) {
	attempt.Request = test.encodeSpans(&ptrace.ProtoMarshaler{}, spans)
	attempt.SentAt, attempt.RepliedAt = time.Unix(second, 0), time.Unix(second, 0)
	test.history.RecordAttempt(attempt)
}

func (test *fixture) storeTrace(keepReason string, spans ...testSpan) *api.Trace {
	trace := &api.Trace{Status: api.TraceComplete, KeepReason: keepReason, AsOf: 1100, Trace: test.encodeSpans(&ptrace.JSONMarshaler{}, spans)}
	test.traces[spans[0].getTraceID().String()] = trace
	return trace
}

func (test *fixture) findTrace(span testSpan) *api.Trace {
	return test.traces[span.getTraceID().String()]
}
func (test *fixture) deleteTrace(span testSpan) { delete(test.traces, span.getTraceID().String()) }

func (test *fixture) runCheck() *Report {
	report, err := Check(test.t.Context(), test.history, test)
	if err != nil {
		test.t.Fatal(err)
	}
	return report
}

func (test *fixture) StreamResults(_ context.Context, query api.ResultQuery, visit func(api.Result) error) error {
	for _, result := range test.results {
		if query.Rule != "" && query.Rule != result.Rule {
			continue
		}
		if err := visit(result); err != nil {
			return err
		}
	}
	return nil
}

func (test *fixture) ListWindows(context.Context, *int64, *int64) ([]api.Window, error) {
	return slices.Clone(test.windows), nil
}

func (test *fixture) GetTrace(_ context.Context, hexID string) (api.Trace, error) {
	if trace := test.traces[hexID]; trace != nil {
		return *trace, nil
	}
	return api.Trace{}, &api.Error{StatusCode: http.StatusNotFound}
}

func (test *fixture) GetStatus(context.Context) (api.Status, error) { return test.status, nil }

func (test *fixture) GetRulesStatus(context.Context) (api.RulesStatus, error) {
	return api.RulesStatus{RuleSets: test.ruleSets}, nil
}

func (test *fixture) GetRuleSet(_ context.Context, number int64) (api.RuleSet, error) {
	return test.ruleSets[number-1], nil
}
