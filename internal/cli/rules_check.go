package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/teams"
)

// RulesCheckCommand validates rule files without a cluster.
type RulesCheckCommand struct {
	Path   string        `arg:"" help:"Rule file, or directory of rule files."`
	Window time.Duration `help:"The cluster's window. If set, every interval must be a multiple of it."`
	Teams  string        `placeholder:"FILE" help:"Also validate this teams file, and name the teams with rules that it does not list."`

	stdout io.Writer // Nil means os.Stdout.
}

// Run prints a summary, or returns an error with one "file:line: cause" line per error.
func (command *RulesCheckCommand) Run(context.Context) error {
	if command.Window < 0 || command.Window%time.Second != 0 {
		return fmt.Errorf("--window=%s: expected a positive whole number of seconds", command.Window)
	}
	files, err := rules.ReadFiles(command.Path)
	if err != nil {
		return err
	}
	ruleList, err := rules.Parse(files, int64(command.Window/time.Second))
	if err != nil {
		return fmt.Errorf("invalid rules:\n%w", err)
	}
	countsByKind, sampleSummary := map[string]int{}, ""
	for _, rule := range ruleList {
		countsByKind[rule.GetKind()]++
	}
	if count := countsByKind["sample"]; count > 0 {
		sampleSummary = fmt.Sprint(", sample rules: ", count)
	}
	teamSummary, err := command.checkTeams(ruleList)
	if err != nil {
		return fmt.Errorf("invalid teams:\n%w", err)
	}
	_, err = fmt.Fprintf(cmp.Or[io.Writer](command.stdout, os.Stdout), "No errors. Files: %d, recording rules: %d, keep rules: %d%s%s.\n",
		len(files), countsByKind["record"], countsByKind["keep"], sampleSummary, teamSummary)
	return err
}

func (command *RulesCheckCommand) checkTeams(ruleList []*rules.Rule) (summary string, err error) {
	if command.Teams == "" {
		return "", nil
	}
	teamSet, err := teams.ReadFile(command.Teams)
	isUnlisted := map[string]bool{}
	for _, rule := range ruleList {
		if teamSet.FindIndex(rule.Team) == teams.NoOwner {
			isUnlisted[rule.Team] = true
		}
	}
	if summary = fmt.Sprint(", teams: ", len(teamSet.List())); len(isUnlisted) > 0 {
		summary += fmt.Sprintf(".\nThe rules of the unlisted teams %q read all spans", slices.Sorted(maps.Keys(isUnlisted)))
	}
	return summary, err
}
