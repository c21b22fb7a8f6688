package traceql

import (
	"errors"
	"math/big"
	"reflect"
	"strings"
	"testing"
)

var canonicalForms = map[string]string{
	`{}`:                               `true`,
	`(({ .cached }))`:                  `.cached`,
	`{span:kind=server&&status!=ok}`:   `((kind = server) && (status != ok))`,
	`{ (.a || .b) && .c }`:             `((.a || .b) && .c)`,
	`{ 1 + 2 * 3 ^ 4 ^ 5 - 6 > .a }`:   `(((1 + (2 * (3 ^ (4 ^ 5)))) - 6) > .a)`,
	`{ -2 ^ 2 = (-2) ^ -.a }`:          `((-(2 ^ 2)) = ((-2) ^ (-.a)))`,
	`{ !.a = .b }`:                     `((!.a) = .b)`,
	`{ span.a-b/c*d+e>.5 }`:            `(span.a-b/c*d+e > 5e-01)`,
	`{ span.x."a \"b\\".y != nil }`:    `(span."x.a \"b\\.y" != nil)`,
	`{ ."5xx" = 2.0 }`:                 `(."5xx" = 2e+00)`,
	`{ duration > 1d12h }`:             `(duration > 129600000000000)`,
	`{ .a > -1.5µs }`:                  `(.a > -1500)`,
	`{ minInt = -9223372036854775808}`: `(-9223372036854775808 = -9223372036854775808)`,
	"{ name =~ `\\d+` } // comment":    `(name =~ "\\d+")`,
	"{ /* a */\n resource.地域 = \"\" }": `(resource.地域 = "")`,
	`{ event:name = link.a }`:          `(event:name = link.a)`,
	`{ span:parentID = nil }`:          `(span:parentID = nil)`,
}

func TestParseFilter(t *testing.T) {
	for text, expected := range canonicalForms {
		query, err := Parse(text)
		if err != nil {
			t.Errorf("%s: %v", text, err)
		} else if actual := query.Filter.String(); actual != expected {
			t.Errorf("%s: filter is %s, expected %s", text, actual, expected)
		}
	}
}

func TestParseFunction(t *testing.T) {
	duration := Field{Text: "span:duration", Scope: ScopeSpan, Intrinsic: IntrinsicDuration}
	size := Field{Text: `span."size"`, Scope: ScopeSpan, Attribute: "size"}
	for text, expected := range map[string]Query{
		`rate()`: {Function: FunctionRate},
		`count_over_time() by (span."size", span:duration)`: {Function: FunctionCount, GroupBy: GroupByFields(size, duration)},
		`sum_over_time(span."size")`:                        {Function: FunctionSum, Field: size},
		`min_over_time(span."size")`:                        {Function: FunctionMin, Field: size},
		`max_over_time(span."size")`:                        {Function: FunctionMax, Field: size},
		`avg_over_time(span."size")`:                        {Function: FunctionAverage, Field: size},
		`count_distinct_over_time(span."size")`:             {Function: FunctionCountDistinct, Field: size},
		`histogram_over_time(span:duration)`:                {Function: FunctionNativeHistogram, Field: duration},
		`histogram_over_time(span."size", -1, 2.5, 1us)`: {
			Function: FunctionHistogram, Field: size, Bounds: []Number{{Int: -1}, {IsFloat: true, Float: 2.5}, {Int: 1000}},
		},
		`quantile_over_time(span:duration, .990, 0.07)`: {
			Function: FunctionQuantile, Field: duration, Quantiles: []Quantile{{".990", big.NewRat(99, 100)}, {"0.07", big.NewRat(7, 100)}},
		},
	} {
		expected.Filter = keywordLiterals["true"]
		actual, err := Parse("{} | " + text)
		if err != nil || !reflect.DeepEqual(*actual, expected) || actual.IsDuration() != (expected.Field == duration) {
			t.Errorf("%s: query is %+v with error %v, expected %+v", text, actual, err, expected)
		}
	}
}

var errorMessages = map[string]string{
	`sum(rate(x))`:                 "column 1: expected a TraceQL filter",
	`{ .a = 1 || .b && .c }`:       "column 16: mixing && and || requires parentheses: write `(.a = 1 || .b) && .c` (Tempo's reading) or `.a = 1 || (.b && .c)`",
	`{ .a && .b && .c || .d }`:     "`(.a && .b && .c) || .d` (Tempo's reading) or `.a && .b && (.c || .d)`",
	`{ .a } >> { .b }`:             "needs the whole trace",
	`({ .a }) && ({ .b })`:         "needs the whole trace",
	`{ span:childCount > 1 }`:      "needs the whole trace",
	`{ parent.a = 1 }`:             "write `parent.span.a` or `parent.resource.a`",
	`{} | count() > 2`:             "use `count_over_time`",
	`{} | compare({})`:             "the supported functions are count_over_time, rate,",
	`{} | select(.a)`:              "pipeline stage `select`",
	`{} | rate() | topk(3)`:        "after the function is not supported",
	`{} | rate() > 3`:              "after the function is not supported",
	`{} | rate() with(sample=1)`:   "query hints",
	`{} | rate(duration)`:          "takes no arguments",
	`{} | sum_over_time()`:         "requires a field",
	`{} | sum_over_time(.a, 1)`:    "takes one argument",
	`{} | sum_over_time(kind)`:     "`kind` has type kind, expected number",
	`{} | rate() by (.a, .a)`:      "duplicate field or label `.a`",
	`{} | rate() by (.a + 1)`:      "write `.a + 1 as NAME`",
	`{ http.route = "/" }`:         "span.http.route",
	`{ span:nme = "a" }`:           "unknown intrinsic",
	`{ status = ERROR }`:           "write `error`",
	`{ status = "error" }`:         "unquoted keywords unset, ok, error",
	`{ .level = error }`:           "attributes with quoted strings",
	`{ kind > server }`:            "supports only = and !=",
	`{ .a < nil }`:                 "supports only = and !=",
	`{ .a + 1 = nil }`:             "only a field",
	`{ duration > "1s" }`:          "has type string, expected number",
	`{ duration }`:                 "expected boolean",
	`{ !name = "a" }`:              "enclose it in parentheses",
	`{ .a == 1 }`:                  "is `=`, not `==`",
	`{ .a = 'b' }`:                 "double quotes",
	`{ .a % 0.0 = 1 }`:             "division by zero",
	`{ .a =~ "a)|(b" }`:            "unexpected )",
	`{ .a =~ "\d" }`:               "double each backslash",
	`{ .a =~ .b }`:                 "must be a string literal",
	`{ .a > 5sec }`:                "duration units",
	`{ .a = 9223372036854775808 }`: "exceeds the int64 range; write",
	`{ span. = 1 }`:                "expected an attribute name",
	`{ span."a = 1 }`:              "unterminated quote",
	"{ .é = 1 &&\n .é = }":         "line 2, column 7: expected a field or a literal, found `}`",
	`{ .a = 1`:                     "expected `}`, found the end",

	`{} | quantile_over_time(duration)`:           "requires a quantile",
	`{} | quantile_over_time(duration, 99)`:       "from 0 to 1",
	`{} | quantile_over_time(duration, 1e-999)`:   "bits of precision",
	`{} | quantile_over_time(duration, 0.5, 0.5)`: "duplicate quantile",
	`{} | histogram_over_time(duration, 0.1)`:     "has no unit",
	`{} | histogram_over_time(.a, 1, 1.0)`:        "strictly ascending",

	"{" + strings.Repeat("(", 1000):                       "levels deep",
	"{" + strings.Repeat("1+", maxOperatorCount+1) + "1}": "more than 2048 operators",
	strings.Repeat(" ", maxExpressionBytes+1):             "the limit is 65536",
}

func TestParseReportsCause(t *testing.T) {
	for text, expected := range errorMessages {
		if _, actual := Parse(text); actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("%.80s: error is %v, expected it to contain %q", text, actual, expected)
		}
	}
}

// FuzzParse checks that every error has a position, and that a canonical form parses to itself.
func FuzzParse(f *testing.F) {
	for _, seeds := range []map[string]string{canonicalForms, errorMessages} {
		for text := range seeds {
			f.Add(text[:min(len(text), 100)])
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		query, err := Parse(text)
		if err != nil {
			if _, hasPosition := errors.AsType[*Error](err); !hasPosition {
				t.Fatalf("error %v has type %T, expected *Error", err, err)
			}
			return
		}
		expected := query.Filter.String()
		if 3*strings.Count(expected, "(") >= maxNestingDepth || len(expected)+2 > maxExpressionBytes {
			return // The canonical form adds parentheses and escapes, so it can exceed the limits.
		}
		reparsed, err := Parse("{" + expected + "}")
		if err != nil {
			t.Fatalf("canonical form %s: %v", expected, err)
		}
		if actual := reparsed.Filter.String(); actual != expected {
			t.Fatalf("canonical form is %s, expected %s", actual, expected)
		}
	})
}
