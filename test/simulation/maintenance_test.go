package simulation_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/scalerun"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

var hasFullRetention = flag.Bool("full-retention", false, "compare failovers with and without the catalog of a full retention")

var fullRetention = state.Retention{TraceRetention: 14 * 24 * time.Hour, SpanRetention: time.Hour, ResultRetention: 400 * 24 * time.Hour}

// setRetention restarts the workers.
func (run *loadedCluster) setRetention(retention state.Retention) {
	run.retention = retention
	for _, target := range run.workers {
		target.killNode()
		run.startNode(target)
	}
	run.waitUntil(recoveryTimeout, run.checkRedundant)
}

// preloadCatalog takes no time, so it ends the watches instead of sending them all entries at once.
func (run *loadedCluster) preloadCatalog(history scalerun.CatalogSize) scalerun.Preload {
	preload, err := scalerun.PreloadCatalog(run.meta, run.settings.PartitionCount, history, run.Now().Add(-time.Hour))
	run.failures = append(run.failures, err)
	run.meta.DiscardHistory()
	return preload
}

// deletePreloadedEntries lets the final checks read the whole catalog.
func (run *loadedCluster) deletePreloadedEntries() {
	catalog := state.OpenCatalog(run.meta)
	entries, _, _ := catalog.Read(meta.SelectPrefix(state.ObjectPrefix))
	for _, entry := range slices.Backward(entries) {
		if stored, err := state.Decode[state.Object](entry); err == nil && stored.IsUploaded() {
			_, err := catalog.Commit(nil, []meta.Write{{Key: entry.Key}})
			run.failures = append(run.failures, err)
		}
	}
	run.meta.DiscardHistory()
}

// runIdleCluster calls scenario for a redundant cluster without traffic, which has one partition per worker.
func runIdleCluster(t *testing.T, workerCount int, scenario func(*loadedCluster)) {
	run := newLoadedCluster(t, *firstSeed, clusterSize{collectorCount: zoneCount, workerCount: workerCount, spanRate: 1})
	run.PayloadScale = 1
	failures := run.runToCompletion(func(*cluster) {
		run.setRetention(fullRetention)
		scenario(run)
	})
	if err := errors.Join(failures...); err != nil {
		t.Error(err)
	}
}

// If each worker read the catalog, a change would cost as many catalogs as there are workers.
func TestWorkerChangeReadsCatalogAboutOnce(t *testing.T) {
	t.Parallel()
	const (
		period = 30 * time.Second
		// maxCatalogCount allows for the audits that a change causes, a periodic one, and the partitions that move.
		maxCatalogCount = 3
	)
	for _, workerCount := range []int{6, 15} {
		t.Run(fmt.Sprint("workers=", workerCount), func(t *testing.T) {
			t.Parallel()
			runIdleCluster(t, workerCount, func(run *loadedCluster) {
				preload := run.preloadCatalog(scalerun.CatalogSize{
					SpanRate: representedWorkerSpanRate * workerCount, TraceRetention: 24 * time.Hour, ResultRetention: 100 * 24 * time.Hour,
				})
				run.sleep(period)
				target := run.workers[workerCount-1]
				measureChange := func(name string, change func()) {
					run.network.Traffic = map[string]simulation.Traffic{}
					change()
					run.sleep(period)
					actual := float64(run.network.Traffic[simulation.MetaRead].ByteCount) / float64(preload.ByteCount)
					if t.Logf("%s: the nodes have read %.2f catalogs of %d bytes", name, actual, preload.ByteCount); actual > maxCatalogCount {
						t.Errorf("%s: %.2f catalogs were read within %s, expected at most %d", name, actual, period, maxCatalogCount)
					}
				}
				measureChange("no change", func() {})
				measureChange("kill", target.killNode)
				measureChange("restart", func() { run.startNode(target) })
				run.failures = append(run.failures, run.checkRedundant())
				measureChange("addition", func() { run.addMachine(state.RoleWorker) })
			})
		})
	}
}

func (run *loadedCluster) writeObjectFile(holder *machine, name string, data []byte) {
	directory, err := holder.disk.Mount(run.driver).OpenSubdirectory(roles.ObjectDirectory)
	if err != nil {
		panic(err)
	}
	file, err := directory.Create(object.FormatFileName(name))
	if err != nil {
		panic(err)
	}
	_, err = file.WriteAt(append(slices.Clip(data), object.EncodeChecksums(name, data)...), 0)
	run.failures = append(run.failures, err, file.Close())
}

func (run *loadedCluster) hasObjectFile(holder *machine, name string) bool {
	directory, err := holder.disk.Mount(run.driver).OpenSubdirectory(roles.ObjectDirectory)
	if err != nil {
		panic(err)
	}
	fileNames, err := directory.List()
	return err == nil && slices.Contains(fileNames, object.FormatFileName(name))
}

// describeRecentBlock returns the contents of a block that compaction does not read.
func (run *loadedCluster) describeRecentBlock() state.Contents {
	return state.Contents{MinTime: run.Now().Unix(), MaxTime: run.Now().Unix(), HasOnlySingleSpans: true}
}

// addHeldObjects stores objectCount objects on target and on the workers of the other zones.
func (run *loadedCluster) addHeldObjects(target *machine, objectCount, objectBytes int, contents state.Contents) {
	others := slices.DeleteFunc(slices.Clone(run.workers), func(other *machine) bool { return other.zone == target.zone })
	data, collection := make([]byte, objectBytes), state.CollectionBlocks.SelectPartition(0)
	for index := range objectCount {
		name := state.FormatObjectName(collection, state.Guard{Record: "test"}, uint64(index))
		entry := state.Object{Size: int64(objectBytes), Contents: contents}
		for _, holder := range []*machine{target, others[index%len(others)]} {
			run.writeObjectFile(holder, name, data)
			entry.Holders = append(entry.Holders, holder.id)
		}
		_, err := run.meta.Commit(nil, []meta.Write{{Key: collection.FormatObjectKey(name, &entry.Contents), Value: state.Encode(entry)}})
		run.failures = append(run.failures, err)
	}
}

// All copies are of one partition, so one auditor orders the whole repair.
func TestLostCopiesAreRepairedAtHalfTheNetworkRate(t *testing.T) {
	t.Parallel()
	const objectCount, objectBytes, bytesPerSecond = 60, 1 << 20, 2 << 20
	runIdleCluster(t, 6, func(run *loadedCluster) {
		target := run.workers[len(run.workers)-1]
		run.addHeldObjects(target, objectCount, objectBytes, run.describeRecentBlock())
		for _, worker := range run.workers {
			run.hosts[worker].Egress.SetCapacity(bytesPerSecond, 1)
			run.hosts[worker].Ingress.SetCapacity(bytesPerSecond, 1)
		}
		target.killNode()
		run.waitUntil(time.Minute, func() error {
			return run.getQueryService().RemoveNode(context.Background(), target.id, api.RemoveRequest{DiskLost: true})
		})
		startTime := run.Elapsed()
		run.waitUntil(objectCount*objectBytes/(bytesPerSecond/2)*time.Second, func() error {
			if slices.ContainsFunc(run.readSnapshot().Objects, func(stored *state.Object) bool { return slices.Contains(stored.Holders, target.id) }) {
				return fmt.Errorf("%s still holds an object", target.id)
			}
			return nil
		})
		t.Logf("the repair has used %.2f times one worker's network rate", objectCount*objectBytes/(run.Elapsed()-startTime).Seconds()/bytesPerSecond)
	})
}

// No audit lists the worker as a holder, so it has to request them.
func TestStrayFilesAreDeletedAlsoBehindBrokenLinks(t *testing.T) {
	t.Parallel()
	for _, hasBrokenLinks := range []bool{false, true} {
		runIdleCluster(t, 6, func(run *loadedCluster) {
			run.sleep(time.Minute)
			leaderID := run.readSnapshot().Coordinator.Leader.ID
			others := slices.DeleteFunc(slices.Clone(run.workers), func(worker *machine) bool { return worker.id == leaderID })
			target, guard := others[0], state.Guard{Record: "stray", Revision: 1}
			for _, other := range others[1:] {
				if hasBrokenLinks {
					run.network.Cuts[simulation.Link{From: target.id, To: other.id}]++
					run.network.Cuts[simulation.Link{From: other.id, To: target.id}]++
				}
			}
			for partition := range run.settings.PartitionCount {
				run.writeObjectFile(target, state.FormatObjectName(state.CollectionBlocks.SelectPartition(partition), guard, 1), []byte{1})
			}
			run.waitUntil(3*time.Minute, func() error {
				if paths := target.disk.ListPaths(); slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(path, ".stray.") }) {
					return fmt.Errorf("hasBrokenLinks=%t: %s has the files %v, expected no stray one", hasBrokenLinks, target.id, paths)
				}
				return nil
			})
		})
	}
}

// The worker has no file of the scope, as after the loss of its disk, and misses the audit that follows the deletion.
func TestHolderForgetsUnrepairedObjectAfterItsDeletion(t *testing.T) {
	t.Parallel()
	runIdleCluster(t, 6, func(run *loadedCluster) {
		run.sleep(time.Minute)
		leaderID := run.readSnapshot().Coordinator.Leader.ID
		target := run.workers[slices.IndexFunc(run.workers, func(worker *machine) bool { return worker.id != leaderID })]
		entry := state.Object{Size: 1, Holders: []string{target.id, leaderID}}
		entry.Contents = state.Contents{MinTime: run.Now().Unix(), MaxTime: run.Now().Unix(), HasOnlySingleSpans: true}
		var additions, deletions []meta.Write
		for partition := range run.settings.PartitionCount {
			collection := state.CollectionBlocks.SelectPartition(partition)
			key := collection.FormatObjectKey(state.FormatObjectName(collection, state.Guard{Record: "test"}, 1), &entry.Contents)
			additions, deletions = append(additions, meta.Write{Key: key, Value: state.Encode(entry)}), append(deletions, meta.Write{Key: key})
		}
		_, putErr := run.meta.Commit(nil, additions)
		run.sleep(30 * time.Second)
		if run.checkRedundant() == nil {
			t.Error("the cluster is redundant, expected the missing copies to be reported")
		}
		pauseNode(run.cluster, target, func() {
			run.sleep(20 * time.Second)
			_, deleteErr := run.meta.Commit(nil, deletions)
			run.failures = append(run.failures, putErr, deleteErr)
			run.sleep(30 * time.Second)
		})
		run.waitUntil(2*time.Minute, run.checkRedundant)
	})
}

// measureWorkerFailure returns the longest settling delay while a worker is killed, and while it returns.
func measureWorkerFailure(t *testing.T, size clusterSize, history scalerun.CatalogSize) (kill, restart time.Duration) {
	runLoadedSeed(t, *firstSeed, size, func(run *loadedCluster) {
		run.setRetention(fullRetention)
		run.limitToReferenceCapacity()
		run.preloadCatalog(history)
		run.sleep(time.Minute)
		target := run.workers[len(run.workers)-1]
		target.killNode()
		kill = run.observeFor("kill", time.Minute).maxSettleDelay
		run.startNode(target)
		restart = run.observeFor("restart", time.Minute).maxSettleDelay
		run.deletePreloadedEntries()
	})
	return kill, restart
}

func TestCatalogOfFullRetentionDoesNotDelayFailover(t *testing.T) {
	t.Parallel()
	if !*hasFullRetention {
		t.Skip("it needs -full-retention")
	}
	size := selectSize(clusterSize{collectorCount: 12, workerCount: 6, spanRate: 200})
	history := scalerun.CatalogSize{SpanRate: representedWorkerSpanRate * size.workerCount}
	expectedKill, expectedRestart := measureWorkerFailure(t, size, history)
	history.TraceRetention, history.ResultRetention = fullRetention.TraceRetention, fullRetention.ResultRetention
	if kill, restart := measureWorkerFailure(t, size, history); kill > expectedKill*6/5 || restart > expectedRestart*6/5 {
		t.Errorf("the delays are %s and %s, expected at most 20%% above %s and %s", kill, restart, expectedKill, expectedRestart)
	}
}
