// Package scenarios runs the scenarios of `spanfold demo --scenario`, each on its own cluster.
package scenarios

import (
	"log"
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/scenario"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
)

func TestScenarios(t *testing.T) {
	for _, selected := range scenario.List() {
		t.Run(selected.Name, func(t *testing.T) {
			// Building before t.Parallel keeps the compiler from competing with a running cluster.
			executable := clustertest.BuildBinary(t)
			t.Parallel()
			err := harness.UseTemporaryDirectory(t.Context(), "", "spanfold-"+selected.Name+"-", func(directory string) error {
				return selected.Run(t.Context(), scenario.Options{Executable: executable, DataDirectory: directory, Progress: log.New(t.Output(), "", log.Ltime)})
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
