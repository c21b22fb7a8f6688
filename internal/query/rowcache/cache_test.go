package rowcache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
)

const partitionCount = 24

// fakeCluster has one span of each of groupCount groups per rule, partition and run. A sealed window has one run.
type fakeCluster struct {
	cache         *Cache
	groupCount    int
	snapshot      *state.Snapshot
	lateVersions  []rules.Version
	listDelay     time.Duration
	listCallCount atomic.Int64

	mutex                         sync.Mutex
	queryCallCount, prefetchCount int
}

func newFakeCluster(maxBytes int64, groupCount int) *fakeCluster {
	snapshot := &state.Snapshot{Settings: state.Settings{Window: time.Minute, PartitionCount: partitionCount}, Cursors: state.NewCursors(partitionCount)}
	return &fakeCluster{cache: New(platform.NewSystemScheduler(), nil, maxBytes), groupCount: groupCount, snapshot: snapshot}
}

// commitRuns adds a run for each of windowEnds to every partition, and settles the windows up to the last one.
func (cluster *fakeCluster) commitRuns(sealedBefore int64, windowEnds ...int64) {
	next := *cluster.snapshot
	next.Revision, next.Cursors, next.Objects = next.Revision+1, state.NewCursors(partitionCount), slices.Clone(next.Objects)
	for partition := range partitionCount {
		cursor := &next.Cursors.Merge[partition]
		cursor.SealedBefore, cursor.ShortenedAfter = sealedBefore, 1
		cursor.CoveredTime = slices.Max(windowEnds) + state.SettleDelaySeconds
		stored := &state.Object{Name: state.FormatObjectName(state.CollectionRuns.SelectPartition(partition), state.Guard{Revision: next.Revision}, 0)}
		for _, windowEnd := range windowEnds {
			stored.Sections = append(stored.Sections, state.Section{Time: windowEnd})
		}
		index, _ := slices.BinarySearchFunc(next.Objects, stored, compareNames)
		next.Objects = slices.Insert(next.Objects, index, stored)
	}
	cluster.snapshot = &next
}

func compareNames(left, right *state.Object) int {
	return slices.Compare([]byte(left.Name), []byte(right.Name))
}

// ListVersions fails unless lateVersions is set.
func (cluster *fakeCluster) ListVersions(_ context.Context, _ int, runs []merge.StoredRun) ([][]rules.Version, error) {
	cluster.listCallCount.Add(1)
	time.Sleep(cluster.listDelay)
	if cluster.lateVersions == nil {
		return nil, errors.New("the run is unreadable")
	}
	return slices.Repeat([][]rules.Version{cluster.lateVersions}, len(runs)), nil
}

func (cluster *fakeCluster) LoadSealed(ctx context.Context, partition int, loads []*Load) error {
	return cluster.LoadUnsealed(ctx, partition, loads, false)
}

func (cluster *fakeCluster) LoadUnsealed(_ context.Context, partition int, loads []*Load, isPrefetch bool) error {
	for _, load := range loads {
		for group := range cluster.groupCount {
			_ = load.Rows.AddRow(fmt.Append(nil, partition, "-", group), []byte{0x41, byte(max(len(load.Runs)-load.KnownRunCount, 1))})
		}
	}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if isPrefetch {
		cluster.prefetchCount++
	} else {
		cluster.queryCallCount++
	}
	return nil
}

func (cluster *fakeCluster) openView() *View {
	return cluster.cache.OpenView(cluster.snapshot, "", cluster)
}

// sumRule returns the spans in the cached ones of the windows that end within ends.
func sumRule(tb testing.TB, view *View, version int, ends EndRange) (spanCount uint64, uncached []EndRange) {
	rule := &rules.Rule{Version: rules.Version(version), IntervalSeconds: 60, Query: &traceql.Query{Function: traceql.FunctionCount}}
	result, err := view.ReadRule(tb.Context(), rule, ends, ReadOptions{})
	for _, window := range result.Windows {
		for _, rows := range window.Parts {
			for index := 0; err == nil && index < len(rows.IDs()); index++ {
				var count uint64
				count, err = aggregate.DecodeSpanCount(rows.GetValue(index))
				spanCount += count
			}
		}
	}
	if err != nil {
		tb.Fatal(err)
	}
	return spanCount, result.Uncached
}

func TestQueriesAfterACommitMakeNoCall(t *testing.T) {
	const ruleCount = 100
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(1<<30, 1)
		checkRules := func(lastEnd int64, expectedRunCount uint64) {
			t.Helper()
			time.Sleep(15 * time.Second)
			view := cluster.openView()
			synctest.Wait()
			for version := range ruleCount {
				if actual, _ := sumRule(t, view, version, EndRange{First: 60, Last: lastEnd}); actual != expectedRunCount*partitionCount {
					t.Fatalf("rule %d has %d spans, expected %d", version, actual, expectedRunCount*partitionCount)
				}
			}
		}
		cluster.commitRuns(0, 60, 120)
		checkRules(120, 2)
		cluster.queryCallCount = 0
		cluster.commitRuns(0, 60, 120) // Late spans.
		checkRules(120, 4)
		cluster.commitRuns(0, 180) // A new window.
		checkRules(180, 5)
		if cluster.queryCallCount != 0 || cluster.prefetchCount != 2*partitionCount {
			t.Errorf("two commits caused %d calls of queries and %d prefetches, expected 0 and %d", cluster.queryCallCount, cluster.prefetchCount, 2*partitionCount)
		}
		time.Sleep(idleTimeout)
		cluster.commitRuns(0, 240)
		cluster.openView()
		if synctest.Wait(); cluster.prefetchCount != 2*partitionCount {
			t.Errorf("idle rules caused %d prefetches, expected 0", cluster.prefetchCount-2*partitionCount)
		}
	})
}

func TestRunWithoutARuleLeavesItsPartsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, ends := newFakeCluster(1<<30, 1), EndRange{First: 60, Last: 60}
		cluster.commitRuns(0, 60)
		sumRule(t, cluster.openView(), 1, ends)
		synctest.Wait()
		cluster.lateVersions, cluster.queryCallCount = []rules.Version{2}, 0
		cluster.commitRuns(0, 60)
		actual, _ := sumRule(t, cluster.openView(), 1, ends)
		synctest.Wait()
		if callCount := cluster.queryCallCount + cluster.prefetchCount; actual != partitionCount || callCount != 0 {
			t.Errorf("the rule has %d spans after %d calls, expected %d after 0", actual, callCount, partitionCount)
		}
	})
}

func TestFirstQueryOfARuleCallsOnlyPartitionsThatHaveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, ends := newFakeCluster(1<<30, 1), EndRange{First: 60, Last: 120}
		cluster.lateVersions, cluster.listDelay = []rules.Version{1, 3}, time.Minute
		cluster.commitRuns(0, 60, 120)
		cluster.commitRuns(0, 120)
		start := time.Now()
		if actual, _ := sumRule(t, cluster.openView(), 1, ends); actual != 3*partitionCount || time.Since(start) != 0 {
			t.Errorf("the first query has %d spans after %s, expected %d without a wait", actual, time.Since(start), 3*partitionCount)
		}
		time.Sleep(2 * cluster.listDelay)
		for version, expectedCallCount := range map[int]int{2: 0, 3: partitionCount} {
			cluster.queryCallCount = 0
			if actual, _ := sumRule(t, cluster.openView(), version, ends); actual != uint64(3*expectedCallCount) || cluster.queryCallCount != expectedCallCount {
				t.Errorf("rule %d has %d spans after %d calls, expected %d after %d", version, actual, cluster.queryCallCount, 3*expectedCallCount, expectedCallCount)
			}
		}
		if actual := cluster.listCallCount.Load(); actual != partitionCount {
			t.Errorf("%d calls have listed versions, expected %d", actual, partitionCount)
		}
	})
}

func TestOlderViewKeepsItsRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, views := newFakeCluster(1<<30, 1), map[meta.Revision]*View{}
		for range 3 {
			cluster.commitRuns(0, 60)
			views[cluster.snapshot.Revision] = cluster.openView()
		}
		for _, revision := range []meta.Revision{2, 1, 3, 2, 1, 3} {
			if actual, _ := sumRule(t, views[revision], 1, EndRange{First: 60, Last: 60}); actual != uint64(revision)*partitionCount {
				t.Errorf("revision %d has %d spans, expected %d", revision, actual, revision*partitionCount)
			}
		}
	})
}

func TestCacheStaysWithinItsLimit(t *testing.T) {
	const maxBytes, windowCount, groupCount = 1 << 20, 100, 20
	cluster := newFakeCluster(maxBytes, groupCount)
	cluster.commitRuns(60*windowCount, 60*windowCount)
	for version := range 50 {
		spanCount, uncached := sumRule(t, cluster.openView(), version, EndRange{First: 60, Last: 60 * int64(1+version*2)})
		for _, ends := range uncached {
			spanCount += uint64((ends.Last-ends.First)/60+1) * partitionCount * groupCount
		}
		if expected := uint64(1+version*2) * partitionCount * groupCount; spanCount != expected {
			t.Fatalf("rule %d has %d spans, expected %d", version, spanCount, expected)
		}
		if actual := cluster.cache.MeasureBytes(); actual <= 0 || actual > maxBytes {
			t.Fatalf("the cache has %d bytes, expected 1 to %d", actual, maxBytes)
		}
	}
}

func TestRuleWithTooManyGroupsIsLoadedOnlyOnce(t *testing.T) {
	cluster, ends := newFakeCluster(1<<30, maxGroupCount/partitionCount+1), EndRange{First: 60, Last: 60}
	cluster.commitRuns(0, 60)
	for range 2 {
		spanCount, uncached := sumRule(t, cluster.openView(), 1, ends)
		if spanCount != 0 || !slices.Equal(uncached, []EndRange{ends}) || cluster.queryCallCount != partitionCount || cluster.cache.MeasureBytes() != 0 {
			t.Errorf("spanCount=%d uncached=%v callCount=%d bytes=%d, expected 0, %v, %d and 0",
				spanCount, uncached, cluster.queryCallCount, cluster.cache.MeasureBytes(), ends, partitionCount)
		}
	}
}

// BenchmarkReadRule reads 5 unsealed windows of 24 partitions.
func BenchmarkReadRule(b *testing.B) {
	for _, groupCount := range []int{1, 600} {
		for _, isCold := range []bool{false, true} {
			b.Run(fmt.Sprintf("groups=%d/cold=%t", groupCount*partitionCount, isCold), func(b *testing.B) {
				cluster, version := newFakeCluster(256<<20, groupCount), 1
				cluster.commitRuns(0, 60, 120, 180, 240, 300)
				for b.Loop() {
					if sumRule(b, cluster.openView(), version, EndRange{First: 60, Last: 300}); isCold {
						version++
					}
				}
			})
		}
	}
}

// BenchmarkPrefetchAfterLateSpans updates 5 windows of 1,400 rules with 30 runs each, after a run with 40 of the rules.
func BenchmarkPrefetchAfterLateSpans(b *testing.B) {
	cluster, windowEnds := newFakeCluster(1<<30, 1), []int64{60, 120, 180, 240, 300}
	for version := range 40 {
		cluster.lateVersions = append(cluster.lateVersions, rules.Version(35*version))
	}
	for range 30 {
		cluster.commitRuns(0, windowEnds...)
	}
	for version := range 1400 {
		sumRule(b, cluster.openView(), version, EndRange{First: 60, Last: 300})
	}
	cluster.cache.prefetchers = slices.Repeat([]prefetcher{{isRunning: true}}, partitionCount) // The benchmark runs them.
	for b.Loop() {
		cluster.commitRuns(0, windowEnds...)
		view, entries := cluster.openView(), cluster.cache.listEntries()
		for partition := range partitionCount {
			view.prefetchPartition(b.Context(), partition, entries)
		}
	}
}
