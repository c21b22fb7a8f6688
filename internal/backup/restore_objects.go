package backup

import (
	"cmp"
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

// partitionProgress counts the restored entries of a partition of the backup. It changes only together with the compact
// cursor that findGuardPartition selects, in the transaction that lists the object, so each part is restored once.
type partitionProgress struct {
	Partition     int `json:"partition"`
	RestoredCount int `json:"restored_count"`
	// PartCount is the number of restored parts of the next entry.
	PartCount int `json:"part_count,omitempty"`
}

func (service *Service) readRestoredCounts(partitionCount int) ([]int, error) {
	records, err := state.ReadRecords[partitionProgress](service.Environment.Meta, meta.SelectPrefix(progressPrefix))
	counts := make([]int, partitionCount)
	for _, record := range records {
		if record.Partition < partitionCount {
			counts[record.Partition] = record.RestoredCount
		}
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
	parts := record.listParts(collection, partition, &entry)
	if err == nil {
		data, err = convertObject(collection, &entry.Contents, data, record)
	}
	if err != nil {
		return api.NewBadRequestError(fmt.Errorf("object %q: %w", entry.Name, err))
	}
	for partIndex, part := range parts {
		if err := part.extractData(data, entry.Contents); err != nil {
			return api.NewBadRequestError(fmt.Errorf("object %q: %w", entry.Name, err))
		}
		previous := partitionProgress{Partition: partition, RestoredCount: index, PartCount: partIndex}
		if err := retryConflicts(func() error { return service.commitPart(record, &part, previous, len(parts)) }); err != nil {
			return err
		}
	}
	if collection == state.CollectionArchive {
		return service.publishArchive(backupID)
	}
	return nil
}

// commitPart does nothing if the progress is beyond previous. The entry has partCount parts.
func (service *Service) commitPart(record *restoreRecord, part *objectPart, previous partitionProgress, partCount int) error {
	snapshot, err := service.ReadSnapshot()
	if err != nil {
		return err
	}
	// If the progress is newer than the snapshot's cursor, the commit fails.
	partition, key := previous.Partition, fmt.Sprint(progressPrefix, previous.Partition)
	actual, err := readRecord[partitionProgress](service.Environment.Meta, key)
	order := cmp.Or(cmp.Compare(actual.RestoredCount, previous.RestoredCount), cmp.Compare(actual.PartCount, previous.PartCount))
	if err != nil || order > 0 {
		return err
	}
	if order < 0 || previous.RestoredCount >= record.ObjectCounts[partition] {
		return api.NewConflictError(fmt.Errorf("index is %d, but partition %d has %d of its %d objects", previous.RestoredCount, partition, actual.RestoredCount, record.ObjectCounts[partition]))
	}
	// Under the compact cursor, decide reloads its archive, and the exports do not send the object again.
	cursor := snapshot.Cursors.Compact[part.partition]
	attempt := task.Begin(service.Environment, service.Objects, state.KindCompact.FormatName(part.partition), cursor.Revision)
	defer attempt.Release()
	if guarding := record.findGuardPartition(partition); guarding != part.partition {
		guard := state.Guard{Record: state.KindCompact.FormatName(guarding), Revision: snapshot.Cursors.Compact[guarding].Revision}
		attempt.Require(guard)
		attempt.Put(guard.Record.Key(), snapshot.Cursors.Compact[guarding])
	}
	if len(part.data) > 0 {
		// A lookup relies on a restored block starting before the blocks that this cluster has stored.
		part.contents.FirstWindow = min(part.contents.FirstWindow, snapshot.Coordinator.FirstWindow)
		if _, err := attempt.AddObject(part.collection.SelectPartition(part.partition), part.data, part.contents); err != nil {
			return err
		}
	}
	next := previous
	if next.PartCount++; next.PartCount == partCount {
		next.RestoredCount, next.PartCount = next.RestoredCount+1, 0
	}
	attempt.Put(key, next)
	cursor.Expiry.LastWindowEnd = max(cursor.Expiry.LastWindowEnd, record.LastExpiredWindowEnd)
	cursor.Expiry.Traces.IncludeBounds(record.TraceExpiry)
	_, err = attempt.Commit(cursor)
	return err
}

// convertObject removes from data and contents what is valid only in the cluster that wrote them.
func convertObject(collection state.Collection, contents *state.Contents, data []byte, record *restoreRecord) ([]byte, error) {
	contents.SplitCount = 0           // Each part gets its own.
	contents.Rows = state.RowCounts{} // A part has only some rows.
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
