package simulation_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

var massCollectorCount = flag.Int("mass-collectors", 72, "the number of collectors in the tests of mass events")

const (
	// maxReadBytesPerCollector allows for single records. With 72 collectors, all node records have 12 kB.
	maxReadBytesPerCollector = 12_000
	// collectorsPerWorker is that of the largest target.
	collectorsPerWorker = 20
)

func runMassEvent(t *testing.T, scenario func(*loadedCluster)) {
	count := *massCollectorCount
	runLoadedCluster(t, clusterSize{collectorCount: count, workerCount: max(count/collectorsPerWorker, 6), spanRate: 4 * count}, scenario)
}

// countAddedTraffic returns the calls and bytes that event adds to those of an equal time without it.
func (run *loadedCluster) countAddedTraffic(duration time.Duration, event func()) map[string]simulation.Traffic {
	run.sleep(warmUpDuration)
	run.network.Traffic = map[string]simulation.Traffic{}
	run.sleep(duration)
	steady := run.network.Traffic
	run.network.Traffic = map[string]simulation.Traffic{}
	run.startActivity(0, event)
	run.observeFor("event", duration)
	added, description := maps.Clone(run.network.Traffic), strings.Builder{}
	for _, method := range slices.Sorted(maps.Keys(added)) {
		base := steady[method]
		added[method] = simulation.Traffic{CallCount: added[method].CallCount - base.CallCount, ByteCount: added[method].ByteCount - base.ByteCount}
		fmt.Fprintf(&description, "\n%s: %d%+d calls, %d%+d bytes", method, base.CallCount, added[method].CallCount, base.ByteCount, added[method].ByteCount)
	}
	run.t.Log(description.String())
	return added
}

func (run *loadedCluster) expectPerCollector(name string, actual int, limit float64) {
	run.t.Helper()
	if ratio := float64(actual) / float64(len(run.collectors)); ratio > limit {
		run.t.Errorf("the event adds %.1f %s per collector, expected at most %.1f", ratio, name, limit)
	}
}

// The loss ends two streams per collector, and replaces one.
func TestMassLossOfZoneTakesFewTransactions(t *testing.T) {
	runMassEvent(t, func(run *loadedCluster) {
		var endFault func()
		added := run.countAddedTraffic(time.Minute, func() {
			endFault = isolateGroup(run.cluster, slices.DeleteFunc(slices.Clone(run.machines), func(other *machine) bool { return other.zone != "1" }))
		})
		run.expectPerCollector("commits", added[simulation.MetaCommit].CallCount, 1)
		run.expectPerCollector("bytes of reads", added[simulation.MetaRead].ByteCount, maxReadBytesPerCollector)
		if actual := run.observations.maxSettleDelay; actual > maxFaultSettleDelay {
			t.Errorf("maxSettleDelay=%s, expected at most %s", actual, maxFaultSettleDelay)
		}
		endFault()
		run.observeFor("return", time.Minute)
	})
}

func TestMassStopDeregistersEveryCollector(t *testing.T) {
	runMassEvent(t, func(run *loadedCluster) {
		const remainingCount, duration = 6, 30 * time.Second
		added := run.countAddedTraffic(duration, func() {
			for _, target := range run.collectors[:len(run.collectors)-remainingCount] {
				run.startActivity(0, func() { restartGracefully(run.cluster, target, func() { run.sleep(2 * duration) }) })
			}
		})
		run.expectPerCollector("bytes of reads", added[simulation.MetaRead].ByteCount, maxReadBytesPerCollector)
		nodes := slices.DeleteFunc(slices.Clone(run.readSnapshot().Nodes), func(node *state.Node) bool { return !node.HasRole(state.RoleCollector) })
		if len(nodes) != remainingCount {
			t.Errorf("%d collectors are registered, expected %d", len(nodes), remainingCount)
		}
		run.sleep(2 * duration)
	})
}

// Every stream is closed with a backlog that decide has not read. See journal/bug-closed-streams-overload.md.
func TestMassRestartWithBacklogDuringMetadataOutage(t *testing.T) {
	runLoadedCluster(t, selectSize(clusterSize{collectorCount: 36, workerCount: 6, spanRate: 144}), func(run *loadedCluster) {
		const backlogDuration, recoveryDuration = 90 * time.Second, 6 * time.Minute
		run.limitToReferenceCapacity()
		incrementDuring(&run.meta.OutageCount, func() {
			run.sleep(backlogDuration)
			endFault := killGroup(run.cluster, run.collectors[2:])
			run.sleep(time.Second)
			endFault()
			run.sleep(10 * time.Second)
		})
		run.expectMaxMoves(run.observeFor("recovery", recoveryDuration), 0)
		run.expectCurrent(run.observeFor("final", 30*time.Second), maxSettleDelay)
	})
}
