package neighborhood_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// teamSelectors overlap, and leave some spans without an owner. Team "3" is not listed.
var teamSelectors = []string{`{ resource.a = "x" }`, `{ resource.service.name =~ "s[01]" && resource.b = nil }`, `{ resource.service.name != "s0" }`}

func TestTeamsRulesEqualMaskedReference(t *testing.T) {
	var teamList []api.Team
	for index, selector := range teamSelectors {
		teamList = append(teamList, api.Team{Name: fmt.Sprint(index), Selector: selector})
	}
	teamSet, err := teams.NewSet(teamList)
	otlptest.CheckNoError(t, err)
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		ruleList := parseRules(t, random, slices.Concat(expressions, []string{`{} | rate() by (parent.span.a, parent.resource.b, root.resource.b)`}))
		for _, rule := range ruleList {
			rule.Team = fmt.Sprint(random.IntN(len(teamSelectors) + 1))
		}
		ruleList = rules.BindTeams(ruleList, teamSet)
		traces := generateSpans(random, 40, 600, 6)
		inputs := buildInputs(t, random, neighborhood.Compile(ruleList), traces)
		ruleList = ruleList[random.IntN(len(ruleList)):]
		compareResults(t, computeResults(t, neighborhood.Compile(ruleList), neighborhood.Request{Inputs: inputs}), computeReferenceResults(t, ruleList, traces))
	}
}
