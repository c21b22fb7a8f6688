package fold

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

// assignServiceTeams divides the services among 250 teams, and gives each rule about one service to that service's team.
// So the rules match the same spans as without teams.
func assignServiceTeams(b *testing.B, ruleList []*rules.Rule) []*rules.Rule {
	const teamCount = 250
	servicePattern := regexp.MustCompile(`^\{ resource\.service\.name = "([^"]+)" (&&|\})`)
	var services []string
	for _, rule := range ruleList {
		if found := servicePattern.FindStringSubmatch(rule.Expression); found != nil {
			if !slices.Contains(services, found[1]) {
				services = append(services, found[1])
			}
			rule.Team = fmt.Sprint(slices.Index(services, found[1]) % teamCount)
		}
	}
	teamList := make([]api.Team, teamCount)
	for index := range teamList {
		pattern := fmt.Sprint("unused-", index, "-.*")
		for service := index; service < len(services); service += teamCount {
			pattern += "|" + services[service]
		}
		teamList[index] = api.Team{Name: fmt.Sprint(index), Selector: fmt.Sprintf(`{ resource.service.name =~ %q }`, pattern)}
	}
	teamSet, err := teams.NewSet(teamList)
	otlptest.CheckNoError(b, err)
	return rules.BindTeams(ruleList, teamSet)
}

// BenchmarkTeams is BenchmarkFlush without and with teams.
func BenchmarkTeams(b *testing.B) {
	config := workload.NewDefaultConfig()
	config.Rate = 50_000
	batch := generateWorkloadBatch(b, config, 33_333, 15)
	b.Run("teams=0", func(b *testing.B) { measureRules(b, generateWorkloadRules(b, config), batch) })
	b.Run("teams=250", func(b *testing.B) {
		ruleList := assignServiceTeams(b, generateWorkloadRules(b, config))
		measureRules(b, ruleList, batch)
		b.ReportMetric(float64(len(slices.DeleteFunc(ruleList, func(rule *rules.Rule) bool { return rule.Ownership == nil }))), "owned-rules")
	})
}
