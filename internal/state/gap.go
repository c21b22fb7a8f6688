package state

import "slices"

// Gap is the time between a backup and its restore. The spans that the backup's cluster acknowledged
// in [Start, End) are missing, and nothing says how many there were.
type Gap struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
	// IndexedSince is the latest DecideCursor.IndexedSince of the backup's cluster, or 0 if that had no folded index.
	IndexedSince int64 `json:"indexed_since,omitempty"`
	// The windows in [FirstWindow, WindowsEnd) may lack spans. They begin before Start, because a backup omits
	// unsealed windows, and last beyond End, because a span may end after its acknowledgment.
	// Release 0.1.0 wrote neither field, so read them through Snapshot.ListGaps.
	FirstWindow int64 `json:"first_window,omitempty"`
	WindowsEnd  int64 `json:"windows_end,omitempty"`
	// LowestSampleRatio is Snapshot.FindLowestSampleRatio of the backup's cluster. Up to release 0.4.0 it is nil, and
	// equals the ratio of the cluster that has restored the backup.
	LowestSampleRatio *float64 `json:"lowest_sample_ratio,omitempty"`
}

// resolveGap derives the windows of a gap that lacks them from the cluster's own settings.
func (snapshot *Snapshot) resolveGap(gap Gap) Gap {
	if gap.WindowsEnd != 0 {
		return gap
	}
	settings := snapshot.Settings
	floorAtStart := settings.AlignToWindow(max(gap.Start-ToSeconds(settings.GetChange().Initial.Lateness), 0))
	gap.FirstWindow = min(floorAtStart, snapshot.Coordinator.FirstWindow)
	gap.WindowsEnd = settings.AlignToWindow(gap.End-1+ToSeconds(settings.MaxClockSkew)) + settings.WindowSeconds()
	return gap
}

// ListGaps returns the gap of each restore in the cluster's history, with its windows.
func (snapshot *Snapshot) ListGaps() []*Gap {
	var gaps []*Gap
	for _, gap := range snapshot.Gaps {
		gaps = append(gaps, new(snapshot.resolveGap(*gap)))
	}
	return gaps
}

// HasGap reports whether a window in [start, end) may lack spans that a restored backup's cluster acknowledged.
func (snapshot *Snapshot) HasGap(start, end int64) bool {
	return slices.ContainsFunc(snapshot.Gaps, func(stored *Gap) bool {
		gap := snapshot.resolveGap(*stored)
		return gap.FirstWindow < end && start < gap.WindowsEnd
	})
}
