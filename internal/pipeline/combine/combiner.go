package combine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/transport"
)

const (
	// A group closes once it has every stream that its members must flush. Otherwise it closes quietTimeout after its
	// latest flush, or groupTimeout after its first. Later flushes form the next group.
	quietTimeout = 400 * time.Millisecond
	groupTimeout = 1200 * time.Millisecond
	// recheckInterval is how soon a group notices that an awaited stream was committed elsewhere.
	recheckInterval = 50 * time.Millisecond
	// A flush writes its stream's record, and may delete each part. A stream with more parts than maxCombinedParts has
	// large flushes. maxGroupWrites leaves the transaction room for one more flush, the output and its objects.
	maxCombinedParts = 1
	maxGroupWrites   = meta.MaxTransactionWrites - maxCombinedParts - 1 - task.MaxOutputObjects
	maxGroupBytes    = 64 << 20
	// Beyond maxQueuedBytes, a combiner refuses flushes.
	maxQueuedBytes = 2 * maxGroupBytes
	// maxAttemptCount bounds the rebuilds of a group after conflicts.
	maxAttemptCount = 3
	// An await call returns after awaitInterval without a result, which shows that the combiner runs.
	awaitInterval = 500 * time.Millisecond
	// resultRetention is how long after its submission a finished flush is remembered.
	resultRetention = time.Minute
)

// An await call returns the revision of the commit, or one of these.
const (
	resultPending meta.Revision = -1 - iota
	// resultStale means that the stream's record has another revision, so the flush can never commit.
	resultStale
)

// entry is a submitted flush.
type entry struct {
	// flush is nil once the entry has finished. Only the combiner's loop uses it.
	flush      *Flush
	byteCount  int
	receivedAt time.Duration
	// finished is set after result and err.
	finished platform.Event
	result   meta.Revision
	err      error
}

func (finished *entry) finish(result meta.Revision, err error) {
	finished.flush, finished.result, finished.err = nil, result, err
	finished.finished.Set()
}

// Combiner commits one group at a time, on a worker.
type Combiner struct {
	environment *state.Environment
	objects     *object.Client
	loops       *platform.LoopGroup
	loop        *platform.Loop
	timer       state.RunTimer
	received    platform.Signal

	mutex sync.Mutex
	// queue holds the entries that are in no group yet, oldest first.
	queue []*entry
	// entries is by the random ID of the submission, so a repeated request has no effect.
	entries map[uint64]*entry
}

// StartCombiner serves the calls of members. environment needs a Follower.
func StartCombiner(environment *state.Environment, objects *object.Client, loops *platform.LoopGroup) {
	combiner := &Combiner{
		environment: environment, objects: objects, loops: loops, entries: map[uint64]*entry{},
		timer: state.RunTimer{Environment: environment, Step: steptime.Combine}, received: environment.Scheduler.NewSignal(),
	}
	combiner.loop = loops.Start("combine outputs", state.Tick, combiner.commitNextGroup)
	environment.Network.Handle(transport.MethodSubmitOutput, combiner.handleSubmit)
	environment.Network.Handle(transport.MethodAwaitOutput, combiner.handleAwait)
}

func (combiner *Combiner) handleSubmit(request []byte) ([]byte, error) {
	scheduler, decoder := combiner.environment.Scheduler, codec.NewDecoder(request)
	id := decoder.ReadUint64()
	flush, err := decodeFlush(decoder.ReadRemaining())
	if err != nil {
		return nil, err
	}
	if snapshot, _ := combiner.environment.Follower.GetLatest(); snapshot == nil || combiner.loops.IsStopped() {
		return nil, errors.New("the worker is starting or stopping")
	}
	failpoint.Reach(failpoint.CombineReceived)
	combiner.mutex.Lock()
	defer combiner.mutex.Unlock()
	if combiner.entries[id] != nil {
		return nil, nil
	}
	if queuedBytes := sumBytes(combiner.queue); queuedBytes >= maxQueuedBytes {
		return nil, fmt.Errorf("%d bytes of flushes are queued, expected less than %d", queuedBytes, maxQueuedBytes)
	}
	added := &entry{flush: flush, byteCount: len(request), receivedAt: scheduler.Uptime(), finished: scheduler.NewEvent()}
	combiner.entries[id], combiner.queue = added, append(combiner.queue, added)
	combiner.received.Notify()
	combiner.loop.Wake()
	return nil, nil
}

func sumBytes(entries []*entry) (byteCount int) {
	for _, queued := range entries {
		byteCount += queued.byteCount
	}
	return byteCount
}

func countWrites(entries []*entry) (writeCount int) {
	for _, queued := range entries {
		writeCount += 1 + len(queued.flush.Stream.Parts)
	}
	return writeCount
}

// handleAwait answers an empty request at once, which measures the combiner's latency.
func (combiner *Combiner) handleAwait(request []byte) ([]byte, error) {
	if len(request) == 0 {
		return nil, nil
	}
	decoder := codec.NewDecoder(request)
	id := decoder.ReadUint64()
	combiner.mutex.Lock()
	awaited := combiner.entries[id]
	combiner.mutex.Unlock()
	if awaited == nil {
		return nil, fmt.Errorf("submission %016x is unknown", id)
	}
	if !awaited.finished.Wait(awaitInterval) {
		return codec.AppendVarints(nil, int64(resultPending)), nil
	}
	return codec.AppendVarints(nil, int64(awaited.result)), awaited.err
}

// listQueue also forgets old results.
func (combiner *Combiner) listQueue() []*entry {
	now := combiner.environment.Scheduler.Uptime()
	combiner.mutex.Lock()
	defer combiner.mutex.Unlock()
	maps.DeleteFunc(combiner.entries, func(_ uint64, known *entry) bool {
		return known.flush == nil && now-known.receivedAt > resultRetention
	})
	return slices.Clone(combiner.queue)
}

func (combiner *Combiner) commitNextGroup() error {
	if len(combiner.listQueue()) == 0 {
		return nil
	}
	defer combiner.timer.StartRun()()
	combiner.waitForGroup()
	return combiner.commitGroup(combiner.takeGroup())
}

// waitForGroup returns once the queue, which is not empty, should be committed.
func (combiner *Combiner) waitForGroup() {
	environment := combiner.environment
	defer environment.StartWait(steptime.Combine, steptime.Fetching)()
	snapshot, _ := environment.Follower.GetLatest()
	for streams := listMemberStreams(snapshot, environment.Self.ID); ; snapshot, _ = environment.Follower.GetLatest() {
		queue := combiner.listQueue()
		isAwaited := func(id state.StreamID) bool {
			return needsFlush(snapshot, id) && !slices.ContainsFunc(queue, func(queued *entry) bool { return queued.flush.Stream.ID == id })
		}
		remaining := min(queue[0].receivedAt+groupTimeout, queue[len(queue)-1].receivedAt+quietTimeout) - environment.Scheduler.Uptime()
		if remaining <= 0 || countWrites(queue) >= maxGroupWrites || sumBytes(queue) >= maxGroupBytes || !slices.ContainsFunc(streams, isAwaited) {
			return
		}
		combiner.received.Wait(min(remaining, recheckInterval))
	}
}

// listMemberStreams returns the streams with a backlog that the reachable members of a combiner reduce.
func listMemberStreams(snapshot *state.Snapshot, combinerID string) (streams []state.StreamID) {
	combiners := snapshot.AssignCombiners()
	for _, stream := range snapshot.Streams {
		reducer := snapshot.FindReducer(stream)
		if combiners[reducer] == combinerID && len(stream.Parts) <= maxCombinedParts && snapshot.IsReachable(reducer) && snapshot.IsReducible(stream) {
			streams = append(streams, stream.ID)
		}
	}
	return streams
}

func needsFlush(snapshot *state.Snapshot, id state.StreamID) bool {
	stream := snapshot.FindStream(id)
	return stream != nil && stream.BuildDirective(snapshot.FindFlushCut(), snapshot.FindReleasedCut()).NeedsFlush()
}

// takeGroup takes at most one flush of each stream. A transaction would apply both of two that have the same guard.
// During a split, the flushes of the other layout form the next group.
func (combiner *Combiner) takeGroup() (group []*entry) {
	combiner.mutex.Lock()
	defer combiner.mutex.Unlock()
	combiner.queue = slices.DeleteFunc(combiner.queue, func(queued *entry) bool {
		hasSameStream := func(taken *entry) bool { return taken.flush.Stream.ID == queued.flush.Stream.ID }
		hasSameLayout := len(group) == 0 || len(group[0].flush.Output.StoreItems) == len(queued.flush.Output.StoreItems)
		isTaken := hasSameLayout && countWrites(group) < maxGroupWrites && sumBytes(group) < maxGroupBytes && !slices.ContainsFunc(group, hasSameStream)
		if isTaken {
			group = append(group, queued)
		}
		return isTaken
	})
	if len(combiner.queue) > 0 {
		combiner.loop.Wake()
	}
	return group
}

// commitGroup finishes every entry of group. After a conflict it drops the stale ones, and builds a new output.
func (combiner *Combiner) commitGroup(group []*entry) error {
	snapshot, _ := combiner.environment.Follower.GetLatest()
	for attemptCount := 1; ; attemptCount++ {
		var flushes []*Flush
		group = slices.DeleteFunc(group, func(member *entry) bool {
			if snapshot.CanCommit(member.flush.getGuard()) {
				flushes = append(flushes, member.flush)
				return false
			}
			member.finish(resultStale, nil)
			return true
		})
		if len(group) == 0 {
			return nil
		}
		revision, err := commitFlushes(combiner.environment, combiner.objects, steptime.Combine, flushes)
		if errors.Is(err, meta.ErrConflict) && attemptCount < maxAttemptCount {
			if snapshot, err = combiner.environment.ReadCurrentSnapshot(); err == nil {
				continue
			}
		}
		for _, member := range group {
			member.finish(revision, err)
		}
		return err
	}
}
