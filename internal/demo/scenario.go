package demo

import (
	"context"
	"fmt"
	"log"

	"github.com/spanfold/spanfold/internal/demo/scenario"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/workload/harness"
)

// RunScenario narrates the named failure scenario in a temporary directory. It returns nil only if all its checks pass.
func RunScenario(ctx context.Context, name string, options Options) error {
	selected, err := scenario.Find(name)
	if err != nil {
		return err
	}
	progress := log.New(options.Output, "", log.Ltime)
	if len(selected.BuildTags) > 0 {
		progress.Printf("Building spanfold with the build tags %v", selected.BuildTags)
		if options.Executable, err = localcluster.BuildExecutable(ctx, selected.BuildTags...); err != nil {
			return fmt.Errorf("scenario %s needs the build tags %v, which release builds lack; run it inside Spanfold's source tree, with the go command in PATH: %w",
				name, selected.BuildTags, err)
		}
	}
	return harness.UseTemporaryDirectory(ctx, "", "spanfold-"+name+"-", func(directory string) error {
		return selected.Run(ctx, scenario.Options{
			Executable: options.Executable, DataDirectory: directory, BasePort: options.BasePort, Progress: progress, KeepRunning: options.KeepRunning,
		})
	})
}
