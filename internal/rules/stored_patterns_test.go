package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/rules/traceql"
)

func formatFoldingRule(characterRange string, rangeCount int) string {
	return "{ name =~ `(?si)[" + strings.Repeat(characterRange, rangeCount) + "]` } | rate()"
}

func TestCostlyCaseFoldingIsRefused(t *testing.T) {
	for _, characterRange := range []string{"B-\U0001E942", `\x{42}-\x{1E942}`, `\\x{1E941}-\x{1E942}`} {
		_, err := traceql.Parse(formatFoldingRule(characterRange, 40))
		checkError(t, err, "case-insensitive ranges")
	}
	if _, err := traceql.Parse(formatFoldingRule(`а-яa-z\x{4e00}-\x{9fff}`, 10)); err != nil {
		t.Error(err)
	}
}

func TestStoredCaseFoldingStaysLoadable(t *testing.T) {
	var stored []*Rule
	for index := range 2 {
		expression := formatFoldingRule("B-\U0001E942", 200)
		stored = append(stored, &Rule{Name: fmt.Sprint("rule", index), Expression: expression, IntervalSeconds: 60})
	}
	if _, err := DecodeSet(EncodeSet(stored)); err != nil {
		t.Error(err)
	}
	if err := checkSetLimits(stored, stored); err != nil {
		t.Error(err)
	}
	checkError(t, checkSetLimits(stored, stored[:1]), "case-insensitive ranges")
}

func TestUpgradeRevisesAnchoredTraceIDPatterns(t *testing.T) {
	for pattern, expected := range map[string]bool{"^a.*|^b.*": true, "^a.*": false} {
		expression := fmt.Sprintf("{ trace:id =~ %q } | rate()", pattern)
		stored := &Rule{Name: "a", Expression: expression, IntervalSeconds: 60, IsRevised: true}
		released, err := DecodeSet(EncodeSet([]*Rule{stored}))
		if err != nil || !strings.Contains(released[0].Query.Filter.(traceql.Binary).Pattern.String(), "0*") {
			t.Fatalf("%s: error=%v, expected the pattern of release 0.3.0", pattern, err)
		}
		upgraded, isAffected, err := UpgradeSet(released)
		if err != nil || isAffected != expected || (upgraded[0].Version != released[0].Version) != expected {
			t.Fatalf("%s: isAffected=%t error=%v, expected a new version: %t", pattern, isAffected, err, expected)
		}
		decoded, err := DecodeSet(EncodeSet(upgraded))
		if _, isAffected, _ := UpgradeSet(decoded); err != nil || isAffected || decoded[0].Version != upgraded[0].Version {
			t.Errorf("%s: error=%v isAffected=%t, expected a stable version", pattern, err, isAffected)
		}
	}
}
