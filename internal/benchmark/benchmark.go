// Package benchmark measures unique acknowledged spans per CPU-second on a local multi-process cluster.
package benchmark

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/workload"
	"github.com/spanfold/spanfold/internal/workload/harness"
	"github.com/spanfold/spanfold/internal/workload/load"
)

// Options is the command line of the benchmark.
type Options struct {
	Executable    string        `required:"" type:"existingfile" help:"The spanfold binary to measure."`
	DataDirectory string        `name:"data-dir" type:"existingdir" help:"Parent of the temporary data directory (default: the system's). It should be on a disk, for fsync to have its real cost."`
	Collectors    int           `default:"3" help:"Number of collectors."`
	Workers       int           `default:"3" help:"Number of workers."`
	Window        time.Duration `default:"60s" help:"The cluster's window. Only the default gives the headline number."`
	Lateness      time.Duration `default:"15s" help:"The cluster's lateness."`
	NodeArguments []string      `name:"node-argument" sep:"none" placeholder:"--FLAG=VALUE" help:"An extra argument for every node. Repeatable."`
	Align         bool          `default:"true" negatable:"" help:"Delay the traffic so that it ends with a window of every rule, which makes the measured idle time the same in every run."`

	LateError time.Duration `group:"Scenario" placeholder:"OFFSET" help:"At this offset, send one trace to 8 collectors, and its error spans 20 s later."`
	Extra     ExtraFlags    `embed:"" prefix:"extra-" group:"Scenario"`

	Check           string  `group:"Check" default:"auto" enum:"auto,full,large" help:"full decodes every span. large checks all counts, and a sample of the rules and error traces. auto is large above 3 million spans."`
	CheckRules      int     `group:"Check" help:"Full check: number of rules to compare with the reference (default: all, or a seeded subset)."`
	CheckTraces     float64 `group:"Check" help:"Full check: share of traces to fetch (default: about 2,000 traces)."`
	LargeCheckFlags `embed:"" group:"Check"`

	Workload workload.Config `embed:"" group:"Workload"`
	Client   load.Options    `embed:"" group:"Client"`
}

// Run measures one run. It returns an error, and no report, if any checked result is wrong.
func Run(ctx context.Context, options *Options, progress *log.Logger) (*Report, error) {
	if err := options.Workload.CheckRanges(); err != nil {
		return nil, err
	}
	if isShare := options.CheckTraces >= 0 && options.CheckTraces <= 1; !isShare || options.CheckRules < 0 {
		return nil, fmt.Errorf("--check-rules is %d and --check-traces is %v, expected a count and a share from 0 to 1", options.CheckRules, options.CheckTraces)
	}
	var report *Report
	err := harness.UseTemporaryDirectory(ctx, options.DataDirectory, "spanfold-bench-", func(directory string) error {
		run, err := harness.Start(ctx, harness.Options{
			Cluster: localcluster.Options{
				Executable: options.Executable, DataDirectory: directory, NodeArguments: options.NodeArguments,
				CollectorCount: options.Collectors, WorkerCount: options.Workers,
			},
			Window: options.Window, Lateness: options.Lateness, Workload: options.Workload, Client: options.Client, Progress: progress,
			ExtraSources: options.listExtraSources(), DiscardAttempts: options.usesLargeCheck(),
		})
		if err != nil {
			return err
		}
		start := time.Now()
		if options.Align {
			start = run.ComputeAlignedStart()
			progress.Printf("Waiting %v, so that the traffic ends with a window", time.Until(start).Round(time.Second))
		}
		if report, err = measureRun(ctx, run, start); err == nil {
			report.Check, err = checkRun(ctx, run, directory, options)
		}
		return errors.Join(err, run.Cluster.Stop())
	})
	if err != nil {
		return nil, err
	}
	return report, nil
}

// measureRun measures from start, when the first span ends, until the last window seals.
func measureRun(ctx context.Context, run *harness.Run, start time.Time) (*Report, error) {
	if err := load.SleepUntil(ctx, start); err != nil {
		return nil, err
	}
	var report Report
	var err error
	if report.UsageAtStart, err = measureUsageByRole(run.Cluster); err != nil {
		return nil, err
	}
	if report.Traffic, err = run.SendTraffic(ctx, start); err != nil {
		return nil, err
	}
	if report.UsageAfterTraffic, err = measureUsageByRole(run.Cluster); err != nil {
		return nil, err
	}
	if err := run.WaitUntilSealed(ctx); err != nil {
		return nil, err
	}
	report.Elapsed = time.Since(start)
	if report.UsageAtSeal, err = measureUsageByRole(run.Cluster); err != nil {
		return nil, err
	}
	if report.StoredByteCount, err = measureStoredBytes(run.Cluster); err != nil {
		return nil, err
	}
	return &report, nil
}
