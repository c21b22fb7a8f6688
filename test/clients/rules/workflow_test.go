package rules

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
)

func checkDiffAndHistory(test environment) {
	original, edited := test.writeGroup("search", "index", 1, "search_a", "search_b"), test.writeGroup("search", "index", 2, "search_a", "search_c")
	test.expectOutput(0, "Added (2)", "apply", original)
	test.expectOutput(0, "0 added, 0 changed, 0 removed", "diff", original, "--exit-code")
	const expected = `~ search_a (group index, team search)
-   expr: { duration > 1s } | rate()
+   expr: { duration > 2s } | rate()

- search_b (group index, team search)
-   expr: { duration > 1s } | rate()
-   interval: 5s

+ search_c (group index, team search)
+   expr: { duration > 2s } | rate()
+   interval: 5s

`
	summary := "Compared with rule set " + test.getNewestNumber() + ": 1 added, 1 changed, 1 removed.\n"
	test.expectOutput(0, expected+summary+"Deleting rules needs --prune.", "diff", edited)
	test.expectOutput(2, expected+summary, "diff", edited, "--team=search", "--prune", "--exit-code")
	test.expectRuleNames("search", "search_a", "search_b")

	test.expectOutput(0, "Removed (1)", "apply", edited, "--team=search", "--prune")
	test.expectOutput(0, expected, "history", "--diff", "--limit=1")
	for selector, expectedSetCount := range map[string]int{"--team=search": 2, "search_c": 1, "absent": 0} {
		if actual := test.expectOutput(0, "RULE SET", "history", selector); strings.Count(actual, "\n") != 1+expectedSetCount {
			test.Errorf("history %s is\n%s\nexpected %d rule sets", selector, actual, expectedSetCount)
		}
	}
}

func checkTeamOwnership(test environment) {
	carts, quotes := test.writeGroup("shop", "carts", 1, "carts"), test.writeGroup("pricing", "quotes", 1, "quotes")
	for _, path := range []string{carts, quotes, test.writeGroup("shop", "orders", 1, "orders")} {
		test.expectOutput(0, "Added (1)", "apply", path)
	}
	number := test.getNewestNumber()
	for _, flags := range [][]string{nil, {"--team=shop", "--prune"}} {
		test.expectOutput(1, `group "quotes" belongs to team "pricing"`, append([]string{"apply", test.writeGroup("shop", "quotes", 1, "quotes")}, flags...)...)
		test.expectOutput(1, `rule "quotes" belongs to team "pricing"`, append([]string{"apply", test.writeGroup("shop", "other", 1, "quotes")}, flags...)...)
	}
	test.expectOutput(1, `but --team is "shop"`, "apply", quotes, "--team=shop", "--prune")
	test.expectOutput(1, "--team is empty", "apply", carts, "--team", "", "--prune")
	test.expectOutput(1, "would delete the rules orders;", "apply", test.writeGroup("shop", "orders", 1))
	test.expectOutput(0, "No changes: rule set "+number+" ", "apply", carts, "--team=shop")

	test.expectOutput(0, "Removed (1):\n  orders", "apply", carts, "--team=shop", "--prune")
	test.expectRuleNames("shop", "carts")
	test.expectRuleNames("pricing", "quotes")
}

func checkRollback(test environment) {
	test.expectOutput(0, "Added (1)", "apply", test.writeGroup("mail", "mail", 1, "mail_a"))
	target := test.getNewestNumber()
	test.expectOutput(0, "Changed (1)", "apply", test.writeGroup("mail", "mail", 2, "mail_a", "mail_b"))
	test.expectOutput(0, "Added (1)", "apply", test.writeGroup("chat", "chat", 1, "chat"))

	test.expectOutput(1, "rule set 999 does not exist", "rollback", "999")
	test.expectOutput(1, `team "absent" has no rules`, "rollback", target, "--team=absent")
	test.expectOutput(1, "would delete the rules chat, mail_b;", "rollback", target)
	test.expectOutput(0, "0 added, 1 changed, 2 removed", "rollback", target, "--prune", "--dry-run")
	test.expectOutput(1, "would delete the rules mail_b;", "rollback", target, "--team=mail")
	test.expectOutput(0, "Changed (1):\n  mail_a", "rollback", target, "--team=mail", "--prune")
	test.expectRuleNames("mail", "mail_a")
	test.expectRuleNames("chat", "chat")

	test.expectOutput(0, "Removed (1):\n  chat", "rollback", target, "--prune")
	actual, expected := decodeOutput[api.RuleSet](test, "status", test.getNewestNumber()), decodeOutput[api.RuleSet](test, "status", target)
	if actual.Number != expected.Number+4 || !reflect.DeepEqual(actual.Rules, expected.Rules) {
		test.Errorf("the newest set is %+v, expected number %d with the rules %+v", actual, expected.Number+4, expected.Rules)
	}
}

func checkUnitTests(test environment) {
	test.expectOutput(0, "No failures.", "test", "../../../examples")
	// The imported rules have names of spanmetrics.yaml and tempo.yaml, so this applies a directory with all other examples.
	directory := test.TempDir()
	test.requireNoError(os.CopyFS(directory, os.DirFS("../../../examples")))
	test.expectOutput(1, `rule "traces_span_metrics_calls" belongs to team "platform"`, "apply", directory)
	test.requireNoError(os.Remove(filepath.Join(directory, "spanmetrics.yaml")))
	test.requireNoError(os.Remove(filepath.Join(directory, "tempo.yaml")))
	test.expectOutput(0, "service:latency_seconds", "apply", directory)
	failing := fmt.Sprintf("{rule_files: [%q], tests: [{name: a, spans: [{duration: 2s}], expected: {slow: [{count: 2}]}}]}", test.writeGroup("a", "a", 1, "slow"))
	test.expectOutput(1, "count is 1, expected 2", "test", test.writeFile(failing))
}
