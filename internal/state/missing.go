package state

import (
	"cmp"
	"math"
	"time"
)

const (
	// MissingTimeout is how long a stream is late before it is missing, and windows settle without it. It exceeds the
	// time in which a peer takes over from a failed collector, and leaves a window 45 s to settle.
	MissingTimeout = 20 * time.Second
	// UnconfirmedReleaseTimeout is how long a stream is late before cuts are released without it. Those store every
	// span, which is too costly for a pair of nodes that merely restarts.
	UnconfirmedReleaseTimeout = 5 * time.Minute
	// NoConfirmingCut is the Coordinator.ConfirmingCut of an unconfirmed release: one whose releasing cut may lack
	// errors, because a stream is missing. It lets reduce store the spans of kept traces, but fold no other span.
	NoConfirmingCut = math.MaxInt64
	// NoWindow is the FirstDeferredWindow of a record without deferred spans.
	NoWindow = math.MaxInt64
)

// Progress is the newest cut that a step has consumed in every stream that was not missing. It depends on timeouts, so
// it decides when windows settle, and never what they seal with. Without a fault, merge's is ahead of its Watermark by
// the hold.
type Progress struct {
	Cut int64 `json:"cut"`
	// CoveredTime is a cluster time: the cut holds every span that those streams acknowledged before it.
	CoveredTime int64 `json:"covered_time"`
}

// GetProgress returns the progress of a step that has consumed the cut.
func (cut *Cut) GetProgress() Progress {
	return Progress{Cut: cut.Cut, CoveredTime: cmp.Or(cut.ResponsiveTime, cut.CoveredTime)}
}

// GetProgress returns Responsive, or the watermark of a cursor without it.
func (cursor *StepCursor) GetProgress() Progress {
	if cursor.Responsive != nil {
		return *cursor.Responsive
	}
	return Progress{Cut: cursor.Cut, CoveredTime: cursor.CoveredTime}
}

// FindSettledBoundary returns the end of the windows that are settled once merge has made this progress.
func (progress Progress) FindSettledBoundary(settings Settings) int64 {
	return settings.AlignToWindow(max(progress.CoveredTime-SettleDelaySeconds, 0))
}

// FindProgress returns the progress that every partition of a step has made.
func (snapshot *Snapshot) FindProgress(step Kind) Progress {
	cursors := snapshot.Cursors.ListStep(step)
	slowest := cursors[0].GetProgress()
	for index := range cursors {
		progress := cursors[index].GetProgress()
		slowest.Cut = min(slowest.Cut, progress.Cut)
		slowest.CoveredTime = min(slowest.CoveredTime, progress.CoveredTime)
	}
	return slowest
}

// IsMissing reports whether windows settle without a stream.
func (coordinator *Coordinator) IsMissing(id StreamID) bool {
	return coordinator.LateStreams[id] >= MissingTimeout
}

// ListMissingStreams returns the streams without which windows settle.
func (snapshot *Snapshot) ListMissingStreams() (missing []*Stream) {
	for _, stream := range snapshot.Streams {
		if snapshot.Coordinator.IsMissing(stream.ID) {
			missing = append(missing, stream)
		}
	}
	return missing
}

// FindEvaluatedCut returns the newest cut that is evaluated in every stream that is not missing. It is also decided,
// so that no window settles as an empty one while the workers have failed.
func (snapshot *Snapshot) FindEvaluatedCut() *Cut { return snapshot.FindEvaluatedCutAfter(0) }

// FindEvaluatedCutAfter is FindEvaluatedCut among the cuts after knownCut. It reads all streams only if it finds one.
func (snapshot *Snapshot) FindEvaluatedCutAfter(knownCut int64) *Cut {
	coordinator, cuts := &snapshot.Coordinator, snapshot.listCutsAfter(knownCut)
	lastCut := min(coordinator.FlushCut, snapshot.FindProgress(KindDecide).Cut)
	for len(cuts) > 0 && cuts[len(cuts)-1].Cut > lastCut {
		cuts = cuts[:len(cuts)-1]
	}
	// Positions only rise from cut to cut, so most streams need one lookup.
	for _, stream := range snapshot.Streams {
		for len(cuts) > 0 && stream.EvaluatedPosition < cuts[len(cuts)-1].Positions[stream.ID] && !coordinator.IsMissing(stream.ID) {
			cuts = cuts[:len(cuts)-1]
		}
		if len(cuts) == 0 {
			break
		}
	}
	if len(cuts) == 0 {
		return &Cut{}
	}
	return cuts[len(cuts)-1]
}

// Release is the condition under which reduce may store or fold the records of a released cut.
type Release struct {
	// Cut must be decided first.
	Cut int64 `json:"cut"`
	// IsUnconfirmed is true if Cut may lack errors of the released traces, so that no span may be folded.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
}

// GetRelease returns the condition for ReleasedCut.
func (coordinator *Coordinator) GetRelease() Release {
	return Release{Cut: coordinator.ReleasingCut, IsUnconfirmed: coordinator.ConfirmingCut == NoConfirmingCut}
}
