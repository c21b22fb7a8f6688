package limits

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"sort"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// formatList joins count elements, each formatted with its index.
func formatList(format string, count int) string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(elements, ", ")
}

func buildRuleRequest(ruleList string) api.ApplyRequest {
	return api.ApplyRequest{Files: []api.RuleFile{{Name: "large.yaml", Content: "groups: [{name: large, rules: [" + ruleList + "]}]"}}}
}

func (test *environment) checkRuleLimits(t *testing.T) {
	diffRules := func(ruleList string) error {
		_, err := test.native.DiffRules(t.Context(), buildRuleRequest(ruleList))
		return err
	}
	diffExpression := func(expression string) error { return diffRules("{record: large, expr: '" + expression + "'}") }
	formatLongExpression := func(byteCount int) string {
		return `{name="` + strings.Repeat("a", byteCount-len(`{name=""}|rate()`)) + `"}|rate()`
	}
	checkBoundary(t, 64<<10, "the limit is 65536", func(byteCount int) error { return diffExpression(formatLongExpression(byteCount)) })
	checkBoundary(t, 2048, "more than 2048 operators", func(operatorCount int) error {
		return diffExpression("{" + strings.Repeat("span.a || ", operatorCount) + "span.a} | rate()")
	})
	checkBoundary(t, 64, "nested more than 64", func(depth int) error {
		return diffExpression("{" + strings.Repeat("(", depth-1) + "true" + strings.Repeat(")", depth-1) + "} | rate()")
	})
	checkBoundary(t, 1024, "more than 1024 parameters", func(boundCount int) error {
		return diffExpression("{} | histogram_over_time(span.size, " + formatList("%d", boundCount) + ")")
	})
	checkBoundary(t, 100_000, "100001 instructions", func(instructionCount int) error {
		runeCount := instructionCount - 2 // Every program has a failure and a match instruction.
		return diffExpression(`{name =~ "` + strings.Repeat("a{500}b{500}", runeCount/1000) + strings.Repeat("c", runeCount%1000) + `"} | rate()`)
	})
	checkBoundary(t, 100_000, "more than 100000 rules", func(ruleCount int) error {
		request := buildRuleRequest(formatList("{keep: r%d, expr: '{}'}", ruleCount))
		request.Prune = true // The limit includes the rules of other groups.
		_, err := test.native.DiffRules(t.Context(), request)
		return err
	})

	checkBoundary(t, 1024, "1025 keys", func(keyCount int) error {
		return diffRules("{record: large, expr: '{} | rate()', labels: {" + formatList("k%d: v", keyCount) + "}}")
	})
	checkRefusal(t, diffRules(strings.Repeat("{"+strings.Repeat("a,", 1000)+"},", 900)), "already defined")
	checkBoundary(t, 1_000_000, "the limit is 1000000", func(indicatorCount int) error {
		const enclosingIndicatorCount = 7
		return diffRules(" #" + strings.Repeat(",", indicatorCount-enclosingIndicatorCount) + "\n")
	})
	checkRefusal(t, diffRules("{"+strings.Repeat("a,", 999_000)+"}"), "999000 keys")
	checkRefusal(t, diffRules(strings.Repeat("a,", 15_000_000)), "the limit is 1000000")
	// The rules are invalid, so that the response does not repeat their text.
	diffAliases := func(aliasCount int) error {
		return diffRules("&rule [" + strings.Repeat("a", 1<<20) + "]" + strings.Repeat(", *rule", aliasCount))
	}
	checkRefusal(t, diffAliases(62), "a rule must be a mapping")
	checkRefusal(t, diffAliases(63), "aliases expanded")

	checkBoundary(t, 32<<20, "at most 33554432 bytes", func(byteCount int) error {
		const body = `{"files":[{"name":"empty.yaml","content":"groups: []"}]}`
		return sendRequest(t.Context(), http.MethodPost, test.cluster.Description.API+"/spanfold/v1/rules/diff", "application/json", strings.Repeat(" ", byteCount-len(body))+body)
	})
	for errorCount, expected := range map[int]int{10_000: 10_000, 10_001: 10_000} {
		request := buildRuleRequest(formatList("%d", errorCount))
		request.Files = append(request.Files, buildRuleRequest("1, 2").Files...)
		body, err := json.Marshal(request)
		otlptest.CheckNoError(t, err)
		err = sendRequest(t.Context(), http.MethodPost, test.cluster.Description.API+"/spanfold/v1/rules/diff", "application/json", string(body))
		if actual := strings.Count(fmt.Sprint(err), "a rule must be a mapping"); actual != expected+1 {
			t.Errorf("error_count=%d: %d errors are reported, expected %d and the first of the second file", errorCount, actual, expected)
		}
	}
}

// checkCompressedRuleSet applies the longest random labels that fit in a rule and in a set, and then restores the first set.
func (test *environment) checkCompressedRuleSet(t *testing.T) {
	const maxRuleBytes, maxSetBytes, fillerCount = 5 << 18, 16 << 20, 12
	generateLabel := func() string {
		random := make([]byte, maxRuleBytes)
		_, _ = rand.Read(random)                                  // It never fails.
		return "v" + base64.RawURLEncoding.EncodeToString(random) // Hexadecimal would exceed the limit of a request.
	}
	formatRule := func(name, label string) string {
		return "{record: " + name + ", expr: '{span.absent = 1} | rate() by (name)', labels: {k: " + label + "}},"
	}
	initialRules, err := os.ReadFile(rulesPath)
	otlptest.CheckNoError(t, err)
	label, fillerRules := generateLabel(), ""
	buildRequest := func(labelBytes int) api.ApplyRequest {
		files := buildRuleRequest(fillerRules + formatRule("large", label[:labelBytes])).Files
		return api.ApplyRequest{Prune: true, Files: append([]api.RuleFile{{Name: rulesPath, Content: string(initialRules)}}, files...)}
	}
	// checkLimit applies the label at which the selected rules reach maxBytes.
	checkLimit := func(maxBytes int, selectRules func([]*rules.Rule) []*rules.Rule) (maxLabelBytes int) {
		ruleList, err := rules.Parse(buildRequest(1).Files, 1)
		otlptest.CheckNoError(t, err)
		maxLabelBytes = sort.Search(len(label), func(labelBytes int) bool {
			rules.IndexByName(ruleList)["large"].Labels["k"] = label[:labelBytes+1]
			return len(rules.EncodeSet(selectRules(ruleList))) > maxBytes
		})
		expectedMessage := fmt.Sprint("above the limit of ", maxBytes)
		_, err = test.native.DiffRules(t.Context(), buildRequest(maxLabelBytes+1))
		checkRefusal(t, err, expectedMessage)
		checkBoundary(t, maxLabelBytes, expectedMessage, func(labelBytes int) error {
			_, err := test.native.ApplyRules(t.Context(), buildRequest(labelBytes))
			return err
		})
		return maxLabelBytes
	}
	fullLabelBytes := checkLimit(maxRuleBytes, func(ruleList []*rules.Rule) []*rules.Rule { return []*rules.Rule{rules.IndexByName(ruleList)["large"]} })
	for index := range fillerCount {
		fillerRules += formatRule(fmt.Sprint("filler_", index), generateLabel()[:fullLabelBytes*99/100]) // Its own size varies slightly.
	}
	checkLimit(maxSetBytes, func(ruleList []*rules.Rule) []*rules.Rule { return ruleList })
	_, err = test.native.ApplyRules(t.Context(), api.ApplyRequest{RollbackTo: new(int64(1)), Prune: true})
	otlptest.CheckNoError(t, err)
}
