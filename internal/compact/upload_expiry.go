package compact

import (
	"cmp"
	"slices"

	"github.com/spanfold/spanfold/internal/state"
)

// SetUploader lets the partition expire the objects that uploader finds missing. It must precede Advance.
func (partition *Partition) SetUploader(uploader *Uploader) { partition.uploader = uploader }

// expireMissingUploads deletes the catalog entries of uploaded objects that a copy of this cluster has swept from the
// bucket. The copy cannot know this cluster's downtime, so for these objects it counts as age.
func (partition *Partition) expireMissingUploads(snapshot *state.Snapshot, current policy) (hasSentCommit bool, err error) {
	if partition.uploader == nil || partition.uploader.sweepers[current.collection] == nil {
		return false, nil
	}
	audit := partition.uploader.sweepers[current.collection].GetAudit()
	if len(audit.OldestMissing) == 0 {
		return false, nil
	}
	objects, err := state.ReadRecords[state.Object](
		partition.environment.Meta, current.collection.SelectPartition(partition.index).Range())
	if err != nil {
		return false, err
	}
	objects = slices.DeleteFunc(objects, func(stored *state.Object) bool { return !audit.OldestMissing[stored.Name] })
	slices.SortStableFunc(objects, func(left, right *state.Object) int { return cmp.Compare(left.MaxTime, right.MaxTime) })
	current.retentionTime = audit.WallTime
	expired, err := partition.selectDeletable(snapshot, current, objects)
	if len(expired) == 0 {
		return false, err
	}
	partition.environment.Logger.Warn("expiring objects that the bucket lacks, and that only downtime has retained",
		"collection", current.collection.SelectPartition(partition.index), "object_count", len(expired))
	attempt := partition.beginAttempt(snapshot)
	defer attempt.Release()
	return true, partition.commitReplacement(attempt, snapshot, current, expired, state.Contents{})
}
