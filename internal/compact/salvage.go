package compact

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/stream"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// salvage restores the data of one partition after the metadata has continued from an old state. The catalog then
// lists lost objects, which a forgotten compaction or upload has deleted. Their data is in the bucket, or in orphans,
// which are that compaction's outputs. Each step can be repeated. Package discard later removes what is still lost.
type salvage struct {
	*Partition
	// cursor is the partition's cursor after the latest commit.
	cursor state.CompactCursor
	// joinVersions holds the rules across spans.
	joinVersions map[rules.Version]*rules.Rule

	// The other fields describe the collection that loadCollection has selected.
	collection state.Collection
	snapshot   *state.Snapshot
	// lost and intact are its catalog entries. The holders of an intact one are the nodes that have its file.
	lost, intact []*state.Object
	// orphans is empty unless needsOrphans. An orphan precedes those from which it may have been merged.
	orphans []*state.Object
}

func (partition *Partition) salvageObjects(snapshot *state.Snapshot) error {
	run := &salvage{Partition: partition, cursor: snapshot.Cursors.Compact[partition.index]}
	if !run.cursor.IsSalvaging || snapshot.MayLackWritesAfter(run.cursor.Revision) {
		// This gives every salvaged object a guard from after the loss, by which isSalvaged recognizes it.
		if !run.cursor.IsSalvaging {
			run.cursor.IsSalvaging, run.cursor.SalvageRevision = true, run.cursor.Revision
		}
		if err := run.commitCursor(); err != nil {
			return err
		}
	}
	partition.adoption = adoptionProgress{}
	for _, step := range []func() error{run.salvageBlocks, run.salvageStreams, run.salvageResults, run.salvageArchiveAndFinish} {
		if err := step(); err != nil {
			return fmt.Errorf("salvage %s after the metadata has lost writes: %w", run.collection, err)
		}
	}
	return nil
}

// salvageStreams follows salvageBlocks, which waits for the nodes that the metadata has forgotten.
func (run *salvage) salvageStreams() error {
	run.collection = state.CollectionStreams
	streams := stream.Salvage{
		Environment: run.environment, Objects: run.objects, Partition: run.index, Commit: run.commitStep,
		FindChainStart: digest.FindChainStart,
	}
	return streams.RestoreStreams()
}

func (run *salvage) commitCursor() error {
	return run.commitStep(func(*task.Attempt) error { return nil })
}

func (run *salvage) commitStep(prepare func(*task.Attempt) error) error {
	attempt := task.Begin(run.environment, run.objects, state.KindCompact.FormatName(run.index), run.cursor.Revision)
	defer attempt.Release()
	if err := prepare(attempt); err != nil {
		return err
	}
	revision, err := attempt.Commit(run.cursor)
	if err == nil {
		run.cursor.Revision, run.committedRevision = revision, revision
	}
	return err
}

// readCatalog sets snapshot, lost and intact. It fails unless every worker answers.
func (run *salvage) readCatalog() (inventory *object.Inventory, err error) {
	if run.snapshot, err = run.environment.NewReader().ReadAll(run.collection.Range()); err != nil {
		return nil, err
	}
	whole, _, _ := strings.Cut(string(run.collection), ".")
	inventory = object.FetchPartitionInventory(run.environment, run.snapshot, state.Collection(whole), run.index)
	run.lost, run.intact = inventory.SelectLost(run.snapshot.Objects), nil
	for _, listed := range run.snapshot.Objects {
		if !inventory.IsLost(listed) {
			run.intact = append(run.intact, inventory.LocateObject(listed))
		}
	}
	return inventory, inventory.Failure
}

// loadCollection selects a collection, and lists its lost objects again if they have only moved to the bucket.
func (run *salvage) loadCollection(collection state.Collection) error {
	run.collection, run.orphans = collection.SelectPartition(run.index), nil
	inventory, err := run.readCatalog()
	if err == nil && (len(run.lost) > 0 || collection == state.CollectionBlocks) {
		err = object.CheckNoNodeIsForgotten(run.environment, run.snapshot)
	}
	if err != nil {
		return err
	}
	if collection == state.CollectionBlocks {
		run.scheduleAdoption(inventory.ListUnlisted(run.snapshot))
	}
	var uploaded []*state.Object
	if collection != state.CollectionArchive {
		if uploaded, err = run.reconcileUploads(collection); err != nil {
			return err
		}
	}
	if !run.needsOrphans(collection) {
		return nil
	}
	unlisted := inventory.ListUnlisted(run.snapshot)
	for _, stored := range uploaded {
		if listed := run.snapshot.FindObject(stored.Name); listed == nil && run.mayReplaceLostObject(stored) {
			unlisted = append(unlisted, stored)
		} else if listed != nil && inventory.IsLost(listed) {
			if err := run.objects.RecordUpload(listed, stored.BucketDirectory); err != nil {
				return err
			}
		}
	}
	if err := run.selectOrphans(collection, unlisted); err != nil {
		return err
	}
	_, err = run.readCatalog()
	return err
}

// needsOrphans reports whether the selected collection may lack data of the old state. Decide moves summaries from its
// log to the archive, and cannot commit again while a log object is lost.
func (run *salvage) needsOrphans(collection state.Collection) bool {
	decideRevision := run.snapshot.Cursors.Decide[run.index].Revision
	return len(run.lost) > 0 ||
		(collection == state.CollectionResults && len(run.cursor.DetachedWindows) > 0) ||
		(collection == state.CollectionArchive && run.snapshot.MayLackWritesAfter(decideRevision))
}

// scheduleAdoption makes the next commit retain the blocks in unlisted. Their guards can exceed the current revision,
// if an earlier recovery has continued from the same state.
func (run *salvage) scheduleAdoption(unlisted []*state.Object) {
	cursor := &run.cursor
	if cursor.AdoptionRevision == 0 {
		cursor.MinAdoptionRevision = cursor.SalvageRevision
	}
	cursor.AdoptionRevision = max(cursor.AdoptionRevision, cursor.Revision)
	for _, stored := range unlisted {
		guard, _ := state.ParseObjectGuard(stored.Name)
		cursor.AdoptionRevision = max(cursor.AdoptionRevision, guard.Revision)
		// Store's cursor may be older than compact's. An earlier output of compact has no later span.
		if _, isCompacted := state.ParseCompactionRevision(stored.Name); !isCompacted {
			cursor.MinAdoptionRevision = min(cursor.MinAdoptionRevision, guard.Revision)
		}
	}
}

// reconcileUploads expires the entries of the uploads that have expired in the lost writes, and returns this cluster's
// objects in the bucket. It needs the bucket only if the collection has a lost or an uploaded object.
func (run *salvage) reconcileUploads(collection state.Collection) ([]*state.Object, error) {
	origins, err := object.FetchOrigins(run.environment, run.snapshot)
	if err == nil {
		err = run.objects.RestoreBucketDirectory(origins)
	}
	if err != nil || (!run.needsOrphans(collection) && !slices.ContainsFunc(run.intact, (*state.Object).IsUploaded)) {
		return nil, err
	}
	bucket, err := run.objects.FetchBucketInventory(run.collection, run.intact, origins)
	if err != nil {
		return nil, err
	}
	uploaded := slices.DeleteFunc(bucket.Uploaded, func(stored *state.Object) bool {
		return run.snapshot.FindObject(stored.Name) == nil && origins.IsFromCopy(stored)
	})
	for _, batch := range state.GroupDeletions(bucket.Expired, task.MaxDeletedObjects) {
		if err := run.expireEntries(collection, batch); err != nil {
			return nil, err
		}
	}
	return uploaded, nil
}

// expireEntries deletes one batch of entries as their retention would, so that queries report their data as expired.
func (run *salvage) expireEntries(collection state.Collection, batch []*state.Object) error {
	allExpired := policy{collection: collection, retentionTime: state.MaxCatalogTime}
	run.cursor.Expiry = run.computeExpiry(run.snapshot, allExpired, batch, state.Contents{})
	if err := run.deleteEntries(batch); err != nil {
		return err
	}
	_, err := run.readCatalog()
	return err
}

// mayReplaceLostObject uses that the inputs of a merge belong to one period. It excludes the uploads from the writes
// that an earlier recovery has lost, whose windows have sealed again since.
func (run *salvage) mayReplaceLostObject(uploaded *state.Object) bool {
	if revision, _ := state.ParseCompactionRevision(uploaded.Name); revision < run.cursor.SalvageRevision {
		return run.isFromDetachedWindow(uploaded)
	}
	mayInclude := func(maxTime int64) bool {
		return maxTime <= uploaded.MaxTime && uploaded.MaxTime-maxTime <= state.ToSeconds(slices.Max(periods))
	}
	return slices.ContainsFunc(run.lost, func(lost *state.Object) bool { return mayInclude(lost.MaxTime) }) ||
		slices.ContainsFunc(run.cursor.DetachedWindows, func(window state.DetachedWindow) bool { return mayInclude(window.End) })
}

func (run *salvage) selectOrphans(collection state.Collection, unlisted []*state.Object) (err error) {
	for _, stored := range unlisted {
		_, isCompacted := state.ParseCompactionRevision(stored.Name)
		if !isCompacted && collection != state.CollectionArchive && !run.isFromDetachedWindow(stored) {
			continue
		}
		if stored.Size, err = run.objects.MeasureObject(run.snapshot, stored); err != nil {
			return wrapOrphanError(stored, err)
		}
		run.orphans = append(run.orphans, stored)
	}
	slices.SortStableFunc(run.orphans, func(left, right *state.Object) int {
		leftRevision, _ := state.ParseCompactionRevision(left.Name)
		rightRevision, _ := state.ParseCompactionRevision(right.Name)
		return cmp.Or(cmp.Compare(rightRevision, leftRevision), cmp.Compare(right.Size, left.Size))
	})
	return nil
}

func wrapOrphanError(orphan *state.Object, err error) error {
	return fmt.Errorf("use object %s (if all files of an object are damaged, delete them): %w", orphan.Name, err)
}

// visitOrphans calls salvageOrphan with each orphan of a collection.
func (run *salvage) visitOrphans(
	collection state.Collection, salvageOrphan func(*state.Object, *sortedtable.Reader) (hasCommitted bool, err error),
) error {
	if err := run.loadCollection(collection); err != nil {
		return err
	}
	for _, orphan := range run.orphans {
		table, err := run.openTable(orphan)
		if err != nil {
			return wrapOrphanError(orphan, err)
		}
		hasCommitted, err := salvageOrphan(orphan, table)
		if err == nil && hasCommitted {
			run.environment.Logger.Info("salvaged an object that the metadata had lost", "object", orphan.Name)
			_, err = run.readCatalog()
		}
		if err != nil {
			return wrapOrphanError(orphan, err)
		}
	}
	return nil
}

func (run *salvage) openTable(stored *state.Object) (*sortedtable.Reader, error) {
	return run.objects.OpenTableForScan(stored, stored.SelectWhole())
}

// scanObjects returns the rows of objects from firstKey on.
func (run *salvage) scanObjects(objects []*state.Object, firstKey []byte) (sortedtable.Iterator, error) {
	inputs := make([]sortedtable.Iterator, len(objects))
	for index, stored := range objects {
		table, err := run.openTable(stored)
		if err != nil {
			return nil, err
		}
		inputs[index] = table.Scan(firstKey, nil)
	}
	return sortedtable.Merge(inputs), nil
}

// salvageArchiveAndFinish omits the summaries from forgotten cuts, whose numbers will be used again. A summary that
// an intact object also has does no harm, because decide takes the maximum of a trace's rows.
func (run *salvage) salvageArchiveAndFinish() error {
	if err := run.loadCollection(state.CollectionArchive); err != nil {
		return err
	}
	inputs, err := run.scanDiscardedLogs()
	if err != nil {
		return err
	}
	run.scheduleAdoption(nil) // It includes the salvaged blocks.
	run.cursor.IsSalvaging, run.cursor.SalvageRevision, run.cursor.DetachedWindows = false, 0, nil
	return run.commitStep(func(attempt *task.Attempt) error {
		if len(run.orphans)+len(inputs) == 0 || !run.needsOrphans(state.CollectionArchive) {
			return nil
		}
		var contents state.Contents
		if len(run.lost) > 0 {
			contents = mergeContents(run.lost)
		}
		contents.IncludeTime(run.snapshot.Coordinator.FindStorageTime()) // The rows from the log must outlive their blocks.
		contents.SplitCount = 0
		rows, err := run.scanObjects(run.orphans, nil)
		if err != nil {
			return err
		}
		rows = sortedtable.Merge(append(inputs, rows))
		rows = decide.FilterArchiveRows(rows, run.snapshot.FindStoredCut(run.index))
		return decide.WriteArchiveShards(rows, maxOutputBytes, func(shard []byte) (err error) {
			if len(shard) > 0 {
				_, err = attempt.AddObject(run.collection, shard, contents)
			}
			return err
		})
	})
}
