// Package storage_test runs a cluster that keeps its old objects in a real SeaweedFS server.
package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func (environment environment) checkSealedCount(t *testing.T, expected uint64) error {
	var actual uint64
	err := environment.client.StreamResults(t.Context(), api.ResultQuery{Rule: "spans"}, func(result api.Result) error {
		if result.State == api.StateSealed {
			actual += result.Count
		}
		return nil
	})
	if err == nil && actual != expected {
		return fmt.Errorf("sealed results count %d spans, expected %d", actual, expected)
	}
	return err
}

func (environment environment) checkSearch(id pcommon.TraceID) error {
	response, err := http.Get(environment.Description.API + "/tempo/api/search")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if !bytes.Contains(body, []byte(id.String())) {
		return errors.Join(err, fmt.Errorf("the search did not find trace %s: %s", id, body))
	}
	return err
}

// checkEarlierRevision reads a deleted key from the second page of a range, and from the second batch of ranges.
func checkEarlierRevision(t *testing.T, store meta.Store, written []meta.Write) {
	last := written[len(written)-1]
	ranges := append(slices.Repeat([]meta.Range{meta.SelectKey(last.Key)}, 200), meta.SelectPrefix("test/"))
	waitUntil(t, func() error {
		revision, putErr := store.Commit(nil, []meta.Write{last})
		_, deleteErr := store.Commit(nil, []meta.Write{{Key: last.Key}})
		actual, readErr := store.ReadAt(revision, ranges...)
		err := errors.Join(putErr, deleteErr, readErr)
		if expected := 200 + len(written); err == nil && len(actual) != expected {
			t.Errorf("read %d entries at revision %d, expected %d", len(actual), revision, expected)
		}
		return err
	})
}

func checkLargeRange(t *testing.T, store meta.Store) {
	expected := make([]meta.Write, 31_000)
	for index := range expected {
		expected[index] = meta.Write{Key: fmt.Sprintf("test/%06d", index), Value: []byte{1}}
	}
	commitWrites(t, store, expected)
	defer checkEarlierRevision(t, store, expected)
	waitUntil(t, func() error {
		actual, _, readErr := store.Read(meta.SelectPrefix("test/"), meta.SelectKey(expected[0].Key))
		keyCount, countErr := store.CountKeys(meta.SelectPrefix("test/"))
		if err := errors.Join(readErr, countErr); err != nil {
			return err
		}
		hasSameKey := func(entry meta.Entry, write meta.Write) bool { return entry.Key == write.Key }
		if keyCount != len(expected) || !slices.EqualFunc(actual, slices.Concat(expected, expected[:1]), hasSameKey) {
			t.Errorf("counted %d keys and read %d, expected %d and one more, in order", keyCount, len(actual), len(expected))
		}
		return nil
	})
}

// hideResultCopies moves the workers' copies of results objects out of their data directories, until restoreCopies is called.
func (environment environment) hideResultCopies(t *testing.T) (restoreCopies func()) {
	copyPaths, err := filepath.Glob(filepath.Join(filepath.Dir(environment.Description.Nodes[0].DataDirectory), "*", "objects", "results.*"))
	otlptest.CheckNoError(t, err)
	directory := t.TempDir()
	for index, copyPath := range copyPaths {
		otlptest.CheckNoError(t, os.Rename(copyPath, filepath.Join(directory, fmt.Sprint(index))))
	}
	return func() {
		for index, copyPath := range copyPaths {
			otlptest.CheckNoError(t, os.Rename(filepath.Join(directory, fmt.Sprint(index)), copyPath))
		}
	}
}

func TestOldObjectsMoveToObjectStorageAndSurviveItsOutage(t *testing.T) {
	t.Parallel()
	server, config := clustertest.StartSeaweedFS(t)
	environment := startCluster(t, listBucketArguments(config, "--s3-upload-age=2s")...)
	store, oldID, newID := environment.openMetadata(t), pcommon.TraceID{0xa1}, pcommon.TraceID{0xa2}
	environment.sendErrorTrace(t, oldID)

	t.Run("etcd returns a range of several pages", func(t *testing.T) { checkLargeRange(t, store) })

	bucket, err := config.Open()
	otlptest.CheckNoError(t, err)
	foreignKey := putUnlistedBlock(t, bucket, "0123456789abcdef", 1)
	var block *state.Object
	waitUntil(t, func() error {
		blocks, err := state.ReadRecords[state.Object](store, state.CollectionBlocks.Range())
		if len(blocks) != 1 || !blocks[0].IsUploaded() {
			return errors.Join(err, fmt.Errorf("the blocks are %s, expected one that is uploaded", state.Encode(blocks)))
		}
		block = blocks[0]
		return nil
	})
	expiredKey, unexpiredKey := putUnlistedBlock(t, bucket, block.BucketDirectory, 1), putUnlistedBlock(t, bucket, block.BucketDirectory, block.MaxTime)

	// A paused server accepts connections and never answers, which is the outage that could stall a caller.
	otlptest.CheckNoError(t, server.Signal(syscall.SIGSTOP))
	endTime := environment.sendErrorTrace(t, newID)
	restoreCopies := environment.hideResultCopies(t)
	for _, err := range []error{environment.checkTrace(t, oldID), environment.checkSealedCount(t, spansPerTrace)} {
		if apiError, isAPIError := errors.AsType[*api.Error](err); !isAPIError || apiError.StatusCode != http.StatusServiceUnavailable || !strings.Contains(apiError.Message, "from object storage") {
			t.Errorf("a read during the outage returned %v, expected status 503 naming object storage", err)
		}
	}
	restoreCopies()
	if err := environment.checkSealedCount(t, spansPerTrace); err != nil {
		t.Errorf("a read of recent results during the outage returned %v, expected their former holders to serve them", err)
	}
	environment.waitForStatus(t, func(status api.Status) bool {
		return status.SealedBefore > endTime && strings.Contains(fmt.Sprint(status.Problems), "object storage")
	})
	waitUntil(t, func() error { return environment.checkTrace(t, newID) })

	otlptest.CheckNoError(t, server.Signal(syscall.SIGCONT))
	waitUntil(t, func() error {
		copies, err := filepath.Glob(filepath.Join(filepath.Dir(environment.Description.Nodes[0].DataDirectory), "*", "objects", "blocks.*"))
		if slices.ContainsFunc(copies, func(copyPath string) bool { return filepath.Base(copyPath) == block.Name+".v1" }) {
			return fmt.Errorf("%v include the uploaded block %s", copies, block.Name)
		}
		return errors.Join(err, environment.checkTrace(t, oldID), environment.checkSearch(oldID), environment.checkSealedCount(t, 2*spansPerTrace))
	})
	environment.waitForStatus(t, func(status api.Status) bool { return status.Redundant && len(status.Problems) == 0 })
	waitUntil(t, func() error {
		keys, err := bucket.List("")
		if slices.Contains(keys, expiredKey) || !slices.Contains(keys, unexpiredKey) || !slices.Contains(keys, foreignKey) {
			return errors.Join(err, fmt.Errorf("the bucket holds %v, expected %s, %s and not %s", keys, foreignKey, unexpiredKey, expiredKey))
		}
		return environment.checkTrace(t, oldID)
	})
	for _, node := range environment.Description.Nodes {
		if log, err := os.ReadFile(node.LogPath); err != nil || bytes.Contains(log, []byte(clustertest.S3SecretKey)) {
			t.Errorf("the log of %s holds the secret key or is unreadable: %v", node.ID, err)
		}
	}
}
