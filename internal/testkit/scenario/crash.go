package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	crashSpansPerRequest = 20
	isolatedSpanCount    = 100
	// The other isolated spans are never retried, so the audit has them only if the unanswered request was durable.
	retriedSpanCount = 96
)

var crashScenario = Scenario{
	Name: "crash", lateness: 25 * time.Second, rules: baseRules, execute: executeCrash,
	cluster: localcluster.Options{CollectorCount: 4, NodeArguments: []string{"--enable-failpoints"}},
}

func executeCrash(ctx context.Context, run *environment) error {
	run.startLoad(ctx, crashSpansPerRequest)
	for index, crash := range []struct {
		point       failpoint.Point
		description string
	}{
		{failpoint.BeforeCommit("reduce"), "after shipping residuals, before its commit"},
		{failpoint.AfterCommit("reduce"), "after shipping residuals and after its commit"},
		{failpoint.IngestBeforeReply, "after both fsyncs of a request, before its reply"},
	} {
		id := run.traffic.collectors[index].id
		run.progress.Printf("%s will crash %s", id, crash.description)
		if err := run.armFailpoint(id, crash.point); err != nil {
			return err
		}
		if err := run.restartAfterCrash(ctx, id, crash.point); err != nil {
			return err
		}
	}
	if err := run.traffic.stopLoad(); err != nil {
		return err
	}
	windowStart, err := run.crashDuringIsolatedRequest(ctx)
	if err != nil {
		return err
	}
	windows, err := run.checkPromises(ctx)
	if err != nil {
		return err
	}
	// A collector whose peer is slow or has crashed repeats an append on a spare stream, which adds duplicates.
	actual := windows[len(windows)-1]
	if actual.WindowStart != windowStart || actual.Audit.Unique != isolatedSpanCount || actual.Audit.Duplicate < retriedSpanCount {
		return fmt.Errorf("the last window is %+v, expected window_start=%d with %d unique spans and at least %d duplicates",
			actual, windowStart, isolatedSpanCount, retriedSpanCount)
	}
	run.reportProof("the unanswered request was durable, and its retries were not counted again: its window has %d unique spans and %d duplicates",
		actual.Audit.Unique, actual.Audit.Duplicate)
	return nil
}

// crashDuringIsolatedRequest crashes the last collector before its reply to the only request of a window,
// so that the window's audit accounts for this request alone. It returns the start of that window.
func (run *environment) crashDuringIsolatedRequest(ctx context.Context) (int64, error) {
	collectorIndex := len(run.traffic.collectors) - 1
	id := run.traffic.collectors[collectorIndex].id
	if err := load.SleepUntil(ctx, time.Now().Add(window)); err != nil {
		return 0, err
	}
	run.progress.Printf("The load has ended. %s will crash before its reply to one more request of %d spans", id, isolatedSpanCount)
	if err := run.armFailpoint(id, failpoint.IngestBeforeReply); err != nil {
		return 0, err
	}
	spans := run.traffic.generateTrace(isolatedSpanCount)
	failure := run.traffic.exportSpans(ctx, collectorIndex, spans)
	if failure == nil {
		return 0, fmt.Errorf("%s acknowledged a request, expected a crash at %s", id, failpoint.IngestBeforeReply)
	}
	run.progress.Printf("The client retries %d of them in two batches at other collectors after: %v", retriedSpanCount, failure)
	if err := run.traffic.retrySpans(ctx, spans[:retriedSpanCount], collectorIndex, 1, failure); err != nil {
		return 0, err
	}
	return computeWindowStart(spans[0].end), run.restartAfterCrash(ctx, id, failpoint.IngestBeforeReply)
}

func (run *environment) armFailpoint(id string, point failpoint.Point) error {
	directory := run.cluster.FindNode(id).DataDirectory + failpoint.DirectorySuffix
	return errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, string(point)), nil, 0o600))
}

// restartAfterCrash waits for a collector to crash at point, and restarts it one window later.
func (run *environment) restartAfterCrash(ctx context.Context, id string, point failpoint.Point) error {
	err := waitUntil(ctx, func() error {
		if run.cluster.FindProcess(id) != 0 {
			return fmt.Errorf("%s has not reached the failpoint %s", id, point)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if logTail := run.cluster.FindNode(id).ReadLogTail(); !strings.Contains(logTail, "failpoint "+string(point)) {
		return fmt.Errorf("%s exited, but not at the failpoint %s: %s", id, point, logTail)
	}
	run.progress.Printf("%s crashed at %s; it restarts in %v", id, point, window)
	if err := load.SleepUntil(ctx, time.Now().Add(window)); err != nil {
		return err
	}
	return run.restartCollector(ctx, id)
}
