package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
)

const maxListedTeams = 3

// RulesHistoryCommand prints what each rule set changed, newest first.
type RulesHistoryCommand struct {
	APIFlags

	Rule  string `arg:"" optional:"" help:"Show only the changes of this rule."`
	Team  string `help:"Show only the changes of this team's rules."`
	Limit int64  `default:"20" help:"Maximum number of rule sets; 0 shows all."`
	Diff  bool   `help:"Print the fields that changed."`
}

// Run prints the history.
func (command *RulesHistoryCommand) Run(ctx context.Context) error {
	return command.writeOutput(func(output *printer) error {
		printEntry := func(entry api.RuleHistoryEntry) error { return output.printJSON(entry) }
		switch {
		case command.isJSON():
		case command.Diff:
			printEntry = func(entry api.RuleHistoryEntry) error {
				applied := formatUnixTime(entry.AppliedAt)
				if entry.AppliedBy != "" {
					applied += " by " + entry.AppliedBy
				}
				output.printLine("Rule set %d, applied %s: %s.", entry.Number, applied, summarizeRuleChanges(entry.Changes))
				printRuleChanges(output, entry.Changes)
				return nil
			}
		default:
			table := output.startTable("RULE SET", "APPLIED", "BY", "ACTIVE FROM", "CHANGES", "TEAMS")
			defer table.flushRows()
			printEntry = func(entry api.RuleHistoryEntry) error {
				table.addRow(entry.Number, formatUnixTime(entry.AppliedAt), cmp.Or(entry.AppliedBy, "-"), formatUnixTime(entry.ChangesFrom), summarizeRuleChanges(entry.Changes), formatChangedTeams(entry.Changes))
				return nil
			}
		}
		return command.newClient().StreamRuleHistory(ctx, api.RuleHistoryQuery{Rule: command.Rule, Team: command.Team, Limit: command.Limit}, printEntry)
	})
}

func formatChangedTeams(changes []api.RuleChange) string {
	isChanged := map[string]bool{}
	for _, change := range changes {
		for _, rule := range []*api.Rule{change.Before, change.After} {
			if rule != nil {
				isChanged[rule.Team] = true
			}
		}
	}
	teams := slices.Sorted(maps.Keys(isChanged))
	if len(teams) > maxListedTeams {
		return fmt.Sprintf("%s and %d more", strings.Join(teams[:maxListedTeams], ", "), len(teams)-maxListedTeams)
	}
	return strings.Join(teams, ", ")
}
