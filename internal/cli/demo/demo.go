// Package demo runs a small workload on a local cluster, and prints its sealed results beside the reference evaluator's.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
)

// The demo must finish within 2 minutes. The last rule window ends up to two windows after the traffic,
// and seals about 55 s after its lateness: at most about 85 s in all, plus the start and the check.
const (
	window          = 5 * time.Second
	lateness        = 5 * time.Second
	trafficDuration = 15 * time.Second
	spansPerSecond  = 2000
	duplicateShare  = 0.05
)

// Options configures Run.
type Options struct {
	Executable  string // The spanfold binary that the nodes run.
	BasePort    int    // 0 selects free ports.
	KeepRunning bool   // Leave the cluster up after the comparison, until ctx ends.
	Output      io.Writer
}

// Run runs the demo in a temporary directory. It returns nil only if every result matches the reference.
func Run(ctx context.Context, options Options) error {
	harnessOptions := harness.Options{
		Cluster: localcluster.Options{Executable: options.Executable, BasePort: options.BasePort, CollectorCount: 3, WorkerCount: 3},
		Window:  window, Lateness: lateness, Workload: workload.NewDefaultConfig(), Progress: log.New(options.Output, "", log.Ltime),
		ExtraRules: serviceGraphRules,
	}
	config := &harnessOptions.Workload
	config.Rate, config.Duration, config.DuplicateShare = spansPerSecond, trafficDuration, duplicateShare
	if err := kong.ApplyDefaults(&harnessOptions.Client); err != nil {
		return fmt.Errorf("apply client defaults: %w", err)
	}
	return harness.UseTemporaryDirectory(ctx, "", "spanfold-demo-", func(directory string) error {
		harnessOptions.Cluster.DataDirectory = directory
		run, err := harness.Start(ctx, harnessOptions)
		if err != nil {
			return err
		}
		err = compareResults(ctx, run, options)
		return errors.Join(err, run.Cluster.Stop())
	})
}

func compareResults(ctx context.Context, run *harness.Run, options Options) error {
	summary, err := run.SendTraffic(ctx, time.Now())
	if err != nil {
		return err
	}
	if err := run.WaitUntilSealed(ctx); err != nil {
		return err
	}
	table := comparisonTable{graph: serviceGraph{}}
	report, err := run.CheckResults(ctx, verify.Options{VisitRow: table.addRow})
	if err != nil {
		return err
	}
	output := log.New(options.Output, "", 0)
	output.Printf("\n%s\n%s\n%v\n%s\n%v", table.formatRows(), table.graph.formatEdges(), summary, formatRawShare(report), report)
	if err := report.Err(); err != nil {
		return err
	}
	output.Printf("\nMATCH: all %d sealed rows of %d rules equal the reference evaluator's.", report.RowCount, report.RuleCount)
	if options.KeepRunning {
		output.Printf("\nThe cluster runs until you press Ctrl-C. In another terminal, try:\n"+
			"  go run ./cmd/spanfold status --api %[1]s\n"+
			"  go run ./cmd/spanfold query %[2]s --api %[1]s\n"+
			"  go run ./cmd/spanfold trace %[3]s --api %[1]s\n"+
			"  go run ./cmd/spanfold generate --rate %[4]d --endpoint %[5]s",
			run.Cluster.Description.API, workload.SpanCountRuleName, table.exemplarTraceID, spansPerSecond, run.ListEndpoints()[0])
		<-ctx.Done()
	}
	return nil
}
