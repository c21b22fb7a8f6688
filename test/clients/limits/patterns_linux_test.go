package limits

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// largePattern is estimated at 9.3 MiB, and takes 7 MiB.
const largePattern, patternsPerQuery, patternsPerRuleSet = "`\\pL{900}`", 6, 27

// buildPatternRequest replaces the rules of team by ruleCount rules with distinct variants of largePattern.
func buildPatternRequest(team string, ruleCount int) api.ApplyRequest {
	ruleList := formatList("{keep: "+team+"%[1]d, expr: '{span."+team+"%[1]d =~ `\\pL{900}"+team+"%[1]d`}'}", ruleCount)
	return api.ApplyRequest{Team: team, Prune: true, Files: []api.RuleFile{{Name: "patterns.yaml", Content: fmt.Sprintf("groups: [{name: %s, rules: [%s]}]", team, ruleList)}}}
}

func (test *environment) checkPatternLimits(t *testing.T) {
	const queryMessage, ruleSetMessage = "more than the limit of 64 MiB", "all teams need more than the limit of 256 MiB"
	for _, formatPath := range []func(patternCount int) string{
		func(patternCount int) string {
			return "/tempo/api/search?q=" + url.QueryEscape("{"+strings.Repeat("name =~ "+largePattern+" && ", patternCount)+"true}")
		},
		func(patternCount int) string {
			return "/prometheus/api/v1/query?query=" + url.QueryEscape("unknown{"+formatList("a%d=~"+largePattern, patternCount)+"}")
		},
		func(patternCount int) string {
			return "/prometheus/api/v1/query?query=" + url.QueryEscape(strings.Repeat(`label_replace(vector(1), "a", "", "a", `+largePattern+") or ", patternCount)+"vector(1)")
		},
		func(patternCount int) string {
			return "/prometheus/api/v1/series?" + strings.Repeat("&match[]="+url.QueryEscape("unknown{a!~"+largePattern+"}"), patternCount)
		},
	} {
		sendQuery := func(patternCount int) error { return test.getPath(t.Context(), "%s", formatPath(patternCount)) }
		checkBoundary(t, patternsPerQuery, queryMessage, sendQuery)
		checkRefusal(t, sendQuery(1000), queryMessage)
	}
	// Grafana expands a variable with all values selected to such a list.
	otlptest.CheckNoError(t, test.getPath(t.Context(), "/prometheus/api/v1/query?query=%s",
		url.QueryEscape(`unknown{a=~"(`+strings.ReplaceAll(formatList("%d-checkout-service", 10_000), ", ", "|")+`)"}`)))

	applyPatterns := func(team string, ruleCount int) error {
		_, err := test.native.ApplyRules(t.Context(), buildPatternRequest(team, ruleCount))
		return err
	}
	const firstTeamCount = 20
	otlptest.CheckNoError(t, applyPatterns("first", firstTeamCount))
	checkBoundary(t, patternsPerRuleSet, ruleSetMessage, func(ruleCount int) error { return applyPatterns("second", ruleCount-firstTeamCount) })
	checkRefusal(t, applyPatterns("second", 10_000), ruleSetMessage)
	preview := fmt.Sprintf(`{"files":[{"name":"patterns.yaml","content":%q}]}`, buildPatternRequest("first", patternsPerRuleSet+1).Files[0].Content)
	checkRefusal(t, sendRequest(t.Context(), http.MethodPost, test.cluster.Description.API+"/spanfold/v1/rules/preview", "application/json", preview), ruleSetMessage)
}
