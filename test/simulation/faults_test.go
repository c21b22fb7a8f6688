package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

const recoveryTimeout = 5 * time.Minute

type faultScope int

const (
	affectsAllNodes faultScope = iota + 1
	affectsMetadata
)

// fault is one kind of failure. inject calls wait while the failure lasts, and then ends it.
type fault struct {
	name  string
	scope faultScope // 0 for a fault of one node.
	// isExclusive faults damage a disk, change the membership or step a clock. The fault model
	// allows one of them at a time, overlapping with any number of the others.
	isExclusive bool
	inject      func(cluster *cluster, target *machine, wait func())
}

var faults = []fault{
	{name: "kill", inject: func(cluster *cluster, target *machine, wait func()) { cluster.restartNode(target, wait) }},
	{name: "power loss", inject: func(cluster *cluster, target *machine, wait func()) {
		cluster.restartNode(target, target.disk.LosePower, wait)
	}},
	{name: "power loss everywhere", scope: affectsAllNodes, inject: cutAllPower},
	{name: "both replicas", scope: affectsAllNodes, inject: stopBothReplicas},
	{name: "slow reduce", inject: slowDownReduce},
	{name: "slow process", inject: slowDownProcess},
	{name: "graceful restart", inject: restartGracefully},
	{name: "pause", inject: pauseNode},
	{name: "partition", inject: partitionNode},
	{name: "quorum loss", scope: affectsMetadata, inject: func(cluster *cluster, _ *machine, wait func()) { incrementDuring(&cluster.meta.OutageCount, wait) }},
	{name: "full disk", inject: func(_ *cluster, target *machine, wait func()) { incrementDuring(&target.disk.FullCount, wait) }},
	{name: "failing fsync", inject: func(_ *cluster, target *machine, wait func()) { incrementDuring(&target.disk.FailingCount, wait) }},
	{name: "stalled disk", inject: func(_ *cluster, target *machine, wait func()) { incrementDuring(&target.disk.StallCount, wait) }},
	{name: "unreliable network", scope: affectsAllNodes, inject: func(cluster *cluster, _ *machine, wait func()) {
		cluster.network.AnomalyRate = drawElement(cluster, 0.005, 0.03)
		wait()
		cluster.network.AnomalyRate = 0
	}},
	{name: "clock step", isExclusive: true, inject: stepClock},
	{name: "emptied disk", isExclusive: true, inject: func(cluster *cluster, target *machine, wait func()) {
		cluster.restartNode(target, func() { target.disk.Restore(nil) }, wait)
	}},
	{name: "rolled-back disk", isExclusive: true, inject: func(cluster *cluster, target *machine, wait func()) {
		image := target.disk.CaptureImage()
		cluster.sleep(cluster.DrawDuration(20 * time.Second))
		cluster.restartNode(target, func() { target.disk.Restore(image) }, wait)
	}},
	{name: "bit flips", isExclusive: true, inject: func(cluster *cluster, target *machine, wait func()) {
		target.disk.FlipBits(0.7)
		wait()
		cluster.restartNode(target) // A restart verifies the copies that nothing has read.
	}},
	{name: "scale down and up", isExclusive: true, inject: func(cluster *cluster, target *machine, _ func()) { replaceMachine(cluster, target, false) }},
	{name: "destroyed machine", isExclusive: true, inject: func(cluster *cluster, target *machine, _ func()) { replaceMachine(cluster, target, true) }},
}

func incrementDuring(count *int, wait func()) {
	*count++
	wait()
	*count--
}

// reserveMachine waits until no other fault controls the target's process.
func (cluster *cluster) reserveMachine(target *machine) (release func()) {
	for target.isReserved {
		cluster.sleep(100 * time.Millisecond)
	}
	target.isReserved = true
	return func() { target.isReserved = false }
}

// restartNode kills the target, runs the steps while it is down, and starts it again.
func (cluster *cluster) restartNode(target *machine, steps ...func()) {
	defer cluster.reserveMachine(target)()
	if target.process == nil {
		return // The machine was removed.
	}
	if cluster.DrawChance(0.7) {
		target.process.WaitForOperations(cluster.Random.IntN(12), 10*time.Second)
	}
	target.killNode()
	for _, step := range steps {
		step()
	}
	cluster.startNode(target)
}

func cutAllPower(cluster *cluster, _ *machine, _ func()) {
	for _, target := range cluster.machines {
		if target.isReserved {
			continue
		}
		release := cluster.reserveMachine(target)
		target.killNode()
		target.disk.LosePower()
		cluster.startActivity(cluster.DrawDuration(5*time.Second), func() {
			cluster.startNode(target)
			release()
		})
	}
}

func restartGracefully(cluster *cluster, target *machine, wait func()) {
	defer cluster.reserveMachine(target)()
	if target.process == nil {
		return
	}
	node, stopped := target.node, cluster.driver.NewEvent()
	target.process.Go(func() {
		node.Stop()
		stopped.Set()
	})
	if !stopped.Wait(time.Minute) {
		cluster.failures = append(cluster.failures, fmt.Errorf("%s did not stop within a minute", target.id))
	}
	target.killNode()
	wait()
	cluster.startNode(target)
}

func pauseNode(cluster *cluster, target *machine, wait func()) {
	defer cluster.reserveMachine(target)()
	if process := target.process; process != nil {
		process.WaitForOperations(cluster.Random.IntN(12), 10*time.Second)
		process.SetPaused(true)
		wait()
		process.SetPaused(false)
	}
}

// partitionNode cuts the target off from some or all of the others, in one direction or both.
func partitionNode(cluster *cluster, target *machine, wait func()) {
	others := []string{simulation.MetaAddress}
	for _, other := range cluster.machines {
		others = append(others, other.id)
	}
	share, directions := drawElement(cluster, 0.4, 1), drawElement(cluster, []int{0}, []int{1}, []int{0, 1})
	var links []simulation.Link
	for _, other := range others {
		if other != target.id && cluster.DrawChance(share) {
			for _, direction := range directions {
				links = append(links, []simulation.Link{{From: target.id, To: other}, {From: other, To: target.id}}[direction])
			}
		}
	}
	cluster.newLogger("fault").Info("cutting links", "links", links)
	for _, link := range links {
		cluster.network.Cuts[link]++
	}
	wait()
	for _, link := range links {
		cluster.network.Cuts[link]--
	}
}

func stepClock(cluster *cluster, target *machine, wait func()) {
	setOffset := func(offset time.Duration) {
		if target.clockOffset = offset; target.process != nil {
			target.process.ClockOffset = offset
		}
	}
	setOffset(drawElement(cluster, -time.Hour, -time.Minute, time.Minute, time.Hour))
	wait()
	setOffset(0)
}

// hasRestartedPartner reports whether the other replica of an unfinalized stream of the node id has restarted.
func (cluster *cluster) hasRestartedPartner(id string) bool {
	snapshot := cluster.readSnapshot()
	return slices.ContainsFunc(snapshot.Streams, func(stream *state.Stream) bool {
		partner := stream.Peer
		if partner.ID == id {
			partner = stream.Owner
		}
		return isUnfinalizedOn(stream, id) && !snapshot.IsCurrent(partner)
	})
}

func isUnfinalizedOn(stream *state.Stream, id string) bool {
	return !stream.HasFinalPosition() && (stream.Owner.ID == id || stream.Peer.ID == id)
}

func replaceMachine(cluster *cluster, target *machine, isDiskLost bool) {
	cluster.addMachine(target.roles...)
	if !isDiskLost {
		cluster.waitUntil(recoveryTimeout, func() error {
			response, err := cluster.getQueryService().DrainNode(context.Background(), target.id)
			if err == nil && len(response.Remaining) > 0 {
				err = fmt.Errorf("%s still has %v", target.id, response.Remaining)
			}
			return err
		})
	}
	defer cluster.reserveMachine(target)()
	target.killNode()
	cluster.machines = slices.DeleteFunc(slices.Clone(cluster.machines), func(candidate *machine) bool { return candidate == target })
	cluster.sleep(simulation.MaxMessageDelay) // A delayed registration would add the node again.
	cluster.waitUntil(recoveryTimeout, func() error {
		// Other nodes may crash meanwhile, but no two disk faults overlap.
		request := api.RemoveRequest{DiskLost: isDiskLost, ReplicasIntact: isDiskLost && cluster.hasRestartedPartner(target.id)}
		err := cluster.getQueryService().RemoveNode(context.Background(), target.id, request)
		if failure, ok := errors.AsType[*api.Error](err); ok && failure.StatusCode == http.StatusNotFound {
			return nil // An earlier call that timed out has removed it.
		}
		// A partner that restarts before it has finalized a stream needs another removal, with ReplicasIntact.
		isUnfinalized := func(stream *state.Stream) bool { return isUnfinalizedOn(stream, target.id) }
		if err == nil && slices.ContainsFunc(cluster.readSnapshot().Streams, isUnfinalized) {
			return fmt.Errorf("a stream of %s is not finalized", target.id)
		}
		return err
	})
}

func (cluster *cluster) injectFault(kind fault, wait func()) {
	target, logger := drawElement(cluster, cluster.machines...), cluster.newLogger("fault")
	logger.Info("begin", "fault", kind.name, "target", target.id)
	kind.inject(cluster, target, wait)
	logger.Info("end", "fault", kind.name, "target", target.id)
}

// startFaults injects a seeded schedule of overlapping faults during duration.
func (cluster *cluster) startFaults(duration time.Duration) {
	wait := func() {
		cluster.sleep(cluster.DrawDuration(drawElement(cluster, time.Second, 10*time.Second, 45*time.Second)))
	}
	var exclusive []fault
	for range 1 + cluster.Random.IntN(16) {
		if kind := drawElement(cluster, faults...); kind.isExclusive {
			exclusive = append(exclusive, kind)
		} else {
			cluster.startActivity(cluster.DrawDuration(duration), func() { cluster.injectFault(kind, wait) })
		}
	}
	cluster.startActivity(0, func() {
		for _, kind := range exclusive {
			cluster.sleep(cluster.DrawDuration(duration / time.Duration(len(exclusive))))
			cluster.injectFault(kind, wait)
			cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		}
	})
}
