package decide

import (
	"cmp"

	"github.com/spanfold/spanfold/internal/fingerprint"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// The folded index holds two fingerprints of each trace that had admitted spans and left memory without being archived.
// If such a trace returns, its span count starts at 0 again, and only the index shows that spans are missing.
// A trace that may have single spans has a row of the span counts in place of its second fingerprint.
//
// Invariant: every trace with an admitted span is in a log object, the archive or the folded index until retention
// removes it, because the commit that deletes log objects also lists the archive and index objects of their traces.
//
// Decide only writes the index. A verdict never depends on it, so a false positive can change nothing but a status.

// indexedSinceCreation is the Cursor.IndexedSince of a partition that has never run without the index.
const indexedSinceCreation = 1

// ComputeFingerprint returns the value that represents a trace in the folded index. It uses neither the high bits
// that select the partition nor the half that selects the sample, so it is uniform within one partition's index.
func ComputeFingerprint(hash digest.TraceHash) uint64 { return hash.Hi & fingerprint.MaxValue }

// ComputeSecondFingerprint returns a value that is independent of ComputeFingerprint, and so confirms a match of it.
func ComputeSecondFingerprint(hash digest.TraceHash) uint64 { return hash.Lo & fingerprint.MaxValue }

// OpenFoldedObject returns the fingerprints in an object of the folded index. It reads nothing.
func OpenFoldedObject(objects *object.Client, stored *state.Object) fingerprint.Set {
	readBytes := func(offset, size int64) ([]byte, error) { return objects.Read(stored, offset, size) }
	return fingerprint.Set{Range: stored.Fingerprints, Size: stored.Size, ReadBytes: readBytes}
}

// findIndexedSince returns the IndexedSince of the successor of cursor. Release 0.1.0 wrote cursors without one.
func findIndexedSince(cursor *state.DecideCursor, clusterTime int64) int64 {
	if cursor.Revision == 0 {
		return indexedSinceCreation
	}
	return cmp.Or(cursor.IndexedSince, clusterTime)
}

// FindIndexedSince returns the cluster time from which every partition has indexed the traces that left its memory.
func FindIndexedSince(snapshot *state.Snapshot) (latest int64) {
	for _, cursor := range snapshot.Cursors.Decide {
		latest = max(latest, findIndexedSince(&cursor, snapshot.Coordinator.ClusterTime))
	}
	return latest
}

func (trace *traceState) belongsInFoldedIndex() bool {
	return trace.spanCount > 0 && !trace.belongsInArchive()
}

// encodeFoldedObject returns the index object for the traces of plan that are not archived, or nil if there are none.
func (memory *memory) encodeFoldedObject(plan expiry) []byte {
	fingerprints := make([]uint64, 0, 2*len(plan.traceIndexes))
	for _, index := range plan.traceIndexes {
		if trace := &memory.traces[index]; plan.singleSpanTraces[index] {
			fingerprints = append(fingerprints, ComputeFingerprint(digest.HashTrace(&trace.id)))
		} else if trace.belongsInFoldedIndex() {
			fingerprints = appendFingerprints(fingerprints, digest.HashTrace(&trace.id))
		}
	}
	return fingerprint.Encode(fingerprints)
}

func appendFingerprints(fingerprints []uint64, hash digest.TraceHash) []uint64 {
	return append(fingerprints, ComputeFingerprint(hash), ComputeSecondFingerprint(hash))
}
