package polling

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

// runRelayTest makes a and b workers, and c a collector.
func runRelayTest(run func(*fixture)) {
	runPollerTest(func(cluster *fixture) {
		cluster.environment.MinRelayedNodeCount = 1
		for _, node := range cluster.snapshot.Nodes {
			if node.Roles = []string{state.RoleCollector}; node.ID != "c" {
				node.Roles = []string{state.RoleWorker}
				monitor := transport.NewMonitor(cluster.endpoints[node.ID], cluster.environment.Scheduler)
				ServeRelayedPolls(&state.Environment{Scheduler: cluster.environment.Scheduler, Network: monitor}, monitor)
			}
		}
		cluster.cutLink("self", "c")
		run(cluster)
	})
}

func (fixture *fixture) cutLink(from, to string) {
	fixture.network.Cuts[simulation.Link{From: from, To: to}]++
}

func TestRelayedAnswerKeepsTheStartTimeOfItsPoll(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{0: 20, 800 * time.Millisecond: 19, 4500 * time.Millisecond: 6} {
		runRelayTest(func(cluster *fixture) {
			cluster.answerDelay = delay
			answerCount := 0
			for range 20 {
				result := cluster.runTick()
				answer := result.Streams[1]
				if len(result.Unreachable) > 0 || answer.StartUptime != time.Duration(answer.Position)*state.Tick {
					t.Fatalf("delay=%s: the answer is %+v with the dead nodes %v, expected the time of its tick and none", delay, answer, result.Unreachable)
				}
				if !result.IsSilent(cluster.snapshot.Streams[0]) {
					answerCount++
				}
			}
			if answerCount < expectedCount {
				t.Errorf("delay=%s: %d answers are used, expected at least %d", delay, answerCount, expectedCount)
			}
		})
	}
}

func TestFailuresOfRelaysAndTheirCollectors(t *testing.T) {
	for name, test := range map[string]struct {
		// An empty end of a link is the first relay of c.
		cutLinks [][2]string
		// The longest silence of c is at most maxSilentCount. If that is -1, c is dead after maxDeadCount ticks.
		maxSilentCount, maxDeadCount int
	}{
		"silent relay":           {cutLinks: [][2]string{{"self", ""}}, maxSilentCount: 1},
		"broken link of a relay": {cutLinks: [][2]string{{"", "c"}}, maxSilentCount: relayChangeTicks},
		"silent collector":       {cutLinks: [][2]string{{"a", "c"}, {"b", "c"}}, maxSilentCount: -1, maxDeadCount: 4},
		"both are silent":        {cutLinks: [][2]string{{"self", ""}, {"a", "c"}, {"b", "c"}}, maxSilentCount: -1, maxDeadCount: 5},
	} {
		runRelayTest(func(cluster *fixture) {
			cluster.runTick()
			relayID := cluster.nodes["c"].relayID
			for _, link := range test.cutLinks {
				cluster.cutLink(cmp.Or(link[0], relayID), cmp.Or(link[1], relayID))
			}
			var silentCounts []int
			var isDead []bool
			for range 20 {
				result := cluster.runTick()
				silentCounts, isDead = append(silentCounts, result.SilentTicks["c"]), append(isDead, result.IsDead("c"))
			}
			description := fmt.Sprintf("%s: the silent ticks are %v, and IsDead is %v", name, silentCounts, isDead)
			if test.maxSilentCount < 0 && slices.Contains(isDead[test.maxDeadCount-1:], false) {
				t.Errorf("%s, expected true from tick %d on", description, test.maxDeadCount)
			}
			if test.maxSilentCount >= 0 && (slices.Max(silentCounts) > test.maxSilentCount || slices.Max(silentCounts[10:]) > 0) {
				t.Errorf("%s, expected one silence of at most %d", description, test.maxSilentCount)
			}
		})
	}
}

func TestSlowWorkerIsNoRelay(t *testing.T) {
	runRelayTest(func(cluster *fixture) {
		cluster.runTick()
		slowID := cluster.nodes["c"].relayID
		cluster.snapshot.Coordinator.SlowWorkers = []string{slowID}
		if result, relayID := cluster.runTick(), cluster.nodes["c"].relayID; relayID == slowID || result.SilentTicks["c"] > 0 {
			t.Errorf("the relay is %q with the silent ticks %v, expected another worker than %s and an answer", relayID, result.SilentTicks, slowID)
		}
	})
}
