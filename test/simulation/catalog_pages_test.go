package simulation_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

// checkBlockKeyCount compares the keys of partition 0's blocks in etcd with maxCount.
func (run *loadedCluster) checkBlockKeyCount(maxCount int) error {
	keyCount, err := run.meta.CountKeys(state.CollectionBlocks.SelectPartition(0).Range())
	if err == nil && keyCount > maxCount {
		err = fmt.Errorf("the blocks have %d keys, expected at most %d", keyCount, maxCount)
	}
	return err
}

func TestPackedEntriesAreRepairedAndExpire(t *testing.T) {
	t.Parallel()
	const objectCount = 200
	runIdleCluster(t, 6, func(run *loadedCluster) {
		target, oldTime := run.workers[len(run.workers)-1], run.Now().Add(-48*time.Hour).Unix()
		run.addHeldObjects(target, objectCount, 100, state.Contents{FirstWindow: oldTime, MinTime: oldTime, MaxTime: oldTime, HasOnlySingleSpans: true, HasOnlyKeptTraces: true})
		run.waitUntil(3*time.Minute, func() error { return run.checkBlockKeyCount(1) })
		target.killNode()
		run.waitUntil(time.Minute, func() error {
			return run.getQueryService().RemoveNode(context.Background(), target.id, api.RemoveRequest{DiskLost: true})
		})
		run.waitUntil(3*time.Minute, func() error {
			blocks := run.readSnapshot().ListObjects(state.CollectionBlocks)
			if len(blocks) != objectCount || slices.ContainsFunc(blocks, func(stored *state.Object) bool { return slices.Contains(stored.Holders, target.id) }) {
				return fmt.Errorf("the catalog has %d blocks, expected %d without the holder %s", len(blocks), objectCount, target.id)
			}
			return run.checkBlockKeyCount(1)
		})
		run.sleep(time.Minute) // An audit that lacked the packed entries would have their files deleted.
		for _, stored := range run.readSnapshot().ListObjects(state.CollectionBlocks) {
			for _, holder := range run.workers {
				if slices.Contains(stored.Holders, holder.id) && !run.hasObjectFile(holder, stored.Name) {
					t.Errorf("%s lacks the file of %s", holder.id, stored.Name)
				}
			}
		}
		run.startNode(target)
		run.setRetention(state.Retention{TraceRetention: 24 * time.Hour, SpanRetention: time.Hour, ResultRetention: 24 * time.Hour})
		run.waitUntil(3*time.Minute, func() error {
			if count := len(run.readSnapshot().ListObjects(state.CollectionBlocks)); count > 0 {
				return fmt.Errorf("%d blocks remain after their retention", count)
			}
			return nil
		})
	})
}
