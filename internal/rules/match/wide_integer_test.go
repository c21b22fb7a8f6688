package match

import (
	"fmt"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func buildSpanWithWideIntegers(t *testing.T, a string) *otlp.Span {
	t.Helper()
	return buildSpan(t, func(_ pcommon.Resource, _ pcommon.InstrumentationScope, span ptrace.Span) {
		span.Attributes().PutStr("a", a)
		span.Attributes().PutStr("negative", "-9223372036854775809")
		span.Attributes().PutDouble("float", 1<<63)
	})
}

// A stored rule and its upgraded version share one program, as they do in a window of an upgrade.
func TestOnlyUpgradedRulesHaveWideIntegers(t *testing.T) {
	for _, test := range []struct{ expression, expectedStored, expected string }{
		{`{} | max_over_time(span.a)`, "9223372036854776000()", "9223372036854775809()"},
		{`{} | min_over_time(.negative)`, "-9223372036854775808()", "-9223372036854775809()"},
		{`{} | sum_over_time(span.a % 10)`, "8()", "9()"},
		{`{} | sum_over_time(-span.a - span.negative + 1)`, "1()", "1()"},
		{`{} | count_distinct_over_time(span.a + 1)`, "09223372036854776000()", "09223372036854775810()"},
		{`{} | histogram_over_time(span.a, 9223372036854775808.0)`, "9223372036854776000()", "9223372036854775809()"},
		{`{ span.a = 9223372036854775808.0 } | rate()`, "0()", ""},
		{`{ span.a > 9223372036854775808.0 } | rate()`, "", "0()"},
		{`{ span.a != span.float } | rate()`, "", "0()"},
		{`{ span.float = "9223372036854775809" } | rate()`, "0()", ""},
		{`{ span.negative = minInt } | rate()`, "0()", ""},
		{`{ span.negative < minInt } | rate()`, "", "0()"},
		{`{ span.a = "9223372036854775808" + 2 } | rate()`, "0()", ""},
	} {
		ruleList := upgradeStoredRule(t, test.expression)
		actual := formatMatches(t, NewEvaluator(Compile(ruleList)), buildSpanWithWideIntegers(t, "9223372036854775809"))
		if actual[0] != test.expectedStored || actual[1] != test.expected || ruleList[0].Version == ruleList[1].Version {
			t.Errorf("%s: versions %s and %s give %q, expected different versions with %q and %q",
				test.expression, ruleList[0].Version, ruleList[1].Version, actual, test.expectedStored, test.expected)
		}
	}
	for _, expression := range []string{
		`{ span.a > 500 && span.a != "7" && span.a =~ "9+" && span.a != nil } | rate() by (span.a)`,
		`{ span.a * 0.5 > 1 } | quantile_over_time(duration, 0.5)`,
		`{} | histogram_over_time(span.a, 1, 10)`, `{} | histogram_over_time(span.a)`, `{} | count_distinct_over_time(span.a)`,
	} {
		if ruleList := upgradeStoredRule(t, expression); ruleList[0].Version != ruleList[1].Version {
			t.Errorf("%s: the version is %s, expected %s", expression, ruleList[1].Version, ruleList[0].Version)
		}
	}
}

// upgradeStoredRule returns the rule as release 0.3.0 stored it, and its upgraded version.
func upgradeStoredRule(t *testing.T, expression string) []*rules.Rule {
	t.Helper()
	stored, decodeErr := rules.DecodeUnparsedSet(rules.EncodeSet([]*rules.Rule{{Name: "a", Expression: expression}}))
	upgraded, _, upgradeErr := rules.UpgradeSet(stored)
	ruleList, err := rules.DecodeSet(rules.EncodeSet(append(stored, upgraded...)))
	requireNoError(t, decodeErr, upgradeErr, err)
	return ruleList
}

func TestWideIntegersMatchReference(t *testing.T) {
	var expressions []string
	const operands = `span.negative span.float 3 0.5 minInt maxInt 9223372036854775808.0 "18446744073709551615"`
	for operand := range strings.FieldsSeq(operands) {
		for operator := range strings.FieldsSeq("= != < <= > >=") {
			expressions = append(expressions, fmt.Sprintf("{ span.a %s %s } | rate()", operator, operand))
		}
		for operator := range strings.FieldsSeq("+ - * / % ^") {
			expressions = append(expressions, fmt.Sprintf("{} | max_over_time(span.a %s %s)", operator, operand))
		}
	}
	var spans []*otlp.Span
	for _, digits := range []string{
		"7", "9223372036854775808", "009223372036854775809", "18446744073709551615", strings.Repeat("9", 308), strings.Repeat("9", 309),
	} {
		spans = append(spans, buildSpanWithWideIntegers(t, digits), buildSpanWithWideIntegers(t, "-"+digits))
	}
	compareWithReference(t, expressions, spans)
}

func TestAdviceForWideLiteralComparesNumbers(t *testing.T) {
	_, err := traceql.Parse("{ span.a > 10000000000000000000 }")
	advice := strings.Split(fmt.Sprint(err), "`")
	if len(advice) != 7 {
		t.Fatalf("the error is %v, expected two filters in it", err)
	}
	for filter, expected := range map[string]string{advice[3]: "10000000000000000000", advice[5]: "10000000000000000001"} {
		evaluator := NewEvaluator(Compile(upgradeStoredRule(t, "{ "+filter+" } | rate()")[1:]))
		for _, value := range []string{"5", "9999999999999999999", "10000000000000000000", "10000000000000000001"} {
			isMatched := formatMatches(t, evaluator, buildSpanWithWideIntegers(t, value))[0] != ""
			if isMatched != (value == expected) {
				t.Errorf("filter=%s value=%s: is_matched=%t, expected a match only for %s", filter, value, isMatched, expected)
			}
		}
	}
}
