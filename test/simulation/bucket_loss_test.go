package simulation_test

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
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

// runCopy uploads a block that has 6 minutes of retention, stops the cluster, and runs a copy of it for 7 minutes.
// It returns a function that stops the copy, and starts the original again.
func (cluster *cluster) runCopy(copyID clusterid.ID) (resumeOriginal func()) {
	cluster.startBucket(10 * time.Second)
	cluster.sendErrorRoot(wholeTraceID, 0)
	cluster.sleep(3 * time.Minute)
	cluster.failures = append(cluster.failures, cluster.checkUploadsExist())
	images := map[*machine]simulation.Image{}
	var restoreMetadata func()
	cluster.restartAcross(func() {
		for _, target := range cluster.machines {
			images[target] = target.disk.CaptureImage()
		}
		restoreMetadata, cluster.binding = cluster.meta.CaptureLog(), &clusterid.Binding{}
		cluster.failures = append(cluster.failures, cluster.binding.AdoptID(copyID))
	})
	cluster.sleep(7 * time.Minute)
	return func() {
		cluster.restartAcross(func() {
			for _, target := range cluster.machines {
				target.disk.Restore(images[target])
			}
			restoreMetadata()
			cluster.binding = nil
		})
		cluster.sleep(time.Minute)
	}
}

func (cluster *cluster) checkBucketHasNoBlock() error {
	for key := range cluster.bucket.values {
		if name, _, isObject := object.ParseUploadedFileName(path.Base(key)); isObject && strings.HasPrefix(name, "blocks.") {
			return fmt.Errorf("the bucket has %s, expected no block", key)
		}
	}
	return nil
}

func TestCopyKeepsUploadsOfStoppedCluster(t *testing.T) {
	runWithRetention(t, buildRetention(6*time.Minute, time.Minute), func(cluster *cluster, _ func(...testSpan)) {
		cluster.runCopy(1)()
		_, backupErr := cluster.saveBackup()
		_, lookupErr := cluster.getQueryService().GetTrace(t.Context(), wholeTraceID.String())
		cluster.failures = append(cluster.failures, cluster.checkUploadsExist(), backupErr, lookupErr)
		cluster.waitUntil(10*time.Minute, cluster.checkBucketHasNoBlock) // The copy's range does not bind the original.
	})
}

func TestMovedClusterDeletesUploadsOnceOldClaimIsDeleted(t *testing.T) {
	runWithRetention(t, buildRetention(6*time.Minute, time.Minute), func(cluster *cluster, _ func(...testSpan)) {
		cluster.runCopy(1)
		if cluster.checkBucketHasNoBlock() == nil {
			t.Error("the bucket has no block, expected the one that the original retains")
		}
		maps.DeleteFunc(cluster.bucket.values, func(key string, _ []byte) bool {
			return strings.Contains(key, "/retention/cluster-0000000000000000/")
		})
		cluster.waitUntil(time.Minute, cluster.checkBucketHasNoBlock)
	})
}

// Nothing distinguishes this copy from a restart, so it deletes the block. Accepting that loss must allow backups again.
func TestCopyAtSameAddressesKeepsUploadsOfStoppedCluster(t *testing.T) {
	var violation error
	runWithRetention(t, buildRetention(6*time.Minute, time.Minute), func(cluster *cluster, _ func(...testSpan)) {
		cluster.runCopy(0)()
		_, discardErr := cluster.getQueryService().DiscardUploads(t.Context(), api.DiscardUploadsRequest{AcceptDataLoss: true})
		_, backupErr := cluster.saveBackup()
		cluster.failures = append(cluster.failures, discardErr, cluster.checkUploadsExist(), backupErr)
		_, violation = cluster.getQueryService().GetTrace(t.Context(), wholeTraceID.String())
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
	if violation != nil {
		t.Error(violation)
	}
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
	if violation != nil {
		t.Error(violation)
	}
}

func TestMinorityOfWorkersUploadsNothing(t *testing.T) {
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(run *cluster, sendSpans func(...testSpan)) {
		run.startBucket(10 * time.Second)
		target, minority := run.listMachines(state.RoleWorker)[0], new(*run)
		minority.bucket = &bucket{uploadAge: run.bucket.uploadAge, values: run.bucket.values}
		target.killNode()
		minority.startNode(target)
		run.sleep(time.Minute)
		minority.bucket.values = maps.Clone(run.bucket.values)
		run.bucket.outageCount++ // No other worker can contradict an upload.
		sendSpans(buildErrorRoots(run.Now())...)
		run.sleep(3 * time.Minute)
		run.failures = append(run.failures, run.checkUploadsExist())
	})
}

func TestLostUploadsAreDiscardedOnlyWithAcceptance(t *testing.T) {
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, sendSpans func(...testSpan)) {
		cluster.startBucket(10 * time.Second)
		const content = `groups: [{name: base, rules: [{record: spans, expr: '{} | count_over_time()'}]}]`
		service, ctx := cluster.getQueryService(), t.Context()
		_, applyErr := service.ApplyRules(ctx, api.ApplyRequest{Files: []api.RuleFile{{Content: content}}})
		cluster.sleep(time.Minute)
		lostWindow := cluster.settings.AlignToWindow(cluster.Now().Unix())
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(3 * time.Minute)
		uploads := cluster.readSnapshot().Objects
		sendSpans(testSpan{traceID: wholeTraceID, index: 1, endTime: cluster.Now()})
		cluster.sleep(2 * time.Minute)
		for _, stored := range uploads {
			delete(cluster.bucket.values, object.FormatUploadedKey(stored))
		}
		_, err := service.DiscardUploads(ctx, api.DiscardUploadsRequest{})
		if cluster.sleep(time.Minute); !strings.Contains(fmt.Sprint(err), "1 stored spans") || cluster.checkUploadsExist() == nil {
			t.Errorf("without AcceptDataLoss the error is %v, expected the lost span and an unchanged catalog", err)
		}
		_, discardErr := service.DiscardUploads(ctx, api.DiscardUploadsRequest{AcceptDataLoss: true})
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		_, backupErr := cluster.saveBackup()
		cluster.failures = append(cluster.failures, applyErr, discardErr, backupErr, cluster.checkUploadsExist())
		if actual := cluster.describeInterfaces(wholeTraceID); !strings.HasPrefix(actual, "incomplete") {
			t.Errorf("the trace is %q, expected incomplete", actual)
		}
		trace, err := service.GetTrace(ctx, wholeTraceID.String())
		if err != nil || !slices.Equal(trace.Reasons, []string{api.ReasonDataLoss}) || trace.FoldedSpanCount != 0 {
			t.Errorf("the trace is %+v with error %v, expected only data_loss and no folded span", trace, err)
		}
		windows, err := service.ListWindows(ctx, &lostWindow, new(lostWindow+1))
		if len(windows) != 1 || windows[0].State != api.StatePartial {
			t.Errorf("the lost window is %+v with error %v, expected partial", windows, err)
		}
	})
}

func TestIncompleteBucketCopyExpiresNothingAfterDowntime(t *testing.T) {
	runWithRetention(t, buildRetention(10*time.Minute, time.Minute), func(cluster *cluster, _ func(...testSpan)) {
		cluster.startBucket(10 * time.Second)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(3 * time.Minute)
		key := cluster.listUploadedKeys()[0]
		data := cluster.bucket.values[key]
		for _, target := range cluster.machines {
			target.killNode()
		}
		delete(cluster.bucket.values, key)
		cluster.sleep(10 * time.Minute)
		for _, target := range cluster.machines {
			cluster.startNode(target)
		}
		cluster.sleep(time.Minute)
		cluster.bucket.values[key] = data
		_, err := cluster.getQueryService().GetTrace(t.Context(), wholeTraceID.String())
		cluster.failures = append(cluster.failures, err)
	})
}
