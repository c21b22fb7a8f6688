package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// Options is the command line of the peer benchmark.
type Options struct {
	Executable      string        `default:"bin/peer-collector" type:"existingfile" help:"The Collector binary, built from peer/."`
	Configuration   string        `default:"C" enum:"A,B,C" help:"A: receive and discard. B: tail_sampling and span_metrics. C: tail_sampling and all rules."`
	OutputDirectory string        `type:"existingdir" help:"Where to write the Collector's configuration, log and counts (default: a temporary directory)."`
	MaxAckLatency   time.Duration `default:"1s" help:"Largest ack p99, from the due time, of a sustained rate."`
	AbortLatency    time.Duration `default:"5s" help:"Abort the run, as not sustained, when one reply is this late."`
	MaxOutputDelay  time.Duration `default:"10s" help:"Time for the output to be complete at a sustained rate, after the last ack and the configured waits."`

	MaxProcs           int           `name:"gomaxprocs" group:"Tuning" help:"The Collector's GOMAXPROCS (default: all cores)."`
	GCPercent          string        `name:"gogc" default:"400" group:"Tuning" help:"The Collector's GOGC."`
	MemoryLimit        string        `name:"gomemlimit" default:"off" group:"Tuning" help:"The Collector's GOMEMLIMIT, such as 40GiB."`
	BatchSize          uint          `default:"8192" group:"Tuning" help:"send_batch_size of the batch processors; 0 sends at once."`
	BatchTimeout       time.Duration `default:"1s" group:"Tuning" help:"Timeout of the batch processors."`
	SamplerShards      int           `group:"Tuning" help:"num_shards of tail_sampling (default: a quarter of GOMAXPROCS)."`
	CopyCost           int64         `default:"25" group:"Tuning" help:"Assumed cost of copying a span, in rule evaluations. A lower cost gives a deeper filter tree."`
	Prefilter          bool          `default:"true" negatable:"" group:"Tuning" help:"Put one filter processor before the narrow rules that have no resource condition."`
	CollectorArguments []string      `name:"collector-argument" sep:"none" placeholder:"--FLAG=VALUE" group:"Tuning" help:"An extra argument for the Collector. Repeatable."`

	Workload workload.Config `embed:"" group:"Workload"`
	Client   load.Options    `embed:"" group:"Client"`
}

// Run measures one run. Overload and wrong counts are in the report, and are not errors.
func Run(ctx context.Context, options *Options, progress *log.Logger) (*Report, error) {
	fleet, err := workload.NewFleet(options.Workload, time.Now())
	if err != nil {
		return nil, err
	}
	ruleList, keepRules, err := parseRules(options.Workload)
	if err != nil {
		return nil, err
	}
	if options.Configuration != "C" {
		ruleList = nil
	}
	report := &Report{Options: options}
	runInDirectory := func(directory string) error {
		progress.Printf("Starting configuration %s", options.Configuration)
		config, err := buildConfig(ctx, options, fleet, ruleList, keepRules, directory)
		if err != nil {
			return err
		}
		report.PipelineCount = len(config.Service.Pipelines)
		collector, err := startCollector(ctx, options, config, directory)
		if err != nil {
			return err
		}
		defer collector.killProcess()
		progress.Printf("Sending %d spans/s for %v", options.Workload.Rate, options.Workload.Duration)
		return report.measureRun(ctx, collector, fleet.StartAt(time.Now()), ruleList, directory)
	}
	if options.OutputDirectory != "" {
		return report, runInDirectory(options.OutputDirectory)
	}
	return report, harness.UseTemporaryDirectory(ctx, "", "spanfold-bench-peer-", runInDirectory)
}

func parseRules(config workload.Config) (ruleList []*recordingRule, keepRules []*rules.Rule, err error) {
	parsed, err := rules.Parse(workload.FormatRuleFiles(config, workload.GenerateRules(config), time.Minute), 0)
	for _, rule := range parsed {
		if rule.Keep {
			keepRules = append(keepRules, rule)
		} else {
			ruleList = append(ruleList, newRecordingRule(rule))
		}
	}
	return ruleList, keepRules, err
}

// measureRun sends fleet, and fills report once the output is complete or overdue.
func (report *Report) measureRun(ctx context.Context, collector *collectorProcess, fleet *workload.Fleet, ruleList []*recordingRule, directory string) error {
	options := report.Options
	usageAtStart, err := localcluster.MeasureProcess(collector.process.Pid)
	if err != nil {
		return err
	}
	if err := report.sendTraffic(ctx, collector, fleet); err != nil || report.IsAborted {
		return err
	}
	outputDueTime, hasSampling := time.Now(), options.Configuration != "A"
	if report.Expected, err = computeExpectedCounts(ctx, fleet, fleet.CountBlocks(), ruleList); err != nil {
		return err
	}
	if hasSampling {
		outputDueTime = outputDueTime.Add(options.BatchTimeout + decisionWait)
	} else {
		report.Expected = Counts{SpanCount: report.Expected.SpanCount}
	}
	if options.Configuration == "B" {
		report.Expected.MatchCounts[spanMetricsName] = report.Expected.SpanCount
	}
	if err := load.SleepUntil(ctx, outputDueTime); err != nil {
		return err
	}
	_, pollErr := collector.pollUntil(ctx, time.Until(outputDueTime)+options.MaxOutputDelay, func() (isComplete bool, err error) {
		report.Actual, err = readCounts(directory, hasSampling)
		return listDifferences(report.Actual, report.Expected) == nil, err
	})
	usage, err := localcluster.MeasureProcess(collector.process.Pid)
	report.OutputDelay, report.CPUTime, report.PeakRSSBytes = time.Since(outputDueTime), usage.CPUTime-usageAtStart.CPUTime, usage.PeakRSSBytes
	return errors.Join(pollErr, err)
}

// sendTraffic stops at the first sign of overload. Otherwise queued requests and retries exhaust the machine's memory.
func (report *Report) sendTraffic(ctx context.Context, collector *collectorProcess, fleet *workload.Fleet) (err error) {
	sendContext, cancel := context.WithCancel(ctx)
	defer cancel()
	target := load.Target{Endpoints: collector.endpoints, ShardCount: 1}
	report.Traffic, err = load.Send(sendContext, fleet, target, report.Options.Client, func(attempt load.Attempt) {
		if time.Duration(attempt.RepliedUnixNanos-attempt.DueUnixNanos) > report.Options.AbortLatency {
			report.IsAborted = true
			cancel()
		}
	})
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return fmt.Errorf("send traffic: %w", err)
	}
	return nil
}
