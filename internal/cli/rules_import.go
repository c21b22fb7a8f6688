package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spanfold/spanfold/internal/rules/collectorimport"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// RulesImportCommand converts an OpenTelemetry Collector configuration to a rule file.
type RulesImportCommand struct {
	Path   string   `arg:"" help:"OpenTelemetry Collector configuration, by itself or in a ConfigMap, Helm values or an operator resource."`
	Team   string   `help:"Team that owns the rules."`
	Ignore []string `placeholder:"ID" help:"Components that are no reason for a warning, such as a filter that stays in front of Spanfold."`
}

// Run prints the rule file to standard output, and the notes to standard error.
func (command *RulesImportCommand) Run(context.Context) error {
	content, err := yamlfile.ReadText(command.Path)
	if err != nil {
		return err
	}
	options := collectorimport.Options{Team: command.Team, IgnoredIDs: command.Ignore}
	conversion, err := collectorimport.Convert(command.Path, content, options)
	if err != nil {
		return err
	}
	for _, note := range conversion.Notes {
		fmt.Fprintln(os.Stderr, note)
	}
	fmt.Fprintf(os.Stderr, "Rules: %d, notes: %d.\n", conversion.RuleCount, len(conversion.Notes))
	_, err = fmt.Print(conversion.RuleFile)
	return err
}
