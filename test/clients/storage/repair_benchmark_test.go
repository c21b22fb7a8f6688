package storage_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// writeCopy returns the time of the write and its fsync.
func writeCopy(b *testing.B, node *localcluster.Node, name string, data []byte) time.Duration {
	path, contents := filepath.Join(node.DataDirectory, roles.ObjectDirectory, object.FormatFileName(name)), slices.Concat(data, object.EncodeChecksums(name, data))
	startTime := time.Now()
	otlptest.CheckNoError(b, errors.Join(os.WriteFile(path, contents, 0o600), platform.SyncPath(path)))
	return time.Since(startTime)
}

// BenchmarkRepair removes a worker with 2 GiB of one partition's copies. All workers share one disk, whose rate for
// one writer is disk-MB/s. The time is from the removal to the last commit.
func BenchmarkRepair(b *testing.B) {
	const workerCount, objectCount, objectBytes = 6, 64, 32 << 20
	environment := startClusterWithOptions(b, localcluster.Options{WorkerCount: workerCount})
	store, lostID := environment.openMetadata(b), fmt.Sprint("worker-", workerCount-1)
	data, collection := make([]byte, objectBytes), state.CollectionBlocks.SelectPartition(0)
	rand.Read(data)
	otlptest.CheckNoError(b, environment.StopNode(lostID, syscall.SIGKILL))
	var writeTime time.Duration
	for index := range objectCount {
		name, holderID := state.FormatObjectName(collection, state.Guard{Record: "test"}, uint64(index)), fmt.Sprint("worker-", index%(workerCount-1))
		writeTime += writeCopy(b, environment.FindNode(holderID), name, data)
		now := time.Now().Unix()
		entry := state.Object{Size: objectBytes, Holders: []string{lostID, holderID}, Contents: state.Contents{MinTime: now, MaxTime: now, HasOnlySingleSpans: true}}
		commitWrites(b, store, []meta.Write{{Key: collection.FormatObjectKey(name, &entry.Contents), Value: state.Encode(entry)}})
	}
	waitUntil(b, func() error {
		return environment.client.RemoveNode(b.Context(), lostID, api.RemoveRequest{DiskLost: true})
	})
	startTime := time.Now()
	waitUntil(b, func() error {
		objects, err := state.ReadRecords[state.Object](store, collection.Range())
		if slices.ContainsFunc(objects, func(stored *state.Object) bool { return slices.Contains(stored.Holders, lostID) }) {
			return errors.New("an object still lists the removed worker")
		}
		return err
	})
	b.ReportMetric(objectCount*objectBytes/1e6/time.Since(startTime).Seconds(), "repair-MB/s")
	b.ReportMetric(objectCount*objectBytes/1e6/writeTime.Seconds(), "disk-MB/s")
}
