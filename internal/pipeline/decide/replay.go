package decide

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// A replay reads and decodes several log objects at once. Identities form sets, so each object's goroutine inserts them
// in any order. Trace states and stream ranges are applied in commit order.
const (
	// The objects in progress cover several windows, so their goroutines seldom wait for the same set.
	maxReplayedObjectCount = 32
	maxReplayedBytes       = 256 << 20
	// replayReadConcurrency is lower, so that the reads do not time out on a slow network.
	replayReadConcurrency = 6
	// replayBatchCount identities are inserted per acquisition of a set's mutex.
	replayBatchCount = 32 * prefetchCount
)

type objectReader func(entry *state.Object, offset, size int64) ([]byte, error)

// logReplay applies committed objects to a memory that has no uncommitted changes.
type logReplay struct {
	memory     *memory
	scheduler  platform.Scheduler
	readObject objectReader
	snapshot   *state.Snapshot
	cursor     *state.DecideCursor
	reducedCut int64
	// firstWindow is the oldest window whose identities the replay must insert.
	firstWindow int64
	readBytes   int64
	hasFailed   atomic.Bool
	// identitiesMutex protects the map memory.identities.
	identitiesMutex sync.Mutex
}

// logTask reads and decodes one log object.
type logTask struct {
	entry                 *state.Object
	size                  int64
	wasRead, wasProcessed platform.Event
	traces                []traceState
	policies              []loggedPolicy // Of traces, or nil.
	// lastCut is the highest one of the object's traces if some are removed from traces, and otherwise 0.
	lastCut int64
	// ranges holds those that are not reduced. Their spans refer to traces.
	ranges []heldRange
	err    error
}

// newLogReplay returns a replay that ends at cursor, which is the partition's in snapshot.
func newLogReplay(
	loaded *memory, scheduler platform.Scheduler, readObject objectReader, snapshot *state.Snapshot, cursor *state.DecideCursor,
) *logReplay {
	return &logReplay{
		memory: loaded, scheduler: scheduler, readObject: readObject, snapshot: snapshot, cursor: cursor,
		reducedCut: snapshot.FindReducedWatermark().Cut, firstWindow: cursor.ClosedBefore,
	}
}

// selectNewLogs returns the entries that follow memory's log.
func (memory *memory) selectNewLogs(entries []*state.Object) []*state.Object {
	for len(entries) > 0 && len(memory.logs) > 0 && state.ParseGuardRevision(entries[0].Name) <= state.ParseGuardRevision(memory.logs[len(memory.logs)-1].name) {
		entries = entries[1:]
	}
	return entries
}

// replayObjects brings memory to the state that all log and future objects of the cursor describe.
func (replay *logReplay) replayObjects(logs, futures []*state.Object) error {
	memory := replay.memory
	memory.adoptCursor(replay.cursor)
	memory.dropConsumed(replay.snapshot)
	memory.recordRestore(replay.snapshot)
	if err := replay.replayFutureObjects(futures); err != nil {
		return err
	}
	if len(logs) > 0 && len(memory.traces) == 0 {
		last := logs[len(logs)-1]
		traceCount := last.Log.TotalTraceCount
		if last.SplitCount < memory.splitCount {
			traceCount /= memory.hashes.Count / replay.snapshot.Settings.GetLayout().SelectPrefix(last.SplitCount).CountPartitions()
		}
		memory.reserveTraces(traceCount / 8 * 9)
	}
	err := replay.runTasks(memory.selectNewLogs(logs), replay.selectReadSize, memory.applyLog)
	if err == nil {
		memory.dropUnlistedLogs(logs)
		memory.markCommitted()
	}
	return err
}

// selectReadSize omits the spans of an object if all are reduced, and all their windows precede firstWindow.
func (replay *logReplay) selectReadSize(entry *state.Object) int64 {
	layout := entry.Log
	if layout.SpansOffset > 0 && layout.CoveringCut <= replay.reducedCut && entry.MaxTime < replay.firstWindow {
		return layout.SpansOffset
	}
	return entry.Size
}

// runTasks reads and decodes the first selectSize bytes of each entry, and calls finish in the order of entries until
// one fails. No goroutine outlives it.
func (replay *logReplay) runTasks(entries []*state.Object, selectSize func(*state.Object) int64, finish func(*logTask)) (err error) {
	var tasks []*logTask
	var pendingBytes int64
	for index := 0; index < len(tasks) || index < len(entries) && err == nil; index++ {
		for err == nil && len(tasks) < min(len(entries), index+maxReplayedObjectCount) && pendingBytes < maxReplayedBytes {
			task := replay.startTask(entries[len(tasks)], selectSize(entries[len(tasks)]), tasks)
			tasks, pendingBytes = append(tasks, task), pendingBytes+task.size
		}
		task := tasks[index]
		task.wasProcessed.Wait(platform.NoTimeout)
		if err == nil {
			if err = task.err; err == nil {
				finish(task)
			}
			replay.hasFailed.Store(err != nil)
		}
		task.traces, task.policies, task.ranges = nil, nil, nil
		pendingBytes, replay.readBytes = pendingBytes-task.size, replay.readBytes+task.size
	}
	return err
}

func (replay *logReplay) startTask(entry *state.Object, size int64, earlier []*logTask) *logTask {
	scheduler := replay.scheduler
	task := &logTask{entry: entry, size: size, wasRead: scheduler.NewEvent(), wasProcessed: scheduler.NewEvent()}
	scheduler.Go(func() {
		defer task.wasProcessed.Set()
		defer task.wasRead.Set()
		if len(earlier) >= replayReadConcurrency {
			earlier[len(earlier)-replayReadConcurrency].wasRead.Wait(platform.NoTimeout)
		}
		if replay.hasFailed.Load() {
			return
		}
		var encoded []byte
		if encoded, task.err = replay.readObject(entry, 0, task.size); task.err != nil {
			return
		}
		task.wasRead.Set()
		if err := replay.decodeLog(task, encoded); err != nil {
			task.err = fmt.Errorf("decode object %s: %w", entry.Name, err)
		} else if entry.SplitCount < replay.memory.splitCount {
			task.removeOtherTraces(replay.memory.hashes)
		}
	})
	return task
}

// decodeLog fills task, and inserts the object's identities of open windows.
func (replay *logReplay) decodeLog(task *logTask, encoded []byte) error {
	decoder := codec.NewDecoder(encoded)
	version, traces, policies := decodeLogHeader(&decoder, len(encoded))
	if task.traces, task.policies = traces, policies; !decoder.HasMore() {
		return decoder.Err()
	}
	traceHashes := make([]digest.TraceHash, len(traces))
	for index := range traces {
		traceHashes[index] = digest.HashTrace(&traces[index].id)
	}
	inserter, firstWindow := identityInserter{replay: replay}, max(replay.cursor.ClosedBefore, 1)
	defer inserter.flushBatches()
	for decoder.HasMore() {
		held := heldRange{Range: stream.DecodeRange(&decoder)}
		record := replay.snapshot.FindStream(held.ID)
		isHeld := record != nil && held.End > record.ReducedPosition
		for span := (loggedSpan{}); span.decodeNext(&decoder, version); {
			index := int(span.traceAndDuplicate >> 1)
			if index >= len(traces) {
				return buildTraceIndexError(index, len(traces))
			}
			if span.window >= firstWindow && traceHashes[index].IsInRange(replay.memory.hashes) {
				key := computeIdentity(traceHashes[index], span.spanHash)
				inserter.addIdentity(span.window, key, version == 1 && traces[index].flags&digest.FlagError != 0)
			}
			if isHeld {
				held.spans = append(held.spans, span.heldSpan)
			}
		}
		if isHeld {
			task.ranges = append(task.ranges, held)
		}
	}
	return decoder.Err()
}

// applyLog applies the traces and ranges of task. It skips a range that it has applied, because the successor of an
// open log object repeats those, and verdicts are positional.
func (memory *memory) applyLog(task *logTask) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	traceIndexes := make([]uint32, 0, len(task.traces))
	hashes := make([]uint32, prefetchCount)
	for traces := range slices.Chunk(task.traces, prefetchCount) {
		for index := range traces {
			hashes[index] = hashTraceID(traces[index].id)
		}
		memory.traceIndex.prefetchSlots(hashes[:len(traces)])
		for _, trace := range traces {
			index := memory.allocateTrace(trace.id)
			trace.committedFlags = trace.flags
			trace.resolveDecision(memory.initialRatio)
			var policy loggedPolicy
			if task.policies != nil {
				policy = task.policies[len(traceIndexes)]
			}
			if int64(policy.firstCut) <= memory.decisions.sampledCut {
				policy.firstCut, trace.sampleFlags = 0, 0
			}
			memory.setPolicy(index, policy)
			memory.setTrace(index, trace)
			traceIndexes = append(traceIndexes, index)
		}
	}
	for _, held := range task.ranges {
		if held.End <= memory.streams[held.ID].decidedPosition {
			continue
		}
		for index := range held.spans {
			reference := &held.spans[index].traceAndDuplicate
			*reference = traceIndexes[*reference>>1]<<1 | *reference&1
		}
		memory.addHeldRange(held)
	}
	memory.addLog(task.entry.Name, task.entry.MaxTime, traceIndexes)
	added := &memory.logs[len(memory.logs)-1]
	added.hasSkippedSpans, added.lastCut = task.size < task.entry.Size, max(added.lastCut, task.lastCut)
}

// dropUnlistedLogs forgets the log objects that entries lacks, and the traces that no other object has.
func (memory *memory) dropUnlistedLogs(entries []*state.Object) {
	if len(memory.logs) == len(entries) {
		return
	}
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	isListed := make([]bool, len(memory.traces))
	memory.logs = slices.DeleteFunc(memory.logs, func(log logObject) bool {
		if len(entries) == 0 || entries[0].Name != log.name {
			return true
		}
		for _, index := range log.traceIndexes {
			isListed[index] = true
		}
		entries = entries[1:]
		return false
	})
	for index := range memory.traces {
		if !isListed[index] && memory.traces[index].lastCut != 0 {
			memory.freeTrace(uint32(index))
		}
	}
}

// identityInserter batches one goroutine's identities by window, so that their slots are prefetched together.
type identityInserter struct {
	replay  *logReplay
	batches map[int64]*identityBatch
	latest  *identityBatch
}

type identityBatch struct {
	window int64
	keys   []identity
}

// addIdentity adds a stored identity. Version 1 of the log and future objects omitted the error status from it. If the
// span may be an error, both forms are added, so that a retry after an upgrade is still a duplicate.
func (inserter *identityInserter) addIdentity(window int64, key identity, isStatusUnknown bool) {
	batch := inserter.latest
	if batch == nil || batch.window != window {
		if inserter.batches == nil {
			inserter.batches = map[int64]*identityBatch{}
		}
		batch = getOrCreate(inserter.batches, window)
		batch.window, inserter.latest = window, batch
	}
	if batch.keys = append(batch.keys, key); isStatusUnknown {
		batch.keys = append(batch.keys, key.addErrorStatus())
	}
	if len(batch.keys) >= replayBatchCount {
		inserter.replay.insertBatch(batch)
	}
}

func (inserter *identityInserter) flushBatches() {
	for _, batch := range inserter.batches {
		inserter.replay.insertBatch(batch)
	}
}

// insertBatch moves the keys of batch to the set of its window. A new set gets the size that the cursor's counts need.
func (replay *logReplay) insertBatch(batch *identityBatch) {
	replay.identitiesMutex.Lock()
	set := getOrCreate(replay.memory.identities, batch.window)
	replay.identitiesMutex.Unlock()
	set.replayMutex.Lock()
	defer set.replayMutex.Unlock()
	if counts := replay.cursor.Counts[batch.window]; counts != nil && len(set.slots) == 0 {
		set.resize(max(countSlots(int(counts.Unique)), initialSlotCount))
	}
	if earlier := replay.cursor.Counts[batch.window-replay.snapshot.Settings.WindowSeconds()]; earlier != nil {
		set.expectedCount = int(earlier.Unique)
	}
	for keys := range slices.Chunk(batch.keys, prefetchCount) {
		set.prefetchSlots(keys)
		for _, key := range keys {
			set.insert(key)
		}
	}
	batch.keys = batch.keys[:0]
}
