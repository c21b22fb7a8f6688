package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spanfold/spanfold/internal/cli/demo"
)

// DemoCommand runs a local cluster with generated rules and traffic, and compares it with the reference evaluator.
type DemoCommand struct {
	Scenario    string `placeholder:"NAME" help:"Run a failure scenario: rollout, crash or cardinality."`
	KeepRunning bool   `help:"Leave the cluster running after the comparison, until interrupted."`
	BasePort    int    `help:"First port of the cluster (default: free ports)."`
}

// Run fails unless every sealed result matches the reference.
func (command *DemoCommand) Run(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find the spanfold executable: %w", err)
	}
	options := demo.Options{Executable: executable, BasePort: command.BasePort, KeepRunning: command.KeepRunning, Output: os.Stdout}
	if command.Scenario != "" {
		return demo.RunScenario(ctx, command.Scenario, options)
	}
	return demo.Run(ctx, options)
}
