package flushing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
)

// A refusal of all collectors stops the admission floor. So each one needs a condition that ends without the floor.
const (
	// minReservedBytes covers garbage and store, which has taken 350 MiB while every span is stored raw. A
	// measurement of the live heap may fall between two of its commits.
	minReservedBytes = 384 << 20
	// maxOpenWindowCount is 3 days of the default window. A cursor that lists them has about 300 KB.
	maxOpenWindowCount = 3 * 24 * 60
	// minOverdueWindowCount is twice the closed windows of 1 s that the longest hold and two flushes keep unsealed.
	minOverdueWindowCount = 1440
)

// FindRefusal returns the reason why the workers can take no more data, or "".
func FindRefusal(snapshot *state.Snapshot, poll *polling.Result) string {
	return cmp.Or(findDiskRefusal(snapshot, poll), findMemoryRefusal(snapshot, poll), findWindowRefusal(snapshot))
}

// computeUsableMemory reserves a quarter of limitBytes, or minReservedBytes if that is more, but at most half.
func computeUsableMemory(limitBytes int64) int64 {
	return limitBytes - min(max(limitBytes/4, minReservedBytes), limitBytes/2)
}

// findMemoryRefusal bounds the workers' memory while decide can forget nothing. It uses their measurements, because a
// span costs from 20 to about 100 bytes, depending on the size of its trace.
func findMemoryRefusal(snapshot *state.Snapshot, poll *polling.Result) string {
	index := slices.IndexFunc(snapshot.Coordinator.Assignments, func(id string) bool {
		report := poll.LastReports[id]
		return report != nil && report.RequiredMemoryBytes > computeUsableMemory(report.MemoryLimitBytes)
	})
	if index < 0 {
		return ""
	}
	if slices.ContainsFunc(snapshot.Streams, func(stream *state.Stream) bool {
		// A stream that is evaluated, but not reduced, is not missing.
		isLasting := snapshot.Coordinator.IsMissing(stream.ID) || stream.HasFinalPosition()
		return isLasting && isUnavailable(snapshot, poll, stream)
	}) {
		return "no window can close while a stream is missing, and the open ones fill the memory of " +
			snapshot.Coordinator.Assignments[index]
	}
	return ""
}

// findWindowRefusal bounds the windows in each cursor while sealing is stalled, whatever the cause. The windows of
// undecided cuts count too, because decide may add them all in one commit.
func findWindowRefusal(snapshot *state.Snapshot) string {
	coordinator := &snapshot.Coordinator
	for _, cursor := range snapshot.Cursors.Decide {
		undecidedDuration := time.Duration(coordinator.Latest.Cut-cursor.GetProgress().Cut) * state.Tick
		undecidedCount := int(undecidedDuration / snapshot.Settings.Window)
		overdueCount := undecidedCount
		for window := range cursor.Counts {
			if window < min(coordinator.Floor, coordinator.FixedBefore) {
				overdueCount++
			}
		}
		if len(cursor.Counts)+undecidedCount >= maxOpenWindowCount && overdueCount >= minOverdueWindowCount {
			return fmt.Sprintf("sealing is stalled, and %d windows are unsealed", maxOpenWindowCount)
		}
	}
	return ""
}
