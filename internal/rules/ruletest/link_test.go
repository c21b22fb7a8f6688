package ruletest

import (
	"errors"
	"os"
	"testing"
)

func TestRuleFilesAreRelativeToTheLinkTarget(t *testing.T) {
	t.Chdir(t.TempDir())
	const ruleText = "groups: [{name: a, rules: [{record: spans, expr: '{} | count_over_time()'}]}]"
	const testText = "rule_files: [../common.yaml]\ntests: [{name: a, spans: [{name: a}], expected: {spans: [{value: 1}]}}]"
	err := errors.Join(os.MkdirAll("teams/billing", 0o700), os.Mkdir("rules", 0o700), os.Symlink("../teams/billing", "rules/billing"),
		os.WriteFile("teams/common.yaml", []byte(ruleText), 0o600), os.WriteFile("teams/billing/a.test.yaml", []byte(testText), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	if outcomes, err := RunFile(t.Context(), "rules/billing/a.test.yaml"); err != nil || len(outcomes) != 1 {
		t.Errorf("RunFile returned %d outcomes and the error %v, expected 1 and none", len(outcomes), err)
	}
}
