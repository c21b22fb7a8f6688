package compact

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/discard"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// detachLargeWindows discards each sealed large window of the partition that has a lost shard, and records it in the
// cursor. Its rows can then be taken from the results of its forgotten final merge, which no reader or merger repeats.
// The window becomes partial, because nothing shows that this merge had finished.
func (run *salvage) detachLargeWindows() error {
	shards := state.CollectionShards.SelectPartition(run.index)
	snapshot, err := run.environment.NewReader().ReadAll(shards.Range())
	if err != nil || len(snapshot.Objects) == 0 {
		return err
	}
	inventory := object.FetchInventory(run.environment, snapshot, string(shards)+".")
	if inventory.Failure != nil {
		return inventory.Failure
	}
	for _, window := range snapshot.LargeWindows {
		losses := discard.ListSealedLosses(snapshot, inventory.SelectLost(snapshot.ListObjects(window.SelectShards())))
		if len(losses) == 0 || snapshot.IsDiscarded(window) {
			continue
		}
		if !run.isDetached(merge.ResultKey{Version: window.Version, WindowEnd: window.End}) {
			detached := state.DetachedWindow{Version: window.Version, End: window.End, Revision: window.Revision}
			run.cursor.DetachedWindows = append(slices.Clip(run.cursor.DetachedWindows), detached)
			if err := run.commitCursor(); err != nil {
				return err
			}
		}
		lost, key := *window, window.FormatName().Key()
		lost.IsLost, losses[0].Key = true, state.KindLoss.FormatName(fmt.Sprint("salvage-", window.End)).Key()
		writes := []meta.Write{{Key: key, Value: state.Encode(lost)}, losses[0].BuildWrite()}
		if _, err := run.environment.Meta.Commit([]meta.Condition{{Key: key, Revision: window.Revision}}, writes); err != nil {
			return err
		}
	}
	return nil
}

func (run *salvage) isDetached(key merge.ResultKey) bool {
	return slices.ContainsFunc(run.cursor.DetachedWindows, func(window state.DetachedWindow) bool {
		return window.Version == key.Version && window.End == key.WindowEnd
	})
}

// isFromDetachedWindow reports whether the forgotten final merge of a detached window has written stored.
func (run *salvage) isFromDetachedWindow(stored *state.Object) bool {
	guard, _ := state.ParseObjectGuard(stored.Name)
	return slices.ContainsFunc(run.cursor.DetachedWindows, func(detached state.DetachedWindow) bool {
		window := state.LargeWindow{Partition: run.index, Version: detached.Version, End: detached.End}
		return guard.Record == window.FormatName() && guard.Revision >= detached.Revision
	})
}
