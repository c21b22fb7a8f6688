package state

import (
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/meta"
)

// holdSlack covers the difference in rate between two monotonic clocks.
const holdSlack = 100 * time.Millisecond

// CutTime is the number of a cut, and its coordinator uptime. It outlasts the cut's record.
type CutTime struct {
	Cut    int64         `json:"cut"`
	Uptime time.Duration `json:"uptime"`
}

// GetTime returns the cut's number and uptime.
func (cut *Cut) GetTime() CutTime { return CutTime{Cut: cut.Cut, Uptime: cut.Uptime} }

// FlowMark says that the outputs up to Revision hold the evaluation of a cut in every stream that was not missing.
type FlowMark struct {
	Revision  meta.Revision `json:"revision"`
	Evaluated CutTime       `json:"evaluated"`
	// Released was the released cut at Revision.
	Released CutTime `json:"released"`
}

// FlowWindow limits how far reduce and decide run ahead of store and merge. It affects progress only.
type FlowWindow struct {
	// Consumed is the newest mark whose outputs every partition of store and merge has consumed.
	Consumed FlowMark `json:"consumed"`
	// Pending holds the later marks, oldest first.
	Pending []FlowMark `json:"pending,omitempty"`
}

// FindHoldEnd returns the coordinator uptime that a cut must cover to release this one.
func (cut *Cut) FindHoldEnd(settings Settings) time.Duration {
	if failpoint.HasDefect(failpoint.EarlyRelease) {
		return 0
	}
	return cut.GetCutSettings(settings).HoldEnd + holdSlack
}

// FindDecideCut returns the newest cut that decide may decide: the one that releases the flush cut. That is the latest
// cut, unless the flow-control window is closed. The later records then stay in the streams, and take no memory.
func (snapshot *Snapshot) FindDecideCut() *Cut {
	coordinator := &snapshot.Coordinator
	minCut := max(coordinator.FlushCut, coordinator.ReleasingCut)
	for index := range snapshot.Cursors.Decide {
		// A partition fetches a stream that it has skipped only with a further cut.
		cursor := &snapshot.Cursors.Decide[index]
		if slices.ContainsFunc(cursor.UnreadableStreams, func(id StreamID) bool { return !coordinator.IsMissing(id) }) {
			minCut = max(minCut, cursor.GetProgress().Cut+1)
		}
	}
	holdEnd := snapshot.FindFlushCut().FindHoldEnd(snapshot.Settings)
	for _, cut := range snapshot.Cuts {
		if cut.Cut >= minCut && cut.ResponsiveUptime >= holdEnd {
			return cut
		}
	}
	return &coordinator.Latest
}
