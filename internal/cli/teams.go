package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// TeamsCommand groups the commands that manage teams.
type TeamsCommand struct {
	Apply TeamsApplyCommand `cmd:"" help:"Replace the cluster's teams with those of a file."`
	List  TeamsListCommand  `cmd:"" help:"Show the cluster's teams."`
}

// TeamsApplyCommand sends a teams file to a cluster, which validates it and creates a rule set.
type TeamsApplyCommand struct {
	APIFlags

	Path    string        `arg:"" help:"Teams file."`
	Rollout time.Duration `default:"40s" help:"Period over which collectors load the new rule set."`
	Prune   bool          `help:"Allow the removal of teams that have rules, which then read the spans of all teams."`
}

// Run returns once the rule set is committed.
func (command *TeamsApplyCommand) Run(ctx context.Context) error {
	request, err := (&RuleUpdateFlags{Rollout: command.Rollout}).buildRequest()
	if err != nil {
		return err
	}
	content, err := yamlfile.ReadText(command.Path)
	if err != nil {
		return err
	}
	response, err := command.newClient().ApplyTeams(ctx, api.TeamsRequest{
		File: api.RuleFile{Name: command.Path, Content: content}, RolloutSeconds: request.RolloutSeconds, Prune: command.Prune,
	})
	if err != nil {
		return err
	}
	return command.writeApplyResponse(response, "teams")
}

// TeamsListCommand prints the teams.
type TeamsListCommand struct {
	APIFlags
}

// Run prints the teams in the order in which their selectors are tested.
func (command *TeamsListCommand) Run(ctx context.Context) error {
	list, err := command.newClient().ListTeams(ctx)
	if err != nil {
		return err
	}
	return command.writeDocument(list, func(output *printer) {
		if len(list.Teams) == 0 {
			output.printLine("No team is listed. Add teams with `spanfold teams apply FILE`.")
			return
		}
		table := output.startTable("TEAM", "MAX SPANS/S", "RAW BUDGET", "SELECTOR")
		for _, team := range list.Teams {
			quota, budget := "unlimited", "default"
			if team.MaxSpansPerSecond > 0 {
				quota = fmt.Sprint(team.MaxSpansPerSecond)
			}
			if team.RawBudget != nil {
				budget = fmt.Sprint(*team.RawBudget)
			}
			table.addRow(team.Name, quota, budget, team.Selector)
		}
		table.flushRows()
	})
}
