package cut

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// computeClusterTime returns the latest wall-clock time that a majority of the nodes has reached.
// Where that depends on nodes that did not answer, it follows the coordinator uptime, so wrong
// clocks do not become a majority because other nodes are down.
func computeClusterTime(snapshot *state.Snapshot, poll *pollResult) int64 {
	previous, clusterTime := &snapshot.Coordinator, poll.wallTime
	if previous.ClusterTime != 0 {
		clusterTime = previous.ClusterTime + state.ToSeconds(poll.endUptime) - state.ToSeconds(previous.Latest.Uptime)
	}
	var wallTimes []int64
	for _, report := range poll.reports {
		wallTimes = append(wallTimes, report.WallTime)
	}
	slices.Sort(wallTimes)
	nodeCount := len(snapshot.Nodes) - poll.absentCount
	majority := nodeCount/2 + 1
	if index := nodeCount - majority; index >= 0 && index < len(wallTimes) {
		clusterTime = min(clusterTime, wallTimes[index])
	}
	if index := len(wallTimes) - majority; index >= 0 {
		clusterTime = max(clusterTime, wallTimes[index])
	}
	return clusterTime
}

// createRecord returns the state of a new cluster, as if it had run for the lateness before clusterTime.
func createRecord(settings state.Settings, clusterTime int64) state.Coordinator {
	floor := settings.AlignToWindow(clusterTime - state.ToSeconds(settings.Lateness))
	record := state.Coordinator{ClusterTime: clusterTime, FirstWindow: floor, Floor: floor}
	record.Latest.ClosedBefore = floor
	record.Crossings = listCrossings(&record, settings, -settings.Lateness-state.Tick)
	return record
}

// listCrossings dates the window boundaries that the cluster time has reached since the coordinator
// uptime previousUptime. Two ticks are far apart after an outage of the metadata store.
func listCrossings(record *state.Coordinator, settings state.Settings, previousUptime time.Duration) []state.BoundaryCrossing {
	var crossings []state.BoundaryCrossing
	elapsedSeconds := state.ToSeconds(min(max(record.Latest.Uptime-previousUptime-state.Tick, 0), settings.Lateness))
	for boundary := settings.AlignToWindow(record.ClusterTime - elapsedSeconds); boundary <= record.ClusterTime; boundary += settings.WindowSeconds() {
		age := time.Duration(min(record.ClusterTime-boundary, elapsedSeconds)) * time.Second
		crossings = append(crossings, state.BoundaryCrossing{Boundary: boundary, Uptime: record.Latest.Uptime - age})
	}
	return crossings
}

// advanceFloor raises the admission floor to the latest window boundary that is older than the
// lateness both by the cluster time and in coordinator uptime. Downtime and brief clock steps
// therefore close no window early.
func advanceFloor(record *state.Coordinator, settings state.Settings, previousUptime time.Duration) {
	uptime, reached := record.Latest.Uptime, settings.AlignToWindow(record.ClusterTime)
	if reached < record.Floor {
		return // Discarding the crossings would stall the floor for the lateness after the clock returns.
	}
	wallLimit := settings.AlignToWindow(max(record.ClusterTime-state.ToSeconds(settings.Lateness), 0))
	var remaining []state.BoundaryCrossing
	for _, crossing := range slices.Concat(record.Crossings, listCrossings(record, settings, previousUptime)) {
		crossing.Boundary = min(crossing.Boundary, reached) // The clock may have stepped back.
		if uptime-crossing.Uptime >= settings.Lateness {
			record.Floor = max(record.Floor, min(crossing.Boundary, wallLimit))
		}
		if crossing.Boundary > record.Floor && (len(remaining) == 0 || crossing.Boundary > remaining[len(remaining)-1].Boundary) {
			remaining = append(remaining, crossing)
		}
	}
	record.Crossings = remaining
}
