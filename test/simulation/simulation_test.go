// Package simulation_test runs whole clusters under faults in the deterministic simulator.
package simulation_test

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed to run")
	seedCount = flag.Uint64("seed-count", 100, "number of seeds to run")
	printLog  = flag.Bool("print-log", false, "print the faults and the nodes' logs")
)

const trafficDuration = 90 * time.Second

func runSeeds(t *testing.T, scenario func(*cluster)) { runSeedRange(t, *seedCount, scenario) }

func runSeedRange(t *testing.T, count uint64, scenario func(*cluster)) {
	t.Helper()
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			if err := errors.Join(newCluster(seed).runToCompletion(scenario)...); err != nil {
				t.Fatalf("reproduce with -first-seed=%d -seed-count=1 -print-log\n%v", seed, err)
			}
		})
	}
}

func runOverlappingFaults(cluster *cluster) {
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	firstApplyDelay := drawElement(cluster, 0, 0, 0, cluster.DrawDuration(2*trafficDuration))
	cluster.startActivity(firstApplyDelay, func() { cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules) })
	for range cluster.Random.IntN(4) {
		// An apply may fail during a fault. The check reads which rule sets exist.
		cluster.startActivity(cluster.DrawDuration(trafficDuration), func() { _ = cluster.applyRandomRules() })
	}
	cluster.startTraffic(trafficDuration)
	cluster.startFaults(trafficDuration * 3 / 2)
	cluster.checkPromises()
}

func TestPromisesHoldUnderOverlappingFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, runOverlappingFaults)
}

func TestSeedReproducesRun(t *testing.T) {
	t.Parallel()
	computeFingerprint := func(seed uint64) uint64 {
		run := newCluster(seed)
		run.runToCompletion(runOverlappingFaults)
		return run.Fingerprint
	}
	for seed := range uint64(8) {
		if actual, expected := computeFingerprint(seed), computeFingerprint(seed); actual != expected {
			t.Errorf("seed=%d: fingerprint of the second run is %x, expected %x", seed, actual, expected)
		}
	}
}
