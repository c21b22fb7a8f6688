package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	historyKey = state.RootPrefix + "backup/history"
	// maxHistoryLength limits the value of historyKey to 80 KB.
	maxHistoryLength = 4096
)

var errDivergedHistory = errors.New("the directory's backup is not in this cluster's recent history, " +
	"so the cluster may be a copy or rolled back, or have lost data, " +
	"and an update could delete data that it lacks: use another directory")

var errDiscardedObjects = errors.New("the cluster has lost data since the directory's backup, " +
	"and an update could delete its last copy: keep that directory, and use another directory from now on")

// backupHistory is the value of historyKey.
//
// An update of a backup deletes the objects that the cluster no longer lists. That is safe only if the cluster
// itself has compacted or expired them. The cluster ID does not prove that, because a copy of the data directories
// has it too. Each ID here is committed after its backup's revision, so a cluster that lists it has had that revision.
type backupHistory struct {
	state.Versioned
	IDs []string `json:"ids"` // Oldest first.
}

// extendHistory records and returns the ID of a backup whose snapshot has been read.
// It fails unless previousID is empty or in the history, and if lost objects have left the catalog since that backup.
func (service *Service) extendHistory(previousID string, previousRevision meta.Revision) (string, error) {
	store := service.Environment.Meta
	id := fmt.Sprintf("%016x", service.Environment.Scheduler.GenerateRandom())
	return id, retryConflicts(func() error {
		history, err := readRecord[backupHistory](store, historyKey)
		if err != nil {
			return err
		}
		discarded, err := readRecord[state.Versioned](store, state.DiscardedKey)
		if err != nil {
			return err
		}
		// Clients up to release 0.3.0 send no revision, so a discard also ends the history.
		isHistoryStale := discarded.Revision > history.Revision
		if previousRevision != 0 && discarded.Revision > previousRevision || previousID != "" && isHistoryStale {
			return api.NewConflictError(errDiscardedObjects)
		}
		if isHistoryStale {
			history.IDs = nil
		}
		if previousID != "" && !slices.Contains(history.IDs, previousID) {
			return api.NewConflictError(errDivergedHistory)
		}
		history.IDs = append(history.IDs, id)
		history.IDs = history.IDs[max(len(history.IDs)-maxHistoryLength, 0):]
		conditions := []meta.Condition{
			{Key: historyKey, Revision: history.Revision}, {Key: state.DiscardedKey, Revision: discarded.Revision},
		}
		_, err = store.Commit(conditions, []meta.Write{{Key: historyKey, Value: state.Encode(history)}})
		return err
	})
}

// BuildUpdateRequest returns a request that fails unless the cluster's next backup may replace this one.
func (manifest *Manifest) BuildUpdateRequest() api.BackupRequest {
	return api.BackupRequest{
		ClusterID: manifest.ClusterID, HistoryID: manifest.HistoryID, Revision: int64(manifest.Revision),
	}
}

// checkSuccessor rejects a manifest that is older than previous. It protects a backup that has no HistoryID.
func checkSuccessor(previous, next *Manifest) error {
	isOlder := next.Revision < previous.Revision || next.StoredCut < previous.StoredCut
	if previous.HistoryID == "" && isOlder {
		return errDivergedHistory
	}
	return nil
}
