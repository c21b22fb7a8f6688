package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules"
)

// RulesApplyCommand sends rule files to a cluster, which validates them and creates a rule set.
type RulesApplyCommand struct {
	APIFlags

	Path          string         `arg:"" help:"Rule file, or directory of rule files."`
	Rollout       time.Duration  `default:"40s" help:"Period over which collectors load the new rule set."`
	Overlap       time.Duration  `default:"0s" help:"Period for which a replaced rule version stays active beside the new one."`
	ActivateAfter *time.Duration `placeholder:"DURATION" help:"Minimum delay before activation. Default: the value of --rollout."`
	Prune         bool           `help:"Delete the rules and groups that the files lack."`
}

// Run returns once the rule set is committed. It does not wait for the rollout.
func (command *RulesApplyCommand) Run(ctx context.Context) error {
	request, err := command.buildRequest()
	if err != nil {
		return err
	}
	response, err := command.newClient().ApplyRules(ctx, request)
	if err != nil {
		return err
	}
	return command.writeDocument(response, func(output *printer) {
		if response.Unchanged {
			output.printLine("No changes: rule set %d already has these rules.", response.RuleSet)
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
	})
}

func (command *RulesApplyCommand) buildRequest() (api.ApplyRequest, error) {
	files, err := rules.ReadFiles(command.Path)
	convertToSeconds := func(flag string, duration time.Duration) int64 {
		if duration < 0 || duration%time.Second != 0 {
			err = errors.Join(err, fmt.Errorf("%s=%s: expected a whole number of seconds, 0 or more", flag, duration))
		}
		return int64(duration / time.Second)
	}
	request := api.ApplyRequest{
		Files:          files,
		RolloutSeconds: convertToSeconds("--rollout", command.Rollout),
		OverlapSeconds: convertToSeconds("--overlap", command.Overlap),
		Prune:          command.Prune,
	}
	if command.ActivateAfter != nil {
		request.ActivateAfterSeconds = new(convertToSeconds("--activate-after", *command.ActivateAfter))
	}
	return request, err
}
