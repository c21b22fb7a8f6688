package backup

import (
	"errors"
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

// publishArchive sets Loss.HasArchive, which lets decide fold spans, if the archive of every partition is restored.
func (service *Service) publishArchive(backupID string) error {
	record, recordErr := service.readReservation(backupID)
	restoredCounts, countsErr := service.readRestoredCounts()
	stored, lossErr := readRecord[state.Versioned](service.Environment.Meta, restoreLossRecord.Key())
	if err := errors.Join(recordErr, countsErr, lossErr); err != nil || record.ArchiveCounts == nil || stored.Revision == 0 {
		return err
	}
	for partition, archiveCount := range record.ArchiveCounts {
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
