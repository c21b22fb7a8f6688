package traceql

import (
	"strings"
	"testing"
)

func TestRepairFilterKeepsFinishedConditions(t *testing.T) {
	for text, expected := range map[string]string{
		`{.a="x && y" && name=}`:          `{ .a = "x && y" && true }`,
		`{name= && .a=1}`:                 `{ true && .a = 1 }`,
		`{.a=1 && name="ro`:               `{ .a = 1 && true }`,
		`{.a=1 && status = err}`:          `{ .a = 1 && true }`,
		`{.a=1 && span.ht`:                `{ .a = 1 && true }`,
		`{.a=1 && span.}`:                 `{ .a = 1 && true }`,
		`{.a=1 && span. && .b=2}`:         `{ .a = 1 && true && .b = 2 }`,
		`{.a=1 || name=}`:                 `{ .a = 1 || true }`,
		`{.a=1 && (.b=2 && .c=`:           `{ .a = 1 && (.b = 2 && true) }`,
		`{(.a + 1)>2 && !(.b=2 && .c=)}`:  `{ ( .a + 1 ) > 2 && true }`,
		`{.a=1} | select(`:                `{ .a = 1 }`,
		`{.a=1} >> {name=}`:               `{}`,
		``:                                `{}`,
		"{" + strings.Repeat("(", 10_000): `{}`,
	} {
		if actual := RepairFilter(text); actual != expected {
			t.Errorf("text=%.50q: the filter is %q, expected %q", text, actual, expected)
		}
	}
}
