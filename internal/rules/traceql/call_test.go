package traceql

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestParseComputedLabels(t *testing.T) {
	query, err := Parse("{} | rate() by (name as span_name, span:name, coalesce(.a, -.b) as _code2, replace(.a, `\\d`, \"\") as as)")
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, item := range query.GroupBy {
		actual = append(actual, fmt.Sprint(item.Key, " ", item.HasLabel, " ", item.Expression))
	}
	expected := []string{"span_name true name", "span:name false name", "_code2 true coalesce(.a, (-.b))", `as true replace(.a, "\\d", "")`}
	if !slices.Equal(actual, expected) {
		t.Errorf("items are %q, expected %q", actual, expected)
	}
	if query.PatternBytes == 0 {
		t.Error("PatternBytes is 0, expected the size of the pattern of replace()")
	}
}

func TestInvalidCallsAndLabels(t *testing.T) {
	for items, expected := range map[string]string{
		`name as`:                        "expected a label name",
		`name as span.name`:              "expected a label name",
		`name as "n"`:                    "expected a label name",
		`name, kind as name`:             "duplicate field or label `name`",
		`upper(name)`:                    "write `upper(name) as NAME`",
		`nil as x`:                       "`nil` has no value",
		`coalesce(.a, nil) as x`:         "`nil` has no value",
		`coalesce() as x`:                "the argument count is 0",
		`coalesce(.a,) as x`:             "expected a field or a literal",
		`upper(.a, .b) as x`:             "expected `upper(value)`",
		`toUpper(.a) as x`:               "the functions of a value are coalesce, concat, lower, replace, upper",
		`replace(.a, .b, "") as x`:       "must be string literals",
		`replace(.a, "(", "") as x`:      "missing closing )",
		`replace(.a, "a", "$1") as x`:    "no such group",
		`replace(.a, "a{999}", "") as x`: "1001 instructions, the limit is 1000",
		`replace(.a, "()", "` + strings.Repeat("$1", 129) + `") as x`:     "steps per byte, the limit is 128",
		`replace(.a, "(?:.?){450}#", "") as x`:                            "steps per byte, the limit is 128",
		`replace(replace(.a, "(?:.?){30}#", ""), "(?:.?){30}#", "") as x`: "steps per byte, the limit is 128",
		`coalesce(kind, kind) + 1 as x`:                                   "has type kind, expected number",
		strings.Repeat("upper(", 70) + ".a":                               "nested more than 64 levels",
		"concat(" + strings.Repeat(".a, ", maxOperatorCount) + ".a) as x": "more than 2048 operators and function arguments",
	} {
		if _, err := Parse("{} | rate() by (" + items + ")"); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%.100s: error is %v, expected it to contain %q", items, err, expected)
		}
	}
}

func TestUnitOfACall(t *testing.T) {
	for argument, expected := range map[string]bool{
		"coalesce(.a, duration)": true, "coalesce(.a * 1ms, 0)": true, "coalesce(.a, duration) / 60000": false,
		"coalesce(.a, .b)": false, "lower(duration)": false,
	} {
		if query, err := Parse("{} | sum_over_time(" + argument + ")"); err != nil || query.IsDuration() != expected {
			t.Errorf("%s: error=%v, expected is_duration=%t", argument, err, expected)
		}
	}
}
