package state

import (
	"iter"
	"strings"

	"github.com/spanfold/spanfold/internal/rules"
)

// JoinSettleSeconds is how much later than for other rules a window settles for the rules across spans, because a
// parent or root usually ends after its children.
const JoinSettleSeconds = 20

// JoinCursor is the progress of one partition of join or of join_merge. It exists only once such rules have.
type JoinCursor struct {
	Versioned
	// FinalBefore and SettledBefore are window boundaries. The step's output for the windows before FinalBefore never
	// changes. That for those before SettledBefore has their timely spans.
	FinalBefore   int64 `json:"final_before,omitempty"`
	SettledBefore int64 `json:"settled_before,omitempty"`
	// FirstWithheld, unless 0, is a settled window for which IsWithheld was true at the commit. Once it no longer is,
	// the windows from there on must settle again, with the spans of the streams that were missing.
	FirstWithheld int64 `json:"first_withheld,omitempty"`
	// Inputs describes, by window for join and by window end for join_merge, what each provisional output was made from.
	Inputs map[int64]JoinInput `json:"inputs,omitempty"`
}

// JoinInput identifies some sections of objects.
type JoinInput struct {
	Hash uint64 `json:"hash"`
	// Bytes is, for join, the size of the window's own tuples.
	Bytes int64 `json:"bytes,omitempty"`
}

// JoinCollections lists the collections of the rules across spans. Their sealed rows are in CollectionResults.
var JoinCollections = []Collection{CollectionTuples, CollectionJoined, CollectionJoinRuns, CollectionProvisional}

// IsJoinObject reports whether the object name is in one of JoinCollections.
func IsJoinObject(name string) bool {
	prefix, _, _ := strings.Cut(name, ".")
	for _, collection := range JoinCollections {
		if prefix == string(collection) {
			return true
		}
	}
	return false
}

// FindJoinWindows returns the highest JoinWindows of any scheduled rule.
func (schedule Schedule) FindJoinWindows() (count int64) {
	for index := range schedule.Activations {
		count = max(count, schedule.Activations[index].JoinWindows)
	}
	return count
}

// FindJoinWindowsFrom is FindJoinWindows without the sets that count no window from boundary on.
func (schedule Schedule) FindJoinWindowsFrom(boundary int64) (count int64) {
	for index := range schedule.Activations {
		if activation := &schedule.Activations[index]; activation.hasJoinsFrom(boundary) {
			count = max(count, activation.JoinWindows)
		}
	}
	return count
}

// hasJoinsFrom reports whether a rule across spans of the set may count a window from boundary on.
func (activation Activation) hasJoinsFrom(boundary int64) bool {
	hasEnded := activation.Until != 0 && (activation.Until <= activation.From || activation.Until+activation.JoinInterval <= boundary)
	return activation.JoinWindows > 0 && !hasEnded
}

// FindNextJoinWindow returns the first window from boundary on that a rule across spans may count, or NoWindow.
func (snapshot *Snapshot) FindNextJoinWindow(boundary int64) int64 {
	boundary, next := max(boundary, snapshot.Coordinator.FirstWindow), int64(NoWindow)
	for index := range snapshot.Schedule.Activations {
		if activation := &snapshot.Schedule.Activations[index]; activation.hasJoinsFrom(boundary) {
			next = min(next, max(boundary, activation.From))
		}
	}
	return next
}

// FindJoinSettledBefore returns the cursor's SettledBefore, or its FirstWithheld if that must settle again.
func (snapshot *Snapshot) FindJoinSettledBefore(cursor *JoinCursor) int64 {
	if window := cursor.FirstWithheld; window != 0 && !snapshot.IsWithheld(window, window+snapshot.Settings.WindowSeconds()) {
		return window
	}
	return cursor.SettledBefore
}

// FindJoinProgress returns the boundaries that all of cursors have reached. Windows without a rule across spans count as
// passed, so each is NoWindow if there is no such rule.
func (snapshot *Snapshot) FindJoinProgress(cursors []JoinCursor) (finalBefore, settledBefore int64) {
	finalBefore, settledBefore = NoWindow, NoWindow
	if snapshot.Schedule.FindJoinWindows() == 0 {
		return finalBefore, settledBefore
	}
	for index := range cursors {
		finalBefore, settledBefore = min(finalBefore, cursors[index].FinalBefore), min(settledBefore, snapshot.FindJoinSettledBefore(&cursors[index]))
	}
	return snapshot.FindNextJoinWindow(finalBefore), snapshot.FindNextJoinWindow(max(finalBefore, settledBefore))
}

// FindJoinSealedBoundary is FindSealedBoundary for the rules across spans. It is never later.
func (snapshot *Snapshot) FindJoinSealedBoundary() int64 {
	finalBefore, _ := snapshot.FindJoinProgress(snapshot.Cursors.JoinMerge)
	return min(finalBefore, snapshot.FindSealedBoundary())
}

// FindJoinSettledBoundary is FindSettledBoundary for the rules across spans. It is never later.
func (snapshot *Snapshot) FindJoinSettledBoundary() int64 {
	_, settledBefore := snapshot.FindJoinProgress(snapshot.Cursors.JoinMerge)
	return min(settledBefore, snapshot.FindSettledBoundary())
}

// HasLossNear is HasLoss for a rule that reads the spans up to joinSeconds around [start, end). The windows before the gap
// of a restore had sealed for such rules too.
func (snapshot *Snapshot) HasLossNear(start, end, joinSeconds int64) bool {
	for _, loss := range snapshot.Losses {
		for range loss.ScanRangesNear(start, end, joinSeconds) {
			return true
		}
	}
	return snapshot.HasGap(start-joinSeconds, end)
}

// HasRuleLoss reports whether the window of rule that ends at windowEnd may lack acknowledged spans, or what they read.
func (snapshot *Snapshot) HasRuleLoss(rule *rules.Rule, windowEnd int64) bool {
	return snapshot.HasLossNear(windowEnd-rule.IntervalSeconds, windowEnd, rule.JoinWindows*snapshot.Settings.WindowSeconds())
}

// ScanRangesNear is ScanRanges for a rule that reads the spans up to joinSeconds around [start, end).
func (loss *Loss) ScanRangesNear(start, end, joinSeconds int64) iter.Seq[Loss] {
	if joinSeconds > 0 && loss.JoinStart != 0 {
		extended := *loss
		extended.Start = min(loss.Start, loss.JoinStart+joinSeconds)
		loss = &extended
	}
	return loss.ScanRanges(start-joinSeconds, end+joinSeconds)
}
