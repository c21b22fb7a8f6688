package backup

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// progressPrefix is followed by a partition's index.
const progressPrefix = state.RootPrefix + "backup/progress/"

// partitionProgress counts the restored entries of a partition. It changes only together with the
// partition's compact cursor, in the transaction that lists the object, so each entry is restored once.
type partitionProgress struct {
	Partition     int `json:"partition"`
	RestoredCount int `json:"restored_count"`
}

func (service *Service) readRestoredCounts() ([]int, error) {
	records, err := state.ReadRecords[partitionProgress](service.Environment.Meta, meta.SelectPrefix(progressPrefix))
	counts := make([]int, service.Environment.Settings.PartitionCount)
	for _, record := range records {
		counts[record.Partition] = record.RestoredCount
	}
	return counts, err
}

// RestoreObject commits the entry that has the given index within its partition. It is idempotent.
func (service *Service) RestoreObject(backupID string, index int, entry Entry, file []byte) error {
	record, err := service.readReservation(backupID)
	if err != nil {
		return err
	}
	collection, partition, err := entry.parseName(len(record.ObjectCounts))
	if err != nil {
		return api.NewBadRequestError(err)
	}
	data, err := object.DecodeFile(entry.Name, file)
	if err == nil {
		data, err = convertObject(collection, &entry.Contents, data, record)
	}
	if err != nil {
		return api.NewBadRequestError(fmt.Errorf("object %q: %w", entry.Name, err))
	}
	err = retryConflicts(func() error {
		snapshot, err := service.ReadSnapshot()
		if err != nil {
			return err
		}
		// If the counts are newer than the snapshot's cursor, the commit fails.
		restoredCounts, err := service.readRestoredCounts()
		if err != nil || index < restoredCounts[partition] {
			return err
		}
		if index != restoredCounts[partition] || index >= record.ObjectCounts[partition] {
			return api.NewConflictError(fmt.Errorf("index is %d, but partition %d has %d of its %d objects", index, partition, restoredCounts[partition], record.ObjectCounts[partition]))
		}
		// Under the compact cursor, decide reloads its archive, and the exports do not send the object again.
		attempt := task.Begin(service.Environment, service.Objects, state.KindCompact.FormatName(partition), snapshot.Cursors.Compact[partition].Revision)
		defer attempt.Release()
		if len(data) > 0 {
			// A lookup relies on a restored block starting before the blocks that this cluster has stored.
			entry.FirstWindow = min(entry.FirstWindow, snapshot.Coordinator.FirstWindow)
			if _, err := attempt.AddObject(collection.SelectPartition(partition), data, entry.Contents); err != nil {
				return err
			}
		}
		attempt.Put(fmt.Sprint(progressPrefix, partition), partitionProgress{Partition: partition, RestoredCount: index + 1})
		cursor := snapshot.Cursors.Compact[partition]
		cursor.Expiry.LastWindowEnd = max(cursor.Expiry.LastWindowEnd, record.LastExpiredWindowEnd)
		cursor.Expiry.Traces.IncludeBounds(record.TraceExpiry)
		_, err = attempt.Commit(cursor)
		return err
	})
	if err == nil && collection == state.CollectionArchive {
		err = service.publishArchive(backupID)
	}
	return err
}

// convertObject removes from data and contents what is valid only in the cluster that wrote them.
func convertObject(collection state.Collection, contents *state.Contents, data []byte, record *restoreRecord) ([]byte, error) {
	contents.PrecedingCut, contents.ForwardSequence, contents.IndexedSince, contents.Log = 0, 0, 0, state.LogLayout{}
	switch {
	case collection == state.CollectionArchive:
		return decide.ConvertRestoredArchive(data, record.StoredCut, *record.InitialSampleRatio)
	case collection == state.CollectionResults && contents.MaxTime > record.SealedBefore:
		return removeUnsealedRows(data, contents, record.SealedBefore)
	}
	return data, nil
}

// removeUnsealedRows drops the windows that only some partitions had sealed, because they lack groups.
// It updates contents.
func removeUnsealedRows(data []byte, contents *state.Contents, sealedBefore int64) ([]byte, error) {
	table, err := sortedtable.OpenBytes(data)
	if err != nil {
		return nil, err
	}
	writer, rows := merge.NewResultsWriter(), table.Scan(nil, nil)
	for rows.Next() {
		if merge.DecodeResultKey(rows.Key()).WindowEnd <= sealedBefore {
			writer.Add(rows.Key(), rows.Value())
		}
	}
	if contents.MaxTime = sealedBefore; contents.RowDigest != 0 {
		contents.RowDigest = writer.RowDigest()
	}
	return writer.Finish(), rows.Err()
}
