package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

func (cluster *cluster) getMachine(id string) *machine {
	return cluster.machines[slices.IndexFunc(cluster.machines, func(target *machine) bool { return target.id == id })]
}

func (cluster *cluster) removeLostNode(target *machine, acceptsDataLoss bool) error {
	request := api.RemoveRequest{DiskLost: true, AcceptDataLoss: acceptsDataLoss}
	return cluster.getQueryService().RemoveNode(context.Background(), target.id, request)
}

func (cluster *cluster) expectRefusedRemoval(target *machine) {
	if err := cluster.removeLostNode(target, false); !strings.Contains(fmt.Sprint(err), "--accept-data-loss") {
		cluster.failures = append(cluster.failures, err, fmt.Errorf("expected %s to need --accept-data-loss", target.id))
	}
	if cluster.checkProblem("Acknowledged data is safe")() == nil {
		cluster.failures = append(cluster.failures, errors.New("status calls the data safe, expected a warning"))
	}
}

// killPairAfterUncutSpan makes the pair acknowledge a span that no cut covers, and kills it. It returns the span's time,
// and an image of the owner's disk from before the span.
func killPairAfterUncutSpan(cluster *cluster, run *lossRun) (int64, simulation.Image) {
	owner, peer := run.pair[0], run.pair[1]
	cluster.waitUntil(recoveryTimeout, func() error {
		run.isStopped = true
		snapshot := cluster.readSnapshot()
		if slices.ContainsFunc(snapshot.Streams, func(stream *state.Stream) bool {
			return snapshot.Coordinator.Latest.Positions[stream.ID] > stream.ReducedPosition
		}) {
			return errors.New("a stream has unreduced records")
		}
		return nil
	})
	image := owner.disk.CaptureImage()
	run.isolatePair()
	sendTime := cluster.Now().Unix()
	if !run.sendSpan(owner, 0) {
		cluster.failures = append(cluster.failures, errors.New("the isolated pair acknowledges no span"))
	}
	owner.killNode()
	peer.killNode()
	clear(cluster.network.Cuts)
	return sendTime, image
}

// runEmptiedReplica empties the owner of a stream whose last records no cut covers, before or after its peer's removal.
func runEmptiedReplica(cluster *cluster, isRemovedFirst bool) {
	run := startLossRun(cluster)
	owner, peer := run.pair[0], run.pair[1]
	sendTime, _ := killPairAfterUncutSpan(cluster, run)
	owner.disk.Restore(nil)
	if cluster.sleep(15 * time.Second); isRemovedFirst {
		cluster.failures = append(cluster.failures, cluster.removeLostNode(peer, false))
	}
	cluster.startNode(owner)
	cluster.sleep(15 * time.Second)
	cluster.expectRefusedRemoval(peer)
	cluster.startNode(peer)
	cluster.waitUntil(recoveryTimeout, func() error {
		if lastSealed := run.checkSealedWindows(); lastSealed < sendTime+10 {
			return fmt.Errorf("window %d is the last sealed one, expected one after %d", lastSealed, sendTime)
		}
		return nil
	})
}

func TestEmptiedDiskIsNoReplicaOfStream(t *testing.T) {
	t.Parallel()
	for _, isRemovedFirst := range []bool{false, true} {
		runSeedRange(t, 1, func(cluster *cluster) { runEmptiedReplica(cluster, isRemovedFirst) })
	}
}

// runRestartedReplica restarts the owner of a stream whose last records no cut covers, before or after its peer's
// removal. The windows must be exact if its disk is intact, and must not be called sealed if it was rolled back.
func runRestartedReplica(cluster *cluster, isRolledBack, isRemovedFirst bool) {
	run := startLossRun(cluster)
	owner, peer := run.pair[0], run.pair[1]
	sendTime, image := killPairAfterUncutSpan(cluster, run)
	if isRolledBack {
		owner.disk.Restore(image)
	}
	if cluster.sleep(15 * time.Second); isRemovedFirst {
		cluster.failures = append(cluster.failures, cluster.removeLostNode(peer, false))
	}
	cluster.startNode(owner)
	cluster.sleep(15 * time.Second)
	cluster.expectRefusedRemoval(peer)
	request := api.RemoveRequest{DiskLost: true, AcceptDataLoss: isRolledBack, ReplicasIntact: !isRolledBack}
	err := cluster.getQueryService().RemoveNode(context.Background(), peer.id, request)
	cluster.failures = append(cluster.failures, err)
	checkStreamEnd(cluster, run, sendTime, isRolledBack)
}

// checkStreamEnd waits until the window of sendTime seals. It must have a loss exactly if isRolledBack.
func checkStreamEnd(cluster *cluster, run *lossRun, sendTime int64, isRolledBack bool) {
	cluster.waitUntil(recoveryTimeout, func() error {
		if boundary := cluster.readSnapshot().FindSealedBoundary(); boundary <= sendTime {
			return fmt.Errorf("the sealed boundary is %d, expected one after %d", boundary, sendTime)
		}
		return nil
	})
	run.checkSealedWindows()
	if actual := cluster.readSnapshot().HasLoss(sendTime, sendTime+1); actual != isRolledBack {
		cluster.failures = append(cluster.failures, fmt.Errorf("HasLoss is %t, expected %t", actual, isRolledBack))
	}
}

func TestRolledBackDiskIsNoReplicaOfStream(t *testing.T) {
	t.Parallel()
	for _, isRemovedFirst := range []bool{false, true} {
		runSeedRange(t, 1, func(cluster *cluster) { runRestartedReplica(cluster, true, isRemovedFirst) })
	}
}

func TestIntactReplicaEndsStreamWithoutLoss(t *testing.T) {
	t.Parallel()
	for _, isRemovedFirst := range []bool{false, true} {
		runSeedRange(t, 1, func(cluster *cluster) { runRestartedReplica(cluster, false, isRemovedFirst) })
	}
}

// See journal/bug-replicas-intact-trusts-later-restart.md.
func TestReplicasIntactDoesNotCoverLaterRestart(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		run := startLossRun(cluster)
		owner, peer := run.pair[0], run.pair[1]
		sendTime, image := killPairAfterUncutSpan(cluster, run)
		cluster.sleep(15 * time.Second)
		request := api.RemoveRequest{DiskLost: true, ReplicasIntact: true}
		cluster.failures = append(cluster.failures, cluster.getQueryService().RemoveNode(context.Background(), peer.id, request))
		owner.disk.Restore(image)
		cluster.startNode(owner)
		cluster.sleep(15 * time.Second)
		cluster.failures = append(cluster.failures, cluster.removeLostNode(peer, true))
		checkStreamEnd(cluster, run, sendTime, true)
	})
}

func TestReplicasIntactWaitsForStartingReplica(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		run := startLossRun(cluster)
		owner, peer := run.pair[0], run.pair[1]
		sendTime, _ := killPairAfterUncutSpan(cluster, run)
		cluster.sleep(15 * time.Second)
		cluster.startActivity(3*time.Second, func() { cluster.startNode(owner) })
		request := api.RemoveRequest{DiskLost: true, ReplicasIntact: true}
		cluster.failures = append(cluster.failures, cluster.getQueryService().RemoveNode(context.Background(), peer.id, request))
		checkStreamEnd(cluster, run, sendTime, false)
	})
}

// replaceRemovedPeer removes the peer of a killed pair, and starts both nodes again, the peer with an empty disk.
func replaceRemovedPeer(cluster *cluster, isRolledBack bool) (run *lossRun, sendTime int64) {
	run = startLossRun(cluster)
	owner, peer := run.pair[0], run.pair[1]
	sendTime, image := killPairAfterUncutSpan(cluster, run)
	if isRolledBack {
		owner.disk.Restore(image)
	}
	cluster.sleep(15 * time.Second)
	cluster.failures = append(cluster.failures, cluster.removeLostNode(peer, false))
	peer.disk.Restore(nil)
	cluster.startNode(owner)
	cluster.startNode(peer)
	cluster.sleep(15 * time.Second)
	return run, sendTime
}

// See journal/bug-replaced-node-blocks-repeated-removal.md.
func TestRemovalIsRepeatedWhileReplacementRuns(t *testing.T) {
	t.Parallel()
	for _, isRolledBack := range []bool{false, true} {
		runSeedRange(t, 1, func(cluster *cluster) {
			run, sendTime := replaceRemovedPeer(cluster, isRolledBack)
			peer := run.pair[1]
			if err := cluster.removeLostNode(peer, false); !strings.Contains(fmt.Sprint(err), "stop it") {
				cluster.failures = append(cluster.failures, err, errors.New("expected a refusal without either flag"))
			}
			request := api.RemoveRequest{DiskLost: true, AcceptDataLoss: isRolledBack, ReplicasIntact: !isRolledBack}
			err := cluster.getQueryService().RemoveNode(context.Background(), peer.id, request)
			if !errors.Is(err, query.ErrReplacementKept) || cluster.readSnapshot().FindNode(peer.id) == nil {
				cluster.failures = append(cluster.failures, err, errors.New("expected a removal of only the replaced disk"))
			}
			checkStreamEnd(cluster, run, sendTime, isRolledBack)
		})
	}
}

func TestBothFlagsAcceptLossBesideReplacement(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		run, sendTime := replaceRemovedPeer(cluster, false)
		peer := run.pair[1]
		request := api.RemoveRequest{DiskLost: true, AcceptDataLoss: true, ReplicasIntact: true}
		err := cluster.getQueryService().RemoveNode(context.Background(), peer.id, request)
		if !errors.Is(err, query.ErrReplacementKept) || cluster.readSnapshot().DiscardRevision == 0 {
			cluster.failures = append(cluster.failures, err, errors.New("expected a discard record"))
		}
		checkStreamEnd(cluster, run, sendTime, false)
	})
}

func TestEpochRevealsRolledBackDisk(t *testing.T) {
	t.Parallel()
	for _, isPeerEmptied := range []bool{false, true} {
		runSeedRange(t, 1, func(cluster *cluster) {
			run := startLossRun(cluster)
			owner, peer := run.pair[0], run.pair[1]
			ownerImage, peerImage := owner.disk.CaptureImage(), peer.disk.CaptureImage()
			cluster.sleep(35 * time.Second)
			sendTime, _ := killPairAfterUncutSpan(cluster, run)
			if isPeerEmptied {
				peerImage = nil
			}
			owner.disk.Restore(ownerImage)
			peer.disk.Restore(peerImage)
			cluster.startNode(owner)
			cluster.startNode(peer)
			cluster.waitUntil(time.Minute, cluster.checkProblem("--disk-lost --accept-data-loss"))
			peer.killNode()
			cluster.waitUntil(recoveryTimeout, func() error { return cluster.removeLostNode(peer, true) })
			checkStreamEnd(cluster, run, sendTime, true)
		})
	}
}

func TestEpochAdvancesInShortProcess(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		owner := startLossRun(cluster).pair[0]
		owner.killNode()
		image := owner.disk.CaptureImage()
		cluster.startNode(owner)
		cluster.sleep(10 * time.Second)
		owner.killNode()
		diskID := cluster.readSnapshot().FindNode(owner.id).DiskID
		owner.disk.Restore(image)
		cluster.startNode(owner)
		cluster.sleep(10 * time.Second)
		if cluster.readSnapshot().FindNode(owner.id).DiskID == diskID {
			t.Error("the disk from before the previous process has kept its ID")
		}
	})
}

// No operator takes part, and the disks equal those after a power loss that has destroyed one disk of an idle pair.
func TestRolledBackDiskDoesNotEndStreamOfEmptiedDisk(t *testing.T) {
	t.Parallel()
	var violation error
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		run := startLossRun(cluster)
		sendTime, image := killPairAfterUncutSpan(cluster, run)
		run.pair[0].disk.Restore(image)
		run.pair[1].disk.Restore(nil)
		cluster.startNode(run.pair[0])
		cluster.startNode(run.pair[1])
		cluster.sleep(3 * time.Minute)
		snapshot := cluster.readSnapshot()
		if snapshot.FindSealedBoundary() > sendTime && !snapshot.HasLoss(sendTime, sendTime+1) {
			violation = fmt.Errorf("the window of time %d is sealed without an acknowledged span", sendTime)
		}
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, violation)
}

// runEmptiedHolder empties one holder of a trace block, before or after the other's removal.
func runEmptiedHolder(cluster *cluster, isRemovedFirst bool) {
	newDiskScenario(cluster).sendLargeSpans(5)
	cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
	holders := cluster.readSnapshot().ListObjects(state.CollectionBlocks)[0].Holders
	emptied, intact := cluster.getMachine(holders[0]), cluster.getMachine(holders[1])
	for _, target := range []*machine{emptied, intact} { // Only objects are to depend on them.
		cluster.restartNode(target, func() { target.roles = []string{state.RoleWorker} })
	}
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	emptied.killNode()
	intact.killNode()
	emptied.disk.Restore(nil)
	if cluster.sleep(20 * time.Second); isRemovedFirst {
		cluster.failures = append(cluster.failures, cluster.removeLostNode(intact, false))
	}
	cluster.startNode(emptied)
	cluster.sleep(20 * time.Second)
	cluster.expectRefusedRemoval(intact)
	cluster.failures = append(cluster.failures, cluster.removeLostNode(intact, true))
	cluster.machines = slices.DeleteFunc(cluster.machines, func(target *machine) bool { return target == intact })
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
}

func TestEmptiedDiskIsNoHolderOfObject(t *testing.T) {
	t.Parallel()
	for _, isRemovedFirst := range []bool{false, true} {
		runSeedRange(t, 1, func(cluster *cluster) { runEmptiedHolder(cluster, isRemovedFirst) })
	}
}
