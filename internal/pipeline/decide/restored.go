package decide

import "github.com/spanfold/spanfold/internal/pipeline/digest"

// RestoredCut replaces the cut numbers of another cluster. It is the first cut of every cluster.
const RestoredCut = 1

// These flags of a trace use bits that no decoded digest has.
const (
	// flagRestored says that the span count includes the spans that a backup counted.
	flagRestored digest.Flags = 1 << 6
	// flagPendingInBackup says that a backup counted spans that were still in the hold.
	flagPendingInBackup digest.Flags = 1 << 7
)

// ConvertRestoredArchive adapts an archive object from the backup of a cluster that had stored storedCut.
// A last cut above RestoredCut would keep its trace pending, and in memory, until this cluster reached that number.
func ConvertRestoredArchive(encoded []byte, storedCut int64) ([]byte, error) {
	writer := NewArchiveWriter()
	var value []byte
	err := scanArchiveTraces(encoded, func(trace *traceState) {
		if int64(trace.lastCut) > storedCut {
			trace.flags |= flagPendingInBackup
		}
		trace.flags, trace.lastCut = trace.flags|flagRestored, RestoredCut
		value = trace.appendEncoded(append(value[:0], archiveVersion))
		writer.Add(trace.id[:], value)
	})
	return writer.Finish(), err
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
