package decide

import (
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// RestoredCut replaces the cut numbers of another cluster. It is the first cut of every cluster.
const RestoredCut = 1

// These flags of a trace use bits that no decoded digest has.
const (
	// flagRestored says that the span count includes the spans that a backup counted.
	flagRestored digest.Flags = 1 << 6
	// flagPendingInBackup says that a backup counted spans that were still in the hold.
	flagPendingInBackup digest.Flags = 1 << 7
)

// ConvertRestoredArchive adapts an archive object from the backup of a cluster that had stored storedCut, and
// was created with the sample ratio initialRatio.
// A last cut above RestoredCut would keep its trace pending, and in memory, until this cluster reached that number.
func ConvertRestoredArchive(encoded []byte, storedCut int64, initialRatio float64) ([]byte, error) {
	writer := NewArchiveWriter()
	var value []byte
	err := scanArchiveTraces(encoded, func(trace *traceState) {
		if int64(trace.lastCut) > storedCut {
			trace.flags |= flagPendingInBackup
		}
		trace.flags, trace.lastCut = trace.flags|flagRestored, RestoredCut
		trace.resolveDecision(initialRatio)
		value = trace.appendEncoded(append(value[:0], archiveVersion))
		writer.Add(trace.id[:], value)
	})
	return writer.Finish(), err
}

// isRestoredRow reports whether a row of the archive has only the spans that a backup counted.
func (trace *traceState) isRestoredRow() bool {
	return trace.flags&flagRestored != 0 && trace.lastCut == RestoredCut
}

// recordRestore must precede the decision of the snapshot's cuts. A span that a collector has admitted with the
// backup's rules is in a cut after the reservation, so awaitsRestoredRows holds before its release is decided.
func (memory *memory) recordRestore(snapshot *state.Snapshot) {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.hasRestore = len(snapshot.Gaps) > 0 || snapshot.IsRestoring()
}

// awaitsRestoredRows reports whether a backup may yet keep any trace in memory.
func (memory *memory) awaitsRestoredRows() bool {
	return memory.hasRestore && memory.restoreEndCut == 0
}

// findDefaultReason returns the verdict for a released span whose trace is not kept. Until mergeRestoredRows, each
// span is stored by itself, as it was before the restore gave the cluster its rules.
func (memory *memory) findDefaultReason() traceblock.Reason {
	if memory.awaitsRestoredRows() {
		return traceblock.ReasonRulesUnavailable
	}
	return traceblock.ReasonNone
}

// AwaitsRestoredRows reports whether the summaries of a partition may lack the keep reasons of a backup.
func AwaitsRestoredRows(snapshot *state.Snapshot, partition int) bool {
	return snapshot.IsRestoring() && snapshot.Cursors.Decide[partition].RestoreEndCut == 0
}

// mergeRestoredRows searches the archive again for every trace in memory, once a backup's archive is restored. A trace
// that entered memory before then would otherwise not be kept.
func (memory *memory) mergeRestoredRows(snapshot *state.Snapshot) error {
	if memory.restoreEndCut != 0 || len(snapshot.Gaps) == 0 || snapshot.IsRestoringArchive() {
		return nil
	}
	if err := memory.checkNewTraces(); err != nil {
		return err
	}
	var candidates []uint32
	for index := range memory.traces {
		if trace := &memory.traces[index]; trace.lastCut != 0 && trace.flags&flagRestored == 0 {
			candidates = append(candidates, uint32(index))
		}
	}
	for indexes := range slices.Chunk(candidates, maxSearchedTraceCount) {
		traces, err := memory.readCombinedStates(indexes, false)
		if err != nil {
			return err
		}
		memory.mutex.Lock()
		for position, trace := range traces {
			if trace.flags&flagRestored != 0 {
				memory.setTrace(indexes[position], trace)
				memory.touchTrace(trace.id) // The commit of restoreEndCut logs the merged state.
			}
		}
		memory.mutex.Unlock()
	}
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	memory.restoreEndCut = int64(memory.currentCut)
	return nil
}

// archivedCounts holds the highest span counts among the archive rows of one trace. Counts are cumulative,
// except that a trace that entered memory before its row was restored counts only this cluster's spans.
type archivedCounts struct{ local, restored, combined uint32 }

func (counts *archivedCounts) addRow(row *traceState) {
	switch {
	case row.flags&flagRestored == 0:
		counts.local = max(counts.local, row.spanCount)
	case row.lastCut == RestoredCut:
		counts.restored = max(counts.restored, row.spanCount)
	default:
		counts.combined = max(counts.combined, row.spanCount)
	}
}

// countOmittedSpans returns the number of archived spans that the count of a trace without flagRestored omits.
func (counts *archivedCounts) countOmittedSpans(isUnchecked bool) uint32 {
	if isUnchecked {
		return max(counts.combined, counts.local+counts.restored)
	}
	return counts.restored
}
