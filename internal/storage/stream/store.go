package stream

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/transport"
)

// Store holds this node's replicas, of its own streams and of other collectors' streams.
type Store struct {
	environment *state.Environment
	log         *sharedLog
	objects     *object.Client

	mutex    sync.Mutex
	replicas map[state.StreamID]*replica
	// polledRevision is the revision of the newest poll. Invariant: a stream that names this node,
	// was registered at or before it and is not in replicas, is closed.
	polledRevision meta.Revision
}

// OpenStore opens the replicas that earlier incarnations left in disk. They accept no appends.
func OpenStore(environment *state.Environment, disk platform.Disk, objects *object.Client) (*Store, error) {
	scheduler := environment.Scheduler
	log := &sharedLog{
		scheduler: scheduler, disk: disk, incarnation: environment.Self.Incarnation, wake: scheduler.NewSignal(),
	}
	store := &Store{environment: environment, log: log, objects: objects, replicas: map[state.StreamID]*replica{}}
	if err := store.recoverReplicas(); err != nil {
		return nil, err
	}
	scheduler.Go(log.runCommits)
	environment.Network.Handle(transport.MethodAppendStream, store.handleAppend)
	environment.Network.Handle(transport.MethodReadStream, store.handleRead)
	transport.HandleJSON(environment.Network, transport.MethodListStreamRanges, store.handleListRanges)
	return store, nil
}

func (store *Store) newReplica(id state.StreamID, listedRevision meta.Revision, frozen bool) *replica {
	return &replica{
		id: id, log: store.log, listedRevision: listedRevision, replicaStatus: replicaStatus{frozen: frozen},
	}
}

// getOrCreateReplica returns the replica of a stream that was open at listedRevision. For a stream
// that has closed since, it returns an empty frozen replica, so a paused owner cannot revive it.
func (store *Store) getOrCreateReplica(id state.StreamID, listedRevision meta.Revision) *replica {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if existing := store.replicas[id]; existing != nil {
		return existing
	}
	created := store.newReplica(id, listedRevision, listedRevision <= store.polledRevision)
	if !created.frozen {
		store.replicas[id] = created
	}
	return created
}

func sortReplicas(replicas map[state.StreamID]*replica) []*replica {
	return slices.SortedFunc(maps.Values(replicas), func(left, right *replica) int {
		return cmp.Compare(left.id, right.id)
	})
}

func (store *Store) listReplicas() []*replica {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return sortReplicas(store.replicas)
}

// ApplyPoll updates the replicas from a poll. It reports whether any of them awaits CloseFrozenStreams.
func (store *Store) ApplyPoll(poll *state.Poll) (hasFrozenReplica bool) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	revision := poll.View.Revision
	if revision <= store.polledRevision {
		return false
	}
	store.polledRevision = revision
	unlisted := maps.Clone(store.replicas)
	for _, directive := range poll.Streams {
		delete(unlisted, directive.ID)
		listed := store.replicas[directive.ID]
		if listed == nil {
			// An unknown stream of this node's own is from an earlier incarnation or an uncertain registration.
			listed = store.newReplica(directive.ID, revision, directive.IsOwner)
			store.replicas[directive.ID] = listed
		}
		listed.directive.Store(&directive)
		listed.isUnlisted.Store(false)
		listed.applyReduction(directive.ReducedPosition-directive.RetainedBytes, directive.ReducedPosition, revision, poll.StoredRevision)
		if directive.Close {
			listed.freeze()
		}
		hasFrozenReplica = hasFrozenReplica || listed.getStatus().frozen
	}
	for _, closed := range sortReplicas(unlisted) {
		if closed.listedRevision <= revision {
			closed.freeze()
			closed.isUnlisted.Store(true)
			if closed.applyReduction(math.MaxInt64, math.MaxInt64, revision, poll.StoredRevision) {
				delete(store.replicas, closed.id)
			}
		}
	}
	return hasFrozenReplica
}

// DeleteConsumedSegments frees the disk space of reduced records and closed streams. A stream whose reduce lags keeps
// the other streams' records in its segments on disk. Once those exceed a limit it is frozen, so it pins no further
// segment, and closing it frees the others.
func (store *Store) DeleteConsumedSegments() error {
	for _, lagging := range store.log.listPinningReplicas(store.listReplicas(), minPinnedBytesLimit) {
		store.environment.Logger.Warn("closing a stream whose backlog pins too much disk space", "stream", lagging.id)
		lagging.freeze()
	}
	return store.log.deleteUnusedSegments()
}
