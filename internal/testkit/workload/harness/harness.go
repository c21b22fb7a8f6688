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
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	progressInterval = 10 * time.Second
	pollInterval     = time.Second
	// sealTimeout bounds the wait for the last window, after it closes.
	sealTimeout = state.MaxHold + 5*time.Minute
)

// Options configures Start.
type Options struct {
	// Cluster describes the nodes. Start adds the rules, Window and Lateness, and picks a BasePort if it is 0.
	Cluster          localcluster.Options
	Window, Lateness time.Duration
	Workload         workload.Config
	Client           load.Options
	Progress         *log.Logger
	ExtraSources     []Source
	// ExtraRules, unless empty, is a rule file that the cluster gets beside those of Workload.
	ExtraRules string
	// DiscardAttempts bounds the memory of a large run, which only CheckLargeResults can then check.
	DiscardAttempts bool
	// VisitAttempt, if not nil, receives every attempt, and replaces the progress lines of SendTraffic.
	// Different sources call it concurrently.
	VisitAttempt func(load.Attempt)
}

// Run is a running cluster and the traffic that it has received.
type Run struct {
	Cluster *localcluster.Cluster // The caller stops it.
	Client  *api.Client           // Of the first worker, unless the caller replaces it.
	Traffic []*Traffic            // The main workload, then Options.ExtraSources.

	options Options
}

// Start starts a cluster with the workload's rules, which it writes under the data directory.
func Start(ctx context.Context, options Options) (*Run, error) {
	traffic, err := planTraffic(&options)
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
	if options.ExtraRules != "" {
		if err := os.WriteFile(filepath.Join(clusterOptions.RulesPath, "extra.yaml"), []byte(options.ExtraRules), 0o600); err != nil {
			return nil, err
		}
	}
	if clusterOptions.BasePort == 0 {
		if clusterOptions.BasePort, err = localcluster.FindFreePorts(clusterOptions.CountPorts()); err != nil {
			return nil, err
		}
	}
	options.Progress.Printf("Starting %d collectors and %d workers with %d rules in %s",
		clusterOptions.CollectorCount, clusterOptions.WorkerCount, options.Workload.RuleCount, clusterOptions.DataDirectory)
	cluster, err := localcluster.Start(ctx, clusterOptions)
	if err != nil {
		return nil, fmt.Errorf("start cluster: %w", err)
	}
	return &Run{Cluster: cluster, options: options, Client: api.NewClientWithCredentials(cluster.Description.API, cluster.Credentials), Traffic: traffic}, nil
}

// ListEndpoints returns the gRPC and HTTP URLs of every collector.
func (run *Run) ListEndpoints() []string {
	var urls []string
	for _, node := range run.Cluster.Description.Nodes {
		if node.OTLPGRPC != "" {
			urls = append(urls, node.FormatGRPCURL(), node.OTLPHTTP)
		}
	}
	return urls
}

// alignToRuleWindows returns the first time at or after moment at which a window of every rule ends.
func (options *Options) alignToRuleWindows(moment time.Time, config workload.Config) time.Time {
	interval := int64(config.ComputeLongInterval(options.Window))
	return time.Unix(0, (moment.UnixNano()+interval-1)/interval*interval)
}

// ComputeAlignedStart returns the next start time with which the traffic ends together with a window of every rule.
func (run *Run) ComputeAlignedStart() time.Time {
	fleet := run.Traffic[0].Fleet
	length := fleet.ComputeEnd().Sub(fleet.Start())
	return run.options.alignToRuleWindows(time.Now().Add(length), fleet.Config()).Add(-length)
}

// WaitUntilSealed returns once every rule window that can hold a span of the traffic is sealed.
// It reads only the status, so that it adds little to the cluster's CPU time.
func (run *Run) WaitUntilSealed(ctx context.Context) error {
	var fleets []*workload.Fleet
	for _, traffic := range run.Traffic {
		fleets = append(fleets, traffic.Fleet)
	}
	return run.options.WaitUntilSealed(ctx, run.Client, fleets)
}

// WaitUntilSealed is Run.WaitUntilSealed for any cluster. It uses only Window, Lateness and Progress.
func (options *Options) WaitUntilSealed(ctx context.Context, client *api.Client, fleets []*workload.Fleet) error {
	var ends []time.Time
	for _, fleet := range fleets {
		end, config := fleet.ComputeEnd(), fleet.Config()
		if config.SkewedClockShare > 0 {
			end = end.Add(config.ClockSkew)
		}
		ends = append(ends, options.alignToRuleWindows(end, config))
	}
	end := slices.MaxFunc(ends, time.Time.Compare)
	ctx, cancel := context.WithTimeout(ctx, max(0, time.Until(end))+options.Lateness+sealTimeout)
	defer cancel()

	options.Progress.Printf("Waiting for the last window to seal, after the lateness of %v and the hold for late errors", options.Lateness)
	for pollCount := 1; ; pollCount++ {
		status, err := client.GetStatus(ctx)
		reasons := slices.Concat(status.WaitingFor, status.Problems)
		if err != nil {
			reasons = []string{err.Error()}
		} else if cmp.Or(status.JoinSealedBefore, status.SealedBefore) >= end.Unix() { // Releases up to 0.4.0 lack the first.
			return nil
		}
		if pollCount%int(progressInterval/pollInterval) == 0 {
			unsealedSeconds := end.Unix() - max(status.SealedBefore, fleets[0].Start().Unix())
			options.Progress.Printf("  %d s of windows left; waiting for: %.300s", unsealedSeconds, strings.Join(reasons, "; "))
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
	for _, traffic := range run.Traffic {
		if err := RecordAttempts(ctx, history, traffic.Fleet, traffic.attempts); err != nil {
			return nil, err
		}
	}
	return verify.Check(ctx, history, run.Client)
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
