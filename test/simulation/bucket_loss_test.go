package simulation_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// listUploadedKeys returns the bucket keys of the catalog's uploaded trace blocks.
func (cluster *cluster) listUploadedKeys() (keys []string) {
	for _, block := range cluster.readSnapshot().ListObjects(state.CollectionBlocks) {
		if block.IsUploaded() {
			keys = append(keys, object.FormatUploadedKey(block))
		}
	}
	return keys
}

func (cluster *cluster) checkUploadsExist() error {
	for _, key := range cluster.listUploadedKeys() {
		if cluster.bucket.values[key] == nil {
			return fmt.Errorf("the catalog lists %s, which is not in the bucket", key)
		}
	}
	return nil
}

func TestCopyKeepsUploadsOfStoppedCluster(t *testing.T) {
	var violation error
	runWithRetention(t, buildRetention(6*time.Minute, time.Minute), func(cluster *cluster, _ func(...testSpan)) {
		cluster.startBucket(10 * time.Second)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(3 * time.Minute)
		cluster.failures = append(cluster.failures, cluster.checkUploadsExist())
		images := map[*machine]simulation.Image{}
		for _, target := range cluster.machines {
			target.killNode()
			images[target] = target.disk.CaptureImage()
		}
		restoreMetadata := cluster.meta.CaptureLog()
		for _, target := range cluster.machines { // These nodes are the copy.
			cluster.startNode(target)
		}
		cluster.sleep(7 * time.Minute)
		for _, target := range cluster.machines {
			target.killNode()
			target.disk.Restore(images[target])
		}
		restoreMetadata()
		for _, target := range cluster.machines {
			cluster.startNode(target)
		}
		cluster.sleep(time.Minute)
		violation = cluster.checkUploadsExist()
	})
	knownbug.ExpectFailure(t, violation)
}

func TestWorkerWithOldBucketUploadsNothing(t *testing.T) {
	var violation error
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(run *cluster, sendSpans func(...testSpan)) {
		run.startBucket(10 * time.Second)
		// A node uses the bucket of the cluster value that started it.
		clustersByID := map[string]*cluster{}
		for _, target := range run.listMachines(state.RoleWorker) {
			target.killNode()
			clustersByID[target.id] = new(*run)
			clustersByID[target.id].startNode(target)
		}
		run.sleep(time.Minute)
		oldBucket := &bucket{uploadAge: run.bucket.uploadAge, values: maps.Clone(run.bucket.values)}
		clustersByID[run.readSnapshot().Coordinator.Assignments[0]].bucket = oldBucket
		sendSpans(buildErrorRoots(run.Now())...)
		run.sleep(3 * time.Minute)
		violation = run.checkUploadsExist()
	})
	knownbug.ExpectFailure(t, violation)
}

func TestLostUploadIsReportedOrAllowsBackups(t *testing.T) {
	var violation error
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, _ func(...testSpan)) {
		cluster.startBucket(10 * time.Second)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(3 * time.Minute)
		_, err := cluster.saveBackup()
		cluster.failures = append(cluster.failures, err)
		delete(cluster.bucket.values, cluster.listUploadedKeys()[0])
		cluster.sleep(time.Minute)
		if _, err := cluster.saveBackup(); err != nil && cluster.checkRedundant() == nil {
			violation = fmt.Errorf("the status is redundant, but the backup fails: %w", err)
		}
	})
	knownbug.ExpectFailure(t, violation)
}
