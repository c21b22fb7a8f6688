package state

import "slices"

const (
	// KindFirstWindow is the kind of FirstWindowRecord.
	KindFirstWindow Kind = "first_window"
	// FirstWindowRecord holds a FirstWindowRequest.
	FirstWindowRecord = RecordName(KindFirstWindow)
)

// FirstWindowRequest asks the coordinator to give up the cluster's first windows, because a backup has sealed them.
// It closes them, and raises Coordinator.FirstWindow once decide has found them empty.
type FirstWindowRequest struct {
	Versioned
	Original  int64 `json:"original"` // Coordinator.FirstWindow at the cluster's creation.
	Requested int64 `json:"requested"`
}

// CanSkipWindows reports whether the windows before end have ended, and nothing has used them so far.
func (snapshot *Snapshot) CanSkipWindows(end int64) bool {
	hasSpans := func(cursor DecideCursor) bool {
		for window, counts := range cursor.Counts {
			if window < end && counts.Unique > 0 {
				return true
			}
		}
		return false
	}
	// A remote write would send the backup's rows of those windows.
	isUnused := snapshot.Schedule.Revision == 0 && snapshot.Coordinator.FixedBefore == 0 && len(snapshot.Losses) == 0 &&
		!snapshot.IsExportEnabled(KindWrite)
	return isUnused && end <= snapshot.Coordinator.FindConfirmedTime() && !slices.ContainsFunc(snapshot.Cursors.Decide, hasSpans)
}
