package simulation_test

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

// slowReduceNetwork blocks each flush at its start while machine.isReduceSlow. No call fails.
type slowReduceNetwork struct {
	*simulation.Endpoint
	machine *machine
	process *simulation.Process
}

func (network slowReduceNetwork) CallCancelable(
	cancellation *transport.Cancellation, address string, method transport.Method, timeout time.Duration, requestParts ...[]byte,
) ([]byte, error) {
	for (method == transport.MethodGetVerdicts || method == transport.MethodRelayVerdicts) && network.machine.isReduceSlow {
		platform.Sleep(network.process, time.Second)
	}
	return network.Endpoint.CallCancelable(cancellation, address, method, timeout, requestParts...)
}

// slowStepStore blocks the commits of machine.slowStep.
type slowStepStore struct {
	meta.Store
	machine *machine
	process *simulation.Process
}

func (store slowStepStore) Commit(conditions []meta.Condition, writes []meta.Write) (meta.Revision, error) {
	isSlow := func(write meta.Write) bool {
		return store.machine.slowStep != "" && strings.HasPrefix(write.Key, store.machine.slowStep.Range().Start)
	}
	for len(writes) > 0 && isSlow(writes[len(writes)-1]) { // A task writes its own record last.
		platform.Sleep(store.process, time.Second)
	}
	if check := store.machine.checkCommit; check != nil {
		if err := check(store.process); err != nil {
			return 0, err
		}
	}
	if store.machine.streamConflictCount > 0 && len(writes) > 0 &&
		strings.HasPrefix(writes[len(writes)-1].Key, state.KindStream.Range().Start) {
		store.machine.streamConflictCount--
		return 0, cmp.Or(store.machine.streamCommitError, meta.ErrConflict)
	}
	return store.Store.Commit(conditions, writes)
}

func (cluster *cluster) setSlowStep(step state.Kind) {
	for _, target := range cluster.machines {
		target.slowStep = step
	}
}

// slowDownReduce spares workers, which TestStreamsOfSlowWorkerAreTakenOver covers.
func slowDownReduce(_ *cluster, target *machine, wait func()) {
	target.isReduceSlow = !slices.Contains(target.roles, state.RoleWorker)
	wait()
	target.isReduceSlow = false
}

func slowDownProcess(cluster *cluster, target *machine, wait func()) {
	if process := target.process; process != nil {
		process.SchedulingDelay = cluster.DrawDuration(500 * time.Millisecond)
		wait()
		process.SchedulingDelay = 0
	}
}

// stopBothReplicas kills the target together with the other replica of one of its streams, often for so long that the
// stream is missing and cuts are released without it.
func stopBothReplicas(cluster *cluster, target *machine, _ func()) {
	streams := slices.DeleteFunc(slices.Clone(cluster.readSnapshot().Streams), func(stream *state.Stream) bool {
		return stream.Owner.ID != target.id && stream.Peer.ID != target.id
	})
	if len(streams) == 0 {
		return
	}
	stream, duration := drawElement(cluster, streams...), cluster.DrawDuration(100*time.Second)
	for _, replica := range cluster.machines {
		if replica.id == stream.Owner.ID || replica.id == stream.Peer.ID {
			cluster.startActivity(0, func() { cluster.restartNode(replica, func() { cluster.sleep(duration) }) })
		}
	}
}

// groupFault makes machines fail in the same instant, and returns the function that ends the failure.
type groupFault func(cluster *cluster, targets []*machine) (end func())

func killGroup(cluster *cluster, targets []*machine) func() {
	for _, target := range targets {
		target.killNode()
		target.disk.LosePower()
	}
	return func() {
		for _, target := range targets {
			cluster.startNode(target)
		}
	}
}

func pauseGroup(_ *cluster, targets []*machine) func() {
	setPaused := func(isPaused bool) {
		for _, target := range targets {
			target.process.SetPaused(isPaused)
		}
	}
	setPaused(true)
	return func() { setPaused(false) }
}

// isolateGroup leaves the links within the group and from clients, so its collectors keep acknowledging spans.
func isolateGroup(cluster *cluster, targets []*machine) func() {
	others := []string{simulation.MetaAddress, cluster.queryMachine.id}
	for _, other := range cluster.machines {
		if !slices.Contains(targets, other) {
			others = append(others, other.id)
		}
	}
	addCuts := func(count int) {
		for _, target := range targets {
			for _, other := range others {
				cluster.network.Cuts[simulation.Link{From: target.id, To: other}] += count
				cluster.network.Cuts[simulation.Link{From: other, To: target.id}] += count
			}
		}
	}
	addCuts(1)
	return func() { addCuts(-1) }
}
