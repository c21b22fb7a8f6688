package decide

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// maxSearchedTraceCount bounds the request of one search of the archive to about 4 MiB.
const maxSearchedTraceCount = 1 << 18

// archiveSearch returns the rows of ascending trace IDs in one list of archive objects, as object.Client.FindRows does.
// It is nil for an empty list.
type archiveSearch func(traceIDs [][]byte) ([]object.Row, error)

// addArchivedStates adds the earlier state of each trace, if any, to what has been seen since it left memory. It ignores
// the rows of a backup if omitsRestoredRows. The IDs must be distinct. After an error, only some of traces have changed.
func (search archiveSearch) addArchivedStates(traces []traceState, initialRatio float64, omitsRestoredRows bool) error {
	if search == nil || len(traces) == 0 {
		return nil
	}
	indexes, traceIDs := make([]int, len(traces)), make([][]byte, len(traces))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(left, right int) int { return bytes.Compare(traces[left].id[:], traces[right].id[:]) })
	for keyIndex, index := range indexes {
		traceIDs[keyIndex] = traces[index].id[:]
	}
	found, err := search(traceIDs)
	if err != nil {
		return fmt.Errorf("search the archive for %d traces: %w", len(traces), err)
	}
	var rows []traceState
	for position, row := range found {
		decoder := codec.NewDecoder(row.Value)
		if rows = append(rows, decodeArchiveRow(traceIDs[row.KeyIndex], &decoder)); decoder.Err() != nil {
			return fmt.Errorf("decode the archived state of trace %s: %w", rows[0].id, decoder.Err())
		}
		if position+1 == len(found) || found[position+1].KeyIndex != row.KeyIndex {
			traces[indexes[row.KeyIndex]].addArchivedRows(rows, initialRatio, omitsRestoredRows)
			rows = rows[:0]
		}
	}
	return nil
}

// addArchivedRows adds all rows of the trace. One that returned to memory was archived again, with a cumulative count.
func (trace *traceState) addArchivedRows(rows []traceState, initialRatio float64, omitsRestoredRows bool) {
	var counts archivedCounts
	isDecisionUsed := !trace.isUnchecked
	for _, archived := range rows {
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
	trace.spanCount += counts.countOmittedSpans(trace.isUnchecked)
}

// readCombinedStates returns copies of the traces at indexes, with their archived states.
func (memory *memory) readCombinedStates(indexes []uint32, omitsRestoredRows bool) ([]traceState, error) {
	traces := make([]traceState, len(indexes))
	for position, index := range indexes {
		traces[position] = memory.traces[index]
	}
	return traces, memory.archive.addArchivedStates(traces, memory.initialRatio, omitsRestoredRows)
}

// checkNewTraces searches the archive for each trace that has entered memory since the last call. It must precede the
// commit of a trace's first span, and so any verdict. The cost of a search grows slowly with its traces, so it runs no earlier.
func (memory *memory) checkNewTraces() error {
	for len(memory.uncheckedTraces) > 0 {
		remainingCount := max(len(memory.uncheckedTraces)-maxSearchedTraceCount, 0)
		indexes := memory.uncheckedTraces[remainingCount:]
		// A later row of the backup may keep the trace, so mergeRestoredRows adds all of them at once.
		traces, err := memory.readCombinedStates(indexes, memory.awaitsRestoredRows())
		if err != nil {
			return err
		}
		memory.mutex.Lock()
		for position, index := range indexes {
			if traces[position] != memory.traces[index] {
				memory.setTrace(index, traces[position])
			}
			memory.traces[index].isUnchecked = false
		}
		memory.uncheckedTraces = memory.uncheckedTraces[:remainingCount]
		memory.mutex.Unlock()
	}
	return nil
}

func (partition *Partition) checkNewTraces(loaded *memory) error {
	defer partition.environment.StartWait(steptime.Decide, steptime.Fetching)()
	if err := loaded.checkNewTraces(); err != nil {
		// An archive object may have moved.
		return errors.Join(err, partition.refreshArchive(loaded, partition.archiveRevision))
	}
	return nil
}

// refreshOutdatedArchive calls refreshArchive if compact has committed, or a handler's search has failed, since the last call.
func (partition *Partition) refreshOutdatedArchive(loaded *memory, snapshot *state.Snapshot) error {
	if revision := partition.findCompactRevision(snapshot); loaded.hasFailedSearch.Swap(false) || revision > partition.archiveRevision {
		return partition.refreshArchive(loaded, revision)
	}
	return nil
}

// refreshArchive makes loaded use the partition's current archive objects. compactRevision is that of
// the compact cursor in an earlier snapshot.
func (partition *Partition) refreshArchive(loaded *memory, compactRevision meta.Revision) error {
	tables, err := partition.readLineageObjects(state.CollectionArchive, state.Collection.Range)
	if err != nil {
		return err
	}
	partition.archiveRevision = compactRevision
	loaded.mutex.Lock()
	defer loaded.mutex.Unlock()
	if loaded.archive = nil; len(tables) > 0 {
		loaded.archive = func(traceIDs [][]byte) ([]object.Row, error) { return partition.objects.FindRows(tables, traceIDs) }
	}
	return nil
}
