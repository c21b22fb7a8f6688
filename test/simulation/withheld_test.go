package simulation_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// runSteadyClientsOfMissingPair gives each collector a client that sends one span per second, and kills the two nodes
// of a stream. No usable window may then be low. It returns whether the newest settled window is withheld.
func runSteadyClientsOfMissingPair(cluster *cluster, clientsMove bool) (isNewestWithheld bool) {
	run := startSettlingRun(cluster, maxFaultSettleDelay)
	run.isStopped = true
	sentCounts, isSending := map[int64]uint64{}, true
	cluster.startActivity(0, func() {
		for ; isSending; run.sleep(time.Second) {
			for index := range run.collectors {
				span := testSpan{endTime: run.Now()}
				binary.BigEndian.PutUint64(span.traceID[8:], run.Random.Uint64())
				sentCounts[run.settings.AlignToWindow(span.endTime.Unix())]++
				// Each span has its own record, so that the bytes follow the spans.
				cluster.startActivity(time.Duration(index)*100*time.Millisecond, func() {
					for target := index; !run.exportSpans(run.collectors[target], []testSpan{span}) && clientsMove; {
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
	for name, clientsMove := range map[string]bool{"clients move": true, "clients drop spans": false} {
		t.Run(name, func(t *testing.T) {
			runSettlingSeeds(t, func(cluster *cluster) {
				if actual := runSteadyClientsOfMissingPair(cluster, clientsMove); actual == clientsMove {
					cluster.failures = append(cluster.failures, fmt.Errorf("the newest window has isWithheld=%t, expected %t", actual, !clientsMove))
				}
			})
		})
	}
}
