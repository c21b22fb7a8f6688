package stream

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

const (
	// Peers are reviewed often while a process is young, because the other nodes may still be starting.
	minReviewInterval = 2 * time.Second
	maxReviewInterval = 10 * time.Minute
	// registrationInterval limits how fast a collector with a failing disk replaces its streams.
	registrationInterval = 500 * time.Millisecond
	// An offer that is over maxOfferLag cuts old means that the coordinator runs, and cannot reach this node. The peer
	// would close a new stream at once.
	maxOfferLag = 3
)

// isRemoved reports whether this process has lost its node record. It then gets no more polls, so the record is read
// only if none has arrived since the previous call. Detecting a removal saves the clients' spans, but no sealed result
// depends on it.
func (appender *Appender) isRemoved() bool {
	previousRevision, self := appender.lastPolledRevision, appender.environment.Self.Process
	appender.store.mutex.Lock()
	appender.lastPolledRevision = appender.store.polledRevision
	appender.store.mutex.Unlock()
	if appender.lastPolledRevision != previousRevision {
		return false
	}
	snapshot, err := appender.environment.NewReader().Read(state.KindNode.FormatName(self.ID).Range())
	return err == nil && !snapshot.IsCurrent(self)
}

// MaintainStreams registers a stream with each peer of offer, and retires streams with others. It does so only after a
// stream has ended, or when a review is due. offer is that of the latest poll.
func (appender *Appender) MaintainStreams(offer *state.PeerOffer) error {
	if appender.isRemoved() {
		appender.Stop()
		appender.store.FreezeAll() // The owner of a replicated stream may be removed too, and unable to notice.
		return errors.New("this node was removed or replaced, and accepts no spans: " +
			"stop it, or restart it to join again")
	}
	if offer == nil {
		return nil
	}
	environment := appender.environment
	now, streamCount := environment.Scheduler.Uptime(), len(appender.listWriters())
	hasAllStreams := streamCount > 0 && streamCount >= appender.reviewedStreamCount
	isReviewDue := appender.awaitsOtherHost && offer.HasOtherHost || now >= appender.nextReviewTime
	if now < appender.nextRegistrationTime || (hasAllStreams && !isReviewDue) {
		return nil
	}
	appender.nextRegistrationTime = now + registrationInterval
	var failure error
	for _, peer := range offer.Peers {
		writers := appender.listWriters()
		usesPeer := func(existing *writer) bool {
			return existing.peer.ID == peer.ID && existing.peer.Incarnation >= peer.Incarnation
		}
		if slices.ContainsFunc(writers, usesPeer) || !isReviewDue && len(writers) >= state.StreamsPerCollector {
			continue
		}
		// The node may have restarted or left since the offer, which is not renewed without a coordinator.
		snapshot, summary, err := appender.readPeer(peer.ID)
		if err != nil || summary.Cut > offer.Cut+maxOfferLag {
			return err
		}
		if current := snapshot.FindNode(peer.ID); current != nil && current.CanHoldReplicas() {
			peer.Process, peer.SharesHost = current.Process, current.SharesHost(&environment.Self)
			err := appender.registerStream(peer, snapshot.Revision, len(appender.listWriters()) > 0) // No request waits for a standby.
			if errors.Is(err, task.ErrCombinerFailed) {
				err = appender.registerStream(peer, snapshot.Revision, false)
			}
			if err != nil {
				failure = fmt.Errorf("register a stream with %s: %w", peer.ID, err)
			}
		}
	}
	if failure != nil {
		return failure
	}
	appender.retireOtherStreams(offer)
	appender.reviewedStreamCount, appender.nextReviewTime = len(offer.Peers), now+minReviewInterval
	if len(offer.Peers) == state.StreamsPerCollector {
		appender.nextReviewTime += min(4*now, maxReviewInterval)
	}
	return nil
}

// readPeer returns a snapshot with the record of the node id, and the coordinator's summary.
func (appender *Appender) readPeer(id string) (*state.Snapshot, *state.CoordinatorSummary, error) {
	snapshot, err := appender.environment.NewReader().Read(state.KindNode.FormatName(id).Range())
	if err != nil {
		return nil, nil, err
	}
	summary, err := state.ReadCoordinatorSummary(appender.environment.Meta)
	return snapshot, summary, err
}

// retireOtherStreams ends each stream whose peer is not in offer, if it is surplus or needlessly on one host.
func (appender *Appender) retireOtherStreams(offer *state.PeerOffer) {
	for _, existing := range slices.Backward(appender.listWriters()) {
		isOffered := slices.ContainsFunc(offer.Peers, func(peer state.Peer) bool { return existing.peer.ID == peer.ID })
		if offer.HasOtherHost && existing.peer.SharesHost || !isOffered && len(appender.listWriters()) > state.StreamsPerCollector {
			existing.retire()
		}
	}
	appender.awaitsOtherHost = !offer.HasOtherHost
}

// registerStream sends one transaction for a new ID. A second one for that ID could be applied after the stream was used
// and deleted, and restore its first record (journal/bug-delayed-stream-registration.md).
func (appender *Appender) registerStream(peerNode state.Peer, revision meta.Revision, usesCombiner bool) error {
	environment, store := appender.environment, appender.store
	appender.idRevision = max(appender.idRevision+1, revision)
	owner, peer := environment.Self.Process, peerNode.Process
	id := state.BuildStreamID(owner, appender.idRevision, environment.Scheduler.GenerateRandom)
	stream := &state.Stream{ID: id, Owner: owner, Peer: peer}
	// The replica exists first, or a poll would take the stream for one that this process has abandoned.
	local := store.getOrCreateReplica(stream.ID, math.MaxInt64)
	key := state.KindStream.FormatName(stream.ID).Key()
	conditions := slices.Concat([]meta.Condition{{Key: key}}, owner.ListHolderConditions(), peer.ListHolderConditions())
	var err error
	if writes := []meta.Write{{Key: key, Value: state.Encode(stream)}}; usesCombiner {
		stream.Revision, err = task.CommitThroughCombiner(environment, conditions, writes)
	} else {
		stream.Revision, err = environment.Meta.Commit(conditions, writes)
	}
	failpoint.Reach(failpoint.StreamRegistered)
	store.mutex.Lock()
	local.listedRevision = stream.Revision
	store.mutex.Unlock()
	// A cut that does not list the stream confirms only floors committed before its registration.
	var summary *state.CoordinatorSummary
	if err == nil {
		summary, err = state.ReadCoordinatorSummary(environment.Meta)
	}
	if err != nil {
		local.freeze()
		return err
	}
	appender.startWriter(stream, local, summary.Floor, peerNode)
	return nil
}

// startWriter adds a registered stream as the last standby.
func (appender *Appender) startWriter(stream *state.Stream, local *replica, floor int64, peer state.Peer) {
	scheduler := appender.environment.Scheduler
	created := &writer{
		appender: appender, stream: stream, local: local, wake: scheduler.NewSignal(), floor: floor, peer: peer,
	}
	appender.mutex.Lock()
	appender.writers = append(slices.Clip(appender.writers), created)
	appender.mutex.Unlock()
	scheduler.Go(created.runCommits)
}
