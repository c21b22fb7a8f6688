package rules_test

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/regexpbudget"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

func TestGeneratedRulesFitPatternBudget(t *testing.T) {
	config := workload.NewDefaultConfig()
	config.RuleCount = 10_000
	ruleList, err := rules.Parse(workload.FormatRuleFiles(config, workload.GenerateRules(config), time.Minute), 60)
	if err != nil {
		t.Fatal(err)
	}
	const maxExpected = regexpbudget.MaxRuleSetBytes / 10
	actual, err := rules.MeasurePatterns(ruleList)
	if t.Logf("rule_count=%d pattern_bytes=%d", len(ruleList), actual); err != nil || actual == 0 || actual > maxExpected {
		t.Errorf("pattern size is %d bytes with error %v, expected 1 to %d", actual, err, maxExpected)
	}
}
