package scenario

import (
	"context"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	pollInterval = 500 * time.Millisecond
	waitTimeout  = 3 * time.Minute
)

// environment is the running cluster of a scenario, and its clients.
type environment struct {
	cluster  *localcluster.Cluster
	client   *api.Client
	history  *verify.History
	traffic  *traffic
	progress *log.Logger
}

func (run *environment) reportProof(format string, arguments ...any) {
	run.progress.Printf("PROVED: "+format, arguments...)
}

func (run *environment) startLoad(ctx context.Context, spansPerRequest int) {
	run.progress.Printf("Sending %d spans/s; every trace has spans at every collector", run.traffic.startLoad(ctx, spansPerRequest))
}

// waitUntil polls check until it returns nil. After waitTimeout it returns the last error of check.
func waitUntil(ctx context.Context, check func() error) error {
	for deadline := time.Now().Add(waitTimeout); ; {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v: %w", waitTimeout, err)
		}
		if err := load.SleepUntil(ctx, time.Now().Add(pollInterval)); err != nil {
			return err
		}
	}
}

func (run *environment) waitForStatus(ctx context.Context, expected string, isExpected func(api.Status) bool) error {
	return waitUntil(ctx, func() error {
		status, err := run.client.GetStatus(ctx)
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("expected %s, but the status is %+v", expected, status)
		}
		return err
	})
}

// restartCollector kills the collector if it is running, and returns once its new process accepts spans.
func (run *environment) restartCollector(ctx context.Context, id string) error {
	if err := run.cluster.RestartNode(id); err != nil {
		return err
	}
	pid := run.cluster.FindProcess(id)
	return run.waitForStatus(ctx, id+" to accept spans", func(status api.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.PID == pid && node.Accepting })
	})
}

// waitUntilSealed also records the partial and sealed results once per window, for verify.Check to compare with the final ones.
func (run *environment) waitUntilSealed(ctx context.Context) error {
	run.progress.Print("Waiting for the last window to seal, after the lateness and the hold")
	var observedAt time.Time
	return run.waitForStatus(ctx, "every window with spans to seal", func(api.Status) bool {
		if time.Since(observedAt) >= window && run.history.Observe(ctx, run.client) == nil {
			observedAt = time.Now()
		}
		isSealed, err := run.history.IsSealed(ctx, run.client)
		return err == nil && isSealed
	})
}

// checkPromises ends the load, checks the history once it is sealed, and returns the windows that have spans.
func (run *environment) checkPromises(ctx context.Context) ([]api.Window, error) {
	if err := run.traffic.stopLoad(); err != nil {
		return nil, err
	}
	if err := run.waitUntilSealed(ctx); err != nil {
		return nil, err
	}
	report, err := verify.Check(ctx, run.history, run.client)
	if err != nil {
		return nil, err
	}
	if err := report.Err(); err != nil {
		return nil, err
	}
	run.reportProof("all %d sealed rows of %d rule versions in %d windows equal the reference evaluator's; %d of %d error traces are whole",
		report.RowCount, report.RuleCount, report.WindowCount, report.WholeErrorTraceCount, report.ErrorTraceCount)
	actual, expected := report.FoldedSpanCount+report.RawSpanCount, run.traffic.generatedSpanCount.Load()
	if actual != expected {
		return nil, fmt.Errorf("the audits count %d spans, expected the %d that were generated", actual, expected)
	}
	run.reportProof("each of the %d spans is counted once (%d folded, %d raw); clients retried %d failed requests",
		expected, report.FoldedSpanCount, report.RawSpanCount, run.traffic.failedAttemptCount.Load())
	windows, err := run.client.ListWindows(ctx, nil, nil)
	return slices.DeleteFunc(windows, func(listed api.Window) bool { return listed.Audit.Unique == 0 }), err
}
