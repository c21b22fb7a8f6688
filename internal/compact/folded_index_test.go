package compact

import (
	"errors"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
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

func TestFoldedObjectExpiresAfterItsDependentBlocks(t *testing.T) {
	const indexTime, retentionSeconds = 10_000, 1000
	for name, testCase := range map[string]struct {
		retentionTime, storedBefore, blockTime int64
		losses                                 []*state.Loss
		isExpired                              bool
	}{
		"no dependent block":     {12_000, 12_000, 11_001, nil, true},
		"dependent block":        {12_000, 12_000, 11_000, nil, false},
		"within the retention":   {11_000, 12_000, 11_001, nil, false},
		"store is behind":        {12_000, 11_000, 11_001, nil, false},
		"restore is in progress": {12_000, 12_000, 11_001, []*state.Loss{{Cause: state.LossDuringRestore}}, false},
	} {
		store := &simulation.MetaStore{}
		block := state.Contents{FirstWindow: testCase.blockTime, MinTime: 11_500, MaxTime: 11_500}
		key := state.CollectionBlocks.SelectPartition(0).FormatObjectKey("blocks.0.store-0.1.1", &block)
		_, commitErr := store.Commit(nil, []meta.Write{{Key: key, Value: state.Encode(block)}})
		environment := &state.Environment{Meta: store, Scheduler: platform.NewSystemScheduler()}
		storeCursor := state.StoreCursor{ConsumerCursor: state.ConsumerCursor{StepCursor: state.StepCursor{Watermark: state.Watermark{CoveredTime: testCase.storedBefore}}}}
		snapshot := &state.Snapshot{Losses: testCase.losses}
		snapshot.Cursors = state.Cursors{Store: []state.StoreCursor{storeCursor}}
		snapshot.Coordinator.Floor = testCase.retentionTime
		snapshot.Coordinator.RetentionClocks.Traces.Offset = testCase.retentionTime
		objects := []*state.Object{{Contents: state.Contents{MinTime: indexTime, MaxTime: indexTime}}}
		partition := NewPartition(environment, nil, 0, nil, 0)
		expired, err := partition.selectExpiredFoldedObjects(snapshot, state.CollectionFolded, objects, retentionSeconds)
		if err := errors.Join(commitErr, err); err != nil || (len(expired) > 0) != testCase.isExpired {
			t.Errorf("%s: %d objects expire (%v), expected is_expired=%v", name, len(expired), err, testCase.isExpired)
		}
	}
}

func TestLegacyRunIsNotMergedWithCurrentOnes(t *testing.T) {
	var objects []*state.Object
	for now := range int64(3) {
		contents := state.Contents{MinTime: now, MaxTime: now, HasSecondFingerprints: now > 0}
		objects = append(objects, &state.Object{Size: 1, Contents: contents})
	}
	if actual := selectFoldedInputs(objects, 3, 100); !slices.Equal(actual, objects[1:]) {
		t.Errorf("the merge has %d inputs, expected the 2 current ones", len(actual))
	}
}
