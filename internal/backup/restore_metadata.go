package backup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/pipeline/store"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	restoreKey = state.RootPrefix + "backup/restore"
	// definitionsKey is rewritten by each restore before it writes rule sets, which fences out a concurrent one.
	definitionsKey = state.RootPrefix + "backup/definitions"
	// maxBatchBytes is below etcd's default request limit of 1.5 MiB.
	maxBatchBytes     = 1 << 20
	maxCommitAttempts = 20
)

// restoreLossRecord covers the backup's windows until all its objects are restored, so queries label them partial.
var restoreLossRecord = state.KindLoss.FormatName("restore")

// restoreRecord is the value of restoreKey. It is never deleted, so a cluster accepts one backup, once.
type restoreRecord struct {
	state.Versioned
	BackupID             string `json:"backup_id"`
	SealedBefore         int64  `json:"sealed_before"`
	StoredCut            int64  `json:"stored_cut"`
	LastExpiredWindowEnd int64  `json:"last_expired_window_end,omitempty"`
	// TraceExpiry is that of the manifest.
	TraceExpiry  state.TraceExpiry `json:"trace_expiry,omitzero"`
	ObjectCounts []int             `json:"object_counts"` // By partition.
	// ArchiveCounts holds the result of countArchiveEntries for each partition. Earlier releases wrote none.
	ArchiveCounts []int `json:"archive_counts,omitempty"`
	// InitialSampleRatio is that of the manifest. Earlier releases wrote none, and required the cluster's own.
	InitialSampleRatio *float64 `json:"initial_sample_ratio,omitempty"`
	// SavedLayout is that of the backup, and TargetLayout the one into which its objects are divided. Earlier releases
	// wrote neither, and required the cluster's own partition count.
	SavedLayout  state.Layout `json:"saved_layout,omitempty"`
	TargetLayout state.Layout `json:"target_layout,omitempty"`
	// FinalCut is a cut whose successors were committed after all restored objects, or 0.
	FinalCut int64 `json:"final_cut,omitempty"`
}

func (record *restoreRecord) buildLoss() *state.Loss {
	return &state.Loss{Key: restoreLossRecord.Key(), Cause: state.LossDuringRestore, End: record.SealedBefore}
}

func retryConflicts(tryCommit func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		if err := tryCommit(); !errors.Is(err, meta.ErrConflict) || attemptCount == maxCommitAttempts {
			return err
		}
	}
}

// GetRestoreTarget identifies this cluster, so that a client can record its restore before the reservation.
func (service *Service) GetRestoreTarget() (api.RestoreTarget, error) {
	clusterID, err := service.getOrCreateClusterID()
	return api.RestoreTarget{ClusterID: clusterID}, err
}

// BeginRestore reserves the cluster for a backup and restores the rules. It is idempotent.
func (service *Service) BeginRestore(encodedManifest []byte, tokenName string) (api.RestoreProgress, error) {
	manifest, err := DecodeManifest(encodedManifest)
	if err != nil {
		return api.RestoreProgress{}, api.NewBadRequestError(fmt.Errorf("invalid manifest: %w", err))
	}
	if err := service.skipSavedWindows(manifest); err != nil {
		return api.RestoreProgress{}, err
	}
	var snapshot *state.Snapshot
	var fence meta.Condition
	err = retryConflicts(func() error {
		if snapshot, err = service.readCurrentSnapshot(); err != nil {
			return err
		}
		record, err := readRecord[restoreRecord](service.Environment.Meta, restoreKey)
		if err != nil || record.BackupID == manifest.ID {
			return err
		}
		if err := checkTarget(snapshot, record, manifest); err != nil {
			return api.NewConflictError(err)
		}
		if fence.Revision == 0 {
			fence, err = service.writeDefinitions(manifest)
		}
		if err != nil {
			return err
		}
		return service.commitReservation(snapshot, manifest, fence, tokenName)
	})
	if err == nil {
		err = service.writeAbsentGaps(manifest, snapshot)
	}
	var writes []meta.Write
	if err == nil {
		writes, err = ruleset.ListHistoryWrites(service.Environment.Meta, manifest.RuleSets, manifest.SealedBefore)
	}
	if err == nil {
		err = service.commitBatches(nil, append(writes, listLossWrites(manifest, snapshot.Coordinator.FirstWindow)...))
	}
	if err == nil { // The backup may have no archive, or RestoreObject may have failed after its commit.
		err = service.publishArchive(manifest.ID)
	}
	if err != nil {
		return api.RestoreProgress{}, err
	}
	restoredCounts, err := service.readRestoredCounts(manifest.Settings.PartitionCount)
	return api.RestoreProgress{RestoredCounts: restoredCounts, ExpiredObjectCount: countExpiredObjects(snapshot, manifest)}, err
}

func formatTime(unixSeconds int64) string {
	return time.Unix(unixSeconds, 0).UTC().Format(time.RFC3339)
}

// checkTarget returns the reason why the backup cannot be restored into the snapshot's cluster.
func checkTarget(snapshot *state.Snapshot, record *restoreRecord, manifest *Manifest) error {
	// The other settings affect neither the layout of the objects nor the status of a trace.
	own, saved := snapshot.Settings, manifest.Settings
	hasSameLayout := own.Window == saved.Window && own.TraceMemory == saved.TraceMemory
	var reason string
	switch firstWindow := snapshot.Coordinator.FirstWindow; {
	case record.BackupID != "":
		reason = fmt.Sprintf("this cluster already holds backup %.12s, and backup %.12s would duplicate its data", record.BackupID, manifest.ID)
	case manifest.ClusterVersion > snapshot.ActiveVersion.Version:
		return fmt.Errorf("the backup has cluster version %d, and this cluster's active version is %d: upgrade it, and run `spanfold upgrade finalize`",
			manifest.ClusterVersion, snapshot.ActiveVersion.Version)
	case !hasSameLayout:
		reason = fmt.Sprintf("--window and --trace-memory must equal those of the backup, but this cluster has %s", own.GetConfigured().FormatFlags())
	case manifest.SealedBefore > firstWindow:
		reason = fmt.Sprintf("the backup's windows end at %s and overlap this cluster's own windows, which start at %s", formatTime(manifest.SealedBefore), formatTime(firstWindow))
	case snapshot.Schedule.Revision != 0:
		reason = fmt.Sprintf("this cluster already has rule set %d, so its rule history would conflict with the backup's", snapshot.Schedule.FindNewestNumber())
	case snapshot.Coordinator.ClockStep != nil && snapshot.Coordinator.ClockStep.IsSuspect():
		return fmt.Errorf("most clocks have jumped by %d s, so the end of the backup's gap is unknown: correct them, "+
			"or send spans until the cluster accepts their time", snapshot.Coordinator.ClockStep.GetSeconds())
	default:
		return nil
	}
	return fmt.Errorf("%s: restore into a new cluster, started without rules and with %s", reason, manifest.Settings.FormatFlags())
}

// writeDefinitions stores the backup's rule sets. The result holds while no other restore has overwritten them.
func (service *Service) writeDefinitions(manifest *Manifest) (meta.Condition, error) {
	writes, err := ruleset.ListDefinitionWrites(manifest.RuleSets)
	if err != nil {
		return meta.Condition{}, api.NewBadRequestError(err)
	}
	fenceWrite := meta.Write{Key: definitionsKey, Value: state.Encode(manifest.ID)}
	revision, err := service.Environment.Meta.Commit(nil, []meta.Write{fenceWrite})
	fence := meta.Condition{Key: definitionsKey, Revision: revision}
	if err == nil {
		err = service.commitBatches([]meta.Condition{fence, {Key: state.ScheduleRecord.Key()}}, writes)
	}
	if err != nil {
		return meta.Condition{}, err
	}
	return fence, nil
}

func (service *Service) commitReservation(
	snapshot *state.Snapshot, manifest *Manifest, fence meta.Condition, tokenName string,
) error {
	partitions, err := manifest.groupEntries()
	if err != nil {
		return api.NewBadRequestError(err)
	}
	record := restoreRecord{BackupID: manifest.ID, SealedBefore: manifest.SealedBefore, StoredCut: manifest.StoredCut, LastExpiredWindowEnd: manifest.LastExpiredWindowEnd}
	record.TraceExpiry, record.InitialSampleRatio = manifest.TraceExpiry, &manifest.getSampleRatios().Initial
	record.SavedLayout, record.TargetLayout = manifest.getLayout(), snapshot.GetForkedLayout()
	for _, entries := range partitions {
		record.ObjectCounts = append(record.ObjectCounts, len(entries))
		record.ArchiveCounts = append(record.ArchiveCounts, countArchiveEntries(entries))
	}
	rejections, err := store.ReadRejections(service.Environment.Meta)
	if err != nil {
		return err
	}
	rejections.Add(state.Rejections{ByWindow: manifest.RejectedSpanCounts}, snapshot.Coordinator.ClusterTime)
	outages, err := state.ReadSealedOutages(service.Environment.Meta)
	if err != nil {
		return err
	}
	for _, outage := range manifest.Outages {
		outages.Add(outage)
	}
	// The cursor of store partition 0 guards the rejections, and that of merge the outages. Rewriting
	// a cursor fails a concurrent update.
	mergeCursor, mergeKey := snapshot.Cursors.Merge[0], state.KindMerge.FormatName(0).Key()
	storeCursor, storeKey := snapshot.Cursors.Store[0], state.KindStore.FormatName(0).Key()
	writes := []meta.Write{
		{Key: restoreKey, Value: state.Encode(record)}, record.buildLoss().BuildWrite(),
		{Key: state.RejectionsKey, Value: state.Encode(rejections)}, {Key: storeKey, Value: state.Encode(storeCursor)},
		{Key: state.OutagesKey, Value: state.Encode(outages)}, {Key: mergeKey, Value: state.Encode(mergeCursor)},
	}
	// The schedule lets windows seal and be exported, so the gaps must be in the same transaction.
	writes = append(writes, listGapWrites(manifest, snapshot)...)
	writes = append(writes,
		ruleset.ListScheduleWrites(manifest.RuleSets, manifest.SealedBefore, &snapshot.Coordinator, tokenName)...)
	_, err = service.Environment.Meta.Commit([]meta.Condition{
		fence, {Key: restoreKey}, {Key: state.ScheduleRecord.Key()}, {Key: storeKey, Revision: storeCursor.Revision},
		{Key: mergeKey, Revision: mergeCursor.Revision},
		{Key: state.CoordinatorRecord.Key(), Revision: snapshot.Coordinator.Revision}, // No cut has fixed the activation window meanwhile.
	}, writes)
	return err
}

// listLossWrites limits the backup's losses to the time before the cluster's own windows.
func listLossWrites(manifest *Manifest, firstWindow int64) []meta.Write {
	var writes []meta.Write
	for index, loss := range manifest.Losses {
		limited := state.Loss{Cause: loss.Cause, Start: min(loss.Start, firstWindow), End: min(loss.End, firstWindow)}
		limited.JoinStart = min(loss.JoinStart, firstWindow)
		for _, intact := range loss.IntactRanges {
			if intact[1] < limited.End {
				limited.IntactRanges = append(limited.IntactRanges, intact)
			} else {
				limited.End = min(limited.End, intact[0])
			}
		}
		writes = append(writes, meta.Write{Key: state.KindLoss.FormatName(fmt.Sprint("restored-", index)).Key(), Value: state.Encode(limited)})
	}
	return writes
}

// commitBatches applies writes in as many transactions as their number and size require.
func (service *Service) commitBatches(conditions []meta.Condition, writes []meta.Write) error {
	for len(writes) > 0 {
		count, totalBytes := 1, len(writes[0].Value)
		for count < min(len(writes), meta.MaxTransactionWrites) && totalBytes+len(writes[count].Value) <= maxBatchBytes {
			count, totalBytes = count+1, totalBytes+len(writes[count].Value)
		}
		if _, err := service.Environment.Meta.Commit(conditions, writes[:count]); err != nil {
			return err
		}
		writes = writes[count:]
	}
	return nil
}

func countExpiredObjects(snapshot *state.Snapshot, manifest *Manifest) (count int) {
	retention := snapshot.FindRetention()
	for _, entry := range manifest.Entries {
		duration := retention.TraceRetention
		if collection, _, _ := entry.parseName(manifest.Settings.PartitionCount); collection == state.CollectionResults {
			duration = retention.ResultRetention
		}
		if entry.MaxTime < snapshot.Coordinator.Floor-state.ToSeconds(duration) {
			count++
		}
	}
	return count
}

func (service *Service) readReservation(backupID string) (*restoreRecord, error) {
	record, err := readRecord[restoreRecord](service.Environment.Meta, restoreKey)
	if err == nil && (record.Revision == 0 || record.BackupID != backupID) {
		err = api.NewConflictError(fmt.Errorf("no restore of backup %.64q has begun in this cluster", backupID))
	}
	if err == nil && record.InitialSampleRatio == nil {
		record.InitialSampleRatio = new(service.Environment.Settings.SampleRatio)
	}
	if err == nil && record.SavedLayout == nil {
		record.SavedLayout, record.TargetLayout = state.Layout{len(record.ObjectCounts)}, state.Layout{len(record.ObjectCounts)}
	}
	return record, err
}

// FinishRestore labels the restored windows sealed, once the status of each restored trace is final.
// It is idempotent: repeat it until WaitingFor is empty.
func (service *Service) FinishRestore(backupID string) (api.RestoreCompletion, error) {
	record, err := service.readReservation(backupID)
	if err != nil {
		return api.RestoreCompletion{}, err
	}
	restoredCounts, err := service.readRestoredCounts(len(record.ObjectCounts))
	if err != nil {
		return api.RestoreCompletion{}, err
	}
	if !slices.Equal(restoredCounts, record.ObjectCounts) {
		return api.RestoreCompletion{}, api.NewConflictError(fmt.Errorf("the partitions have %v restored objects, expected %v", restoredCounts, record.ObjectCounts))
	}
	snapshot, err := service.ReadSnapshot()
	if err != nil {
		return api.RestoreCompletion{}, err
	}
	if record.FinalCut == 0 {
		record.FinalCut = snapshot.Coordinator.Latest.Cut
		if _, err := service.Environment.Meta.Commit(nil, []meta.Write{{Key: restoreKey, Value: state.Encode(record)}}); err != nil {
			return api.RestoreCompletion{}, err
		}
	}
	if snapshot.FindWatermark(state.KindStore).Cut < decide.RestoredCut {
		return api.RestoreCompletion{WaitingFor: fmt.Sprintf("the end of the new cluster's first hold of %s", snapshot.Settings.Hold)}, nil
	}
	// Decide loads the archive objects of a snapshot before it decides that snapshot's cut.
	if snapshot.FindWatermark(state.KindDecide).Cut <= record.FinalCut {
		return api.RestoreCompletion{WaitingFor: "the workers to load the restored trace states"}, nil
	}
	_, err = service.Environment.Meta.Commit(nil, []meta.Write{{Key: restoreLossRecord.Key()}})
	return api.RestoreCompletion{}, err
}
