package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// maxAdmissionLead is how far beyond --max-clock-skew a collector admits spans without a poll, and so a loss extends.
const maxAdmissionLead = 10 * time.Minute

// lossRun sends spans to every collector, removed or not, while an operator accepts losses.
type lossRun struct {
	*cluster
	// pair is the owner and the peer of a stream. Neither is a worker.
	pair []*machine
	// The counts are by window.
	sentCounts, acknowledgedCounts map[int64]uint64
	traceCount                     int
	isStopped                      bool
}

func startLossRun(cluster *cluster) *lossRun {
	run := &lossRun{cluster: cluster, sentCounts: map[int64]uint64{}, acknowledgedCounts: map[int64]uint64{}}
	cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
	for !run.selectPair() || len(cluster.listMachines(state.RoleCollector)) < 3 {
		cluster.addMachine(state.RoleCollector)
		cluster.sleep(20 * time.Second)
	}
	owner := run.pair[0]
	owner.clockOffset = drawElement(cluster, 0, 9*time.Minute)
	owner.process.ClockOffset = owner.clockOffset
	for _, collector := range cluster.listMachines(state.RoleCollector) {
		cluster.startActivity(0, func() {
			for ; !run.isStopped; cluster.sleep(cluster.DrawDuration(20 * time.Second)) {
				run.sendSpan(collector, drawElement(cluster, 0, collector.clockOffset+cluster.settings.MaxClockSkew))
			}
		})
	}
	cluster.startActivity(0, func() { // A loss that is recorded later must not conceal a wrong seal.
		for ; !run.isStopped && errors.Join(cluster.failures...) == nil; cluster.sleep(20 * time.Second) {
			run.checkSealedWindows()
		}
	})
	cluster.sleep(time.Minute + cluster.DrawDuration(10*time.Second))
	return run
}

func (run *lossRun) selectPair() (isFound bool) {
	return slices.ContainsFunc(run.readSnapshot().Streams, func(stream *state.Stream) bool {
		run.pair = nil
		for _, id := range []string{stream.Owner.ID, stream.Peer.ID} {
			for _, candidate := range run.machines {
				if candidate.id == id && !slices.Contains(candidate.roles, state.RoleWorker) {
					run.pair = append(run.pair, candidate)
				}
			}
		}
		return len(run.pair) == 2 && !stream.HasFinalPosition()
	})
}

// sendSpan makes one attempt to send a span that ends offset after the current time.
func (run *lossRun) sendSpan(target *machine, offset time.Duration) (isAcknowledged bool) {
	run.traceCount++
	span := testSpan{traceID: pcommon.TraceID{1, byte(run.traceCount), byte(run.traceCount >> 8)}}
	span.endTime = run.Now().Add(offset)
	window := run.settings.AlignToWindow(span.endTime.Unix())
	run.sentCounts[window]++
	if !run.exportSpans(target, []testSpan{span}) {
		return false
	}
	run.acknowledgedCounts[window]++
	return true
}

// checkSealedWindows records a failure unless every sealed window is exact, and returns the newest one.
func (run *lossRun) checkSealedWindows() (lastSealed int64) {
	if run.queryMachine.node == nil {
		return 0
	}
	windows, _ := run.getQueryService().ListWindows(context.Background(), nil, nil) // It may fail during a fault.
	for _, window := range windows {
		if window.State != api.StateSealed {
			continue
		}
		lastSealed = window.WindowStart
		minCount, maxCount := run.acknowledgedCounts[lastSealed], run.sentCounts[lastSealed]
		if actual := window.Audit.Unique; actual < minCount || actual > maxCount {
			run.failures = append(run.failures, fmt.Errorf("at %s, window %d is sealed with %d spans, expected %d to %d",
				run.Elapsed(), lastSealed, actual, minCount, maxCount))
			break
		}
	}
	return lastSealed
}

// checkSealingResumes requires that the loss ends, and that the acceptance does not remain for later losses.
func (run *lossRun) checkSealingResumes() {
	run.sleep(maxAdmissionLead + run.settings.MaxClockSkew + time.Minute)
	firstExpected := run.Now().Unix()
	run.waitUntil(recoveryTimeout, func() error {
		if lastSealed := run.checkSealedWindows(); lastSealed < firstExpected && errors.Join(run.failures...) == nil {
			status, err := run.getQueryService().GetStatus(context.Background())
			return errors.Join(err, fmt.Errorf("window %d is the last sealed one, expected %d: %v",
				lastSealed, firstExpected, status.Problems))
		}
		return nil
	})
	run.isStopped = true
	if run.readSnapshot().DiscardRevision != 0 {
		run.failures = append(run.failures, errors.New("the acceptance remains, and would cover later losses"))
	}
}

// isolatePair cuts the links from the pair to every other node and to the metadata store, in both directions.
func (run *lossRun) isolatePair() {
	addresses := []string{simulation.MetaAddress, run.queryMachine.id}
	for _, other := range run.machines {
		if !slices.Contains(run.pair, other) {
			addresses = append(addresses, other.id)
		}
	}
	for _, isolated := range run.pair {
		for _, address := range addresses {
			run.network.Cuts[simulation.Link{From: isolated.id, To: address}]++
			run.network.Cuts[simulation.Link{From: address, To: isolated.id}]++
		}
	}
}

func (run *lossRun) removeNodes(targets ...*machine) {
	for _, target := range targets {
		run.waitUntil(recoveryTimeout, func() error {
			request := api.RemoveRequest{DiskLost: true, AcceptDataLoss: true}
			return run.getQueryService().RemoveNode(context.Background(), target.id, request)
		})
	}
}

// runRemovalOfRunningPair removes two collectors that are cut off, and that keep acknowledging spans.
func runRemovalOfRunningPair(cluster *cluster) {
	run := startLossRun(cluster)
	run.isolatePair()
	run.removeNodes(run.pair...)
	cluster.waitUntil(time.Minute, func() error {
		if !run.sendSpan(run.pair[0], 0) {
			return errors.New("the removed owner refuses spans, expected it to be unaware of its removal")
		}
		return nil
	})
	if cluster.DrawChance(0.5) { // Otherwise the pair never notices.
		cluster.sleep(cluster.DrawDuration(3 * time.Minute))
		clear(cluster.network.Cuts)
		cluster.sleep(10 * time.Second)
		if run.sendSpan(run.pair[0], 0) {
			cluster.failures = append(cluster.failures, errors.New("a removed node acknowledged a span after the partition"))
		}
	}
	run.checkSealingResumes()
}

func TestRemovedCollectorsAcknowledgeOnlyPartialWindows(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/25, 1), runRemovalOfRunningPair)
}

// runRecoveryFromStaleLog follows remedy 3 of docs/operations.md. The first three workers stand for the meta nodes.
func runRecoveryFromStaleLog(cluster *cluster) {
	run := startLossRun(cluster)
	workers := cluster.listMachines(state.RoleWorker)
	recoverFromLog := cluster.meta.CaptureLog()
	workers[0].killNode()
	cluster.sleep(drawElement(cluster, 20*time.Second, 3*time.Minute, 14*time.Minute))

	stopped := append(slices.Clone(cluster.machines), cluster.queryMachine)
	if cluster.DrawChance(0.5) { // The operator cannot reach the pair, which keeps running.
		run.isolatePair()
		stopped = slices.DeleteFunc(stopped, func(target *machine) bool { return slices.Contains(run.pair, target) })
	}
	for _, target := range stopped {
		target.killNode()
	}
	if cluster.DrawChance(0.5) { // Two meta nodes have lost their objects with their logs.
		workers[1].disk.Restore(nil)
		workers[2].disk.Restore(nil)
	}
	cluster.sleep(simulation.MaxMessageDelay)
	recoverFromLog()
	for _, target := range workers[:3] {
		cluster.startNode(target)
		cluster.sleep(cluster.DrawDuration(3 * time.Second))
	}
	cluster.sleep(drawElement(cluster, 0, 2*time.Minute))
	destroyed := drawElement(cluster, nil, workers[3:])
	for _, target := range stopped {
		if target.process == nil && !slices.Contains(destroyed, target) {
			cluster.startNode(target)
		}
	}
	cluster.sleep(drawElement(cluster, 0, 2*time.Minute))
	clear(cluster.network.Cuts)
	run.removeNodes(destroyed...)
	run.checkSealingResumes()
}

func TestRecoveryFromStaleLogSealsOnlyExactWindows(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/16, 1), runRecoveryFromStaleLog)
}

// runLongQuorumLoss checks the cost of the admission bound: a refusal, after which the retry counts.
func runLongQuorumLoss(cluster *cluster) {
	cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
	cluster.sleep(20 * time.Second)
	collector := cluster.listMachines(state.RoleCollector)[0]
	var spans []testSpan
	incrementDuring(&cluster.meta.OutageCount, func() {
		cluster.sleep(maxAdmissionLead + cluster.settings.MaxClockSkew - 10*time.Second)
		for index, expected := range []bool{true, false} {
			spans = []testSpan{{traceID: pcommon.TraceID{1, byte(index)}, endTime: cluster.Now()}}
			isReady := collector.node.GetAvailability() == otlp.Accepting
			if actual := cluster.exportSpans(collector, spans); actual != expected || isReady != expected {
				cluster.failures = append(cluster.failures, fmt.Errorf("at %s, acknowledged=%t and ready=%t, expected %t",
					cluster.Elapsed(), actual, isReady, expected))
			}
			cluster.sleep(30 * time.Second)
		}
	})
	cluster.waitUntil(time.Minute, func() error {
		if !cluster.exportSpans(collector, spans) {
			return errors.New("the collector refuses the retry")
		}
		return nil
	})
	cluster.checkPromises()
	window := cluster.settings.AlignToWindow(spans[0].endTime.Unix())
	windows, err := cluster.getQueryService().ListWindows(context.Background(), &window, nil)
	if err != nil || windows[0].Audit.Unique != 1 {
		cluster.failures = append(cluster.failures, err, fmt.Errorf("windows are %+v, expected the retried span", windows))
	}
}

func TestCollectorRefusesBeyondBoundOfLatestPoll(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, runLongQuorumLoss)
}
