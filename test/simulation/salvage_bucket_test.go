package simulation_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// restartAcross stops all nodes, calls whileStopped, and starts them again.
func (cluster *cluster) restartAcross(whileStopped func()) {
	for _, target := range append(slices.Clone(cluster.machines), cluster.queryMachine) {
		target.killNode()
	}
	cluster.sleep(simulation.MaxMessageDelay)
	whileStopped()
	for _, target := range append(slices.Clone(cluster.machines), cluster.queryMachine) {
		cluster.startNode(target)
	}
}

// storeErrorTraces returns once each trace is in a block on the workers, and its window is sealed.
func (cluster *cluster) storeErrorTraces() *errorTraceRun {
	run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{0}}
	cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
	cluster.sleep(10 * time.Second)
	run.sendTraces(time.Minute)
	cluster.sleep(time.Minute)
	return run
}

// checkSpanCountsFrom fails unless each trace from firstIndex on has expectedCount stored spans.
func (run *errorTraceRun) checkSpanCountsFrom(firstIndex, expectedCount int) {
	actual := run.countStoredSpans()[firstIndex:]
	if slices.ContainsFunc(actual, func(count int) bool { return count != expectedCount }) {
		run.failures = append(run.failures, fmt.Errorf("the traces have %v spans, expected %d each", actual, expectedCount))
	}
}

// rollBackAcrossUpload uploads the stored traces, and continues from a log in which they are on the workers.
// Unless selectBucket is nil, all workers but one then have its result for two minutes. Its argument is a copy of the
// bucket from before the upload.
func rollBackAcrossUpload(run *cluster, hasBucketInLog bool, selectBucket func(outdated *bucket) *bucket) {
	shared := &bucket{uploadAge: time.Hour, values: map[string][]byte{}}
	if hasBucketInLog {
		run.restartAcross(func() { run.bucket = shared })
	}
	traces := run.storeErrorTraces()
	traces.checkSpanCountsFrom(0, 1)
	recoverFromLog, outdated := run.meta.CaptureLog(), &bucket{uploadAge: time.Hour, values: maps.Clone(shared.values)}
	run.restartAcross(func() { run.bucket, shared.uploadAge = shared, 10*time.Second })
	run.sleep(2 * time.Minute)
	run.waitUntil(recoveryTimeout, run.checkUploaded)
	run.restartAcross(recoverFromLog)
	if selectBucket != nil {
		// A node uses the bucket of the cluster value that started it.
		misconfigured := new(*run)
		misconfigured.bucket = selectBucket(outdated)
		for _, target := range run.listMachines(state.RoleWorker)[1:] {
			target.killNode()
			misconfigured.startNode(target)
		}
		run.sleep(2 * time.Minute)
		run.failures = append(run.failures, run.checkProblem("give every worker the cluster's --s3-url")())
		run.restartAcross(func() {})
	}
	run.sleep(time.Minute)
	run.waitUntil(recoveryTimeout, run.checkRedundant)
	traces.checkSpanCountsFrom(0, 1)
	for key := range shared.values {
		if directory, _, _ := strings.Cut(key, "/"); !strings.HasPrefix(run.listUploadedKeys()[0], directory) {
			run.failures = append(run.failures, fmt.Errorf("the bucket has %s, expected only one directory", key))
		}
	}
}

func TestSalvageFindsBucketThatOlderMetadataLacks(t *testing.T) {
	runShortMemorySeeds(t, 1, func(run *cluster) { rollBackAcrossUpload(run, false, nil) })
}

func TestSalvageWaitsForTheClustersBucket(t *testing.T) {
	for name, selectBucket := range map[string]func(*bucket) *bucket{
		"no URL":        func(*bucket) *bucket { return nil },
		"wrong URL":     func(*bucket) *bucket { return &bucket{uploadAge: time.Hour, values: map[string][]byte{}} },
		"outdated copy": func(outdated *bucket) *bucket { return outdated },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runShortMemorySeeds(t, 1, func(run *cluster) { rollBackAcrossUpload(run, true, selectBucket) })
		})
	}
}

func TestOlderMetadataExpiresUploadsThatHaveExpiredSince(t *testing.T) {
	retention := state.Retention{TraceRetention: 5 * time.Minute, SpanRetention: time.Minute, ResultRetention: 5 * time.Minute}
	runWithRetention(t, retention, func(cluster *cluster, _ func(...testSpan)) {
		cluster.startBucket(10 * time.Second)
		cluster.storeErrorTraces()
		cluster.waitUntil(time.Minute, cluster.checkUploaded)
		recoverFromLog, keys := cluster.meta.CaptureLog(), cluster.listUploadedKeys()
		cluster.waitUntil(10*time.Minute, func() error {
			if slices.ContainsFunc(keys, func(key string) bool { return cluster.bucket.values[key] != nil }) {
				return errors.New("an expired block is still in the bucket")
			}
			return nil
		})
		cluster.restartAcross(recoverFromLog)
		cluster.sleep(time.Minute)
		resultsErr := cluster.getQueryService().StreamResults(t.Context(), api.ResultQuery{}, func(api.Result) error { return nil })
		_, backupErr := cluster.saveBackup()
		cluster.failures = append(cluster.failures, resultsErr, backupErr, cluster.checkUploadsExist())
		if snapshot := cluster.readSnapshot(); snapshot.FindTraceExpiry().StoredBefore == 0 || snapshot.FindLastExpiredWindowEnd() == 0 {
			t.Error("the cursors have no expiry, expected that of the deleted blocks and results")
		}
	})
}

func TestOlderMetadataKeepsUploadsThatIncompleteBucketCopyLacks(t *testing.T) {
	runWithRetention(t, buildRetention(5*time.Minute, time.Minute), func(cluster *cluster, _ func(...testSpan)) {
		cluster.startBucket(10 * time.Second)
		traces := cluster.storeErrorTraces()
		cluster.waitUntil(time.Minute, cluster.checkUploaded)
		recoverFromLog, absent := cluster.meta.CaptureLog(), map[string][]byte{}
		cluster.restartAcross(func() {
			for _, key := range cluster.listUploadedKeys() {
				absent[key] = cluster.bucket.values[key]
				delete(cluster.bucket.values, key)
			}
			cluster.sleep(10 * time.Minute)
			recoverFromLog()
		})
		cluster.sleep(time.Minute)
		maps.Copy(cluster.bucket.values, absent)
		traces.checkSpanCountsFrom(0, 1)
	})
}

// captureDisks returns a function that returns the disks of the stopped nodes to their current state.
func (cluster *cluster) captureDisks() (restoreDisks func()) {
	images := make([]simulation.Image, len(cluster.machines))
	for index, target := range cluster.machines {
		images[index] = target.disk.CaptureImage()
	}
	return func() {
		for index, target := range cluster.machines {
			target.disk.Restore(images[index])
		}
	}
}

// The two clusters run one after the other. Their spans are rejected, so their blocks overlap whenever they arrive.
func TestSalvageIgnoresUploadsOfCopy(t *testing.T) {
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
		cluster.startBucket(time.Minute)
		var restoreCopyDisks, restoreCopyLog, restoreOriginalDisks func()
		cluster.restartAcross(func() { restoreCopyDisks, restoreCopyLog = cluster.captureDisks(), cluster.meta.CaptureLog() })
		run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{0, time.Hour}}
		run.sendTraces(time.Minute)
		recoverFromLog, originalCounts := cluster.meta.CaptureLog(), run.countStoredSpans()
		cluster.sleep(5 * time.Minute)
		cluster.restartAcross(func() {
			restoreOriginalDisks = cluster.captureDisks()
			restoreCopyDisks()
			restoreCopyLog()
		})
		run.sendTraces(time.Minute)
		cluster.sleep(5 * time.Minute)
		run.checkSpanCountsFrom(len(originalCounts), 1)
		cluster.restartAcross(func() {
			restoreOriginalDisks()
			recoverFromLog()
		})
		cluster.sleep(time.Minute)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		run.checkSpanCountsFrom(len(originalCounts), 0)
		if actual := run.countStoredSpans(); originalCounts[0] != 1 || actual[0] != 1 {
			t.Errorf("the first trace of the original had %d spans and has %d, expected 1", originalCounts[0], actual[0])
		}
	})
}
