package decide

import (
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/stream"
)

// traceState is what decide remembers about one trace.
type traceState struct {
	id otlp.TraceID
	// spanCount is the number of unique admitted spans.
	spanCount uint32
	// firstSeen is the cluster time at which decide first saw the trace.
	firstSeen uint32
	// lastCut holds all spans seen so far. It is 0 in an unused element of memory.traces.
	lastCut uint32
	// logIndex is the trace's index in memory.changedTraces, if it is there.
	logIndex uint32
	sample   sampleDecision
	// committedFlags are those of flags that the log holds, so that no failure can take them back.
	flags, committedFlags digest.Flags
	sampleFlags           sampleFlags
	// isUnchecked is true until the archive has been searched for the trace.
	isUnchecked bool
}

// heldSpan is a span in the hold.
type heldSpan struct {
	// recordOffset is the position of the span's record, relative to the start of its heldRange.
	recordOffset uint32
	// traceAndDuplicate is twice the index in memory.traces, plus 1 for a duplicate.
	traceAndDuplicate uint32
}

type heldRange struct {
	stream.Range
	spans []heldSpan
}

// countRangesBefore returns how many of ranges, which are in position order, end at or before position.
func countRangesBefore(ranges []heldRange, position int64) int {
	return sort.Search(len(ranges), func(index int) bool { return ranges[index].End > position })
}

type streamState struct {
	// Verdicts depend on which copy of a span came first, which only a commit makes final.
	// Invariant: committedPosition <= decidedPosition.
	committedPosition, decidedPosition int64
	// held is in position order. A verdictTable shares its array, so no element is ever overwritten.
	held []heldRange
	// retryUptime is 0 unless the latest fetch has failed. A missing stream is not fetched before it.
	retryUptime time.Duration
}

// memory is the state of one partition: its committed log, and the digests applied since.
// Only the partition's loop changes it, with mutex held; lookups read it with mutex held, and verdicts
// come from a verdictTable.
type memory struct {
	mutex sync.Mutex
	// hashes is the range of the partition with the index partition, after splitCount splits.
	hashes                state.HashRange
	partition, splitCount int
	// watermark is that of the newest cut whose digests have all been applied.
	watermark state.Watermark
	// progress is that of the newest cut whose digests have been applied, except for those of missing streams.
	// Invariant: watermark.Cut <= progress.Cut.
	progress state.Progress
	// indexedSince is the cursor's IndexedSince. It is constant once a handler can see the memory.
	indexedSince int64
	// initialRatio is the cluster's first sample ratio. currentRatio is that of currentCut.
	initialRatio, currentRatio float64
	// restoreEndCut is the next cursor's RestoreEndCut.
	restoreEndCut int64
	// hasRestore is true if a restore may add archive rows for traces that were already in memory.
	hasRestore bool
	// currentCut is being decided, at the cluster time currentTime.
	currentCut, currentTime uint32
	counts                  state.WindowCounts
	identities              map[int64]*identitySet // By open window.
	streams                 map[state.StreamID]*streamState
	traces                  []traceState
	traceIndex              traceIndex
	unusedIndexes           []uint32
	// verdictWords has one element for each of traces: see verdict_table.go.
	verdictWords []uint64
	decisions    openDecisions
	bounds       boundTable
	// uncheckedTraces lists the traces with isUnchecked set.
	uncheckedTraces []uint32
	archive         archiveSearch
	// hasFailedSearch is set by a handler, because the holders of an archive object may have changed.
	hasFailedSearch atomic.Bool

	// changedTraces and loggedSpans are the contents of the next log object.
	changedTraces []uint32
	loggedSpans   []byte
	// hasOpenLog means that they begin with the contents of the last of logs: see open_log.go.
	hasOpenLog, hasUncommittedTrace bool
	// lastLoggedWindow is the newest window for whose identities that object is needed.
	lastLoggedWindow int64
	logs             []logObject // Oldest first.
	future           futureIdentities
	// growthBytes is read without mutex, so that no batch delays a poll.
	growthBytes atomic.Int64
}

func newMemory(cursor *state.DecideCursor) *memory {
	created := &memory{identities: map[int64]*identitySet{}, streams: map[state.StreamID]*streamState{}}
	created.adoptCursor(cursor)
	return created
}

// adoptCursor sets the part of memory that the cursor holds, and the log does not.
func (memory *memory) adoptCursor(cursor *state.DecideCursor) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.watermark, memory.progress, memory.restoreEndCut = cursor.Watermark, cursor.GetProgress(), cursor.RestoreEndCut
	memory.counts = cursor.Counts.CloneFrom(0)
	memory.closeDecisions(cursor.SampledCut)
	for _, progress := range memory.streams {
		progress.retryUptime = 0
	}
	for _, id := range cursor.UnreadableStreams {
		getOrCreate(memory.streams, id).retryUptime = time.Nanosecond
	}
}

func getOrCreate[Key comparable, Value any](values map[Key]*Value, key Key) *Value {
	value := values[key]
	if value == nil {
		value = new(Value)
		values[key] = value
	}
	return value
}

func (memory *memory) findTrace(id otlp.TraceID) (index uint32, exists bool) {
	return memory.traceIndex.findTrace(id, memory.traces)
}

// reserveTraces makes room for capacity traces.
func (memory *memory) reserveTraces(capacity int) {
	memory.traces = append(platform.MakeHugeSlice[traceState](0, capacity), memory.traces...)
	memory.verdictWords = append(platform.MakeHugeSlice[uint64](0, capacity), memory.verdictWords...)
	if memory.traceIndex.count == 0 {
		memory.traceIndex.resize(max(capacity/2*3, initialSlotCount))
	}
}

// allocateTrace returns the index of a trace in memory.traces. A new trace's element has only its ID.
func (memory *memory) allocateTrace(id otlp.TraceID) uint32 {
	index, exists := memory.findTrace(id)
	if exists {
		return index
	}
	if last := len(memory.unusedIndexes) - 1; last >= 0 {
		index, memory.unusedIndexes = memory.unusedIndexes[last], memory.unusedIndexes[:last]
	} else {
		if index = uint32(len(memory.traces)); len(memory.traces) == cap(memory.traces) {
			memory.reserveTraces(memory.selectTraceCapacity())
		}
		memory.traces, memory.verdictWords = memory.traces[:index+1], memory.verdictWords[:index+1]
	}
	memory.traces[index].id = id
	memory.traceIndex.addTrace(id, index)
	return index
}

func (memory *memory) selectTraceCapacity() int { return cap(memory.traces)/4*5 + initialSlotCount }

func (memory *memory) setTrace(index uint32, trace traceState) {
	memory.traces[index] = trace
	memory.updateVerdictWord(index)
}

func (memory *memory) freeTrace(index uint32) {
	memory.traceIndex.deleteTrace(memory.traces[index].id, index)
	memory.setPolicy(index, loggedPolicy{})
	memory.traces[index], memory.unusedIndexes = traceState{}, append(memory.unusedIndexes, index)
}

// touchTrace returns the index of a trace that has a span in the current cut.
func (memory *memory) touchTrace(id otlp.TraceID) uint32 {
	index := memory.allocateTrace(id)
	trace := &memory.traces[index]
	if trace.lastCut == 0 {
		memory.setTrace(index, traceState{id: id, firstSeen: memory.currentTime, sample: decideSample(id, memory.currentRatio), isUnchecked: true})
		memory.uncheckedTraces = append(memory.uncheckedTraces, index)
		memory.openDecision(index)
	}
	trace.lastCut, memory.hasUncommittedTrace = max(trace.lastCut, memory.currentCut), true
	if int(trace.logIndex) >= len(memory.changedTraces) || memory.changedTraces[trace.logIndex] != index {
		trace.logIndex = uint32(len(memory.changedTraces))
		memory.changedTraces = append(memory.changedTraces, index)
	}
	return index
}

func computeIdentity(traceHash digest.TraceHash, spanHash uint64) identity {
	mixed := spanHash ^ traceHash.Lo
	return identity{uint32(mixed >> 32), uint32(mixed), uint32(traceHash.Hi)}
}

// prefetchDigests prefetches the slots of the identities and traces of the digests that follow decoder's current one.
func (memory *memory) prefetchDigests(set *identitySet, decoder digest.Decoder) {
	keys, hashes := make([]identity, 0, prefetchCount), make([]uint32, 0, prefetchCount)
	traceID, traceHash := decoder.TraceID, digest.HashTrace(&decoder.TraceID)
	for len(keys) < prefetchCount && decoder.Next() {
		if decoder.TraceID != traceID {
			traceID, traceHash = decoder.TraceID, digest.HashTrace(&decoder.TraceID)
			hashes = append(hashes, hashTraceID(traceID))
		}
		keys = append(keys, computeIdentity(traceHash, decoder.ComputeIdentity()))
	}
	set.prefetchSlots(keys)
	memory.traceIndex.prefetchSlots(hashes)
}

// applyBatch deduplicates the digests of batch, updates their traces, and logs the outcome.
func (memory *memory) applyBatch(batch digest.Batch, windowSeconds int64) error {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	held := heldRange{Range: batch.Range}
	logged := batch.AppendEncoded(memory.loggedSpans)
	var (
		previous   loggedSpan
		traceID    otlp.TraceID
		traceHash  digest.TraceHash
		traceIndex uint32
		window     int64
		identities *identitySet
		counts     *state.Counts
	)
	decoder, isLate := digest.NewDecoder(batch.Encoded), memory.isBatchLate(batch)
	for decoder.Next() && decoder.Position < batch.End {
		if decoder.Position < batch.Start {
			continue
		}
		if decoder.TraceID != traceID {
			traceID, traceHash, traceIndex = decoder.TraceID, digest.HashTrace(&decoder.TraceID), memory.touchTrace(decoder.TraceID)
			if isLate {
				memory.decisions.backdateDecision(traceIndex, batch.ID, decoder.Position)
			}
		}
		trace := &memory.traces[traceIndex]
		if decoder.Flags&^trace.flags != 0 {
			trace.flags |= decoder.Flags
			memory.updateVerdictWord(traceIndex)
		}
		span := loggedSpan{heldSpan: heldSpan{recordOffset: uint32(decoder.Position - batch.Start), traceAndDuplicate: trace.logIndex << 1}}
		if decoder.Flags&digest.FlagOutOfWindow == 0 {
			if decoder.Window != window {
				window, identities, counts = decoder.Window, getOrCreate(memory.identities, decoder.Window), memory.counts.GetOrCreate(decoder.Window)
				if earlier := memory.counts[window-windowSeconds]; earlier != nil {
					identities.expectedCount = int(earlier.Unique)
				}
			}
			if len(held.spans)%prefetchCount == 0 {
				memory.prefetchDigests(identities, decoder)
			}
			key := computeIdentity(traceHash, decoder.ComputeIdentity())
			if identities.insert(key) || failpoint.HasDefect(failpoint.NoDeduplication) {
				span.window, span.spanHash = window, decoder.ComputeIdentity()
				memory.retainIdentity(window, key)
				counts.Unique++
				trace.spanCount++
			} else {
				span.traceAndDuplicate |= 1
				counts.Duplicate++
			}
			if decoder.Policy != "" || memory.bounds.usedCount > 0 {
				memory.applyPolicy(traceIndex, &decoder.Digest)
			}
		} else {
			memory.applyRejectedSpan(&span, traceHash, decoder.ComputeIdentity(), windowSeconds)
		}
		held.spans = append(held.spans, heldSpan{recordOffset: span.recordOffset, traceAndDuplicate: traceIndex<<1 | span.traceAndDuplicate&1})
		logged, previous = span.appendEncoded(logged, &previous), span
	}
	memory.loggedSpans = binary.AppendUvarint(logged, endOfRange)
	memory.addHeldRange(held)
	return decoder.Err()
}

// applyRejectedSpan marks span as a duplicate if a copy was rejected recently, as after a hedged append. Its own window
// is not open, so it is remembered with the next one. The inverted hash distinguishes it from an admitted copy.
func (memory *memory) applyRejectedSpan(
	span *loggedSpan, traceHash digest.TraceHash, spanHash uint64, windowSeconds int64,
) {
	key := computeIdentity(traceHash, ^spanHash)
	for _, identities := range memory.identities {
		if identities.contains(key) {
			span.traceAndDuplicate |= 1
			return
		}
	}
	nextWindow := (int64(memory.currentTime)/windowSeconds + 1) * windowSeconds
	span.window, span.spanHash = max(nextWindow, memory.watermark.ClosedBefore), ^spanHash
	getOrCreate(memory.identities, span.window).insert(key)
	memory.retainIdentity(span.window, key)
}

// retainIdentity makes the next commit keep a new identity until its window closes.
func (memory *memory) retainIdentity(window int64, key identity) {
	if window >= memory.future.firstWindow {
		memory.future.addIdentity(window, key)
	} else {
		memory.lastLoggedWindow = max(memory.lastLoggedWindow, window)
	}
}

func (memory *memory) addHeldRange(held heldRange) {
	progress := getOrCreate(memory.streams, held.ID)
	if len(held.spans) > 0 {
		progress.held = append(progress.held, held)
	} else if progress.committedPosition >= held.Start {
		progress.committedPosition = held.End // The range has no verdict that a commit could change.
	}
	progress.decidedPosition = held.End
}

// listUnreadableStreams returns the value of Cursor.UnreadableStreams.
func (memory *memory) listUnreadableStreams(snapshot *state.Snapshot) (ids []state.StreamID) {
	for id, progress := range memory.streams {
		if progress.retryUptime != 0 && progress.decidedPosition < snapshot.Coordinator.Latest.Positions[id] {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// dropConsumed forgets reduced spans, the identities of closed windows and the counts of sealed ones.
// The snapshot's cursor must be the one that this memory continues.
func (memory *memory) dropConsumed(snapshot *state.Snapshot) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	maps.DeleteFunc(memory.streams, func(id state.StreamID, _ *streamState) bool { return snapshot.FindStream(id) == nil })
	for _, record := range snapshot.Streams {
		progress := getOrCreate(memory.streams, record.ID)
		// A reduced range that the log lacks has expired from it, or had no span of this partition.
		progress.decidedPosition = max(progress.decidedPosition, record.ReducedPosition)
		progress.committedPosition = max(progress.committedPosition, record.ReducedPosition)
		if reducedCount := countRangesBefore(progress.held, record.ReducedPosition); reducedCount > 0 {
			progress.held = append([]heldRange(nil), progress.held[reducedCount:]...)
		}
	}
	maps.DeleteFunc(memory.identities, func(window int64, _ *identitySet) bool { return window < memory.watermark.ClosedBefore })
	memory.counts = memory.counts.CloneFrom(snapshot.FindSealedBoundary())
}

// markCommitted makes the verdicts of all applied digests available.
func (memory *memory) markCommitted() {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	for _, progress := range memory.streams {
		progress.committedPosition = progress.decidedPosition
	}
	for _, index := range memory.changedTraces {
		if trace := &memory.traces[index]; trace.committedFlags != trace.flags {
			trace.committedFlags = trace.flags
			memory.updateVerdictWord(index)
		}
	}
	memory.markDecisionsCommitted()
	memory.hasUncommittedTrace = false
	memory.updateGrowthBytes()
	if !memory.hasOpenLog {
		memory.changedTraces, memory.loggedSpans, memory.lastLoggedWindow = nil, memory.loggedSpans[:0], 0
	}
}
