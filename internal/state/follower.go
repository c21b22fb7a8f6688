package state

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
)

const (
	// probeInterval plus meta.ProbeTimeout is the time in which a watch leaves a member that is cut off.
	probeInterval = 500 * time.Millisecond
	// probeRetryDelay is also the period in which etcd sends old changes to a new watch.
	probeRetryDelay = 100 * time.Millisecond
	// maxRoundCount lets a caller outlast two failed members and an election.
	maxRoundCount = 4
	// roundTimeout is reached only if a listing is very slow, or the node stops.
	roundTimeout = 10 * time.Second
	// maxListingJitter spreads the listings of all nodes after a compaction.
	maxListingJitter = time.Second
	// A listing after one to two times listingInterval forgets the results that are no longer recent.
	listingInterval = time.Hour
)

// Follower keeps a snapshot up to date through one watch. The snapshot at a revision equals a read at that revision.
//
// Received changes are only queued. They are decoded and applied when someone asks for the snapshot, so a burst of
// commits costs one snapshot per request, not one per commit.
//
// One loop runs rounds: it reads the current revision from the watch's member, and waits for the watch to reach it.
// A round serves all callers of ReadCurrentSnapshot that arrived before it began, and detects a silent member.
type Follower struct {
	// Changed is notified when the snapshot has a new revision. It can serve one waiter.
	Changed platform.Signal

	environment *Environment
	loops       *platform.LoopGroup
	loop        *platform.Loop
	// received is notified when the watch has advanced or failed.
	received platform.Signal
	// nextListingTime is an uptime. Only the loop uses it.
	nextListingTime time.Duration

	mutex sync.Mutex
	// snapshot with changes is the metadata at revision. It is nil before the first listing.
	snapshot *Snapshot
	changes  recordGroups
	revision meta.Revision
	view     *View // That of snapshot.
	// confirmedAt is the uptime at which the latest successful round began.
	confirmedAt time.Duration
	// watch is nil while none is open. failure is why the latest one ended.
	watch   meta.Watch
	failure error
	// needsListing is true if no watch can continue from revision.
	needsListing bool
	nextRound    *round
}

type round struct {
	finished platform.Event
	snapshot *Snapshot
	err      error
}

// StartFollower starts a follower in loops.
func StartFollower(environment *Environment, loops *platform.LoopGroup) *Follower {
	scheduler := environment.Scheduler
	follower := &Follower{environment: environment, loops: loops, Changed: scheduler.NewSignal(), received: scheduler.NewSignal()}
	follower.loop = loops.Start("read metadata", probeInterval, follower.runRound)
	follower.loop.Wake()
	return follower
}

// GetLatest returns the newest snapshot without blocking, or nil before the first. It has every commit that completed
// before the uptime confirmedAt.
func (follower *Follower) GetLatest() (snapshot *Snapshot, confirmedAt time.Duration) {
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	_ = follower.applyChanges() // The next round reports an undecodable record.
	return follower.snapshot, follower.confirmedAt
}

// applyChanges needs the mutex.
func (follower *Follower) applyChanges() error {
	if follower.snapshot == nil || follower.snapshot.Revision == follower.revision {
		return nil
	}
	snapshot, err := follower.snapshot.applyChanges(follower.revision, follower.changes)
	if err != nil {
		follower.revision, follower.changes, follower.needsListing = follower.snapshot.Revision, recordGroups{}, true
		follower.closeWatch(follower.watch, err)
		return err
	}
	follower.setSnapshot(snapshot)
	return nil
}

// setSnapshot needs the mutex.
func (follower *Follower) setSnapshot(snapshot *Snapshot) {
	follower.view = snapshot.updateView(follower.snapshot, follower.view)
	follower.snapshot, follower.revision, follower.changes = snapshot, snapshot.Revision, recordGroups{}
	follower.environment.View.Update(follower.view)
}

// closeWatch needs the mutex. It does nothing if watch has already ended.
func (follower *Follower) closeWatch(watch meta.Watch, cause error) {
	if watch != nil && watch == follower.watch {
		watch.Close()
		follower.watch, follower.failure = nil, cause
		follower.needsListing = follower.needsListing || errors.Is(cause, meta.ErrCompacted)
		follower.received.Notify()
	}
}

func (follower *Follower) waitForCurrent() (snapshot *Snapshot, err error) {
	for range maxRoundCount {
		follower.mutex.Lock()
		if follower.nextRound == nil {
			follower.nextRound = &round{finished: follower.environment.Scheduler.NewEvent()}
			follower.loop.Wake()
		}
		joined := follower.nextRound
		follower.mutex.Unlock()
		if !joined.finished.Wait(roundTimeout) {
			return nil, fmt.Errorf("read metadata: no answer within %s", roundTimeout)
		}
		if snapshot, err = joined.snapshot, joined.err; err == nil {
			break
		}
	}
	return snapshot, err
}

func (follower *Follower) runRound() error {
	scheduler := follower.environment.Scheduler
	follower.mutex.Lock()
	current, startTime := follower.nextRound, scheduler.Uptime()
	follower.nextRound = nil
	follower.mutex.Unlock()
	snapshot, err := follower.readCurrent()
	if err == nil {
		follower.mutex.Lock()
		follower.confirmedAt = startTime
		follower.mutex.Unlock()
	}
	if current != nil {
		current.snapshot, current.err = snapshot, err
		current.finished.Set()
	}
	if err != nil {
		platform.Sleep(scheduler, probeRetryDelay)
		follower.loop.Wake()
	}
	return err
}

func (follower *Follower) readCurrent() (*Snapshot, error) {
	watch, revision, err := follower.probeWatch()
	if err == nil {
		err = follower.waitForRevision(watch, revision)
	}
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	if err == nil {
		err = follower.applyChanges()
	}
	if err == nil && follower.snapshot.Revision < revision { // GetLatest has discarded undecodable changes.
		err = errors.New("a record is undecodable")
	}
	if err != nil {
		follower.closeWatch(watch, err)
		return nil, fmt.Errorf("follow the metadata: %w", err)
	}
	return follower.snapshot, nil
}

// probeWatch returns the watch, which it opens if necessary, and the current revision.
func (follower *Follower) probeWatch() (meta.Watch, meta.Revision, error) {
	if err := follower.listIfDue(); err != nil {
		return nil, 0, err
	}
	follower.mutex.Lock()
	watch, knownRevision := follower.watch, follower.revision
	follower.mutex.Unlock()
	isNew := watch == nil
	if isNew {
		var err error
		if watch, err = follower.environment.Meta.Watch(watchedKeys, knownRevision); err != nil {
			return nil, 0, err
		}
		follower.mutex.Lock()
		follower.watch = watch
		follower.mutex.Unlock()
	}
	revision, err := watch.ReadRevision()
	if err == nil {
		err = checkHistory(knownRevision, revision)
	}
	if err == nil && isNew {
		follower.environment.Scheduler.Go(func() {
			for follower.receiveChanges(watch) {
			}
		})
	}
	return watch, revision, err
}

func checkHistory(previous, current meta.Revision) error {
	if meta.HasLostWrites(previous, current) {
		return fmt.Errorf("%w: its revision went from %d to %d", meta.ErrCompacted, previous, current)
	}
	return nil
}

// listIfDue replaces the snapshot by a new listing, and ends the watch.
func (follower *Follower) listIfDue() error {
	scheduler := follower.environment.Scheduler
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(scheduler.GenerateRandom() % uint64(limit))
	}
	follower.mutex.Lock()
	needsListing := follower.needsListing
	follower.mutex.Unlock()
	if needsListing {
		platform.Sleep(scheduler, drawDuration(maxListingJitter))
	} else if scheduler.Uptime() < follower.nextListingTime {
		return nil
	}
	follower.mutex.Lock()
	follower.closeWatch(follower.watch, nil)
	follower.mutex.Unlock()
	snapshot, err := listFollowedRecords(follower.environment)
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	if follower.needsListing = err != nil; err == nil {
		follower.nextListingTime = scheduler.Uptime() + listingInterval + drawDuration(listingInterval)
		follower.setSnapshot(snapshot)
		follower.Changed.Notify()
	}
	return err
}

// receiveChanges queues the next changes, and reports whether watch is still open.
func (follower *Follower) receiveChanges(watch meta.Watch) bool {
	entries, revision, err := watch.Receive()
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	if watch != follower.watch {
		return false
	}
	if err == nil {
		err = checkHistory(follower.revision, revision)
	}
	if err != nil {
		follower.closeWatch(watch, err)
		follower.loop.Wake()
		return false
	}
	follower.changes.addFollowed(entries, follower.snapshot.resultsSince)
	follower.revision = revision
	follower.received.Notify()
	follower.Changed.Notify()
	return true
}

// waitForRevision fails if watch ends, or makes no progress for meta.ProbeTimeout.
func (follower *Follower) waitForRevision(watch meta.Watch, revision meta.Revision) error {
	for silentCount := 0; ; {
		follower.mutex.Lock()
		isOpen, failure, receivedRevision := watch == follower.watch, follower.failure, follower.revision
		follower.mutex.Unlock()
		switch {
		case !isOpen:
			return failure
		case receivedRevision >= revision:
			return nil
		case follower.received.Wait(probeRetryDelay):
			silentCount = 0
		case time.Duration(silentCount)*probeRetryDelay >= meta.ProbeTimeout:
			return fmt.Errorf("the watch has stayed at revision %d, expected %d", receivedRevision, revision)
		default: // etcd ignores a request for progress while it sends old changes.
			silentCount++
			if _, err := watch.ReadRevision(); err != nil {
				return err
			}
		}
	}
}
