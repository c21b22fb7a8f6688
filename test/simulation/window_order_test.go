package simulation_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

func TestWindowsAreInTimeOrderWhenResultsObjectsOverlap(t *testing.T) {
	t.Parallel()
	runWithCustomers(t, 2, 1, func(cluster *cluster) {
		cluster.sleep(2 * time.Minute)
		objects := slices.Clone(cluster.readSnapshot().ListObjects(state.CollectionResults.SelectPartition(0)))
		slices.SortFunc(objects, func(left, right *state.Object) int { return cmp.Compare(left.MinTime, right.MinTime) })
		// The newest object gets the bounds that compaction with an object older than all others would give it.
		newest := *objects[len(objects)-1]
		newest.MinTime = objects[0].MinTime - cluster.settings.WindowSeconds()
		_, commitErr := cluster.meta.Commit(nil, []meta.Write{{Key: newest.Key, Value: state.Encode(newest)}})
		windows, err := cluster.getQueryService().ListWindows(t.Context(), nil, nil)
		cluster.failures = append(cluster.failures, commitErr, err)
		if len(objects) < 2 || !slices.IsSortedFunc(windows, func(left, right api.Window) int { return cmp.Compare(left.WindowStart, right.WindowStart) }) {
			cluster.failures = append(cluster.failures, fmt.Errorf("%d objects yield %+v, expected windows of several objects in time order", len(objects), windows))
		}
	})
}
