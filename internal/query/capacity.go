package query

import (
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// maxPartitionRate is the documented capacity of a partition, in spans per second (journal/medium-size.md).
	maxPartitionRate = 85_000
	// Below minBusyRate spans per second and partition, busy workers wait for something that more workers would not speed up.
	minBusyRate = 1000
	// maxMemoryPercent of its limit leaves a worker no room for a failed one's partition.
	maxMemoryPercent = 75
)

// measureSpanRate returns the unique spans per second of the newest window that decide has counted, except for late spans.
func measureSpanRate(snapshot *state.Snapshot) (spansPerSecond int64) {
	windowSeconds := snapshot.Settings.WindowSeconds()
	window := snapshot.Settings.AlignToWindow(max(snapshot.FindProgress(state.KindDecide).CoveredTime-state.SettleDelaySeconds, 0)) - windowSeconds
	var spanCount uint64
	for index := range snapshot.Cursors.Decide {
		if counts := snapshot.Cursors.Decide[index].Counts[window]; counts != nil {
			spanCount += counts.Unique
		}
	}
	return int64(spanCount) / windowSeconds
}

// listCapacityWarnings says when the cluster needs more partitions or workers.
func listCapacityWarnings(snapshot *state.Snapshot, reports map[string]*state.Report) (warnings []string) {
	rate, partitionCount := measureSpanRate(snapshot), int64(snapshot.Settings.PartitionCount)
	if rate > partitionCount*maxPartitionRate {
		warnings = append(warnings, api.AddRemedy(
			fmt.Sprintf("%d spans/s exceed the %d that %d partitions are sized for", rate, partitionCount*maxPartitionRate, partitionCount),
			fmt.Sprintf("move the traffic, or a part of it, to a new cluster; all of it needs at least --partitions=%d", (rate+maxPartitionRate-1)/maxPartitionRate)))
	}
	owners := slices.Compact(slices.Sorted(slices.Values(snapshot.Coordinator.Assignments)))
	remedy := "give the workers more cores and memory, because each has one partition, and a further one would get none"
	if len(owners) < len(snapshot.Coordinator.Assignments) {
		remedy = fmt.Sprintf("%s, up to one for each of the %d partitions", addWorkerRemedy, partitionCount)
	}
	if snapshot.Coordinator.AreWorkersBusy && rate >= partitionCount*minBusyRate {
		warnings = append(warnings, api.AddRemedy("the workers have been busy for most of the last minute, so a failure or more spans would delay results", remedy))
	}
	for _, id := range owners {
		if report := reports[id]; report != nil && report.RequiredMemoryBytes > report.MemoryLimitBytes/100*maxMemoryPercent {
			return append(warnings, api.AddRemedy(fmt.Sprintf("%s needs over %d%% of its memory", id, maxMemoryPercent), remedy))
		}
	}
	return warnings
}
