package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spanfold/spanfold/internal/rules"
)

// RulesCheckCommand validates rule files without a cluster.
type RulesCheckCommand struct {
	Path   string        `arg:"" help:"Rule file, or directory of rule files."`
	Window time.Duration `help:"The cluster's window. If set, every interval must be a multiple of it."`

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
	_, err = fmt.Fprintf(cmp.Or[io.Writer](command.stdout, os.Stdout), "No errors. Files: %d, recording rules: %d, keep rules: %d%s.\n",
		len(files), countsByKind["record"], countsByKind["keep"], sampleSummary)
	return err
}
