package rowcache

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
)

// burstLoader has rows only in the windows that end by lastEnd.
type burstLoader struct {
	*fakeCluster
	lastEnd  int64
	keyBytes int
	// maxCallBytes is the size of the most keys that one call has loaded.
	maxCallBytes atomic.Int64
}

func (loader *burstLoader) LoadSealed(_ context.Context, partition int, loads []*Load) error {
	var byteCount int64
	for _, load := range loads {
		for group := 0; group < loader.groupCount && load.WindowEnd <= loader.lastEnd && partition == 0; group++ {
			if err := load.Rows.AddRow(fmt.Appendf(nil, "%0*d", loader.keyBytes, group), []byte{0x41, 1}); err != nil {
				return err
			}
			byteCount += int64(loader.keyBytes)
			loader.maxCallBytes.Store(max(loader.maxCallBytes.Load(), byteCount))
		}
	}
	return nil
}

func TestLoadAfterEmptyWindowsStaysWithinTheCacheLimit(t *testing.T) {
	const maxBytes, burstWindowCount, groupCount, keyBytes = 8 << 20, 256, 100, 1000
	cluster, ends := newFakeCluster(maxBytes, groupCount), EndRange{First: 60, Last: 60 * (burstWindowCount + firstBatchWindowCount)}
	cluster.commitRuns(ends.Last, ends.Last)
	loader := &burstLoader{fakeCluster: cluster, lastEnd: 60 * burstWindowCount, keyBytes: keyBytes}
	spanCount, uncached := sumRule(t, cluster.cache.OpenView(cluster.snapshot, "", loader), 1, ends)
	if spanCount != burstWindowCount*groupCount || len(uncached) != 0 {
		t.Errorf("spanCount=%d uncached=%v, expected %d and none", spanCount, uncached, burstWindowCount*groupCount)
	}
	if actual := loader.maxCallBytes.Load(); actual > maxBytes {
		t.Errorf("one load held %d bytes, expected at most %d", actual, maxBytes)
	}
}

func TestRefusedLoadLeavesItsWindowsUncached(t *testing.T) {
	cluster, ends := newFakeCluster(1<<30, 2000), EndRange{First: 60, Last: 60}
	cluster.commitRuns(0, 60)
	cluster.cache.loadingBytes.Store(cluster.cache.maxBytes) // The loads of other reads.
	if spanCount, uncached := sumRule(t, cluster.openView(), 1, ends); spanCount != 0 || len(uncached) != 1 || uncached[0] != ends {
		t.Errorf("spanCount=%d uncached=%v, expected 0 and %v", spanCount, uncached, ends)
	}
	if actual := cluster.cache.loadingBytes.Add(-cluster.cache.maxBytes); actual != 0 {
		t.Errorf("loadingBytes is %d after the read, expected 0", actual)
	}
	if spanCount, _ := sumRule(t, cluster.openView(), 1, ends); spanCount != 2000*partitionCount {
		t.Errorf("the next read has %d spans, expected %d", spanCount, 2000*partitionCount)
	}
}
