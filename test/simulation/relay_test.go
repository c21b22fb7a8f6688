package simulation_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

func setRelayedPartitionCount(settings *state.Settings) {
	settings.PartitionCount = digest.MinRelayedPartitionCount
}

// With over 12 collectors there are two relays.
func TestPromisesHoldWithRelaysUnderOverlappingFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/25, 1); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run := newClusterWithHold(seed, state.DefaultHold, setRelayedPartitionCount)
			for range drawElement(run, state.MinCombinedCollectors, 12) {
				run.addMachine(state.RoleCollector)
			}
			run.network.Traffic = map[string]simulation.Traffic{}
			if err := errors.Join(run.runToCompletion(runOverlappingFaults)...); err != nil {
				t.Fatalf("reproduce with -first-seed=%d -seed-count=1 -print-log\n%v", seed, err)
			}
			for _, method := range []transport.Method{transport.MethodGetDigestChunk, transport.MethodRelayVerdicts} {
				if run.network.Traffic[method.String()].CallCount == 0 {
					t.Errorf("there was no call of %s, expected that the relays are used", method)
				}
			}
		})
	}
}

// omitRelayedCalls makes the traffic of clusters with and without relays comparable. It leaves the bytes of digests and
// verdicts that reach their consumers. TestRelaysBoundCallsByCollectorsPlusPartitions limits the calls.
func omitRelayedCalls(traffic map[string]simulation.Traffic) map[string]simulation.Traffic {
	for direct, relayed := range map[string]string{"get_digests": "relay_digests", "get_verdicts": "relay_verdicts"} {
		traffic[direct] = simulation.Traffic{ByteCount: cmp.Or(traffic[relayed].ByteCount, traffic[direct].ByteCount)}
		delete(traffic, relayed)
	}
	delete(traffic, "get_digest_chunk")
	return traffic
}

func TestRelaysBoundCallsByCollectorsPlusPartitions(t *testing.T) {
	size := selectSize(clusterSize{collectorCount: 96, workerCount: digest.MinRelayedPartitionCount, spanRate: 480})
	runLoadedCluster(t, size, func(run *loadedCluster) {
		const maxFetchesPerFlush, flushCount = 5, 3
		run.sleep(warmUpDuration)
		run.network.Traffic = map[string]simulation.Traffic{}
		run.expectCurrent(run.observeFor("steady", flushCount*10*time.Second), maxSettleDelay)
		relays := slices.Compact(slices.Sorted(maps.Values(run.readSnapshot().AssignCombiners())))
		pairCount, traffic := len(relays)*size.workerCount, run.network.Traffic
		for method, maxCallsPerFlush := range map[string]int{
			"get_digests": 0, "get_digest_chunk": maxFetchesPerFlush * 2 * size.collectorCount, "relay_digests": maxFetchesPerFlush * pairCount,
			"relay_verdicts": size.collectorCount * 3 / 2, "get_verdicts": 2 * pairCount,
		} {
			actual := traffic[method].CallCount / flushCount
			if t.Logf("%s: %d calls per flush", method, actual); actual > maxCallsPerFlush {
				t.Errorf("%s has %d calls per flush, expected at most %d", method, actual, maxCallsPerFlush)
			}
		}
		// Each replica sends a digest at most once, and a relay once to its partition.
		if actual, limit := traffic["get_digest_chunk"].ByteCount, traffic["relay_digests"].ByteCount*2; actual > limit {
			t.Errorf("the relays have fetched %d bytes of digests, expected at most %d", actual, limit)
		}
	})
}
