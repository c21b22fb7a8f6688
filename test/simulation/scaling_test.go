package simulation_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

const (
	// scalingFactor multiplies the collectors, the workers, the partitions and the traffic.
	scalingFactor = 3
	// maxGrowth allows for calls that were local, and for worse compression.
	// A count of collectors times partitions grows by scalingFactor squared.
	maxGrowth         = 1.5 * scalingFactor
	maxCombinedGrowth = 1.25 * scalingFactor
	maxKnownGrowth    = 1.1 * scalingFactor * scalingFactor
)

// superlinearCounts holds the counts that are known to grow faster than the traffic, but at most with its square.
// See journal/simulated-capacity.md.
var superlinearCounts = []string{"meta_watch bytes"}

// combinedCounts must stay within maxCombinedGrowth. Both regular sizes have one combiner per zone: with more, the reads
// grow with combiners times partitions. See journal/combiners.md.
var combinedCounts = []string{"meta_commit calls", "put_object calls", "read_object calls", "submit_output calls"}

// partitionedMethods have a header for each collector and partition, which weighs more with few simulated spans. So
// their count is the bytes that a doubling of the rate adds.
var partitionedMethods = []string{"get_digests", "get_verdicts", "put_object", "read_object"}

func (run *loadedCluster) measureTraffic() map[string]simulation.Traffic {
	run.sleep(warmUpDuration)
	run.network.Traffic = map[string]simulation.Traffic{}
	run.expectCurrent(run.observeFor("steady", time.Minute), maxSettleDelay)
	return omitRelayedCalls(maps.Clone(run.network.Traffic))
}

// countSteadyTraffic returns the calls and bytes of each method during a minute without a fault.
func countSteadyTraffic(t *testing.T, size clusterSize) map[string]int {
	counts := map[string]int{}
	runLoadedSeed(t, *firstSeed, size, func(run *loadedCluster) {
		base := run.measureTraffic()
		run.spanRate *= 2
		doubled := run.measureTraffic()
		for method, traffic := range base {
			counts[method+" calls"] = traffic.CallCount
			if slices.Contains(partitionedMethods, method) {
				counts[method+" added bytes"] = doubled[method].ByteCount - traffic.ByteCount
			} else {
				counts[method+" bytes"] = traffic.ByteCount
			}
		}
	})
	// Each output is read in the zone of a holder, and the holder's own reads are no calls.
	zoneWorkerCount := size.workerCount / zoneCount
	for _, name := range []string{"read_object calls", "read_object added bytes"} {
		counts[name] = counts[name] * zoneWorkerCount / (zoneWorkerCount - 1)
	}
	return counts
}

func TestScalingOfCallsAndBytesIsLinear(t *testing.T) {
	t.Parallel()
	largeSize := selectSize(clusterSize{collectorCount: 36, workerCount: 18, spanRate: 720})
	smallSize := clusterSize{collectorCount: largeSize.collectorCount / scalingFactor, workerCount: largeSize.workerCount / scalingFactor, spanRate: largeSize.spanRate / scalingFactor}
	small, large := countSteadyTraffic(t, smallSize), countSteadyTraffic(t, largeSize)
	names := slices.Concat(slices.Collect(maps.Keys(large)), superlinearCounts)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		t.Run(name, func(t *testing.T) {
			growth := float64(large[name]) / float64(max(small[name], 1))
			description := fmt.Sprintf("%s grow by %.2f, from %d to %d", name, growth, small[name], large[name])
			var violation error
			limit := maxGrowth
			if slices.Contains(combinedCounts, name) {
				limit = maxCombinedGrowth
			}
			if growth > limit {
				violation = fmt.Errorf("%s, expected at most %.2f for %d times the traffic", description, limit, scalingFactor)
			}
			method, _, _ := strings.Cut(name, " ")
			switch {
			case small[name] == 0 && large[method+" calls"] < largeSize.workerCount:
				t.Log("too rare for a ratio:", description)
			case slices.Contains(superlinearCounts, name) && growth <= maxKnownGrowth:
				knownbug.ExpectFailure(t, violation)
			case violation != nil:
				t.Error(violation)
			default:
				t.Log(description)
			}
		})
	}
}
