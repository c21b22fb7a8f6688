package simulation_test

import (
	"errors"
	"testing"
	"time"
)

// findStandbyPair returns the nodes of the newest stream of the last collector, which has never had a record.
func (cluster *cluster) findStandbyPair() (owner, peer *machine) {
	owner = cluster.machines[len(cluster.machines)-1]
	for _, stream := range cluster.readSnapshot().Streams {
		if stream.Owner.ID == owner.id && !stream.IsClosed() {
			peer = cluster.getMachine(stream.Peer.ID)
		}
	}
	return owner, peer
}

// exportWithReturningPeer sends owner a span while the metadata is unavailable, and the only other reachable node is
// peer, which was unreachable until then. It returns once the faults have ended, and calls afterExport before that.
func (cluster *cluster) exportWithReturningPeer(owner, peer *machine, afterExport func()) (isAcknowledged bool) {
	const faultDuration = 30 * time.Second
	cluster.startIsolation(peer, faultDuration)
	cluster.sleep(faultDuration - time.Second)
	cluster.meta.OutageCount++
	for _, other := range cluster.machines {
		if other != owner && other != peer {
			other.killNode()
			defer cluster.startNode(other)
		}
	}
	span := testSpan{traceID: [16]byte{1}, endTime: cluster.Now()}
	for deadline := cluster.Elapsed() + faultDuration; !isAcknowledged && cluster.Elapsed() < deadline; {
		cluster.sleep(2 * time.Second)
		isAcknowledged = cluster.exportSpans(owner, []testSpan{span})
	}
	afterExport()
	cluster.meta.OutageCount--
	return isAcknowledged
}

// journal/bug-two-meta-nodes-lack-quorum.md shows why no rule passes this test and both of the next.
func TestReturningPeerRestoresIngestWithoutMetadata(t *testing.T) {
	runKnownBug(t, func(cluster *cluster) error {
		if owner, peer := cluster.findStandbyPair(); !cluster.exportWithReturningPeer(owner, peer, func() {}) {
			return errors.New("two running nodes acknowledge no span")
		}
		return nil
	})
}

func TestWindowsSealAfterOwnerRestartsWhileFormerPeerIsDown(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		owner, peer := cluster.findStandbyPair()
		peer.killNode()
		cluster.sleep(30 * time.Second)
		owner.killNode()
		cluster.startNode(owner)
		cluster.readFinalWindow(cluster.Now())
	}, setShortTimeouts)
}

func TestSpanAcknowledgedWithReturningPeerSurvivesRollbackOfOwner(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		owner, peer := cluster.findStandbyPair()
		image := owner.disk.CaptureImage()
		isAcknowledged := cluster.exportWithReturningPeer(owner, peer, func() {
			peer.killNode()
			owner.killNode()
			owner.disk.Restore(image)
		})
		cluster.startNode(owner)
		cluster.sleep(time.Minute)
		cluster.startNode(peer)
		if isAcknowledged {
			cluster.checkAdmittedSpanCount(1)
		}
	}, setShortTimeouts)
}
