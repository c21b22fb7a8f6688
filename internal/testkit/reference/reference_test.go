package reference

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
)

func makeTestSpan(t *testing.T, attributes map[string]any) Span {
	t.Helper()
	resourceSpans := ptrace.NewResourceSpans()
	resourceSpans.Resource().Attributes().PutStr("service.name", "quote")
	resourceSpans.Resource().Attributes().PutStr("text", "resource")
	scopeSpans := resourceSpans.ScopeSpans().AppendEmpty()
	scopeSpans.Scope().SetName("library")
	span := scopeSpans.Spans().AppendEmpty()
	span.SetSpanID(pcommon.SpanID{0xab})
	span.SetName("GET /quote")
	span.SetKind(ptrace.SpanKindServer)
	span.SetStartTimestamp(1e9)
	span.SetEndTimestamp(2.5e9)
	span.Events().AppendEmpty().SetName("retry")
	exception := span.Events().AppendEmpty()
	exception.SetName("exception")
	exception.SetTimestamp(2e9)
	exception.Attributes().PutStr("type", "Timeout")
	if err := span.Attributes().FromRaw(attributes); err != nil {
		t.Fatal(err)
	}
	return Span{Span: span, ResourceSpans: resourceSpans, ScopeSpans: scopeSpans}
}

func evaluateRule(t *testing.T, text string, spans ...Span) (*Rule, []Match) {
	t.Helper()
	rule, err := ParseRule(text)
	if err != nil {
		t.Fatal(err)
	}
	evaluator := NewEvaluator([]*Rule{rule})
	var matches []Match
	for _, span := range spans {
		matches = append(matches, evaluator.Evaluate(span)...)
	}
	return rule, matches
}

var testAttributes = map[string]any{
	"code": 500, "text": "500", "ratio": 0.5, "flag": true, "large": 1<<53 + 1, "nan": math.NaN(), "a b": "x", "empty": nil,
	"list": []any{"a", 2}, "none": []any{}, "bytes": []byte{1}, "map": map[string]any{"k": "v"}, "invalid": "a\xff\xfeb", "blank": "",
}

func TestFilterTruthValues(t *testing.T) {
	span := makeTestSpan(t, testAttributes)
	for expected, filters := range map[truth][]string{
		truthTrue: {
			`resource.service.name = "quote" && kind = server`, `span.text >= 500`, `span.text < "6"`, `.text = "500"`, `.service.name != nil`,
			`span.flag`, `span."a b" = "x"`, `span.empty = nil`, `span:parentID = nil`, `span:id = "ab00000000000000"`, `status = unset`,
			`duration = 1.5s`, `duration < 1d2h`, `duration > -1s`, "name =~ `GET.*`", `name !~ "GET"`, `span.bytes != nil`,
			`span.large > 9007199254740992.0`, `span.code / 3 = 166`, `-span.code % 3 = -2`, `2 ^ 3 ^ 2 = 512`, `1 + 2 * 3 = 7`, `7 - 2 - 1 = 4`,
			`maxInt + 1 > maxInt`, `span.ratio = .5`, `span.list = "a"`, `span.list > 1`, `span.none != 1`, `span.absent = 1 || true`,
			`event:name = "exception"`, `event.type = "Timeout"`, `event:timeSinceStart = 1s`, `instrumentation:name = "library"`,
		},
		truthFalse: {
			`span.absent = 1 && false`, `span.list != "a"`, `span.list = 3`, `span.none = 1`, `event:name != "retry"`,
			`span.text = "500.0"`, `resource.service.name = "other"`, `link.key != nil`, "true /* a */ && // b\n false",
		},
		truthUnknown: {
			`span.absent = 1`, `span.absent != 1`, `name > 1`, `span.nan = span.nan`, `span.code =~ "500"`, `span.bytes = "AQ=="`,
			`1 / (span.code - 500) = 1`, `span.list = span.list`, `span.code`, `link:spanID = ""`, `resource.absent = 1 && true`,
		},
	} {
		for _, filter := range filters {
			_, positive := evaluateRule(t, "{"+filter+"}", span)
			_, negative := evaluateRule(t, "{!("+filter+")}", span)
			if actual := truth(len(positive) - len(negative)); actual != expected || len(positive)+len(negative) > 1 {
				t.Errorf("%s: truth value is %d, expected %d", filter, actual, expected)
			}
		}
	}
}

func TestGroupLabels(t *testing.T) {
	expected := map[string]string{
		"span.code": "500", "span.ratio": "0.5", "span.flag": "true", "span.list": `["a",2]`, "span.none": "[]", "span.bytes": "AQ==",
		"span.map": `{"k":"v"}`, "span.invalid": "a\uFFFDb", "span.nan": "NaN", "kind": "server", "event:name": "retry", `span."a b"`: "x",
	}
	fields := []string{"span.absent", "span.blank", "span.empty"}
	for field := range expected {
		fields = append(fields, field)
	}
	_, matches := evaluateRule(t, "{} | rate() by ("+strings.Join(fields, ", ")+")", makeTestSpan(t, testAttributes))
	if actual := matches[0].Group; actual != FormatGroup(expected) {
		t.Errorf("group is %s, expected %s", actual, FormatGroup(expected))
	}
}

func TestAggregates(t *testing.T) {
	for _, test := range []struct {
		function string
		inputs   []any
		expected api.Result
	}{
		{"count_over_time()", []any{nil, 1}, api.Result{Count: 2, Value: "2"}},
		{"rate()", []any{1, 1, 1}, api.Result{Count: 3, Value: "0.05"}},
		{"sum_over_time(.x)", []any{math.MaxInt64, "1", "1e3", nil, math.NaN(), true}, api.Result{Count: 2, Value: "9223372036854775808"}},
		{"sum_over_time(.x)", []any{1e100, 0.25, -1e100}, api.Result{Count: 3, Value: "0.25"}},
		{"sum_over_time(.x)", []any{math.Inf(1), 1, math.Inf(-1)}, api.Result{Count: 3, Value: "NaN"}},
		{"avg_over_time(.x * 2)", []any{1, 1, 2}, api.Result{Count: 3, Value: "2.6666666666666665"}},
		{"min_over_time(.x)", []any{1, -2.0, "-1.5"}, api.Result{Count: 3, Value: "-2"}},
		{"max_over_time(.x)", []any{1<<53 + 1, float64(1 << 53)}, api.Result{Count: 2, Value: "9007199254740993"}},
		{"count_distinct_over_time(.x)", []any{200, "200", 200.0, "", nil, math.NaN()}, api.Result{Count: 4, Value: "2"}},
		{
			"quantile_over_time(.x, 0, 0.70, .71, 1)", []any{10, 9, 8, 7, 6, 5, 4, 3, 2, 1},
			api.Result{Count: 10, Quantiles: map[string]string{"0": "1", "0.70": "7", ".71": "8", "1": "10"}},
		},
		{"histogram_over_time(.x, -1, 2.5, 1us)", []any{-1, 0, 2.5, 1001}, api.Result{Count: 4, Sum: "1002.5", Buckets: []uint64{1, 2, 0, 1}}},
		{"histogram_over_time(.x)", []any{2, 1, 1.01, 0, -4, math.Inf(1), math.Inf(-1), 2}, api.Result{
			Count: 8, Sum: "NaN", Buckets: []uint64{1, 1, 1, 1, 1, 2, 1},
			NativeBuckets: []api.NativeBucket{{Sign: -1, Index: 8193}, {Sign: -1, Index: 16}, {}, {Sign: 1}, {Sign: 1, Index: 1}, {Sign: 1, Index: 8}},
		}},
		{"histogram_over_time(duration)", []any{nil}, api.Result{Count: 1, Sum: "1500000000", Buckets: []uint64{1, 0}, NativeBuckets: []api.NativeBucket{{Sign: 1, Index: 5}}}},
	} {
		var spans []Span
		for _, input := range test.inputs {
			spans = append(spans, makeTestSpan(t, map[string]any{"x": input}))
		}
		rule, matches := evaluateRule(t, "{} | "+test.function, spans...)
		var samples []Sample
		for _, match := range matches {
			samples = append(samples, match.Sample)
		}
		if actual := rule.Aggregate(samples, 60); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s of %v is %+v, expected %+v", test.function, test.inputs, actual, test.expected)
		}
	}
}

func TestParseErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		`{ name = }`:                           "expected a field",
		`{ name = "a"`:                         `expected "}"`,
		`{ name =~ "(" }`:                      "regular expression",
		`{ # }`:                                "invalid token",
		`{} | topk(1)`:                         "unknown function",
		`{} | quantile_over_time(duration, 2)`: "not a number in [0, 1]",
	} {
		if _, err := ParseRule(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected it to contain %q", text, err, expected)
		}
	}
}
