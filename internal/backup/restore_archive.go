package backup

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// countArchiveEntries returns the length of the shortest prefix of a partition's entries that has its whole archive.
func countArchiveEntries(entries []Entry) (count int) {
	for index, entry := range entries {
		if strings.HasPrefix(entry.Name, string(state.CollectionArchive)+".") {
			count = index + 1
		}
	}
	return count
}

// AdvanceRestore publishes the archive of a restore whose last call has not: that call failed, or an earlier release
// served it. The command may never be repeated.
func AdvanceRestore(environment *state.Environment, snapshot *state.Snapshot) error {
	if !snapshot.IsRestoringArchive() {
		return nil
	}
	record, err := readRecord[restoreRecord](environment.Meta, restoreKey)
	if err == nil {
		err = (&Service{Environment: environment}).publishArchive(record.BackupID)
	}
	if err != nil {
		return fmt.Errorf("publish the archive of the unfinished restore: %w", err)
	}
	return nil
}

// publishArchive sets Loss.HasArchive, which lets decide fold spans, if the archive of every partition is restored.
func (service *Service) publishArchive(backupID string) error {
	record, recordErr := service.readReservation(backupID)
	restoredCounts, countsErr := service.readRestoredCounts(len(record.ObjectCounts))
	stored, lossErr := readRecord[state.Versioned](service.Environment.Meta, restoreLossRecord.Key())
	if err := errors.Join(recordErr, countsErr, lossErr); err != nil || stored.Revision == 0 {
		return err
	}
	archiveCounts := record.ArchiveCounts
	if archiveCounts == nil { // Any object that an earlier release has yet to restore may be of the archive.
		archiveCounts = record.ObjectCounts
	}
	for partition, archiveCount := range archiveCounts {
		if restoredCounts[partition] < archiveCount {
			return nil
		}
	}
	loss := record.buildLoss()
	loss.HasArchive = true
	_, err := service.Environment.Meta.Commit([]meta.Condition{{Key: loss.Key, Revision: stored.Revision}}, []meta.Write{loss.BuildWrite()})
	if errors.Is(err, meta.ErrConflict) {
		return nil // Another call has set the field, or finished the restore.
	}
	return err
}
