package simulation_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// bucket is the state of simulated object storage.
type bucket struct {
	uploadAge   time.Duration
	values      map[string][]byte
	outageCount int
	// failureRate is the share of calls that time out, and take effect up to a minute later.
	failureRate float64
	// latency is added to each call.
	latency time.Duration
}

// bucketClient implements object.Bucket for one process.
type bucketClient struct {
	*cluster
	process *simulation.Process
}

func (client bucketClient) callBucket(apply func(values map[string][]byte)) error {
	platform.Sleep(client.process, client.bucket.latency+client.DrawDuration(50*time.Millisecond))
	if client.bucket.outageCount > 0 {
		platform.Sleep(client.process, 8*time.Second)
		return fmt.Errorf("the bucket does not answer: %w", context.DeadlineExceeded)
	}
	if client.DrawChance(client.bucket.failureRate) {
		client.Schedule(client.DrawDuration(time.Minute), func() { apply(client.bucket.values) })
		return errors.New("connection reset")
	}
	apply(client.bucket.values)
	platform.Sleep(client.process, client.DrawDuration(50*time.Millisecond))
	return nil
}

func (client bucketClient) Put(key string, data []byte) error {
	return client.callBucket(func(values map[string][]byte) { values[key] = data })
}

func (client bucketClient) Delete(key string) error {
	return client.callBucket(func(values map[string][]byte) { delete(values, key) })
}

func (client bucketClient) Read(key string, offset, size int64) ([]byte, error) {
	var value []byte
	if err := client.callBucket(func(values map[string][]byte) { value = values[key] }); err != nil {
		return nil, err
	}
	if offset+size > int64(len(value)) {
		return nil, fmt.Errorf("key %s has %d bytes, expected at least %d", key, len(value), offset+size)
	}
	return bytes.Clone(value[offset:][:size]), nil
}

func (client bucketClient) ReadSize(key string) (int64, error) {
	var value []byte
	if err := client.callBucket(func(values map[string][]byte) { value = values[key] }); err != nil {
		return 0, err
	}
	return int64(len(value)), nil
}

// ReadWriteTime returns the true time, because its only caller has just written the key.
func (client bucketClient) ReadWriteTime(string) (int64, error) {
	return client.Now().Unix(), client.callBucket(func(map[string][]byte) {})
}

func (client bucketClient) List(prefix string) ([]string, error) {
	var keys []string
	err := client.callBucket(func(values map[string][]byte) { keys = slices.Sorted(maps.Keys(values)) })
	return slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(key, prefix) }), err
}

func (cluster *cluster) startBucket(uploadAge time.Duration) {
	cluster.bucket = &bucket{uploadAge: uploadAge, values: map[string][]byte{}}
	cluster.restartAllNodes()
	cluster.queryMachine.killNode()
	cluster.startNode(cluster.queryMachine)
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
}

// checkUploaded fails unless the bucket holds the catalog's trace blocks and results, except for the newest results.
func (cluster *cluster) checkUploaded() error {
	snapshot := cluster.readSnapshot()
	var expected []string
	for _, stored := range slices.Concat(snapshot.ListObjects(state.CollectionBlocks), snapshot.ListObjects(state.CollectionResults)) {
		if stored.IsUploaded() {
			expected = append(expected, object.FormatUploadedKey(stored))
		} else if strings.HasPrefix(stored.Name, "blocks.") || stored.MaxTime < snapshot.Coordinator.Floor-3*state.ToSeconds(cluster.bucket.uploadAge)-90 {
			return fmt.Errorf("object %+v is not uploaded", stored)
		}
	}
	if len(expected) == 0 || slices.ContainsFunc(expected, func(key string) bool { return cluster.bucket.values[key] == nil }) {
		return fmt.Errorf("the bucket holds %v, expected at least %v", slices.Sorted(maps.Keys(cluster.bucket.values)), expected)
	}
	return nil
}

func TestPromisesHoldWithUnreliableObjectStorage(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/8, 1), func(cluster *cluster) {
		cluster.startBucket(drawElement(cluster, time.Second, 5*time.Second, 20*time.Second))
		cluster.bucket.failureRate = 0.2
		cluster.startActivity(trafficDuration+cluster.DrawDuration(trafficDuration), func() {
			incrementDuring(&cluster.bucket.outageCount, func() { cluster.sleep(cluster.DrawDuration(time.Minute)) })
			cluster.bucket.failureRate = 0
		})
		runOverlappingFaults(cluster)
		cluster.retention.SpanRetention = time.Minute
		cluster.restartAllNodes()
		cluster.waitUntil(recoveryTimeout, cluster.checkUploaded)
	})
}

func TestUploadedObjectsAreVerifiedPinnedAndDeleted(t *testing.T) {
	const expectedRowCount = 15000 // Enough for results that have several chunks.
	t.Parallel()
	runWithCustomers(t, expectedRowCount+1, 1, func(cluster *cluster) {
		readRows := func(afterFirstRow func()) error {
			rowCount := 0
			err := cluster.getQueryService().StreamResults(context.Background(), api.ResultQuery{Rule: "usage"}, func(api.Result) error {
				if rowCount++; rowCount == 1 {
					afterFirstRow()
				}
				return nil
			})
			if err == nil && rowCount != expectedRowCount {
				return fmt.Errorf("the response has %d rows, expected %d", rowCount, expectedRowCount)
			}
			return err
		}
		cluster.retention.TraceRetention, cluster.retention.ResultRetention = 6*time.Minute, 6*time.Minute
		cluster.startBucket(10 * time.Second)
		incrementDuring(&cluster.bucket.outageCount, func() { cluster.waitUntil(recoveryTimeout, cluster.checkSealed) })
		cluster.sleep(2 * time.Minute)
		values := cluster.bucket.values
		resultKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(key string) bool { return !strings.Contains(key, "/results.") })
		largestKey := slices.MaxFunc(resultKeys, func(left, right string) int { return len(values[left]) - len(values[right]) })

		values[largestKey][len(values[largestKey])/2] ^= 1
		if err := readRows(func() {}); err == nil || !strings.Contains(err.Error(), "from object storage: checksum mismatch") {
			t.Errorf("reading a corrupt object returned %v, expected a checksum mismatch", err)
		}
		values[largestKey][len(values[largestKey])/2] ^= 1

		cluster.failures = append(cluster.failures, readRows(func() {
			if cluster.sleep(7 * time.Minute); values[largestKey] == nil {
				t.Errorf("%s was deleted while a query had pinned it", largestKey)
			}
		}))
		if cluster.sleep(time.Minute); values[largestKey] != nil {
			t.Errorf("%s has outlived its retention and its pin", largestKey)
		}
	})
}

// A restart with a shorter retention cannot be told from the start of a copy while the original is stopped.
func TestUploadedObjectsKeepTheirLongerRetention(t *testing.T) {
	runWithRetention(t, state.Retention{TraceRetention: 20 * time.Minute, SpanRetention: time.Minute, ResultRetention: time.Minute}, func(cluster *cluster, sendSpans func(...testSpan)) {
		checkKeyCount := func(pattern string, expected int) {
			keys := slices.DeleteFunc(slices.Sorted(maps.Keys(cluster.bucket.values)), func(key string) bool { return !regexp.MustCompile(pattern).MatchString(key) })
			if len(keys) != expected {
				t.Errorf("at %s the keys that match %q are %v, expected %d", cluster.Elapsed(), pattern, keys, expected)
			}
		}
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		cluster.startBucket(10 * time.Second)
		for index, retention := range []time.Duration{20 * time.Minute, 4 * time.Minute} {
			cluster.retention.TraceRetention = retention
			cluster.restartAllNodes()
			cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
			sendSpans(testSpan{traceID: pcommon.TraceID{1, byte(index)}, endTime: cluster.Now(), isError: true})
			cluster.sleep(3 * time.Minute)
		}
		checkKeyCount(`/blocks\..*_`, 2)
		cluster.sleep(6 * time.Minute)
		checkKeyCount(`/blocks\..*_`, 1)
		cluster.sleep(14 * time.Minute)
		checkKeyCount(`/blocks\..*_`, 0)
		checkKeyCount(`/retention/.*-0*1200-`, 0)
	})
}
