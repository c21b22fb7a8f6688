package simulation_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

// maxSplitSettleDelay is the longest time from a window's end until it settles, while partitions are split.
const maxSplitSettleDelay = 30 * time.Second

// requestSplit records a split by factor, and returns the requested count.
func (cluster *cluster) requestSplit(factor int) (partitionCount int) {
	cluster.waitUntil(recoveryTimeout, func() error {
		partitionCount = cmp.Or(partitionCount, cluster.readSnapshot().Settings.PartitionCount*factor)
		_, err := cluster.getQueryService().ChangeSettings(context.Background(), api.SettingsRequest{PartitionCount: &partitionCount})
		return err
	})
	return partitionCount
}

// splitPartitions returns once every partition has forked.
func (cluster *cluster) splitPartitions(factor int) {
	cluster.waitForPartitionCount(cluster.requestSplit(factor))
}

func (cluster *cluster) waitForPartitionCount(expected int) {
	cluster.waitUntil(recoveryTimeout, func() error {
		if actual := cluster.readSnapshot().GetForkedLayout().CountPartitions(); actual != expected {
			return fmt.Errorf("%d partitions have forked, expected %d", actual, expected)
		}
		return nil
	})
}

// startSplits splits the partitions up to maxCount times during duration. Like an operator, it sometimes replaces or
// cancels a request before that has taken effect.
func (cluster *cluster) startSplits(duration time.Duration, maxCount int) {
	cluster.startActivity(0, func() {
		for range maxCount {
			cluster.sleep(cluster.DrawDuration(duration / time.Duration(maxCount)))
			if cluster.DrawChance(0.3) {
				count := cluster.readSnapshot().Settings.PartitionCount * drawElement(cluster, 2, 3)
				// A fault may fail the call, and the split may take effect before the next request.
				_, _ = cluster.getQueryService().ChangeSettings(context.Background(), api.SettingsRequest{PartitionCount: &count})
				cluster.sleep(cluster.DrawDuration(cluster.settings.FlushInterval + 3*time.Second))
			}
			count := cluster.readSnapshot().Settings.PartitionCount * drawElement(cluster, 1, 2, 2, 2, 3)
			_, _ = cluster.getQueryService().ChangeSettings(context.Background(), api.SettingsRequest{PartitionCount: new(min(count, 24))})
			cluster.waitUntil(recoveryTimeout, cluster.checkNoChangeIsPending)
		}
	})
}

func (cluster *cluster) checkNoChangeIsPending() error {
	settings, err := cluster.getQueryService().GetSettings(context.Background())
	if err == nil && settings.Pending != nil {
		return fmt.Errorf("%+v is pending", *settings.Pending)
	}
	return err
}

// listSpreadTraces returns, for each of rangeCount hash ranges, a trace that is not in the sample.
func listSpreadTraces(prefix byte, rangeCount int) []pcommon.TraceID {
	ids := make([]pcommon.TraceID, rangeCount)
	for number := 0; slices.ContainsFunc(ids, pcommon.TraceID.IsEmpty); number++ {
		id := otlp.TraceID{prefix, byte(number), byte(number >> 8)}
		if hash := digest.HashTrace(&id); !hash.IsSampled(0.03) {
			ids[hash.SelectRange(rangeCount)] = pcommon.TraceID(id)
		}
	}
	return ids
}

func (cluster *cluster) sendErrorRoots(ids []pcommon.TraceID) {
	var spans []testSpan
	for _, id := range ids {
		spans = append(spans, testSpan{traceID: id, endTime: cluster.Now(), isError: true})
	}
	cluster.sendUntilFinal(spans...)
}

func (cluster *cluster) checkTraces(ids []pcommon.TraceID, expected string) {
	for _, id := range ids {
		cluster.checkTrace(id, expected)
	}
}

// useTwoPartitions gives traces a memory of about 70 s.
func useTwoPartitions(settings *state.Settings) {
	settings.PartitionCount, settings.TraceMemory, settings.Lateness, settings.FlushInterval = 2, 10*time.Second, 20*time.Second, 10*time.Second
}

func TestPromisesHoldWhilePartitionsSplitUnderFaults(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*cluster){
		"rules":              func(*cluster) {},
		"rules across spans": func(cluster *cluster) { cluster.drawExtraRules = cluster.drawJoinRules },
		"combiners and relays": func(cluster *cluster) {
			for range state.MinCombinedCollectors {
				cluster.addMachine(state.RoleCollector)
			}
			cluster.splitPartitions(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeedRange(t, max(*seedCount/16, 1), func(cluster *cluster) {
				prepare(cluster)
				cluster.startSplits(trafficDuration*3/2, 2)
				runOverlappingFaults(cluster)
			})
		})
	}
}

func TestExportsAreExactWhilePartitionsSplit(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/25, 1), func(cluster *cluster) {
		cluster.startActivity(20*time.Second, func() { cluster.startSplits(2*trafficDuration, 2) })
		runExportUnderFaults(cluster)
	})
}

func TestWindowsSettleWhilePartitionsSplit(t *testing.T) {
	t.Parallel()
	runSettlingSeeds(t, func(cluster *cluster) {
		run := startSettlingRun(cluster, maxSplitSettleDelay)
		for range 2 {
			cluster.sleep(time.Minute + cluster.DrawDuration(10*time.Second))
			cluster.splitPartitions(2)
		}
		cluster.sleep(time.Minute)
		run.finishRun()
	})
}

// Each state of a split meets a crash of the coordinator, of a parent's worker and of a child's worker.
func TestSplitOutlastsACrashInEachState(t *testing.T) {
	t.Parallel()
	states := map[string]func(*state.Snapshot) bool{
		"following": func(snapshot *state.Snapshot) bool { return snapshot.Coordinator.Followers[3] != "" },
		"unforked":  func(snapshot *state.Snapshot) bool { return snapshot.Settings.PartitionCount == 4 },
		"forked": func(snapshot *state.Snapshot) bool {
			return len(snapshot.Cursors.Decide) == 4 && !snapshot.AwaitsFork(3)
		},
	}
	targets := map[string]func(*state.Coordinator) string{
		"coordinator":  func(record *state.Coordinator) string { return record.Leader.ID },
		"first parent": func(record *state.Coordinator) string { return record.Assignments[0] },
		"last parent":  func(record *state.Coordinator) string { return record.Assignments[1] },
		"child": func(record *state.Coordinator) string {
			return cmp.Or(record.Followers[3], record.Assignments[len(record.Assignments)-1])
		},
	}
	for stateName, isReached := range states {
		for targetName, findTarget := range targets {
			t.Run(stateName+"/"+targetName, func(t *testing.T) {
				runWithSettings(t, *firstSeed, useTwoPartitions, func(cluster *cluster) {
					cluster.startTraffic(trafficDuration)
					cluster.sleep(45 * time.Second)
					count := cluster.requestSplit(2)
					for !isReached(cluster.readSnapshot()) {
						cluster.sleep(time.Millisecond)
					}
					id := findTarget(&cluster.readSnapshot().Coordinator)
					target := cluster.machines[slices.IndexFunc(cluster.machines, func(candidate *machine) bool { return candidate.id == id })]
					target.killNode()
					cluster.waitForPartitionCount(count)
					cluster.startNode(target)
					cluster.checkPromises()
				})
			})
		}
	}
}

// The forks take milliseconds, so a fault at a random time would rarely meet them. A stalled worker prolongs them.
func TestPromisesHoldUnderFaultsAmongTheForks(t *testing.T) {
	t.Parallel()
	kinds := slices.DeleteFunc(slices.Clone(faults), func(kind fault) bool { return kind.isExclusive })
	runSeedRange(t, max(*seedCount/8, 1), func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		cluster.startTraffic(trafficDuration)
		for range 2 {
			cluster.sleep(cluster.DrawDuration(trafficDuration / 2))
			count := cluster.requestSplit(2)
			for deadline := cluster.Now().Add(time.Minute); cluster.readSnapshot().Settings.PartitionCount < count && cluster.Now().Before(deadline); {
				cluster.sleep(time.Millisecond)
			}
			stalled := drawElement(cluster, cluster.listMachines(state.RoleWorker)...)
			stalled.slowStep = state.KindDecide
			for range 1 + cluster.Random.IntN(3) {
				kind := drawElement(cluster, kinds...)
				cluster.startActivity(cluster.DrawDuration(drawElement(cluster, 5*time.Millisecond, 3*time.Second)), func() {
					cluster.injectFault(kind, func() { cluster.sleep(cluster.DrawDuration(15 * time.Second)) })
				})
			}
			cluster.sleep(cluster.DrawDuration(15 * time.Second))
			stalled.slowStep = ""
			cluster.waitUntil(recoveryTimeout, cluster.checkNoChangeIsPending)
		}
		cluster.checkPromises()
	})
}

// The traces of each group are in another place at the splits: the hold, the log, the archive or the folded index.
func TestTracesContinueAcrossTwoSplits(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"at once": 0, "after expiry": 6 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runWithSettings(t, 1, useTwoPartitions, func(cluster *cluster) {
				backend := cluster.startExportBackend()
				archived, folded, logged, held := listSpreadTraces(1, 12), listSpreadTraces(2, 12), listSpreadTraces(3, 12), listSpreadTraces(4, 12)
				cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
				cluster.sendErrorRoots(archived)
				cluster.sendHealthyChildren(folded...)
				cluster.sleep(6 * time.Minute)
				cluster.sendErrorRoots(logged)
				cluster.sleep(50 * time.Second)

				count := cluster.requestSplit(2)
				cluster.sendHealthyChildren(held...)
				cluster.waitForPartitionCount(count)
				cluster.sendErrorRoots(held)
				cluster.sleep(pause)
				cluster.splitPartitions(3)
				cluster.sendHealthyChildren(slices.Concat(archived, logged)...)
				cluster.sendErrorRoots(folded)
				cluster.sleep(time.Minute)

				checkAll := func() {
					for index := range held {
						for _, id := range []pcommon.TraceID{archived[index], logged[index], held[index]} {
							cluster.checkTrace(id, "complete 11")
							cluster.checkInterfaces(id, expectedComplete)
						}
						cluster.checkInterfaces(folded[index], expectedFoldedEarlier)
					}
				}
				checkAll()
				if count := len(slices.DeleteFunc(slices.Clone(backend.statuses), func(status string) bool { return status != api.TraceIncomplete })); count != len(folded) ||
					len(backend.statuses) != 3*11*len(held)+len(folded) {
					t.Errorf("%d spans were forwarded and %d as incomplete, expected each once, and only those of the folded traces", len(backend.statuses), count)
				}
				cluster.restartAllNodes()
				cluster.sleep(15 * time.Minute) // The logs expire, and compaction merges objects from before and after the splits.
				checkAll()
				cluster.checkPromises()

				cluster.sleep(2*cluster.retention.TraceRetention + 20*time.Minute)
				for _, remaining := range cluster.readSnapshot().Objects {
					if !strings.HasPrefix(remaining.Name, "results.") {
						t.Errorf("object %s remains after the last trace has expired", remaining.Name)
					}
				}
			})
		})
	}
}

// The identities of one group are in the log, and those of the other in a future object.
func TestRetryAfterSplitIsADuplicate(t *testing.T) {
	runWithSettings(t, 1, func(settings *state.Settings) { useTwoPartitions(settings); settings.Lateness = 5 * time.Minute }, func(cluster *cluster) {
		const offset = 22 * time.Minute
		var logged, future []testSpan
		for _, id := range listSpreadTraces(1, 8) {
			logged = append(logged, testSpan{traceID: id, endTime: cluster.Now()})
			future = append(future, testSpan{traceID: id, index: 1, endTime: cluster.Now().Add(offset)})
		}
		cluster.sendUntilFinal(logged...)
		cluster.setClockOffset(offset)
		cluster.sleep(3 * time.Second)
		cluster.exportSpans(cluster.machines[0], future)
		cluster.setClockOffset(0)
		cluster.sleep(time.Minute)
		if len(cluster.readSnapshot().ListObjects(state.CollectionFuture)) == 0 {
			t.Error("no future object exists, expected one per partition")
		}
		cluster.splitPartitions(2)
		cluster.splitPartitions(2)
		cluster.sendUntilFinal(logged...)
		cluster.sleep(offset - 2*time.Minute)
		cluster.restartAllNodes()
		cluster.sendUntilFinal(future...)
		cluster.sleep(10 * time.Minute)
		cluster.checkAdmittedSpanCount(uint64(len(logged) + len(future)))
		if objects := cluster.readSnapshot().ListObjects(state.CollectionFuture); len(objects) > 0 {
			t.Errorf("object %s remains after its window has sealed", objects[0].Name)
		}
	})
}

// An output from before the split goes to the parents' blocks, so a child's own progress proves nothing about it.
func TestTraceIsPendingUntilItsParentHasStoredIt(t *testing.T) {
	runWithSettings(t, 1, useTwoPartitions, func(cluster *cluster) {
		ids := listSpreadTraces(1, 4)
		cluster.addMachine(state.RoleWorker)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.sendErrorRoots(ids)
		cluster.sleep(25 * time.Second)
		setSlowStep := func(step state.Kind) {
			for _, target := range cluster.machines {
				if step == "" || slices.Contains(cluster.readSnapshot().Coordinator.Assignments, target.id) {
					target.slowStep = step
				}
			}
		}
		setSlowStep(state.KindStore)
		cluster.sleep(22 * time.Second)
		cluster.splitPartitions(2)
		cluster.sleep(12 * time.Second)
		cursors := cluster.readSnapshot().Cursors.Store
		if max(cursors[2].Cut-cursors[0].Cut, cursors[3].Cut-cursors[1].Cut) <= 0 {
			t.Errorf("the cursors are %+v, expected a child ahead of its parent", cursors)
		}
		cluster.checkTraces(ids, "pending 1")
		setSlowStep("")
		cluster.sleep(time.Minute)
		cluster.checkTraces(ids, "complete 1")
		cluster.checkPromises()
	})
}

// A collector has the verdicts of the old layout, or is about to ask for them, when it is paused.
func TestPausedReducerCountsEachSpanOnce(t *testing.T) {
	runSeedsWithSettings(t, 4, useTwoPartitions, func(cluster *cluster) {
		cluster.startTraffic(trafficDuration)
		cluster.sleep(45 * time.Second)
		count := cluster.requestSplit(2)
		for flushCut := cluster.readSnapshot().Coordinator.FlushCut; cluster.readSnapshot().Coordinator.FlushCut == flushCut; {
			cluster.sleep(time.Millisecond)
		}
		pauseNode(cluster, cluster.listMachines(state.RoleCollector)[0], func() { cluster.waitForPartitionCount(count) })
		cluster.checkPromises()
	})
}

func TestSpansAwaitTheirRulesAcrossASplit(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.startTraffic(trafficDuration)
		cluster.sleep(time.Minute)
		if len(cluster.readSnapshot().ListObjects(state.CollectionDeferred)) == 0 {
			cluster.failures = append(cluster.failures, errors.New("no span is deferred, expected all"))
		}
		cluster.splitPartitions(3)
		cluster.sleep(20 * time.Second)
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		cluster.checkPromises()
	})
}

// restoreOverUnreliableNetwork repeats each failed call, some of which have committed a part of their object.
func (cluster *cluster) restoreOverUnreliableNetwork(files map[string][]byte) {
	service, serviceErr := cluster.getQueryService().GetBackupService()
	manifest, manifestErr := backup.DecodeManifest(files[backup.ManifestFileName])
	_, err := service.BeginRestore(files[backup.ManifestFileName], "")
	cluster.failures = append(cluster.failures, serviceErr, manifestErr, err)
	cluster.network.AnomalyRate = 0.03
	countsByPartition := map[int]int{}
	for _, entry := range manifest.Entries {
		partition := state.ParseObjectPartition(entry.Name)
		cluster.waitUntil(recoveryTimeout, func() error {
			return service.RestoreObject(manifest.ID, countsByPartition[partition], entry, files[entry.FormatPath()])
		})
		countsByPartition[partition]++
	}
	cluster.network.AnomalyRate = 0
	cluster.waitUntil(recoveryTimeout, func() error { return cluster.restoreBackup(files) })
}

func TestRestoreIntoAnotherPartitionCount(t *testing.T) {
	t.Parallel()
	for _, partitionCount := range []int{1, 3, 12} {
		t.Run(fmt.Sprint("partitions=", partitionCount), func(t *testing.T) {
			runWithSettings(t, 1, useTwoPartitions, func(cluster *cluster) {
				run := &restoreRun{cluster: cluster, spanCounts: map[int64]uint64{}}
				archived, folded, logged := listSpreadTraces(2, 12), listSpreadTraces(3, 12), listSpreadTraces(4, 12)
				cluster.sendErrorRoots(archived)
				cluster.sendHealthyChildren(folded...)
				run.spanCounts[cluster.settings.AlignToWindow(cluster.Now().Unix())] += uint64(11 * len(archived))
				cluster.sleep(5 * time.Minute)
				cluster.splitPartitions(2)
				cluster.sendHealthyChildren(archived...)
				cluster.sendErrorRoots(logged)
				run.spanCounts[cluster.settings.AlignToWindow(cluster.Now().Unix())] += uint64(11 * len(archived))
				run.sendSpans(80 * time.Second)
				cluster.splitPartitions(2)
				files, err := cluster.saveBackup()
				cluster.failures = append(cluster.failures, err)

				cluster.settings.PartitionCount = partitionCount
				cluster.replaceCluster(time.Minute)
				cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
				if partitionCount == 3 {
					cluster.splitPartitions(2)
				}
				cluster.restoreOverUnreliableNetwork(files)
				cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
				cluster.checkTraces(archived, "complete 11")
				cluster.checkTraces(logged, "complete 1")
				run.sendSpans(3 * time.Minute)
				cluster.sleep(3 * time.Minute)
				cluster.failures = append(cluster.failures, run.checkWindows(), run.checkResults())

				cluster.splitPartitions(2)
				cluster.sendHealthyChildren(logged...)
				cluster.sendErrorRoots(folded)
				cluster.sleep(time.Minute)
				cluster.checkTraces(logged, "incomplete 11") // They span the gap.
				for _, id := range folded {
					cluster.checkInterfaces(id, expectedFoldedEarlier)
				}
			})
		})
	}
}

// rollBackMetadata takes its log after 4 to 5 minutes, and recovers from it 11 minutes later.
func TestOlderMetadataKeepsDataAroundASplit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		splitDelay time.Duration
		hasBucket  bool
	}{
		"split in the log": {3*time.Minute + 30*time.Second, false}, "forgotten split": {6 * time.Minute, false},
		"forgotten split with uploads": {6 * time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			runShortMemorySeeds(t, max(*seedCount/50, 1), func(cluster *cluster) {
				if test.hasBucket {
					cluster.startBucket(time.Minute)
				}
				cluster.startActivity(test.splitDelay, func() { cluster.splitPartitions(3) })
				run := &errorTraceRun{cluster: cluster, spanAges: []time.Duration{0, 0}}
				cluster.compareOldData(run.rollBackMetadata(func() {}))
				cluster.waitUntil(15*time.Minute, cluster.checkAdoptionHasEnded)
				run.checkTracesAreStored()
				var spanCount int
				for _, block := range cluster.readSnapshot().ListObjects(state.CollectionBlocks) {
					spanCount += int(block.SpanCount)
				}
				if spanCount != len(run.traceIDs) {
					cluster.failures = append(cluster.failures, fmt.Errorf("the blocks have %d spans, expected %d", spanCount, len(run.traceIDs)))
				}
				cluster.waitUntilNoGarbage()
				cluster.splitPartitions(2)
				run.sendTraces(time.Minute)
				cluster.sleep(time.Minute)
				run.checkTracesAreStored()
			})
		})
	}
}

func TestLossOfAnInheritedLogMarksWindowsAndSealingResumes(t *testing.T) {
	runWithSettings(t, 1, useTwoPartitions, func(cluster *cluster) {
		ids := listSpreadTraces(1, 8)
		cluster.sendErrorRoots(ids)
		cluster.sleep(15 * time.Second)
		lostName := cluster.readSnapshot().ListObjects(state.CollectionLog.SelectPartition(1))[0].Name
		cluster.splitPartitions(2)
		cluster.sendHealthyChildren(ids...)
		cluster.splitPartitions(2)
		cluster.restartAcross(func() { cluster.deleteFiles("objects/" + lostName) })
		cluster.sleep(simulation.MaxMessageDelay)
		_, err := cluster.meta.Commit(nil, []meta.Write{state.BuildDiscardWrite()})
		cluster.failures = append(cluster.failures, err)
		lossTime := cluster.Now().Unix()
		cluster.waitUntil(recoveryTimeout, func() error {
			if snapshot := cluster.readSnapshot(); snapshot.DiscardRevision != 0 || snapshot.FindSealedBoundary() < lossTime || len(snapshot.Losses) == 0 {
				return fmt.Errorf("%d losses are recorded, and the windows before %d are sealed, expected a loss and %d", len(snapshot.Losses), snapshot.FindSealedBoundary(), lossTime)
			}
			return nil
		})
		for _, id := range ids {
			if actual := cluster.describeTrace(id); strings.HasPrefix(actual, api.TraceComplete) && actual != "complete 11" {
				t.Errorf("trace %s is %q, expected it to be whole, or not complete", id, actual)
			}
		}
		cluster.waitUntilNoGarbage()
	})
}

func TestInvalidPartitionCountIsRefused(t *testing.T) {
	runWithSettings(t, 1, useTwoPartitions, func(cluster *cluster) {
		cluster.splitPartitions(2)
		for _, count := range []int{-4, 0, 2, 6, 100, 260} {
			_, err := cluster.getQueryService().ChangeSettings(context.Background(), api.SettingsRequest{PartitionCount: &count})
			if refusal, isRefused := errors.AsType[*api.Error](err); !isRefused || refusal.StatusCode != http.StatusBadRequest {
				t.Errorf("partition_count=%d returned %v, expected status 400", count, err)
			}
		}
		cluster.failures = append(cluster.failures, cluster.checkNoChangeIsPending())
	})
}

// The second part is computed after the split, or before it and committed afterwards.
func TestLargeRecordFinishesInTheLayoutOfItsFirstPart(t *testing.T) {
	t.Parallel()
	for name, setBlocked := range map[string]func(*machine, bool){
		"blocked verdicts": func(target *machine, isBlocked bool) { target.isReduceSlow = isBlocked },
		"blocked commit": func(target *machine, isBlocked bool) {
			if target.slowStep = ""; isBlocked {
				target.slowStep = state.KindStream
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSettings(t, 0, func(settings *state.Settings) { settings.PartitionCount = 16 }, func(cluster *cluster) {
				var spans []testSpan
				for index := range 200 {
					spans = append(spans, cluster.buildPayloadSpan(index, 3))
					spans[index].isError = index%2 == 0
				}
				spans[1].payload = cluster.generateRandomBytes(13 << 20)
				cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], spans)
				isPartlyReleased := func() bool {
					return slices.ContainsFunc(cluster.readSnapshot().Streams, func(stream *state.Stream) bool { return stream.ReducedPartitionCount > 0 })
				}
				for deadline := cluster.Now().Add(2 * time.Minute); !isPartlyReleased() && cluster.Now().Before(deadline); {
					cluster.sleep(time.Millisecond)
				}
				for _, target := range cluster.machines {
					setBlocked(target, true)
				}
				if cluster.splitPartitions(2); !isPartlyReleased() {
					t.Error("no record is partly released after the split, expected one")
				}
				for _, target := range cluster.machines {
					setBlocked(target, false)
				}
				cluster.checkPromises()
			})
		})
	}
}
