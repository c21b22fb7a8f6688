//go:build longtests

package storage_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// waitForUpload returns an uploaded object of collection whose MaxTime is after minTime.
func (environment environment) waitForUpload(t *testing.T, collection state.Collection, minTime int64) (uploaded *state.Object) {
	store := environment.openMetadata(t)
	waitUntil(t, func() error {
		objects, err := state.ReadRecords[state.Object](store, collection.Range())
		index := slices.IndexFunc(objects, func(stored *state.Object) bool { return stored.IsUploaded() && stored.MaxTime > minTime })
		if index < 0 {
			return errors.Join(err, fmt.Errorf("the objects are %s, expected an uploaded one after %d", state.Encode(objects), minTime))
		}
		uploaded = objects[index]
		return nil
	})
	return uploaded
}

func listKeys(t *testing.T, bucket object.Bucket, prefix string) (keys []string) {
	waitUntil(t, func() (err error) {
		keys, err = bucket.List(prefix)
		return err
	})
	return keys
}

func waitForDeletion(t *testing.T, bucket object.Bucket, key string) {
	t.Helper()
	clustertest.Waiter{Timeout: waitTimeout}.WaitUntilTrue(t, key+" was deleted", func() bool { return len(listKeys(t, bucket, key)) == 0 })
}

// inspectDownload runs "spanfold inspect" on the downloaded files of a block and of its directory's marker.
func inspectDownload(t *testing.T, bucket object.Bucket, block *state.Object) {
	directory := t.TempDir()
	for key, size := range map[string]int{
		object.FormatUploadedKey(block):                               int(block.Size) + len(object.EncodeChecksums("", make([]byte, block.Size))),
		path.Join(block.BucketDirectory, object.BucketMarkerFileName): len(block.BucketDirectory),
	} {
		data, err := bucket.Read(key, 0, int64(size))
		otlptest.CheckNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, path.Base(key)), data, 0o600)))
	}
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "inspect", "--dump", directory).CombinedOutput()
	if actual := strings.Count(string(output), `"spanId"`); err != nil || actual != spansPerTrace {
		t.Errorf("inspect printed %d spans with error %v, expected %d: %.500s", actual, err, spansPerTrace, output)
	}
}

func TestCopyOfClusterSharesTheBucketWithoutDataLoss(t *testing.T) {
	t.Parallel()
	_, config := clustertest.StartSeaweedFS(t)
	bucket, err := config.Open()
	otlptest.CheckNoError(t, err)
	originalOptions := localcluster.Options{WorkerCount: 2, DataDirectory: t.TempDir(), RulesPath: writeFile(t, countRules), NodeArguments: listBucketArguments(config, "--s3-upload-age=2s")}
	copyOptions := originalOptions
	copyOptions.DataDirectory = filepath.Join(t.TempDir(), "copy")
	copyOptions.NodeArguments = listBucketArguments(config, "--s3-upload-age=2s", "--trace-retention=1m", "--result-retention=1m")
	sharedID, originalID, copyID := pcommon.TraceID{0xb1}, pcommon.TraceID{0xb2}, pcommon.TraceID{0xb3}

	original := startClusterWithOptions(t, originalOptions)
	endTime := original.sendErrorTrace(t, sharedID)
	sharedBlock := original.waitForUpload(t, state.CollectionBlocks, endTime)
	original.waitForUpload(t, state.CollectionResults, endTime)
	otlptest.CheckNoError(t, original.Stop())
	otlptest.CheckNoError(t, exec.CommandContext(t.Context(), "cp", "-a", originalOptions.DataDirectory, copyOptions.DataDirectory).Run())
	waitForGarbageCollection := func() { waitForDeletion(t, bucket, putUnlistedBlock(t, bucket, sharedBlock.BucketDirectory, 1)) }

	// The shared objects expire in the copy while the original is stopped.
	copied := startClusterWithOptions(t, copyOptions)
	clustertest.Waiter{Timeout: waitTimeout}.WaitUntilTrue(t, "the shared trace expired in the copy", func() bool { return copied.describeTrace(t, sharedID) == absent })
	waitForGarbageCollection()

	// Each cluster uploads a block that the other's catalog lacks.
	original = startClusterWithOptions(t, originalOptions)
	originalEndTime, copyEndTime := original.sendErrorTrace(t, originalID), copied.sendErrorTrace(t, copyID)
	copyKey := object.FormatUploadedKey(copied.waitForUpload(t, state.CollectionBlocks, copyEndTime))
	original.waitForUpload(t, state.CollectionBlocks, originalEndTime)
	waitForGarbageCollection()
	waitUntil(t, func() error {
		return errors.Join(original.checkTrace(t, sharedID), original.checkTrace(t, originalID), original.checkSearch(sharedID), original.checkSealedCount(t, 2*spansPerTrace))
	})
	if len(listKeys(t, bucket, copyKey)) != 1 {
		t.Errorf("the copy's block %s was deleted", copyKey)
	}
	inspectDownload(t, bucket, sharedBlock)

	// The claims by age end while the original is stopped. Its retained range does not.
	otlptest.CheckNoError(t, original.Stop())
	deleteClaims := func(prefix string) {
		for _, key := range listKeys(t, bucket, sharedBlock.BucketDirectory+"/retention/"+prefix) {
			otlptest.CheckNoError(t, bucket.Delete(key))
		}
	}
	deleteClaims("blocks.")
	deleteClaims("downtime-")
	waitForGarbageCollection()
	waitForGarbageCollection()
	if len(listKeys(t, bucket, object.FormatUploadedKey(sharedBlock))) != 1 {
		t.Errorf("the stopped original's block %s was deleted", sharedBlock.Name)
	}

	// Without the original's claims, the copy's retention applies.
	deleteClaims("")
	waitForDeletion(t, bucket, object.FormatUploadedKey(sharedBlock))
}
