package simulation_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// steadyRequestSpanCount keeps the spans of failPair far below 1% of the baseline. Their end is a fall of the traffic.
const steadyRequestSpanCount = 8

// runSteadyClientsOfMissingPair gives each collector a client that sends one request per second, and kills the two nodes
// of a stream. No usable window may then be low. It returns whether the newest settled window is withheld.
// With a clientOffset of 0, the clients of one collector share records, so the bytes per span fall when they move.
func runSteadyClientsOfMissingPair(cluster *cluster, clientsMove bool, clientOffset time.Duration) (isNewestWithheld bool) {
	run := startSettlingRun(cluster, maxFaultSettleDelay)
	run.isStopped = true
	sentCounts, isSending := map[int64]uint64{}, true
	cluster.startActivity(0, func() {
		for ; isSending; run.sleep(time.Second) {
			for index := range run.collectors {
				spans := make([]testSpan, steadyRequestSpanCount)
				for spanIndex := range spans {
					spans[spanIndex].endTime = run.Now()
					binary.BigEndian.PutUint64(spans[spanIndex].traceID[8:], run.Random.Uint64())
				}
				sentCounts[run.settings.AlignToWindow(run.Now().Unix())] += steadyRequestSpanCount
				cluster.startActivity(time.Duration(index)*clientOffset, func() {
					for target := index; !run.exportSpans(run.collectors[target], spans) && clientsMove; {
						target = (target + 1) % len(run.collectors)
					}
				})
			}
		}
	})
	firstWindow := run.settings.AlignToWindow(run.Now().Unix()) + run.settings.WindowSeconds()
	_, _, endFault := run.failPair(killGroup, false)
	run.sleep(2 * time.Minute)

	snapshot, actualCounts := run.readSnapshot(), map[int64]uint64{}
	err := run.getQueryService().StreamResults(context.Background(), api.ResultQuery{Rule: "total"}, func(row api.Result) error {
		actualCounts[row.WindowStart] = row.Count
		return nil
	})
	run.failures = append(run.failures, err)
	for window := firstWindow; window < snapshot.FindSettledBoundary(); window += run.settings.WindowSeconds() {
		isNewestWithheld = snapshot.IsWithheld(window, window+run.settings.WindowSeconds())
		run.expectTrue(isNewestWithheld || actualCounts[window] >= sentCounts[window],
			"window %d has %d of %d spans, and is not withheld", window, actualCounts[window], sentCounts[window])
	}
	isSending = false
	endFault()
	run.sleep(time.Minute)
	times := run.readSnapshot().ListWithheldTimes()
	run.expectTrue(len(times) == 0, "the times %v are withheld after the pair's return, expected none", times)
	return isNewestWithheld
}

func TestLowWindowsAreWithheld(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		clientsMove  bool
		clientOffset time.Duration
	}{
		"clients move":                   {true, 100 * time.Millisecond},
		"clients move and share records": {true, 0},
		"clients drop spans":             {false, 100 * time.Millisecond},
	} {
		clientsMove := testCase.clientsMove
		t.Run(name, func(t *testing.T) {
			runSettlingSeeds(t, func(cluster *cluster) {
				if actual := runSteadyClientsOfMissingPair(cluster, clientsMove, testCase.clientOffset); actual == clientsMove {
					cluster.failures = append(cluster.failures, fmt.Errorf("the newest window has isWithheld=%t, expected %t", actual, !clientsMove))
				}
			})
		})
	}
}

// A burst at the other collectors resembles the arrival of the moved clients. See journal/promises.md.
func TestBurstEndsNoWithholding(t *testing.T) {
	t.Parallel()
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		cluster.startActivity(0, func() {
			for cluster.readSnapshot().Coordinator.FindMissingEntry() == nil {
				cluster.sleep(time.Second)
			}
			for _, target := range cluster.listMachines(state.RoleCollector) {
				cluster.startPinnedClient(target, 20*time.Second, time.Second/steadyRequestSpanCount, 0)
			}
		})
		runSteadyClientsOfMissingPair(cluster, false, 0)
	})
	var violation error
	for _, failure := range failures {
		if failure != nil && strings.HasSuffix(failure.Error(), "is not withheld") {
			violation = failure
		} else if failure != nil {
			t.Error(failure)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
