package cli

import (
	"maps"
	"os"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
)

// AfterApply is a hook of kong. It records which flags of the retention and the settings the operator has omitted.
func (command *NodeRunCommand) AfterApply(parsed *kong.Context) error {
	command.Config.Limits.DefaultedRetention = roles.DefaultedRetention{
		Traces:  !isFlagSet(parsed, "trace-retention"),
		Spans:   !isFlagSet(parsed, "span-retention"),
		Results: !isFlagSet(parsed, "result-retention"),
	}
	command.Config.DefaultedSettings = listDefaultedSettings(parsed)
	return nil
}

// listDefaultedSettings returns the names of the flags of state.Settings that the operator has omitted.
func listDefaultedSettings(parsed *kong.Context) []string {
	names := slices.Sorted(maps.Keys(state.Settings{}.ListFlags()))
	return slices.DeleteFunc(names, func(name string) bool { return isFlagSet(parsed, name) })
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
