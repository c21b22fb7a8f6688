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
)

const (
	// streamsPerCollector counts the active stream and its standbys, each with a different peer.
	streamsPerCollector = 3
	// Peers are reviewed often while a process is young, because the other nodes may still be starting.
	minReviewInterval = 2 * time.Second
	maxReviewInterval = 10 * time.Minute
	// registrationInterval limits how fast a collector with a failing disk replaces its streams.
	registrationInterval = 500 * time.Millisecond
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

// MaintainStreams registers a stream with each of the best peers, and retires streams with others.
// It reads the node list only after a stream has ended, or when a review is due.
func (appender *Appender) MaintainStreams() error {
	if appender.isRemoved() {
		appender.Stop()
		appender.store.FreezeAll() // The owner of a replicated stream may be removed too, and unable to notice.
		return errors.New("this node was removed or replaced, and accepts no spans: " +
			"stop it, or restart it to join again")
	}
	environment := appender.environment
	now := environment.Scheduler.Uptime()
	streamCount := len(appender.listWriters())
	hasAllStreams := streamCount > 0 && streamCount >= appender.reviewedStreamCount
	hasNewHost := appender.awaitsOtherHost && environment.View.Get().HasSeveralPeerHosts
	isReviewDue := hasNewHost || now >= appender.nextReviewTime
	if now < appender.nextRegistrationTime || (hasAllStreams && !isReviewDue) {
		return nil
	}
	appender.nextRegistrationTime = now + registrationInterval
	snapshot, err := environment.NewReader().Read(
		state.KindNode.Range(), state.KindDrain.Range(), state.CoordinatorRecord.Range())
	if err != nil {
		return err
	}
	selfID := environment.Self.ID
	if snapshot.Coordinator.Revision == 0 || snapshot.IsDraining(selfID) || !snapshot.IsReachable(selfID) {
		return nil
	}
	peers := selectPeers(snapshot, &environment.Self)
	for _, peer := range peers {
		usesPeer := func(existing *writer) bool { return existing.stream.Peer == peer.Process }
		if !slices.ContainsFunc(appender.listWriters(), usesPeer) {
			if err := appender.registerStream(peer, snapshot.Revision); err != nil {
				return fmt.Errorf("register a stream with %s: %w", peer.ID, err)
			}
		}
	}
	appender.retireOtherStreams(snapshot, peers)
	appender.reviewedStreamCount, appender.nextReviewTime = len(peers), now+minReviewInterval
	if len(peers) == streamsPerCollector {
		appender.nextReviewTime += min(4*now, maxReviewInterval)
	}
	return nil
}

func (appender *Appender) registerStream(peerNode *state.Node, revision meta.Revision) error {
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
	stream.Revision, err = environment.Meta.Commit(conditions, []meta.Write{{Key: key, Value: state.Encode(stream)}})
	failpoint.Reach(failpoint.StreamRegistered)
	store.mutex.Lock()
	local.listedRevision = stream.Revision
	store.mutex.Unlock()
	// A cut that does not list the stream confirms only floors committed before its registration.
	var snapshot *state.Snapshot
	if err == nil {
		snapshot, err = environment.NewReader().Read(state.CoordinatorRecord.Range())
	}
	if err != nil {
		local.freeze()
		return err
	}
	appender.startWriter(stream, local, snapshot.Coordinator.Floor, peerNode.CountSharedDomains(&environment.Self))
	return nil
}

// startWriter adds a registered stream as the last standby.
func (appender *Appender) startWriter(stream *state.Stream, local *replica, floor int64, sharedDomainCount int) {
	scheduler := appender.environment.Scheduler
	created := &writer{
		appender: appender, stream: stream, local: local, wake: scheduler.NewSignal(), floor: floor,
		sharedDomainCount: sharedDomainCount,
	}
	appender.mutex.Lock()
	appender.writers = append(slices.Clip(appender.writers), created)
	appender.mutex.Unlock()
	scheduler.Go(created.runCommits)
}
