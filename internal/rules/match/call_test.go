package match

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
)

func buildCallSpan(t *testing.T) *otlp.Span {
	t.Helper()
	return buildSpan(t, func(resource pcommon.Resource, _ pcommon.InstrumentationScope, span ptrace.Span) {
		resource.Attributes().PutStr("service", "Größe")
		span.SetKind(ptrace.SpanKindServer)
		span.Status().SetCode(ptrace.StatusCodeError)
		span.SetEndTimestamp(span.StartTimestamp() + 1_500_000)
		requireNoError(t, span.Attributes().FromRaw(map[string]any{
			"path": "/users/12/orders/345", "code": 503, "empty": "", "null": nil, "list": []any{"a", 1}, "invalid": "a\xff\xfeb",
			"wide": "18446744073709551617", "lines": "SELECT\n1",
			"limit": strings.Repeat("a", maxTextBytes), "long": "/x?" + strings.Repeat("a", maxTextBytes),
		}))
		span.Events().AppendEmpty().SetName("retry")
		span.Events().AppendEmpty().SetName("exception")
	})
}

func TestComputedLabels(t *testing.T) {
	span := buildCallSpan(t)
	for expression, expected := range map[string]string{
		"replace(span.path, `/\\d+`, \"/{id}\")":                          "/users/{id}/orders/{id}",
		`replace(span.path, "^/([a-z]+).*", "${1}_$$")`:                   "users_$",
		`replace(span.path, "x", "y")`:                                    "/users/12/orders/345",
		`replace(span.absent, "^", "y")`:                                  "",
		`replace(span.code, "..$", "xx")`:                                 "5xx",
		`replace(span.list, "1", "2")`:                                    `["a",2]`,
		`replace(span.invalid, "[^ab]", "?")`:                             "a?b",
		`replace(span.lines, "T.*", "T")`:                                 "SELECT",
		`replace(span.limit, "a+", "b")`:                                  "b",
		`replace(span.limit, "^", "b")`:                                   "",
		`replace(span.long, "[?].*", "")`:                                 "/x",
		`replace(span.long, "a+[.]{3}(sha).*", "$1")`:                     "/x?sha",
		`coalesce(span.absent, span.null, span.code)`:                     "503",
		`coalesce(span.empty, "other")`:                                   "",
		`coalesce(span.absent, span.null)`:                                "",
		`coalesce(span.path + 1, "none")`:                                 "none",
		`coalesce(span.absent > 1, false)`:                                "false",
		`concat("STATUS_CODE_", upper(status))`:                           "STATUS_CODE_ERROR",
		`concat(kind, ":", span.code, span.empty)`:                        "server:503",
		`when(kind = server, span.code)`:                                  "503",
		`when(kind = client, span.code)`:                                  "",
		`coalesce(when(span.absent > 1, "a"), when(span.code, "b"), "c")`: "c",
		`concat("a", span.absent)`:                                        "",
		`upper(resource.service)`:                                         "GRÖßE",
		`lower(resource.service)`:                                         "größe",
		`span.code / 100`:                                                 "5",
		`span.wide + 1`:                                                   "18446744073709551618",
		`duration / 1e6`:                                                  "1.5",
		`duration > 1ms && status = error`:                                "true",
		`span.absent > 1`:                                                 "",
		`"constant"`:                                                      "constant",
		`upper(event:name)`:                                               "RETRY",
		`concat(event:name, event:timeSinceStart >= 0, event:name = "exception", event:name)`: "retrytruetrueretry",
	} {
		text := "{} | rate() by (" + expression + " as label)"
		matches := evaluateBothWays(t, compileExpressions(t, text), span)
		if actual := DecodeGroupKey(matches[0].GroupKey)[0]; actual != expected {
			t.Errorf("%s is %.100q, expected %q", expression, actual, expected)
		}
		compareWithReference(t, []string{text}, []*otlp.Span{span})
	}
}

func TestCountedTextsOfCallsAreIndependent(t *testing.T) {
	program := compileExpressions(t,
		`{} | count_distinct_over_time(upper(kind)) by (upper(status) as label)`, `{} | count_distinct_over_time(upper(status))`)
	for _, match := range evaluateBothWays(t, program, buildCallSpan(t)) {
		if actual, expected := string(match.Text), []string{"SERVER", "ERROR"}[match.RuleIndex]; actual != expected {
			t.Errorf("rule %d: text is %q, expected %q", match.RuleIndex, actual, expected)
		}
	}
}

func TestHistogramArgumentIsNotRounded(t *testing.T) {
	matches := evaluateBothWays(t, compileExpressions(t, `{} | histogram_over_time(span.wide)`), buildCallSpan(t))
	if actual, expected := string(matches[0].Number.AppendText(nil)), "18446744073709551617"; actual != expected {
		t.Errorf("number is %s, expected %s", actual, expected)
	}
}

func TestTextFunctionsStopAtTheDeadline(t *testing.T) {
	const call = `replace(span.limit, "(?:a|.b)*c|a", "") = "x"`
	evaluator, checkCount := NewEvaluator(compileExpressions(t, "{ "+strings.Repeat(call+" || ", 9)+call+" }")), 0
	evaluator.SetDeadlineCheck(func() error {
		checkCount++
		return context.Canceled
	})
	if evaluator.Evaluate(buildCallSpan(t)); checkCount != 1 {
		t.Errorf("the deadline was checked %d times, expected once", checkCount)
	}
}

func generateValue(random *rand.Rand, depth int) string {
	if depth == 0 {
		return chooseWord(random, `span.a span.b span.c .a resource.a resource.b event.a event.b link.a kind status duration "aB" 2`)
	}
	generateOperand := func() string { return generateValue(random, random.IntN(depth)) }
	switch random.IntN(8) {
	case 0:
		return fmt.Sprintf("replace(%s, %s, %s)", generateOperand(), chooseWord(random, `"a" "^" "." "[0-9]+" "e(.)"`), chooseWord(random, `"" "2" "<$0>"`))
	case 1:
		return fmt.Sprintf("%s(%s)", chooseWord(random, "upper lower coalesce"), generateOperand())
	case 2:
		return fmt.Sprintf("concat(%s, %s, %s)", generateOperand(), generateOperand(), generateOperand())
	case 3:
		return "(" + generateFilter(random, 1) + ")"
	case 4:
		return fmt.Sprintf("(coalesce(span.d, %s) %s 2)", generateOperand(), chooseWord(random, "+ / >"))
	case 5:
		return fmt.Sprintf("when(%s, %s)", []string{generateFilter(random, 1), "span.a", "event.a"}[random.IntN(3)], generateOperand())
	default:
		return fmt.Sprintf("coalesce(%s, %s)", generateOperand(), generateOperand())
	}
}

// FuzzCalls puts random calls in filters, arguments and by().
func FuzzCalls(f *testing.F) {
	for seed, ruleCount := range []uint8{1, 2, 5, 20, 100, 250} {
		f.Add(uint64(seed), ruleCount)
	}
	f.Fuzz(func(t *testing.T, seed uint64, ruleCount uint8) {
		random := rand.New(rand.NewPCG(seed, 0))
		generateCall := func() string { // Its type is that of an attribute.
			return fmt.Sprintf("coalesce(%s, %s)", chooseWord(random, "span.e resource.a event.a"), generateValue(random, random.IntN(3)))
		}
		var expressions []string
		for range ruleCount {
			filter := []string{
				"true", generateFilter(random, 1), generateCall(),
				generateCall() + chooseWord(random, `=2 ="a" >1 =nil !=nil =~"(?i)a.*" !~"2"`),
				"upper(" + generateValue(random, random.IntN(2)) + ")" + chooseWord(random, `="A" !="SERVER" ="6" ="3" >1 !=nil`),
			}[random.IntN(5)]
			function := []string{"rate()", "max_over_time(" + generateCall() + ")", "count_distinct_over_time(" + generateCall() + ")"}[random.IntN(3)]
			expressions = append(expressions, fmt.Sprintf("{ %s } | %s by (%s as first, %s as second)",
				filter, function, generateValue(random, random.IntN(4)), generateValue(random, random.IntN(2))))
		}
		compareWithReference(t, expressions, generateSpans(t, random, 200))
	})
}
