package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/state"
)

// saveUpdatableBackup takes a backup, and returns a function that requests its update.
// The clients of releases up to 0.3.0 omit the revision.
func (cluster *cluster) saveUpdatableBackup(omitsRevision bool) (requestUpdate func() error) {
	files, saveErr := cluster.saveBackup()
	manifest, decodeErr := backup.DecodeManifest(files[backup.ManifestFileName])
	return func() error {
		service, err := cluster.getQueryService().GetBackupService()
		if err := errors.Join(saveErr, decodeErr, err); err != nil {
			return err
		}
		request := manifest.BuildUpdateRequest()
		if omitsRevision {
			request.Revision = 0
		}
		return service.WriteSnapshot(request, io.Discard)
	}
}

func runBackupUpdateAfterLoss(cluster *cluster) {
	cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
	cluster.sleep(10 * time.Second)
	(&restoreRun{cluster: cluster, spanCounts: map[int64]uint64{}}).sendSpans(2 * time.Minute)
	updateEarlierBackup, updateWithoutRevision := cluster.saveUpdatableBackup(false), cluster.saveUpdatableBackup(true)
	cluster.failures = append(cluster.failures, updateEarlierBackup())

	lostIDs := cluster.readSnapshot().ListObjects(state.CollectionResults)[0].Holders
	for _, target := range cluster.listMachines(state.RoleWorker) {
		if slices.Contains(lostIDs, target.id) {
			target.killNode()
			cluster.addMachine(state.RoleWorker)
		}
	}
	for _, id := range lostIDs {
		cluster.waitUntil(recoveryTimeout, func() error {
			request := api.RemoveRequest{DiskLost: true, AcceptDataLoss: true}
			return cluster.getQueryService().RemoveNode(context.Background(), id, request)
		})
	}
	cluster.sleep(time.Minute)
	if actual := updateEarlierBackup(); !strings.Contains(fmt.Sprint(actual), "has lost data since") {
		cluster.failures = append(cluster.failures, actual, errors.New("expected a refusal to update the backup"))
	}
	for _, omitsRevision := range []bool{false, true} {
		if actual := updateWithoutRevision(); !strings.Contains(fmt.Sprint(actual), "use another directory") {
			cluster.failures = append(cluster.failures, actual, errors.New("expected a refusal without a revision"))
		}
		cluster.failures = append(cluster.failures, cluster.saveUpdatableBackup(omitsRevision)())
	}
}

func TestBackupFromBeforeLossIsNotUpdated(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, runBackupUpdateAfterLoss)
}
