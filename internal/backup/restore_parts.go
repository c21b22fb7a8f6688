package backup

import (
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// objectPart is what one partition of the cluster gets of an object of the backup.
type objectPart struct {
	collection state.Collection
	partition  int
	splitCount int
	// hashes selects the object's traces. It is zero if the partition gets all of them.
	hashes state.HashRange

	data     []byte
	contents state.Contents
}

// findGuardPartition returns the partition of the cluster that guards the progress of one of the backup, and gets its results.
func (record *restoreRecord) findGuardPartition(savedPartition int) int {
	return savedPartition % record.TargetLayout[0]
}

// listParts returns one part, without data, for each partition whose hash range overlaps that of entry. A query reads the
// results of all partitions, so those stay whole. The records of the sealed windows stay in partition 0.
func (record *restoreRecord) listParts(collection state.Collection, savedPartition int, entry *Entry) (parts []objectPart) {
	if collection == state.CollectionResults {
		return []objectPart{{collection: collection, partition: record.findGuardPartition(savedPartition)}}
	}
	saved := record.SavedLayout.GetObjectRange(entry.Name, &entry.Contents)
	for partition := range record.TargetLayout.CountPartitions() {
		part := objectPart{collection: collection, partition: partition, splitCount: record.TargetLayout.CountSplits()}
		if hashes := record.TargetLayout.GetHashRange(partition); hashes.ContainsRange(saved) {
			return []objectPart{part}
		} else if part.hashes = hashes; hashes.OverlapsRange(saved) {
			parts = append(parts, part)
		}
	}
	return parts
}

// extractData sets the part's data and contents from those of the whole object. A fingerprint does not reveal its
// trace's hash range, so each part of the folded index and the span counts is a whole copy.
func (part *objectPart) extractData(data []byte, contents state.Contents) error {
	part.data, part.contents = data, contents
	part.contents.SplitCount = part.splitCount
	isBlock := part.collection == state.CollectionBlocks
	if len(data) == 0 || part.hashes == (state.HashRange{}) || !isBlock && part.collection != state.CollectionArchive {
		return nil
	}
	table, err := sortedtable.OpenBytes(data)
	if err != nil {
		return err
	}
	if isBlock {
		part.contents.SpanCount = 0
		part.data, err = traceblock.Merge([]*sortedtable.Reader{table}, func(id otlp.TraceID, _ traceblock.Reason, _ int64) bool {
			isSelected := digest.HashTrace(&id).IsInRange(part.hashes)
			if isSelected {
				part.contents.SpanCount++
			}
			return isSelected
		})
		return err
	}
	writer, rows := decide.NewArchiveWriter(), table.Scan(nil, nil)
	for rows.Next() {
		var id otlp.TraceID
		if copy(id[:], rows.Key()); digest.HashTrace(&id).IsInRange(part.hashes) {
			writer.Add(rows.Key(), rows.Value())
		}
	}
	part.data = writer.Finish()
	return rows.Err()
}
