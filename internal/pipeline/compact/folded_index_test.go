package compact

import (
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/task"
)

// mergeFoldedEntries applies every due merge to catalog entries, and returns the number of rewritten bytes.
func mergeFoldedEntries(t *testing.T, objects *[]*state.Object, now, periodSeconds int64) (rewrittenBytes int64) {
	t.Helper()
	for {
		inputs := selectFoldedInputs(*objects, now, periodSeconds)
		if len(inputs) == 0 {
			return rewrittenBytes
		}
		var size int64
		for _, input := range inputs {
			size += input.Size
		}
		if len(inputs) > task.MaxDeletedObjects || size > maxFoldedMergeBytes {
			t.Fatalf("a merge has %d inputs of %d bytes, which exceeds a limit", len(inputs), size)
		}
		rewrittenBytes += size
		*objects = slices.DeleteFunc(*objects, func(stored *state.Object) bool { return slices.Contains(inputs, stored) })
		for ; size > 0; size -= foldedShardBytes {
			*objects = append(*objects, &state.Object{Size: min(size, foldedShardBytes), Contents: mergeContents(inputs)})
		}
		slices.SortStableFunc(*objects, compareTimes)
	}
}

// One of 32 partitions indexes 131,250 traces per minute at 2M spans/s, and a merged trace takes 2.7 bytes.
func TestFoldedIndexHasFewRunsAtFullRetention(t *testing.T) {
	const retentionSeconds, bytesPerMinute = 14 * 24 * 3600, 131_250 * 27 / 10
	var objects []*state.Object
	var rewrittenBytes, addedBytes int64
	maxRunCount := 0
	for now := int64(60); now < retentionSeconds; now += 60 {
		objects = append(objects, &state.Object{Size: bytesPerMinute, Contents: state.Contents{MinTime: now, MaxTime: now}})
		addedBytes += bytesPerMinute
		if now < 6*3600 {
			continue // Compaction starts with a backlog.
		}
		rewrittenBytes += mergeFoldedEntries(t, &objects, now, retentionSeconds/state.RetentionDivisor)
		maxRunCount = max(maxRunCount, len(groupFoldedRuns(objects)))
	}
	rewriteCount := float64(rewrittenBytes) / float64(addedBytes)
	t.Logf("max_run_count=%d object_count=%d rewrite_count=%.1f", maxRunCount, len(objects), rewriteCount)
	if maxRunCount > 13 || len(objects) > 130 || rewriteCount > 20 {
		t.Error("expected at most 13 runs, 130 objects and 20 rewrites of each fingerprint")
	}
}
