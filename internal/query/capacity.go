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
	// maxMergeRate is where a partition of merge would always be active. At maxPartitionRate it is a tenth of the time.
	maxMergeRate = 10 * maxPartitionRate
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
			formatSplitRemedy(snapshot, (rate+maxPartitionRate-1)/maxPartitionRate)))
	}
	if mergeCount := int64(snapshot.Settings.CountMergePartitions()); rate > mergeCount*maxMergeRate {
		warnings = append(warnings, api.AddRemedy(
			fmt.Sprintf("%d spans/s exceed the %d that the %d partitions of merge are sized for, and no split adds any", rate, mergeCount*maxMergeRate, mergeCount),
			fmt.Sprintf("restore a backup into a new cluster with --partitions=%d", min((rate+maxPartitionRate-1)/maxPartitionRate, state.MaxPartitionCount))))
	}
	warnings = append(warnings, listSplitWarnings(snapshot)...)
	owners := slices.Compact(slices.Sorted(slices.Values(snapshot.Coordinator.Assignments)))
	remedy := formatSplitRemedy(snapshot, partitionCount+1)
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

// formatSplitRemedy names the smallest split that gives at least minCount partitions, or else the largest one.
func formatSplitRemedy(snapshot *state.Snapshot, minCount int64) string {
	layout := snapshot.Settings.GetLayout()
	step, count := layout.CountPartitions(), layout.CountPartitions()
	for int64(count) < minCount && layout.CheckSplit(count+step) == nil {
		count += step
	}
	if count == step {
		return "give the workers more cores and memory, or move a part of the traffic to a new cluster, because the partitions cannot be split again"
	}
	return fmt.Sprintf("add workers, up to one per partition, and run `spanfold settings set --partitions %d`", count)
}

// listSplitWarnings reports a split that cannot proceed.
func listSplitWarnings(snapshot *state.Snapshot) []string {
	count, nextCount := snapshot.Settings.PartitionCount, snapshot.Settings.GetNextLayout().CountPartitions()
	isNew := snapshot.Coordinator.Latest.Cut <= snapshot.Settings.GetChange().LastCut+1
	for child := count; child < nextCount && !isNew && !snapshot.HasUnforkedPartition(); child++ {
		if snapshot.MayAdoptObjects() {
			return []string{fmt.Sprintf("the split into %d partitions waits until the cluster has recovered from the loss of metadata", nextCount)}
		}
		if snapshot.Coordinator.Followers[child] == "" {
			return []string{api.AddRemedy(fmt.Sprintf("the split into %d partitions waits, because no available worker has the memory to load one", nextCount),
				fmt.Sprintf("add a worker, or cancel it with `spanfold settings set --partitions %d`", count))}
		}
	}
	return nil
}
