package cut

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

// The admission floor rises to a window boundary once that boundary's crossing is as old as the lateness
// in coordinator uptime. Downtime is not uptime, so it closes no window. The time for which the cluster
// refuses spans must not count either, and so a refusal moves crossings to a later uptime.

const (
	// Decide holds the identity of every span of an open window. While some collectors admit spans, another's
	// refusals therefore stop counting at this many. The window closes one lateness after that, when a full
	// partition (60,000 spans/s) holds about twice as many as usual.
	maxOpenSpansPerPartition = 50_000_000
	// maxFloorDelay and maxDelayedWindowCount limit the additional open windows with spans, which each cursor lists.
	maxFloorDelay         = time.Hour
	maxDelayedWindowCount = 720
)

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
	now := record.FindConfirmedTime()
	for boundary := settings.AlignToWindow(now - elapsedSeconds); boundary <= now; boundary += settings.WindowSeconds() {
		age := time.Duration(min(now-boundary, elapsedSeconds)) * time.Second
		crossings = append(crossings, state.BoundaryCrossing{Boundary: boundary, Uptime: record.Latest.Uptime - age})
	}
	return crossings
}

// findFloorLimit returns the latest window boundary that is older than the lateness by the confirmed time.
func findFloorLimit(record *state.Coordinator, settings state.Settings) int64 {
	return settings.AlignToWindow(max(record.FindConfirmedTime()-state.ToSeconds(settings.Lateness), 0))
}

// advanceFloor raises the admission floor to the latest window boundary that is older than the
// lateness both by the confirmed time and in coordinator uptime. A refusal restarts its window's lateness.
func advanceFloor(
	record *state.Coordinator, settings state.Settings, previousUptime time.Duration, refusals ...state.WindowRefusal,
) {
	uptime, reached := record.Latest.Uptime, settings.AlignToWindow(record.FindConfirmedTime())
	if reached < record.Floor {
		return // Discarding the crossings would stall the floor for the lateness after the clock returns.
	}
	crossings := slices.Concat(record.Crossings, listCrossings(record, settings, previousUptime))
	for _, refusal := range refusals {
		if refusal.Window >= record.Floor {
			crossings = delayCrossings(crossings, refusal.Window, uptime-refusal.Age)
		}
	}
	wallLimit := findFloorLimit(record, settings)
	var remaining []state.BoundaryCrossing
	for _, crossing := range crossings {
		crossing.Boundary = min(crossing.Boundary, reached) // The clock may have stepped back.
		if uptime-crossing.Uptime >= settings.Lateness {
			record.Floor = max(record.Floor, min(crossing.Boundary, wallLimit))
		}
		if crossing.Boundary > record.Floor {
			remaining = appendCrossing(remaining, crossing)
		}
	}
	record.Crossings = remaining
}

// appendCrossing omits each crossing that another implies, so a long refusal does not lengthen the list.
func appendCrossing(crossings []state.BoundaryCrossing, next state.BoundaryCrossing) []state.BoundaryCrossing {
	if lastIndex := len(crossings) - 1; lastIndex >= 0 {
		if next.Boundary <= crossings[lastIndex].Boundary {
			return crossings
		}
		if next.Uptime <= crossings[lastIndex].Uptime {
			crossings = crossings[:lastIndex]
		}
	}
	return append(crossings, next)
}

// updateFloor advances the admission floor, except over the spans that clients may still be retrying.
func updateFloor(record *state.Coordinator, snapshot *state.Snapshot, poll *pollResult, previousUptime time.Duration) {
	settings, elapsed := snapshot.Settings, record.Latest.Uptime-previousUptime
	expiryFloor := record.FindExpiryFloor() + state.ToSeconds(record.Latest.Uptime) - state.ToSeconds(previousUptime)
	expiryFloor = max(record.FindExpiryFloor(), min(expiryFloor, findFloorLimit(record, settings)))
	record.Crossings = slices.Clone(record.Crossings)
	// Stopping the refusing collectors, for example to enlarge their disks, must not close the refused windows.
	nextWindow := settings.AlignToWindow(record.FindConfirmedTime()) + settings.WindowSeconds()
	outageWindow := cmp.Or(record.OutageWindow, record.RefusedFrom, nextWindow)
	record.IngestIsUnavailable, record.RefusedFrom = isIngestUnavailable(snapshot, poll), findOldestRefusedWindow(poll)
	record.OutageWindow = 0
	switch {
	case !record.IngestIsUnavailable:
		advanceFloor(record, settings, previousUptime, listRefusals(snapshot, poll)...)
	case hasAnsweringCollector(snapshot, poll):
		for index := range record.Crossings {
			record.Crossings[index].Uptime += elapsed
		}
	default:
		// The collectors may have been stopped for good, so the windows that they served must still seal.
		record.OutageWindow = outageWindow
		advanceFloor(record, settings, previousUptime, state.WindowRefusal{Window: max(outageWindow, record.Floor)})
	}
	record.ExpiryFloor = 0
	if expiryFloor > record.Floor {
		record.ExpiryFloor = expiryFloor
	}
}

func hasAnsweringCollector(snapshot *state.Snapshot, poll *pollResult) bool {
	return slices.ContainsFunc(snapshot.Nodes, func(node *state.Node) bool {
		return node.HasRole(state.RoleCollector) && poll.lastReports[node.ID] != nil
	})
}

func findOldestRefusedWindow(poll *pollResult) (oldestWindow int64) {
	for _, report := range poll.lastReports {
		if !report.Accepting && len(report.Refusals) > 0 && (oldestWindow == 0 || report.Refusals[0].Window < oldestWindow) {
			oldestWindow = report.Refusals[0].Window
		}
	}
	return oldestWindow
}

func isIngestUnavailable(snapshot *state.Snapshot, poll *pollResult) bool {
	hasCollector := false
	for _, node := range snapshot.Nodes {
		if report := poll.lastReports[node.ID]; report != nil && report.Accepting {
			return false
		}
		hasCollector = hasCollector || (node.HasRole(state.RoleCollector) && !snapshot.IsDraining(node.ID))
	}
	return hasCollector
}

// listRefusals returns the latest refusal of each window by any collector, in window order.
func listRefusals(snapshot *state.Snapshot, poll *pollResult) (refusals []state.WindowRefusal) {
	ages, oldestWindow := map[int64]time.Duration{}, findOldestAffordableWindow(snapshot)
	for _, report := range poll.lastReports {
		for _, refusal := range report.Refusals {
			window := max(refusal.Window, oldestWindow)
			if age, exists := ages[window]; !exists || refusal.Age < age {
				ages[window] = refusal.Age
			}
		}
	}
	for _, window := range slices.Sorted(maps.Keys(ages)) {
		refusals = append(refusals, state.WindowRefusal{Window: window, Age: ages[window]})
	}
	return refusals
}

// findOldestAffordableWindow returns the oldest window that a refusal may keep open within decide's bounds, or 0.
func findOldestAffordableWindow(snapshot *state.Snapshot) (oldestWindow int64) {
	settings := snapshot.Settings
	maxWindowCount := int(settings.MaxClockSkew/settings.Window) +
		max(int(settings.Lateness/settings.Window)+1, min(int(maxFloorDelay/settings.Window), maxDelayedWindowCount))
	for _, cursor := range snapshot.Cursors[state.KindDecide] {
		var spanCount uint64
		windows := slices.Sorted(maps.Keys(cursor.Counts))
		for index, window := range slices.Backward(windows) {
			spanCount += cursor.Counts[window].Unique
			if spanCount > maxOpenSpansPerPartition || len(windows)-index > maxWindowCount {
				oldestWindow = max(oldestWindow, window)
				break
			}
		}
	}
	return oldestWindow
}

// delayCrossings returns crossings in which every boundary after window is crossed at uptime or later.
func delayCrossings(crossings []state.BoundaryCrossing, window int64, uptime time.Duration) []state.BoundaryCrossing {
	first := slices.IndexFunc(crossings, func(crossing state.BoundaryCrossing) bool { return crossing.Boundary > window })
	if first < 0 {
		return crossings
	}
	// That crossing also stood for the boundaries up to window, which are not delayed.
	crossings = slices.Insert(crossings, first, state.BoundaryCrossing{Boundary: window, Uptime: crossings[first].Uptime})
	for index := first + 1; index < len(crossings); index++ {
		crossings[index].Uptime = max(crossings[index].Uptime, uptime)
	}
	return crossings
}
