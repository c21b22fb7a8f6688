// Package harness runs a workload against a local cluster and checks the results. The demo and the benchmark use it.
package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/verify"
	"github.com/spanfold/spanfold/internal/workload"
	"github.com/spanfold/spanfold/internal/workload/load"
)

const (
	progressInterval = 10 * time.Second
	pollInterval     = time.Second
	// sealTimeout bounds the wait for the last window, after it closes.
	sealTimeout = 10 * time.Minute
)

// Options configures Start.
type Options struct {
	// Cluster describes the nodes. Start adds the rules, Window and Lateness, and picks a BasePort if it is 0.
	Cluster          localcluster.Options
	Window, Lateness time.Duration
	Workload         workload.Config
	Client           load.Options
	Progress         *log.Logger
}

// Run is a running cluster and the traffic that it has received.
type Run struct {
	Cluster *localcluster.Cluster // The caller stops it.

	options  Options
	client   *api.Client
	fleet    *workload.Fleet
	attempts []load.Attempt
}

// Start starts a cluster with the workload's rules, which it writes under the data directory.
func Start(ctx context.Context, options Options) (*Run, error) {
	fleet, err := workload.NewFleet(options.Workload, time.Now())
	if err != nil {
		return nil, err
	}
	clusterOptions := options.Cluster
	clusterOptions.RulesPath = filepath.Join(clusterOptions.DataDirectory, "rules")
	clusterOptions.NodeArguments = append(
		[]string{"--window=" + options.Window.String(), "--lateness=" + options.Lateness.String()}, clusterOptions.NodeArguments...)
	if err := workload.WriteRuleFiles(options.Workload, options.Window, clusterOptions.RulesPath); err != nil {
		return nil, err
	}
	if clusterOptions.BasePort == 0 {
		if clusterOptions.BasePort, err = localcluster.FindFreeBasePort(); err != nil {
			return nil, err
		}
	}
	options.Progress.Printf("Starting %d collectors and %d workers with %d rules in %s",
		clusterOptions.CollectorCount, clusterOptions.WorkerCount, options.Workload.RuleCount, clusterOptions.DataDirectory)
	cluster, err := localcluster.Start(ctx, clusterOptions)
	if err != nil {
		return nil, fmt.Errorf("start cluster: %w", err)
	}
	return &Run{Cluster: cluster, options: options, client: api.NewClient(cluster.Description.API), fleet: fleet}, nil
}

// ListEndpoints returns the gRPC and HTTP URLs of every collector.
func (run *Run) ListEndpoints() []string {
	var urls []string
	for _, node := range run.Cluster.Description.Nodes {
		if node.OTLPGRPC != "" {
			urls = append(urls, "grpc://"+node.OTLPGRPC, node.OTLPHTTP)
		}
	}
	return urls
}

// alignToRuleWindows returns the first time at or after moment at which a window of every rule ends.
func (run *Run) alignToRuleWindows(moment time.Time) time.Time {
	interval := int64(run.options.Workload.ComputeLongInterval(run.options.Window))
	return time.Unix(0, (moment.UnixNano()+interval-1)/interval*interval)
}

// ComputeAlignedStart returns the next start time with which the traffic ends together with a window of every rule.
func (run *Run) ComputeAlignedStart() time.Time {
	length := run.fleet.ComputeEnd().Sub(run.fleet.Start())
	return run.alignToRuleWindows(time.Now().Add(length)).Add(-length)
}

// SendTraffic sends the workload with the given start time. Call it once.
func (run *Run) SendTraffic(ctx context.Context, start time.Time) (load.Summary, error) {
	run.fleet = run.fleet.StartAt(start)
	run.options.Progress.Printf("Sending %d spans/s for %v", run.options.Workload.Rate, run.options.Workload.Duration)
	nextProgress := start.Add(progressInterval)
	var spanCount int64
	target := load.Target{Endpoints: run.ListEndpoints(), ShardCount: 1}
	summary, err := load.Send(ctx, run.fleet, target, run.options.Client, func(attempt load.Attempt) {
		run.attempts = append(run.attempts, attempt)
		spanCount += attempt.SpanCount
		if attempt.RepliedUnixNanos > nextProgress.UnixNano() {
			run.options.Progress.Printf("  %d spans sent in %d requests", spanCount, len(run.attempts))
			nextProgress = time.Now().Add(progressInterval)
		}
	})
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return summary, fmt.Errorf("send traffic: %w", err)
	}
	if summary.AcknowledgedSpanCount == 0 {
		return summary, fmt.Errorf("the cluster acknowledged none of %d spans: %s", summary.SpanCount, summary.LastError)
	}
	return summary, nil
}

// WaitUntilSealed returns once every rule window that can hold a span of the traffic is sealed.
// It reads only the status, so that it adds little to the cluster's CPU time.
func (run *Run) WaitUntilSealed(ctx context.Context) error {
	end := run.fleet.ComputeEnd()
	if run.options.Workload.SkewedClockShare > 0 {
		end = end.Add(run.options.Workload.ClockSkew)
	}
	end = run.alignToRuleWindows(end)
	ctx, cancel := context.WithTimeout(ctx, max(0, time.Until(end))+run.options.Lateness+sealTimeout)
	defer cancel()

	run.options.Progress.Printf("Waiting for the last window to seal, after the lateness of %v and the hold for late errors", run.options.Lateness)
	for pollCount := 1; ; pollCount++ {
		status, err := run.client.GetStatus(ctx)
		reasons := slices.Concat(status.WaitingFor, status.Problems)
		if err != nil {
			reasons = []string{err.Error()}
		} else if status.SealedBefore >= end.Unix() {
			return nil
		}
		if pollCount%int(progressInterval/pollInterval) == 0 {
			unsealedSeconds := end.Unix() - max(status.SealedBefore, run.fleet.Start().Unix())
			run.options.Progress.Printf("  %d s of windows left; waiting for: %s", unsealedSeconds, strings.Join(reasons, "; "))
		}
		if err := load.SleepUntil(ctx, time.Now().Add(pollInterval)); err != nil {
			return fmt.Errorf("windows before %d are not sealed (waiting for: %s): %w", end.Unix(), strings.Join(reasons, "; "), err)
		}
	}
}

// CheckResults regenerates the traffic, and compares the cluster with the reference evaluator.
// An error means that the check could not run; the report holds any differences.
func (run *Run) CheckResults(ctx context.Context, options verify.Options) (*verify.Report, error) {
	run.options.Progress.Print("Comparing the results with the reference evaluator")
	history := verify.NewHistory(options)
	if err := RecordAttempts(ctx, history, run.fleet, run.attempts); err != nil {
		return nil, err
	}
	return verify.Check(ctx, history, run.client)
}

// RecordAttempts regenerates the requests of attempts and adds them to history.
func RecordAttempts(ctx context.Context, history *verify.History, fleet *workload.Fleet, attempts []load.Attempt) error {
	return load.Replay(fleet, attempts, func(attempt load.Attempt, request []byte) error {
		history.RecordAttempt(verify.Attempt{
			Request: request, SentAt: time.Unix(0, attempt.SentUnixNanos), RepliedAt: time.Unix(0, attempt.RepliedUnixNanos),
			Outcome: convertOutcome(&attempt), RejectedSpanCount: attempt.RejectedSpanCount, Message: attempt.Message,
		})
		return ctx.Err()
	})
}

// convertOutcome treats a refusal as in doubt: a collector may refuse after an append became durable.
func convertOutcome(attempt *load.Attempt) verify.Outcome {
	switch {
	case attempt.Outcome == load.OutcomeRejected:
		return verify.OutcomeRejected
	case attempt.Outcome != load.OutcomeAcknowledged:
		return verify.OutcomeInDoubt
	case attempt.RejectedSpanCount > 0:
		return verify.OutcomePartialSuccess
	default:
		return verify.OutcomeAcknowledged
	}
}

// UseTemporaryDirectory calls use with a new directory under parent, or under the system's default if
// parent is empty. It deletes the directory unless use fails before ctx ends, when the node logs matter.
func UseTemporaryDirectory(ctx context.Context, parent, prefix string, use func(directory string) error) error {
	directory, err := os.MkdirTemp(parent, prefix)
	if err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	err = use(directory)
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w\nnode logs and data are in %s", err, directory)
	}
	return errors.Join(err, os.RemoveAll(directory))
}
