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
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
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

// checkTracesAreStored fails unless each trace has its one span in a block.
func (run *errorTraceRun) checkTracesAreStored() {
	if actual := run.countStoredSpans(); slices.ContainsFunc(actual, func(count int) bool { return count != 1 }) {
		run.failures = append(run.failures, fmt.Errorf("the traces have %v spans, expected 1 each", actual))
	}
}

// rollBackAcrossUpload uploads the stored traces, and continues from a log in which they are on the workers.
// Unless selectBucket is nil, the workers then have its result for two minutes. Its argument is a copy of the bucket
// from before the upload.
func rollBackAcrossUpload(run *cluster, hasBucketInLog bool, selectBucket func(outdated *bucket) *bucket) {
	shared := &bucket{uploadAge: time.Hour, values: map[string][]byte{}}
	if hasBucketInLog {
		run.restartAcross(func() { run.bucket = shared })
	}
	traces := run.storeErrorTraces()
	traces.checkTracesAreStored()
	recoverFromLog, outdated := run.meta.CaptureLog(), &bucket{uploadAge: time.Hour, values: maps.Clone(shared.values)}
	run.restartAcross(func() { run.bucket, shared.uploadAge = shared, 10*time.Second })
	run.sleep(2 * time.Minute)
	run.waitUntil(recoveryTimeout, run.checkUploaded)
	run.restartAcross(recoverFromLog)
	if selectBucket != nil {
		// A node uses the bucket of the cluster value that started it.
		misconfigured := new(*run)
		misconfigured.bucket = selectBucket(outdated)
		workers := run.listMachines(state.RoleWorker)
		if misconfigured.bucket == outdated { // Only a worker with the cluster's bucket can tell it from the copy.
			workers = workers[1:]
		}
		for _, target := range workers {
			target.killNode()
			misconfigured.startNode(target)
		}
		run.sleep(2 * time.Minute)
		run.failures = append(run.failures, run.checkProblem("give every worker the cluster's --s3-url")())
		run.restartAcross(func() {})
	}
	run.sleep(time.Minute)
	run.waitUntil(recoveryTimeout, run.checkRedundant)
	traces.checkTracesAreStored()
	isDirectory := map[string]bool{}
	for key := range shared.values {
		directory, _, _ := strings.Cut(key, "/")
		isDirectory[directory] = true
	}
	if len(isDirectory) != 1 {
		run.failures = append(run.failures, fmt.Errorf("the bucket has the directories %v, expected one", isDirectory))
	}
}

func TestSalvageFindsBucketThatOlderMetadataLacks(t *testing.T) {
	t.Parallel()
	runShortMemorySeeds(t, 1, func(run *cluster) { rollBackAcrossUpload(run, false, nil) })
}

func TestSalvageWaitsForTheClustersBucket(t *testing.T) {
	t.Parallel()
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
		traces.checkTracesAreStored()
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

// searchAfterRollbackBesideCopy fails unless a search finds exactly the original's traces. It calls whileStopped before the rollback.
// The two clusters run one after the other. After its downtime, the copy admits spans of the same windows.
func searchAfterRollbackBesideCopy(t *testing.T, whileStopped func(*cluster), checkViolation func(error)) {
	runShortMemorySeeds(t, 1, func(cluster *cluster) {
		cluster.startBucket(time.Minute)
		var restoreCopyDisks, restoreCopyLog, restoreOriginalDisks func()
		cluster.restartAcross(func() { restoreCopyDisks, restoreCopyLog = cluster.captureDisks(), cluster.meta.CaptureLog() })
		run, startTime := &errorTraceRun{cluster: cluster, spanAges: make([]time.Duration, 8)}, cluster.Now()
		run.sendTraces(time.Minute)
		// A salvage restores blocks, but not the streams that were deleted after the log's end.
		cluster.waitUntil(time.Minute, func() error {
			if slices.Contains(run.countStoredSpans(), 0) {
				return errors.New("a trace is not in a block")
			}
			return nil
		})
		if cluster.checkUploaded() == nil {
			t.Error("all blocks are uploaded, expected one for the salvage")
		}
		recoverFromLog, expectedCount := cluster.meta.CaptureLog(), len(run.traceIDs)
		cluster.sleep(5 * time.Minute)
		cluster.restartAcross(func() {
			restoreOriginalDisks = cluster.captureDisks()
			restoreCopyDisks()
			restoreCopyLog()
		})
		run.spanAges = slices.Repeat([]time.Duration{cluster.Now().Sub(startTime)}, len(run.spanAges))
		run.sendTraces(time.Minute)
		cluster.sleep(time.Minute)
		cluster.waitUntil(15*time.Minute, cluster.checkUploaded)
		cluster.restartAcross(func() {
			restoreOriginalDisks()
			whileStopped(cluster)
			recoverFromLog()
		})
		cluster.sleep(time.Minute)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		searcher, err := cluster.getQueryService().GetSearcher()
		cluster.failures = append(cluster.failures, err)
		query := search.TraceQuery{Filter: "{}", Times: search.TimeRange{Start: 1, End: cluster.Now().Unix()}, Limit: len(run.traceIDs)}
		found, err := searcher.SearchTraces(t.Context(), query)
		cluster.failures = append(cluster.failures, err)
		(&errorTraceRun{cluster: cluster, traceIDs: run.traceIDs[:expectedCount]}).checkTracesAreStored()
		var violation error
		if len(found.Traces) != expectedCount {
			violation = fmt.Errorf("the search found %d traces, expected the %d of the original", len(found.Traces), expectedCount)
		}
		checkViolation(violation)
	})
}

func TestSalvageIgnoresUploadsOfCopy(t *testing.T) {
	t.Parallel()
	searchAfterRollbackBesideCopy(t, func(*cluster) {}, func(violation error) {
		if violation != nil {
			t.Error(violation)
		}
	})
}

func TestSalvageIgnoresUploadsOfCopyAfterDiskLoss(t *testing.T) {
	t.Parallel()
	var violation error
	t.Run("recovery", func(t *testing.T) {
		emptyDisk := func(cluster *cluster) { cluster.listMachines(state.RoleWorker)[0].disk.Restore(simulation.Image{}) }
		searchAfterRollbackBesideCopy(t, emptyDisk, func(err error) { violation = err })
	})
	knownbug.ExpectFailure(t, violation)
}

func TestSalvageAdoptsUploadsOfLostWorkers(t *testing.T) {
	t.Parallel()
	for name, isRemoved := range map[string]bool{"emptied": false, "removed": true} {
		t.Run(name, func(t *testing.T) {
			runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, _ func(...testSpan)) {
				cluster.startBucket(2 * time.Minute)
				cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
				cluster.sleep(3 * time.Minute) // The remaining workers see a writer.
				run := &errorTraceRun{cluster: cluster, spanAges: make([]time.Duration, 8)}
				run.sendTraces(time.Minute)
				cluster.sleep(45 * time.Second)
				recoverFromLog, restoreDisks := cluster.meta.CaptureLog(), cluster.captureDisks()
				cluster.restartAcross(func() {})
				cluster.waitUntil(10*time.Minute, cluster.checkUploaded)
				lost := cluster.listMachines(state.RoleWorker)[0]
				cluster.restartAcross(func() {
					restoreDisks() // The other workers have been down since the log's end, and hold no block.
					cluster.deleteFiles("objects/blocks.")
					lost.disk.Restore(simulation.Image{})
					recoverFromLog()
					if isRemoved {
						cluster.machines = slices.DeleteFunc(cluster.machines, func(target *machine) bool { return target == lost })
					}
				})
				if cluster.sleep(time.Minute); isRemoved {
					cluster.failures = append(cluster.failures, cluster.removeLostNode(lost, true))
					cluster.sleep(time.Minute)
				}
				run.checkTracesAreStored()
				if !isRemoved { // The emptied disk now has a list of origins, which lacks the forgotten writers.
					cluster.waitUntil(10*time.Minute, cluster.checkAdoptionHasEnded)
					cluster.sleep(time.Minute)
					cluster.restartAcross(recoverFromLog)
					cluster.sleep(time.Minute)
					run.checkTracesAreStored()
				}
			})
		})
	}
}

// deleteFiles deletes the files whose paths start with prefix from the disks of the stopped nodes.
func (cluster *cluster) deleteFiles(prefix string) {
	for _, target := range cluster.machines {
		image := target.disk.CaptureImage()
		for path := range image {
			if strings.HasPrefix(path, prefix) {
				delete(image, path)
			}
		}
		target.disk.Restore(image)
	}
}

func TestSecondSalvageIgnoresResultsOfEarlierLostWrites(t *testing.T) {
	retention := state.Retention{TraceRetention: time.Hour, SpanRetention: time.Hour, ResultRetention: 16 * time.Minute}
	runWithRetention(t, retention, func(cluster *cluster, sendSpans func(...testSpan)) {
		periodStart := cluster.Now().Truncate(2 * time.Minute).Add(2 * time.Minute)
		cluster.startBucket(time.Minute)
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		cluster.sleep(time.Minute)
		recoverFromFirstLog := cluster.meta.CaptureLog()
		(&errorTraceRun{cluster: cluster, spanAges: []time.Duration{0}}).sendTraces(3 * time.Minute)
		cluster.sleep(3 * time.Minute)
		cluster.restartAcross(func() {
			recoverFromFirstLog()
			cluster.bucket.uploadAge = time.Hour
		})
		// The first two spans have one results object, whose range includes windows with rows only in the bucket.
		for index, offset := range []time.Duration{5 * time.Second, 100 * time.Second, 130 * time.Second} {
			sendSpans(testSpan{traceID: wholeTraceID, index: index, endTime: periodStart.Add(offset), isError: true})
		}
		cluster.sleep(5 * time.Minute)
		countRows := func() (rowCount int) {
			err := cluster.getQueryService().StreamResults(t.Context(), api.ResultQuery{}, func(api.Result) error {
				rowCount++
				return nil
			})
			cluster.failures = append(cluster.failures, err)
			return rowCount
		}
		recoverFromSecondLog, expected := cluster.meta.CaptureLog(), countRows()
		cluster.restartAcross(func() { cluster.retention.ResultRetention = 80 * time.Minute }) // Results merge again.
		cluster.sleep(8 * time.Minute)
		cluster.restartAcross(recoverFromSecondLog)
		cluster.sleep(time.Minute)
		if actual := countRows(); actual != expected {
			t.Errorf("the results have %d rows, expected %d", actual, expected)
		}
	})
}
