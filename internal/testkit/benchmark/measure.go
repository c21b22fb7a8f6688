package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

const (
	// steadyStateOffset exceeds the hold plus a flush interval, so that every step is at work.
	steadyStateOffset = 50 * time.Second
	sampleInterval    = time.Second
	// socketSampleInterval is well below the idle timeout of the connections between nodes.
	socketSampleInterval = 3 * time.Second
	progressInterval     = 30 * time.Second
	firstSampleLeadTime  = 500 * time.Millisecond
	requestTimeout       = 10 * time.Second
)

// Sample is the state of a run at one time.
type Sample struct {
	Offset           time.Duration // From the start of the traffic.
	SpanCount        int64         // Unique acknowledged spans.
	GeneratorCPUTime time.Duration
	UsageByRole      map[string]Usage // A key is a node's roles, joined by commas.

	// Only takeNetworkSample sets these.
	Network                                   NetworkUsage
	PeerBytesByMethod, CrossZoneBytesByMethod map[string]int64
}

func (sample *Sample) sumUsage() (total Usage) {
	for _, usage := range sample.UsageByRole {
		total = total.addUsage(usage)
	}
	return total
}

// formatRates describes the period from first to last.
func formatRates(first, last Sample) string {
	seconds, spanCount := (last.Offset - first.Offset).Seconds(), float64(last.SpanCount-first.SpanCount)
	cpuTime := last.sumUsage().CPUTime - first.sumUsage().CPUTime
	text := fmt.Sprintf("%.0f spans/s, %.2f cores", spanCount/seconds, cpuTime.Seconds()/seconds)
	if spanCount > 0 {
		text += fmt.Sprintf(", %.2f µs/span", float64(cpuTime.Microseconds())/spanCount)
	}
	return text + fmt.Sprintf("; generator %.2f cores", (last.GeneratorCPUTime-first.GeneratorCPUTime).Seconds()/seconds)
}

// measurement is one run, from start, when the first span ends, until the last window seals.
type measurement struct {
	options  *Options
	progress *log.Logger
	run      *harness.Run
	nodes    []localcluster.Node // A copy, because a restart changes the cluster's description.
	start    time.Time
	fleet    *workload.Fleet // Of the main traffic.
	usage    *usageTracker
	network  *networkTracker
	attempts *attemptTracker
	report   Report // Concurrent tasks write to distinct fields.
}

func (current *measurement) measureRun(ctx context.Context) (err error) {
	cluster := current.run.Cluster
	current.run.Client = api.NewClientWithCredentials(cluster.FindNode(current.options.selectQueryNode()).API, cluster.Credentials)
	current.nodes, current.usage = slices.Clone(cluster.Description.Nodes), newUsageTracker(cluster)
	current.network = newNetworkTracker(cluster, current.nodes)
	current.attempts = newAttemptTracker(current.start, current.nodes, current.options.Faults)
	// The first sample must not delay the first requests.
	if err := load.SleepUntil(ctx, current.start.Add(-firstSampleLeadTime)); err != nil {
		return err
	}
	if current.report.AtStart, err = current.takeNetworkSample(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	// The observers return nil when observerContext ends.
	observerContext, stopObservers := context.WithCancel(ctx)
	for _, observe := range []func(context.Context) error{
		current.sampleUsage, current.printProgress, current.observeWindows, current.observeTraces,
		current.sampleSockets, current.network.observeClosedSockets,
	} {
		group.Go(func() error { return observe(observerContext) })
	}
	group.Go(func() error {
		defer stopObservers()
		return current.driveCluster(ctx)
	})
	if current.options.Profile {
		group.Go(func() error { return current.profileNodes(ctx, observerContext.Done()) })
	}
	return group.Wait()
}

func (current *measurement) driveCluster(ctx context.Context) (err error) {
	report := &current.report
	group, groupContext := errgroup.WithContext(ctx)
	for _, fault := range current.options.Faults {
		group.Go(func() error { return current.injectFault(groupContext, fault) })
	}
	if current.options.RuleChange > 0 {
		group.Go(func() error { return current.changeRules(groupContext) })
	}
	group.Go(func() (err error) {
		if _, err = current.run.SendTraffic(groupContext, current.start); err == nil {
			report.AfterTraffic, err = current.takeSample()
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	report.Traffic, report.Healthy, report.Faults = current.run.Traffic, current.attempts.healthy, current.attempts.faults
	if err := current.run.WaitUntilSealed(ctx); err != nil {
		return err
	}
	if report.AtSeal, err = current.takeNetworkSample(ctx); err != nil {
		return err
	}
	if current.options.CompactionPeriod > 0 {
		if err := current.measureCompaction(ctx); err != nil {
			return err
		}
	}
	report.Disk, err = measureDiskUsage(current.nodes)
	return err
}

func (current *measurement) takeSample() (Sample, error) {
	var generator nodeUsage
	usageByRole, err := current.usage.measureUsageByRole()
	err = errors.Join(err, generator.sampleProcess(os.Getpid()))
	return Sample{
		Offset: time.Since(current.start), SpanCount: current.attempts.countAcknowledgedSpans(),
		GeneratorCPUTime: generator.CPUTime, UsageByRole: usageByRole,
	}, err
}

func (current *measurement) takeNetworkSample(ctx context.Context) (Sample, error) {
	sample, err := current.takeSample()
	if err != nil {
		return sample, err
	}
	sample.PeerBytesByMethod, sample.CrossZoneBytesByMethod = current.fetchPeerBytesByMethod(ctx)
	sample.Network, err = current.network.measureUsage(ctx)
	return sample, err
}

// sampleSockets finds the caller of each connection while it is open.
func (current *measurement) sampleSockets(ctx context.Context) error {
	return repeatPeriodically(ctx, socketSampleInterval, func() error {
		_, err := current.network.measureUsage(ctx)
		return err
	})
}

// readMonitorPath calls read with the body of the reply to a GET request at a node's monitoring port.
func (current *measurement) readMonitorPath(
	ctx context.Context, node *localcluster.Node, path string, timeout time.Duration, read func(io.Reader) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	scheme, _, _ := strings.Cut(current.run.Cluster.Description.API, ":")
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+node.Monitor+path, nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := current.run.Cluster.Credentials.NewHTTPClient().Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return read(response.Body)
}

// repeatPeriodically calls action after each interval. It returns the first error of action, or nil when ctx ends.
func repeatPeriodically(ctx context.Context, interval time.Duration, action func() error) error {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			if err := action(); err != nil {
				return err
			}
		}
	}
}

// sampleUsage finds the peaks of private memory, and the samples that delimit the steady state.
func (current *measurement) sampleUsage(ctx context.Context) error {
	return repeatPeriodically(ctx, sampleInterval, func() error {
		sample, err := current.takeSample()
		if sample.Offset < steadyStateOffset+sampleInterval {
			current.report.AtSteadyStateStart = sample
		}
		if sample.Offset < current.options.Workload.Duration+sampleInterval {
			current.report.AtSteadyStateEnd = sample
		}
		return err
	})
}

func (current *measurement) printProgress(ctx context.Context) error {
	previous := current.report.AtStart
	return repeatPeriodically(ctx, progressInterval, func() error {
		sample, sampleErr := current.takeSample()
		disk, diskErr := measureDiskUsage(current.nodes)
		if err := errors.Join(sampleErr, diskErr); err != nil {
			return err
		}
		var memory string
		for _, roles := range slices.Sorted(maps.Keys(sample.UsageByRole)) {
			memory += fmt.Sprintf(" %s=%d", roles, sample.UsageByRole[roles].RSSBytes>>20)
		}
		current.progress.Printf("  %v: %s; RSS MiB%s; disk %.1f MiB; etcd %.1f MiB, %s", sample.Offset.Round(time.Second), formatRates(previous, sample),
			memory, convertToMiB(disk.StoredBytes), convertToMiB(disk.MetadataBytes),
			formatStatus(current.fetchStatus(ctx)))
		previous = sample
		return nil
	})
}

func convertToMiB(byteCount int64) float64 { return float64(byteCount) / (1 << 20) }

func (current *measurement) fetchStatus(ctx context.Context) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return current.run.Client.GetStatus(ctx)
}

func formatStatus(status api.Status, err error) string {
	if err != nil {
		return "no status: " + err.Error()
	}
	var backlogBytes int64
	for _, node := range status.Nodes {
		backlogBytes += node.BacklogBytes
	}
	text := fmt.Sprintf("%d keys; backlog %.1f MiB; cut %d, lag", status.MetadataKeyCount, convertToMiB(backlogBytes), status.Cuts["cut"])
	for _, step := range []string{"decided", "released", "reduced", "stored", "merged"} {
		text += fmt.Sprintf(" %s=%d", step, status.Cuts["cut"]-status.Cuts[step])
	}
	if len(status.Problems) > 0 {
		text += fmt.Sprintf("; %d problems, first: %.200s", len(status.Problems), status.Problems[0])
	}
	return text
}
