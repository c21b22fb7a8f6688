package clustertime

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
	// maxFloorAge is how far refusals may hold the floor behind the time while some collector accepts spans.
	// A Prometheus server refuses samples that are an hour old, which would stop the remote write of every rule.
	maxFloorAge = 45 * time.Minute
	// maxDelayedWindowCount limits the additional open windows, which each cursor lists.
	maxDelayedWindowCount = 720
	// maxOverloadDelay is for how long the refusal of an unread request stops the floor. By then its client has
	// retried. A whole lateness would double the open windows, and so decide's memory, for a single request.
	maxOverloadDelay = 2 * state.MaxRetryDelaySeconds * time.Second
)

// CreateRecord returns the state of a new cluster, as if it had run for the lateness before clusterTime.
func CreateRecord(settings state.Settings, clusterTime int64) state.Coordinator {
	floor := settings.AlignToWindow(clusterTime - state.ToSeconds(settings.Lateness))
	record := state.Coordinator{ClusterTime: clusterTime, FirstWindow: floor, Floor: floor, IsNew: true}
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

// findFloorLimit returns the latest window boundary that is older than the lateness by the confirmed time,
// less its possible error.
func findFloorLimit(record *state.Coordinator, settings state.Settings) int64 {
	now := record.FindConfirmedTime() - record.FloorLag.GetSeconds()
	return settings.AlignToWindow(max(now-state.ToSeconds(settings.Lateness), 0))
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
		crossings = delayCrossings(crossings, max(refusal.Window, record.Floor), uptime-refusal.Age)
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
func updateFloor(record *state.Coordinator, snapshot *state.Snapshot, previousUptime time.Duration) {
	settings, elapsed := snapshot.Settings, record.Latest.Uptime-previousUptime
	expiryFloor := record.FindExpiryFloor() + state.ToSeconds(record.Latest.Uptime) - state.ToSeconds(previousUptime)
	expiryFloor = max(record.FindExpiryFloor(), min(expiryFloor, findFloorLimit(record, settings)))
	record.Crossings = slices.Clone(record.Crossings)
	// An outage stops the floor. Only a drain or a removal shows that stopped collectors will not return.
	if record.FindOngoingOutage() != nil {
		for index := range record.Crossings {
			record.Crossings[index].Uptime += elapsed
		}
	}
	advanceFloor(record, settings, previousUptime, listRefusals(record, snapshot)...)
	record.ExpiryFloor = 0
	if expiryFloor > record.Floor {
		record.ExpiryFloor = expiryFloor
	}
}

// listRefusals returns, for each interruption, the first window whose lateness it restarts, and how long ago.
func listRefusals(record *state.Coordinator, snapshot *state.Snapshot) (refusals []state.WindowRefusal) {
	settings, oldestWindow := snapshot.Settings, findOldestServedWindow(record, snapshot.Settings)
	if record.FindOngoingOutage() == nil {
		oldestWindow = findOldestAffordableWindow(snapshot, record.FindConfirmedTime())
	}
	retriedStart := findRetriedOutageStart(record.Interruptions)
	for _, entry := range record.Interruptions {
		if entry.Cause == state.CauseMissing {
			continue // Its spans are admitted.
		}
		window, now := settings.AlignToWindow(entry.Start), record.ClusterTime
		if entry.IsOutage() {
			now += record.TimeLagSeconds
		}
		age := time.Duration(max(now-entry.End, 0)) * time.Second
		switch {
		case entry.Cause == state.CauseOverloaded:
			window, age = max(window, oldestWindow), age+max(settings.Lateness-maxOverloadDelay, 0)
		case !entry.IsOutage():
			window = max(window, oldestWindow)
		case entry.IsBrief():
			continue // Stopping the floor has made up for it.
		default: // Clients may hold spans of any open window, and export their newest ones after a delay.
			if entry.Start == retriedStart {
				refusals = append(refusals, listRetryWaits(settings, record.Floor, age)...)
			}
			window = settings.AlignToWindow(entry.Start - state.SettleDelaySeconds)
		}
		refusals = append(refusals, state.WindowRefusal{Window: window, Age: age})
	}
	return refusals
}

// listRetryWaits keeps the nth window from floor open for n window lengths, up to maxOverloadDelay, after an outage
// that ended age ago. Windows thus close at their usual rate, whereas one wait for all would stop short ones for long.
func listRetryWaits(settings state.Settings, floor int64, age time.Duration) (refusals []state.WindowRefusal) {
	for offset := time.Duration(0); offset < maxOverloadDelay; offset += settings.Window {
		wait := min(offset+settings.Window, maxOverloadDelay, settings.Lateness)
		refusal := state.WindowRefusal{Window: floor + state.ToSeconds(offset), Age: age + settings.Lateness - wait}
		refusals = append(refusals, refusal)
	}
	return refusals
}

// findRetriedOutageStart returns the start of the newest outage after which the floor waits for up to maxOverloadDelay
// of service. An outage during that wait only pauses it. If it restarted it, recurring outages would close no window.
func findRetriedOutageStart(entries []state.Interruption) (start int64) {
	var waitEnd int64
	compareStarts := func(left, right state.Interruption) int { return cmp.Compare(left.Start, right.Start) }
	for _, entry := range slices.SortedFunc(slices.Values(entries), compareStarts) {
		switch {
		case !entry.IsOutage():
		case entry.Start < waitEnd:
			waitEnd += entry.End - entry.Start
		case !entry.IsBrief():
			// SettleDelaySeconds covers the ticks that detect the outage's end, and the one that advances the floor.
			start, waitEnd = entry.Start, entry.End+state.ToSeconds(maxOverloadDelay)+state.SettleDelaySeconds
		}
	}
	return start
}

func computeMaxRefusedAgeSeconds(settings state.Settings) int64 {
	return state.ToSeconds(min(max(maxFloorAge-settings.Lateness, 0), maxDelayedWindowCount*settings.Window))
}

// findOldestServedWindow returns the oldest window whose lateness a refusal may restart during an outage. Its age counts
// only time of service. Without a bound, one refusing collector would stop the floor for as long as outages recur.
func findOldestServedWindow(record *state.Coordinator, settings state.Settings) int64 {
	oldestTime := record.FindConfirmedTime() - computeMaxRefusedAgeSeconds(settings)
	// A full list joins outages, and so hides the service between them.
	hasServiceTimes := len(record.Interruptions) < maxInterruptionCount
	compareEnds := func(left, right state.Interruption) int { return cmp.Compare(right.End, left.End) }
	for _, entry := range slices.SortedFunc(slices.Values(record.Interruptions), compareEnds) {
		if entry.IsOutage() && entry.End >= oldestTime && (hasServiceTimes || entry.IsOngoing) {
			oldestTime -= entry.End - entry.Start
		}
	}
	return settings.AlignToWindow(max(oldestTime, 0))
}

// findOldestAffordableWindow returns the oldest window whose lateness a refusal may restart at the time now,
// while some collector accepts spans.
func findOldestAffordableWindow(snapshot *state.Snapshot, now int64) int64 {
	settings := snapshot.Settings
	oldestWindow := settings.AlignToWindow(max(now-computeMaxRefusedAgeSeconds(settings), 0))
	for _, cursor := range snapshot.Cursors.Decide {
		var spanCount uint64
		for _, window := range slices.Backward(slices.Sorted(maps.Keys(cursor.Counts))) {
			spanCount += cursor.Counts[window].Unique
			if spanCount > maxOpenSpansPerPartition {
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
