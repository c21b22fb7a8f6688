package query

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func TestStorageForecast(t *testing.T) {
	const gibibyte = 1 << 30
	newGrowth := func(periodSeconds, gibibytesPerDay int64) state.Growth {
		bytesPerDay := gibibytesPerDay * gibibyte
		return state.Growth{PeriodSeconds: periodSeconds, BytesPerDay: bytesPerDay, RequiredBytes: 15 * bytesPerDay}
	}
	equalDisks := []int64{100, 100, 100}
	for _, test := range []struct {
		name            string
		freeGibibytes   []int64
		sharesDisk      bool
		long, short     state.Growth
		expectedProblem string
	}{
		{"sufficient disks", equalDisks, false, newGrowth(86400, 19), newGrowth(600, 19), ""},
		{"daily peak", equalDisks, false, newGrowth(86400, 19), newGrowth(600, 60), ""},
		{"burst in a new cluster", equalDisks, false, newGrowth(120, 60), newGrowth(120, 60), ""},
		{"steady growth", equalDisks, false, newGrowth(3600, 30), newGrowth(600, 1), "in about 10 days"},
		{"sudden rise", equalDisks, false, newGrowth(86400, 19), newGrowth(600, 600), "12 h: at the rate of the last 10 min"},
		{"one large disk", []int64{1000, 10, 10}, false, newGrowth(3600, 3), newGrowth(600, 3), "can store 40 GiB"},
		{"shared disk", []int64{90, 90, 90}, true, newGrowth(3600, 10), newGrowth(600, 10), "can store 90 GiB"},
	} {
		snapshot, reports := &state.Snapshot{}, map[string]*state.Report{}
		for index, freeGibibytes := range test.freeGibibytes {
			node := &state.Node{Process: state.Process{ID: fmt.Sprint("worker-", index)}, Roles: []string{state.RoleWorker}}
			node.MachineID = node.ID // As in three zones. The equal host names suffice.
			if !test.sharesDisk {
				node.Host = node.ID
			}
			snapshot.Nodes, snapshot.Coordinator.Leader = append(snapshot.Nodes, node), node.Process
			usage := state.DiskUsage{FreeBytes: (freeGibibytes + 1) * gibibyte, ReservedBytes: gibibyte}
			reports[node.ID] = &state.Report{DiskUsage: usage, Growths: []state.Growth{test.long, test.short}}
		}
		var status api.Status
		addStorageStatus(&status, snapshot, reports)
		actual, expectsProblem := strings.Join(status.Problems, "\n"), test.expectedProblem != ""
		if !strings.Contains(actual, test.expectedProblem) || (actual != "") != expectsProblem {
			t.Errorf("%s: the problem is %q, expected %q", test.name, actual, test.expectedProblem)
		}
		if (status.Storage.FullAt != 0) != expectsProblem {
			t.Errorf("%s: FullAt is %d, expected a value only with a problem", test.name, status.Storage.FullAt)
		}
	}
}
