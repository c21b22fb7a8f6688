package cli

import (
	"context"

	"github.com/spanfold/spanfold/internal/api"
)

// RuleSelectionFlags name the rules to suspend or resume.
type RuleSelectionFlags struct {
	APIFlags

	Rules []string `arg:"" name:"rule" help:"Names of the rules."`
	Team  string   `help:"Fail unless the rules belong to this team. A token without the admin scope needs it."`
}

// RulesSuspendCommand creates a rule set in which some rules are not evaluated.
type RulesSuspendCommand struct {
	RuleSelectionFlags

	Reason  string `default:"no reason given" help:"Text that the rules' team sees in the status and at each apply."`
	Abandon bool   `help:"Also discard the open windows of the recording rules, for good. Queries of those windows get a warning and no rows."`
}

// Run returns once the rule set is committed.
func (command *RulesSuspendCommand) Run(ctx context.Context) error {
	suspension := &api.Suspension{Rules: command.Rules, Reason: command.Reason, Abandon: command.Abandon}
	return command.applyRequest(ctx, api.ApplyRequest{Team: command.Team, Suspension: suspension})
}

// RulesResumeCommand creates a rule set in which suspended rules are evaluated again.
type RulesResumeCommand struct {
	RuleSelectionFlags
}

// Run returns once the rule set is committed.
func (command *RulesResumeCommand) Run(ctx context.Context) error {
	return command.applyRequest(ctx, api.ApplyRequest{Team: command.Team, Suspension: &api.Suspension{Rules: command.Rules, Resume: true}})
}
