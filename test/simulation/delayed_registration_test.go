package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// A paused combiner commits the registrations that it has received when it resumes. None may restore the record of a
// stream that was used and deleted meanwhile (journal/bug-delayed-stream-registration.md).
func TestResumedCombinerRestoresNoDeletedStream(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/50, 1), func(cluster *cluster) {
		const pauseDuration = 15 * time.Second
		cluster.separateRoles()
		for len(cluster.listMachines(state.RoleCollector)) < state.MinCombinedCollectors+2 {
			cluster.addMachine(state.RoleCollector)
		}
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		cluster.sleep(20 * time.Second)
		initial, collectors := cluster.readSnapshot(), cluster.listMachines(state.RoleCollector)
		combinerID := initial.AssignCombiners()[collectors[0].id]
		combiner := cluster.machines[slices.IndexFunc(cluster.machines, func(target *machine) bool { return target.id == combinerID })]
		for _, target := range collectors[1:] {
			cluster.startPinnedClient(target, 2*time.Minute, time.Second, 0)
		}
		combiner.process.SetPaused(true)
		collectors[0].killNode()
		cluster.sleep(pauseDuration)
		standbys := slices.DeleteFunc(slices.Clone(cluster.readSnapshot().Streams), func(stream *state.Stream) bool { return initial.FindStream(stream.ID) != nil })
		standby := drawElement(cluster, standbys...)
		// The owner appends to standby while its other peers are paused. The pause of the last peer then closes it.
		for _, target := range collectors[1:] {
			if target.id == standby.Peer.ID {
				cluster.startActivity(2*pauseDuration, func() { pauseNode(cluster, target, func() { cluster.sleep(pauseDuration) }) })
			} else if target.id != standby.Owner.ID {
				cluster.startActivity(0, func() { pauseNode(cluster, target, func() { cluster.sleep(pauseDuration) }) })
			}
		}
		isListed := func(*state.Coordinator) bool { return cluster.readSnapshot().FindStream(standby.ID) != nil }
		deletionDelay := cluster.measureTimeUntil(recoveryTimeout, func(record *state.Coordinator) bool { return !isListed(record) })
		combiner.process.SetPaused(false)
		if cluster.measureTimeUntil(pauseDuration, isListed) < pauseDuration {
			cluster.failures = append(cluster.failures, fmt.Errorf("stream %d is listed after %s, expected its deletion to last", standby.ID, deletionDelay))
		}
		cluster.startNode(collectors[0])
		cluster.checkPromises()
	})
}
