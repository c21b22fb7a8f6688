package simulation_test

import (
	"errors"
	"fmt"
	"testing"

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
