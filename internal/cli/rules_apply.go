package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
)

// RuleScopeFlags limit the rules that a command may modify.
type RuleScopeFlags struct {
	Team  *string `placeholder:"TEAM" null_is_empty:"" help:"Modify only the rules of this team."`
	Prune bool    `help:"Delete the rules and groups that the new rules lack: those of --team, or else those of all teams."`
	Base  *int64  `placeholder:"NUMBER" help:"Fail if a rule to be modified has changed since this rule set."`
}

func (flags *RuleScopeFlags) buildRequest() (api.ApplyRequest, error) {
	request := api.ApplyRequest{Prune: flags.Prune, BaseRuleSet: flags.Base}
	if flags.Team != nil {
		// An unset shell variable must not extend --prune to all teams.
		if request.Team = *flags.Team; request.Team == "" {
			return request, errors.New("--team is empty, expected the name of a team")
		}
	}
	return request, nil
}

// RuleUpdateFlags are the flags of the commands that create a rule set.
type RuleUpdateFlags struct {
	APIFlags
	RuleScopeFlags

	Rollout       time.Duration  `default:"40s" help:"Period over which collectors load the new rule set."`
	Overlap       time.Duration  `default:"0s" help:"Period for which a replaced rule version stays active beside the new one."`
	ActivateAfter *time.Duration `placeholder:"DURATION" help:"Minimum delay before activation. Default: --rollout plus 2s."`
}

// RulesApplyCommand sends rule files to a cluster, which validates them and creates a rule set.
type RulesApplyCommand struct {
	RuleUpdateFlags

	Path string `arg:"" help:"Rule file, or directory of rule files."`
}

// Run returns once the rule set is committed. It does not wait for the rollout.
func (command *RulesApplyCommand) Run(ctx context.Context) error {
	request, err := command.buildRequest()
	if err != nil {
		return err
	}
	if request.Files, err = rules.ReadFiles(command.Path); err != nil {
		return err
	}
	return command.applyRequest(ctx, request)
}

func (flags *APIFlags) applyRequest(ctx context.Context, request api.ApplyRequest) error {
	response, err := flags.newClient().ApplyRules(ctx, request)
	if err != nil {
		return err
	}
	return flags.writeApplyResponse(response, "rules")
}

// writeApplyResponse takes what the request has applied as subject.
func (flags *APIFlags) writeApplyResponse(response api.ApplyResponse, subject string) error {
	return flags.writeDocument(response, func(output *printer) {
		defer output.printList("Not evaluated until `spanfold rules resume`", formatPairs("%s: %s", response.Suspended))
		if response.Unchanged {
			output.printLine("No changes: rule set %d already has these %s.", response.RuleSet, subject)
			return
		}
		if response.ActiveFrom > 0 {
			output.printLine("Created rule set %d, active for windows from %s.", response.RuleSet, formatUnixTime(response.ActiveFrom))
		} else {
			output.printLine("Created rule set %d, active for all windows.", response.RuleSet)
		}
		output.printList("Added", response.Added)
		output.printList("Changed", response.Changed)
		output.printList("Removed", response.Removed)
		startTimes := map[string]string{}
		for name, seconds := range response.Delayed {
			startTimes[name] = formatUnixTime(seconds)
		}
		output.printList("Delayed until the rule's next window", formatPairs("%s: from %s", startTimes))
	})
}

func (flags *RuleUpdateFlags) buildRequest() (api.ApplyRequest, error) {
	request, err := flags.RuleScopeFlags.buildRequest()
	convertToSeconds := func(flag string, duration time.Duration) int64 {
		if duration < 0 || duration%time.Second != 0 {
			err = errors.Join(err, fmt.Errorf("%s=%s: expected a whole number of seconds, 0 or more", flag, duration))
		}
		return int64(duration / time.Second)
	}
	request.RolloutSeconds = convertToSeconds("--rollout", flags.Rollout)
	request.OverlapSeconds = convertToSeconds("--overlap", flags.Overlap)
	if flags.ActivateAfter != nil {
		request.ActivateAfterSeconds = new(convertToSeconds("--activate-after", *flags.ActivateAfter))
	}
	return request, err
}
