package decide

import (
	"bytes"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// The archive holds the state of each kept trace that has left memory, so a span that arrives hours
// later is still kept, and the trace's status can still be proved. None of it is in memory: the
// holders of its objects search them.
const (
	archivePageBytes = 8 << 10
	// expiryBatchCuts makes each archive object cover about a minute.
	expiryBatchCuts = 60
)

// NewArchiveWriter returns a writer of archive objects.
func NewArchiveWriter() *sortedtable.Writer {
	return sortedtable.NewWriter(sortedtable.Options{Compression: codec.CompressionNone, PageBytes: archivePageBytes, BloomFilter: true})
}

// expiry is the oldest log objects, and the traces that no later one has changed.
type expiry struct {
	logCount     int
	traceIndexes []uint32
	// singleSpanTraces holds those of traceIndexes that get a row of the span counts.
	singleSpanTraces map[uint32]bool
}

// countExpiredLogs counts the log objects whose spans were stored at least TraceMemory ago, in windows that are closed.
func (memory *memory) countExpiredLogs(snapshot *state.Snapshot) (count int) {
	stored := snapshot.FindWatermark(state.KindStore)
	// Where the folded index lacks the past, a status relies on the root's start, which may be late by the clock skew.
	memoryCuts := int64((snapshot.Settings.TraceMemory + snapshot.Settings.MaxClockSkew) / state.Tick)
	lastExpiredCut := stored.Cut - memoryCuts
	if memory.watermark.Cut < snapshot.Coordinator.ConfirmingCut {
		return 0 // An error on a missing stream may yet keep a whole trace, whose status needs its span count.
	}
	if len(memory.logs) == 0 || memory.logs[0].lastCut > lastExpiredCut-min(expiryBatchCuts, memoryCuts) {
		return 0
	}
	logs := memory.listClosedLogs()
	for _, log := range logs[:min(len(logs), task.MaxDeletedObjects)] {
		if log.lastCut > lastExpiredCut || log.lastWindow >= memory.watermark.ClosedBefore || memory.isLogRetained(snapshot, log.name) {
			break
		}
		count++
	}
	return count
}

// planExpiry selects the expired log objects and their traces.
func (memory *memory) planExpiry(snapshot *state.Snapshot) expiry {
	plan := expiry{logCount: memory.countExpiredLogs(snapshot)}
	for _, log := range memory.logs[:plan.logCount] {
		for _, index := range log.traceIndexes {
			if lastCut := int64(memory.traces[index].lastCut); lastCut != 0 && lastCut <= log.lastCut {
				plan.traceIndexes = append(plan.traceIndexes, index)
			}
		}
	}
	slices.Sort(plan.traceIndexes)
	plan.traceIndexes = slices.Compact(plan.traceIndexes)
	return plan
}

// encodeArchive returns the archive object for plan, or nil if none of its traces belongs in the archive.
func (memory *memory) encodeArchive(plan expiry) []byte {
	kept := slices.DeleteFunc(slices.Clone(plan.traceIndexes), func(index uint32) bool {
		return !memory.traces[index].belongsInArchive()
	})
	slices.SortFunc(kept, func(left, right uint32) int {
		return bytes.Compare(memory.traces[left].id[:], memory.traces[right].id[:])
	})
	writer := NewArchiveWriter()
	var value []byte
	for _, index := range kept {
		value = memory.traces[index].appendEncoded(append(value[:0], archiveVersion))
		writer.Add(memory.traces[index].id[:], value)
	}
	return writer.Finish()
}

func (memory *memory) applyExpiry(plan expiry) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	for _, index := range plan.traceIndexes {
		memory.freeTrace(index)
	}
	memory.logs = slices.Delete(memory.logs, 0, plan.logCount)
}
