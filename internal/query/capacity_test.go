package query

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestStatusSaysWhenToAddPartitionsOrWorkers(t *testing.T) {
	for name, test := range map[string]struct {
		ratePerPartition uint64
		owners           []string
		isBusy           bool
		memoryBytes      int64
		expected         string
	}{
		"within the capacity": {85_000, []string{"a", "a"}, false, 750, "[]"},
		"idle but waiting":    {10, []string{"a", "a"}, true, 0, "[]"},
		"too few partitions":  {90_000, []string{"a", "b"}, false, 0, "settings set --partitions 4"},
		"too few workers":     {5000, []string{"a", "a"}, true, 0, "add a worker"},
		"too small workers":   {5000, []string{"a", "b"}, true, 0, "add workers, up to one per partition, and run `spanfold settings set --partitions 4`"},
		"too few for merge":   {900_000, []string{"a", "b"}, false, 0, "restore a backup into a new cluster with --partitions=22"},
		"too little memory":   {5000, []string{"a", "a"}, false, 751, "a needs over 75% of its memory. To resolve: add a worker"},
	} {
		snapshot := &state.Snapshot{Settings: state.Settings{Window: time.Minute, PartitionCount: 2}, Cursors: state.NewCursors(2)}
		snapshot.Coordinator.Assignments, snapshot.Coordinator.AreWorkersBusy = test.owners, test.isBusy
		for index := range snapshot.Cursors.Decide {
			cursor := &snapshot.Cursors.Decide[index]
			cursor.Cut, cursor.CoveredTime = 1, 675
			cursor.Counts = state.WindowCounts{600: {Unique: 60 * test.ratePerPartition}, 660: {Unique: 1}}
		}
		reports := map[string]*state.Report{"a": {RequiredMemoryBytes: test.memoryBytes, MemoryLimitBytes: 1000}}
		if actual := fmt.Sprint(listCapacityWarnings(snapshot, reports)); !strings.Contains(actual, test.expected) {
			t.Errorf("%s: the warnings are %s, expected %q", name, actual, test.expected)
		}
	}
}
