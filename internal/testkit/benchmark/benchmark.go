package benchmark

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// Options is the command line of the benchmark.
type Options struct {
	Executable       string        `required:"" type:"existingfile" help:"The spanfold binary to measure."`
	DataDirectory    string        `name:"data-dir" type:"existingdir" help:"Parent of the temporary data directory (default: the system's). It should be on a disk, for fsync to have its real cost."`
	Collectors       int           `default:"3" help:"Number of collectors."`
	Workers          int           `default:"3" help:"Number of workers."`
	Zones            int           `help:"Number of zones, to which the nodes of each role are assigned in turn (default: no zones)."`
	CompactionPeriod time.Duration `help:"Merge the trace blocks of each such period, wait for that after the last seal, and include its cost. It sets the trace retention to 8 periods; 5m is the period of a default cluster (default: do not wait)."`
	Window           time.Duration `default:"60s" help:"The cluster's window. Only the default gives the headline number."`
	Lateness         time.Duration `default:"15s" help:"The cluster's lateness."`
	NodeArguments    []string      `name:"node-argument" sep:"none" placeholder:"--FLAG=VALUE" help:"An extra argument for every node. Repeatable."`
	RuleFiles        []string      `name:"rule-file" type:"existingfile" help:"A rule file that the cluster gets beside the generated rules. Repeatable."`
	TLS              bool          `name:"tls" help:"Use TLS on every port, mutual TLS between nodes and a token on every request."`
	Profile          bool          `help:"Take CPU profiles of all nodes, and report CPU time by step. Profiling adds to the measured CPU time."`
	ProfileDirectory string        `name:"profile-dir" default:"bin/profiles" help:"Directory for the profiles of --profile, one per role."`
	Align            bool          `default:"true" negatable:"" help:"Delay the traffic so that it ends with a window of every rule, which makes the measured idle time the same in every run."`

	Faults     []Fault       `name:"fault" group:"Scenario" placeholder:"kill|pause:NODE@OFFSET[+DURATION]" help:"Kill or pause a node such as collector-1 or worker-0, at an offset from the start of the traffic. Restart or resume it after DURATION. Repeatable."`
	RuleChange time.Duration `group:"Scenario" placeholder:"OFFSET" help:"At this offset, change every tenth rule with a rollout of 40 s."`
	LateError  time.Duration `group:"Scenario" placeholder:"OFFSET" help:"At this offset, send one trace to 8 collectors, and its error spans 20 s later."`
	Extra      ExtraFlags    `embed:"" prefix:"extra-" group:"Scenario"`

	Check           string  `group:"Check" default:"auto" enum:"auto,full,large" help:"full decodes every span. large checks all counts, and a sample of the rules and error traces. auto is large above 3 million spans."`
	CheckRules      int     `group:"Check" help:"Full check: number of rules to compare with the reference (default: all, or a seeded subset)."`
	CheckTraces     float64 `group:"Check" help:"Full check: share of traces to fetch (default: about 2,000 traces)."`
	LargeCheckFlags `embed:"" group:"Check"`

	Workload workload.Config `embed:"" group:"Workload"`
	Client   load.Options    `embed:"" group:"Client"`
}

func (options *Options) countNodesByRole() map[string]int {
	return map[string]int{"collector": options.Collectors, "worker": options.Workers}
}

// readRuleFiles returns RuleFiles as the documents of one YAML file.
func (options *Options) readRuleFiles() (string, error) {
	var documents []string
	for _, path := range options.RuleFiles {
		content, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		documents = append(documents, string(content))
	}
	return strings.Join(documents, "\n---\n"), nil
}

func (options *Options) checkRanges() error {
	if isShare := options.CheckTraces >= 0 && options.CheckTraces <= 1; !isShare || options.CheckRules < 0 {
		return fmt.Errorf("--check-rules is %d and --check-traces is %v, expected a count and a share from 0 to 1", options.CheckRules, options.CheckTraces)
	}
	if options.Collectors < 1 || options.Workers < 1 {
		return fmt.Errorf("--collectors is %d and --workers is %d, expected positive counts", options.Collectors, options.Workers)
	}
	for flag, offset := range map[string]time.Duration{"rule-change": options.RuleChange, "late-error": options.LateError, "extra-offset": options.Extra.Offset} {
		if offset < 0 || offset > options.Workload.Duration {
			return fmt.Errorf("--%s is %v, expected an offset from 0 to --duration, which is %v", flag, offset, options.Workload.Duration)
		}
	}
	return errors.Join(options.checkFaults(), options.checkCompactionPeriod())
}

// Run measures one run. It returns an error, and no report, if any checked result is wrong.
func Run(ctx context.Context, options *Options, progress *log.Logger) (*Report, error) {
	if err := errors.Join(options.Workload.CheckRanges(), options.checkRanges()); err != nil {
		return nil, err
	}
	if options.Profile {
		if err := os.MkdirAll(options.ProfileDirectory, 0o750); err != nil {
			return nil, err
		}
	}
	current := &measurement{options: options, progress: progress}
	current.report.Title = fmt.Sprintf("%d collectors, %d workers, %d zones, %d spans/s for %v",
		options.Collectors, options.Workers, max(1, options.Zones), options.Workload.Rate, options.Workload.Duration)
	extraRules, err := options.readRuleFiles()
	if err != nil {
		return nil, err
	}
	if options.Workload.Capture != "" {
		current.report.Title += ", from " + filepath.Base(options.Workload.Capture)
	}
	err = harness.UseTemporaryDirectory(ctx, options.DataDirectory, "spanfold-bench-", func(directory string) (err error) {
		current.run, err = harness.Start(ctx, harness.Options{
			Cluster: localcluster.Options{
				Executable: options.Executable, DataDirectory: directory, NodeArguments: options.listNodeArguments(),
				CollectorCount: options.Collectors, WorkerCount: options.Workers, UsesTLS: options.TLS,
				ZoneCount: options.Zones,
			},
			Window: options.Window, Lateness: options.Lateness, Workload: options.Workload, Client: options.Client, Progress: progress,
			ExtraRules:   extraRules,
			ExtraSources: options.listExtraSources(), DiscardAttempts: options.usesLargeCheck(),
			VisitAttempt: func(attempt load.Attempt) { current.attempts.addAttempt(attempt) },
		})
		if err != nil {
			return err
		}
		return errors.Join(current.measureAndCheck(ctx, directory), current.run.Cluster.Stop())
	})
	if err != nil {
		if current.report.AtSeal.UsageByRole != nil {
			progress.Printf("The run failed. These measurements are for diagnosis only:\n%s", current.report.formatMeasurements())
		}
		return nil, err
	}
	return &current.report, nil
}

func (current *measurement) measureAndCheck(ctx context.Context, directory string) (err error) {
	current.start = time.Now().Add(firstSampleLeadTime)
	if current.options.Align {
		current.start = current.run.ComputeAlignedStart()
		current.progress.Printf("Waiting %v, so that the traffic ends with a window", time.Until(current.start).Round(time.Second))
	}
	current.fleet = current.run.Traffic[0].Fleet.StartAt(current.start)
	if err := current.measureRun(ctx); err != nil {
		return err
	}
	// The queries precede the check, which would fill the cluster's caches.
	if err := current.measureQueries(ctx); err != nil {
		return err
	}
	checkStart := time.Now()
	current.report.Check, err = checkRun(ctx, current.run, directory, current.options)
	current.progress.Printf("The check took %v", time.Since(checkStart).Round(100*time.Millisecond))
	return err
}
