package decide

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// The archive holds the state of each kept trace that has left memory, so a span that arrives hours
// later is still kept, and the trace's status can still be proved. Only its Bloom filters and page
// indexes are in memory.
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

// addArchivedState adds the earlier state of a trace, if any, to what has been seen since it left memory.
func (trace *traceState) addArchivedState(archive []shardSet, initialRatio float64) error {
	return trace.addArchivedRows(archive, initialRatio, false)
}

// addArchivedRows is addArchivedState, without the rows of a backup if omitsRestoredRows.
func (trace *traceState) addArchivedRows(archive []shardSet, initialRatio float64, omitsRestoredRows bool) error {
	var counts archivedCounts
	isDecisionUsed := !trace.isUnchecked
	tables := make([]*sortedtable.Reader, 0, 128) // On the stack.
	for _, shards := range archive {
		tables = append(tables, shards.findShard(trace.id[:]))
	}
	for _, table := range sortedtable.SelectByFilter(tables, trace.id[:]) {
		// A trace that returned to memory was archived again, with a cumulative count.
		rows := table.Scan(trace.id[:], append(trace.id[:], 0))
		var err error
		for err == nil && rows.Next() {
			decoder := codec.NewDecoder(rows.Value())
			archived := decodeArchiveRow(trace.id[:], &decoder)
			err = decoder.Err()
			if omitsRestoredRows && archived.isRestoredRow() {
				continue
			}
			counts.addRow(&archived)
			// The earlier decision holds, unless a verdict may already have kept a span as a sample.
			if archived.resolveDecision(initialRatio); !isDecisionUsed || trace.sample == notSampled {
				trace.sample, isDecisionUsed = archived.sample, true
			}
			trace.flags, trace.sampleFlags = trace.flags|archived.flags, 0
			trace.firstSeen, trace.lastCut = min(trace.firstSeen, archived.firstSeen), max(trace.lastCut, archived.lastCut)
		}
		if err := errors.Join(err, rows.Err()); err != nil {
			return fmt.Errorf("search the archive for trace %s: %w", trace.id, err)
		}
	}
	trace.spanCount += counts.countOmittedSpans(trace.isUnchecked)
	trace.isUnchecked = false
	return nil
}

// checkNewTraces searches the archive for each trace that has just entered memory.
func (memory *memory) checkNewTraces() error {
	for len(memory.uncheckedTraces) > 0 {
		last := len(memory.uncheckedTraces) - 1
		index := memory.uncheckedTraces[last]
		memory.checkedTrace = memory.traces[index]
		// A later row of the backup may keep the trace, so mergeRestoredRows adds all of them at once.
		if err := memory.checkedTrace.addArchivedRows(memory.archive, memory.initialRatio, memory.awaitsRestoredRows()); err != nil {
			return err
		}
		memory.mutex.Lock()
		memory.setTrace(index, memory.checkedTrace)
		memory.uncheckedTraces = memory.uncheckedTraces[:last]
		memory.mutex.Unlock()
	}
	return nil
}

// refreshCompactedArchive calls refreshArchive if compact has committed since the last call.
func (partition *Partition) refreshCompactedArchive(loaded *memory, snapshot *state.Snapshot) error {
	if revision := partition.findCompactRevision(snapshot); revision > partition.archiveRevision {
		return partition.refreshArchive(loaded, revision)
	}
	return nil
}

// refreshArchive makes loaded use the partition's current archive objects. compactRevision is that of
// the compact cursor in an earlier snapshot.
func (partition *Partition) refreshArchive(loaded *memory, compactRevision meta.Revision) error {
	objects, err := partition.readLineageObjects(state.CollectionArchive, state.Collection.Range)
	if err != nil {
		return err
	}
	tables, tablesByKey := make([]*sortedtable.Reader, len(objects)), map[string]*sortedtable.Reader{}
	keys := make([]string, len(objects))
	var newIndexes []int
	for index, entry := range objects {
		keys[index] = fmt.Sprint(entry.Name, entry.Holders)
		if tables[index] = partition.archiveTables[keys[index]]; tables[index] == nil {
			newIndexes = append(newIndexes, index)
		}
	}
	var hasFailed atomic.Bool
	err = platform.RunParallel(partition.environment.Scheduler, len(newIndexes), replayReadConcurrency, func(taskIndex int) (err error) {
		if index := newIndexes[taskIndex]; !hasFailed.Load() {
			tables[index], err = partition.objects.OpenTableForLookup(objects[index], objects[index].SelectWhole())
			hasFailed.CompareAndSwap(false, err != nil)
		}
		return err
	})
	if err != nil {
		return err
	}
	for index, table := range tables {
		tablesByKey[keys[index]] = table
	}
	partition.archiveTables, partition.archiveRevision = tablesByKey, compactRevision
	loaded.mutex.Lock()
	defer loaded.mutex.Unlock()
	loaded.archive = groupShards(objects, tables)
	return nil
}
