package cli

import (
	"os"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/roles"
)

// AfterApply is a hook of kong. It records which retention flags the operator has omitted.
func (command *NodeRunCommand) AfterApply(parsed *kong.Context) error {
	command.Config.Limits.DefaultedRetention = roles.DefaultedRetention{
		Traces:  !isFlagSet(parsed, "trace-retention"),
		Spans:   !isFlagSet(parsed, "span-retention"),
		Results: !isFlagSet(parsed, "result-retention"),
	}
	return nil
}

// isFlagSet reports whether the command line, the configuration file or the environment sets the flag name.
func isFlagSet(parsed *kong.Context, name string) bool {
	isInPath := func(element *kong.Path) bool { return element.Flag != nil && element.Flag.Name == name }
	isInEnvironment := func(flag *kong.Flag) bool { return flag.Name == name && hasEnvironmentValue(flag) }
	return slices.ContainsFunc(parsed.Path, isInPath) || slices.ContainsFunc(parsed.Flags(), isInEnvironment)
}

func hasEnvironmentValue(flag *kong.Flag) bool {
	return slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" })
}
