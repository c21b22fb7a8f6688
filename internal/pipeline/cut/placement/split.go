package placement

import (
	"slices"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// AdvanceSplit names a follower for each partition that the requested split adds. Once all are current, it extends the
// layout and assigns those partitions to them. It follows PlacePartitions and any change of next's settings.
func (placer *Placer) AdvanceSplit(next *state.Coordinator, snapshot *state.Snapshot, poll *polling.Result) {
	layout := snapshot.Settings.GetNextLayout()
	parentCount, childCount := len(next.Assignments), layout.CountPartitions()
	isRequested := childCount > parentCount && slices.Equal(snapshot.Settings.WithChange(next.SettingsChange).GetNextLayout(), layout)
	// An adoption finds the blocks of a forgotten split by the present count.
	if !isRequested || snapshot.HasUnforkedPartition() || snapshot.MayAdoptObjects() {
		return
	}
	current := placer.newPlacement(snapshot, poll)
	current.assignments, current.followers = make([]string, childCount), next.Followers
	current.parentCount = parentCount
	copy(current.assignments, next.Assignments)
	for child := parentCount; child < childCount; child++ {
		if id := snapshot.Coordinator.Followers[child]; !current.hasFailed(id) && !snapshot.IsDraining(id) {
			current.followers[child] = id
		}
	}
	isReady := true
	for child := parentCount; child < childCount; child++ {
		if current.followers[child] == "" {
			if id := current.selectTarget(current.available); id != "" {
				current.followers[child] = id
			}
		}
		report := poll.LastReports[current.followers[child]]
		isReady = isReady && report != nil && slices.Contains(report.FollowedPartitions, child)
	}
	if !isReady {
		return
	}
	for child := parentCount; child < childCount; child++ {
		current.assignments[child] = current.followers[child]
		delete(current.followers, child)
	}
	change := *next.SettingsChange
	change.Layout = layout
	next.Assignments, next.SettingsChange = current.assignments, &change
}

// countPlannedSpans returns the spans in unsealed windows that a worker holds with one more partition, if each is as
// large as the largest. While a split is prepared, the added partition and the other children have only their share.
func (current *placement) countPlannedSpans(id string) int64 {
	childSpanCount := int64(current.openSpanCount) * int64(current.parentCount) / int64(len(current.assignments))
	spanCount := childSpanCount
	for partition := range current.assignments {
		if current.findPlannedWorker(partition) != id {
			continue
		}
		if partition < current.parentCount {
			spanCount += int64(current.openSpanCount)
		} else {
			spanCount += childSpanCount
		}
	}
	return spanCount
}
