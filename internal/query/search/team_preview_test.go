package search

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/searchtest"
)

// previewTeamRules returns the tallies of the rules of the team shop, with and without its reader. Unless isBound, the
// rules match every span that reaches them.
func previewTeamRules(t *testing.T, teamsFile string, isBound bool, expressions ...string) (restricted, unrestricted map[int]*ruleTally) {
	var content strings.Builder
	content.WriteString("groups:\n- name: shop\n  rules:\n")
	for index, expression := range expressions {
		fmt.Fprintf(&content, "  - {record: rule_%d, expr: '%s'}\n", index, expression)
	}
	ruleList, err := rules.Parse([]api.RuleFile{{Name: "rules.yaml", Content: content.String()}}, 60)
	otlptest.CheckNoError(t, err)
	set, err := teams.Parse("teams.yaml", teamsFile)
	otlptest.CheckNoError(t, err)
	if isBound {
		ruleList = rules.BindTeams(ruleList, set)
	}
	table := storeParts(t, generateTeamTraces(200, 1))[0]
	scanAs := func(reader *teams.Reader) map[int]*ruleTally {
		scan := newUnboundedScan(table)
		scan.setReader(reader)
		tally, err := (&previewScanner{windowSeconds: 60, initialRatio: 1}).scanBlock(scan, rules.EncodeSet(ruleList))
		otlptest.CheckNoError(t, err)
		return tally.Rules
	}
	return scanAs(set.NewReader("shop")), scanAs(nil)
}

// In the first file the selector of shop matches a resource with only service.name.
var previewTeamFiles = []string{searchtest.TeamsFile, `teams: [{name: shop, selector: '{ resource.service.namespace = "shop" }'}]`}

// The time of a regular expression depends on its input, also if the ownership then discards the match.
func TestPreviewEvaluatesNoHiddenValue(t *testing.T) {
	for _, teamsFile := range previewTeamFiles {
		restricted, unrestricted := previewTeamRules(t, teamsFile, false,
			`{ span.tier =~ "marker.*" } | rate()`, `{ resource.tier =~ "marker.*" } | rate()`,
			`{ span.tier =~ "marker.*" } | rate() by (parent:name)`, `{ resource.tier =~ "marker.*" } | rate() by (parent:name)`)
		if len(restricted) != 0 || len(unrestricted) != 4 {
			t.Errorf("%d rules match a hidden value with the reader and %d without, expected 0 and 4", len(restricted), len(unrestricted))
		}
	}
}

func TestTeamPreviewEqualsUnrestrictedPreview(t *testing.T) {
	for _, teamsFile := range previewTeamFiles {
		restricted, unrestricted := previewTeamRules(t, teamsFile, true, `{} | rate() by (resource.service.name, span.tier)`,
			`{} | rate() by (parent:name, parent.resource.service.name, parent.span.tier, root.resource.service.namespace, parent:status)`)
		if len(restricted) != 2 || !reflect.DeepEqual(restricted, unrestricted) {
			t.Errorf("the tallies are %+v with the reader and %+v without, expected 2 equal ones", restricted, unrestricted)
		}
	}
}
