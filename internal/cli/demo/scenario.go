package demo

import (
	"context"
	"log"

	"github.com/spanfold/spanfold/internal/testkit/scenario"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
)

// RunScenario narrates the named failure scenario in a temporary directory. It returns nil only if all its checks pass.
func RunScenario(ctx context.Context, name string, options Options) error {
	selected, err := scenario.Find(name)
	if err != nil {
		return err
	}
	progress := log.New(options.Output, "", log.Ltime)
	return harness.UseTemporaryDirectory(ctx, "", "spanfold-"+name+"-", func(directory string) error {
		return selected.Run(ctx, scenario.Options{
			Executable: options.Executable, DataDirectory: directory, BasePort: options.BasePort, Progress: progress, KeepRunning: options.KeepRunning,
		})
	})
}
