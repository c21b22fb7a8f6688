package simulation_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// startPinnedClients sends one span per second to each collector, without retries. It returns the number of
// acknowledged spans by window.
func (run *settlingRun) startPinnedClients(isSending *bool) map[int64]uint64 {
	acknowledgedCounts := map[int64]uint64{}
	for index, collector := range run.collectors {
		run.startActivity(time.Duration(index)*100*time.Millisecond, func() {
			for ; *isSending; run.sleep(time.Second) {
				span := testSpan{endTime: run.Now()}
				binary.BigEndian.PutUint64(span.traceID[8:], run.Random.Uint64())
				run.startActivity(0, func() {
					if run.exportSpans(collector, []testSpan{span}) {
						acknowledgedCounts[run.settings.AlignToWindow(span.endTime.Unix())]++
					}
				})
			}
		})
	}
	return acknowledgedCounts
}

// findActivePair returns the replicas of the longest stream that has no replica on an excluded machine.
func (run *settlingRun) findActivePair(excluded ...*machine) []*machine {
	listReplicas := func(stream *state.Stream) []*machine {
		return []*machine{run.getMachine(stream.Owner.ID), run.getMachine(stream.Peer.ID)}
	}
	streams := slices.DeleteFunc(slices.Clone(run.readSnapshot().Streams), func(stream *state.Stream) bool {
		return slices.ContainsFunc(listReplicas(stream), func(replica *machine) bool { return slices.Contains(excluded, replica) })
	})
	return listReplicas(slices.MaxFunc(streams, func(left, right *state.Stream) int {
		return cmp.Compare(left.EvaluatedPosition, right.EvaluatedPosition)
	}))
}

func (run *settlingRun) checkLowWindowsAreWithheld(firstWindow int64, acknowledgedCounts map[int64]uint64) {
	snapshot, actualCounts := run.readSnapshot(), map[int64]uint64{}
	err := run.getQueryService().StreamResults(context.Background(), api.ResultQuery{Rule: "total"}, func(row api.Result) error {
		actualCounts[row.WindowStart] = row.Count
		return nil
	})
	run.failures = append(run.failures, err)
	lowCount := 0
	for window := firstWindow; window < snapshot.FindSettledBoundary(); window += run.settings.WindowSeconds() {
		if actualCounts[window] < acknowledgedCounts[window] {
			lowCount++
			run.expectTrue(snapshot.IsWithheld(window, window+run.settings.WindowSeconds()),
				"window %d has %d of %d acknowledged spans, and is not withheld", window, actualCounts[window], acknowledgedCounts[window])
		}
	}
	run.expectTrue(lowCount > 0, "no settled window lacks spans, expected some")
}

// An isolated pair keeps acknowledging its clients' spans, so no other stream gains its rate. Each second fault
// distorts the rate that the recorded cuts show. See journal/bug-withholding-ends-early.md.
func TestLowWindowsStayWithheldAfterSecondFault(t *testing.T) {
	t.Parallel()
	for name, injectFaults := range map[string]func(run *settlingRun, pair []*machine) (endFault func()){
		"all collectors are isolated first": func(run *settlingRun, pair []*machine) func() {
			endOutage := isolateGroup(run.cluster, run.collectors)
			run.sleep(4 * time.Minute)
			defer endOutage()
			return isolateGroup(run.cluster, pair)
		},
		"another pair returns": func(run *settlingRun, pair []*machine) func() {
			defer isolateGroup(run.cluster, run.findActivePair(pair...))()
			run.sleep(2 * time.Minute)
			defer run.sleep(time.Minute)
			return isolateGroup(run.cluster, pair)
		},
		"another pair is briefly isolated": func(run *settlingRun, pair []*machine) func() {
			otherPair, endFault := run.findActivePair(pair...), isolateGroup(run.cluster, pair)
			run.sleep(time.Minute)
			defer isolateGroup(run.cluster, otherPair)()
			run.sleep(40 * time.Second)
			return endFault
		},
		"all workers restart": func(run *settlingRun, pair []*machine) func() {
			endFault := isolateGroup(run.cluster, pair)
			run.sleep(time.Minute)
			defer killGroup(run.cluster, run.listMachines(state.RoleWorker))()
			run.sleep(15 * time.Second)
			return endFault
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeedRange(t, max(*seedCount/100, 1), func(cluster *cluster) {
				run, isSending := startSettlingRun(cluster, maxFaultSettleDelay), true
				run.isStopped = true
				acknowledgedCounts := run.startPinnedClients(&isSending)
				run.sleep(2 * time.Minute)
				firstWindow := run.settings.AlignToWindow(run.Now().Unix())
				endFault := injectFaults(run, run.findActivePair())
				run.sleep(2 * time.Minute)
				run.checkLowWindowsAreWithheld(firstWindow, acknowledgedCounts)
				isSending = false
				endFault()
			})
		})
	}
}
