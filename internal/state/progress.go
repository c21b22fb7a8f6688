package state

import (
	"cmp"
	"slices"
)

// findCut returns the record of a cut, or an empty cut.
func (snapshot *Snapshot) findCut(number int64) *Cut {
	return cmp.Or(findSorted(snapshot.Cuts, number, func(cut *Cut) int64 { return cut.Cut }), &Cut{})
}

// FindFlushCut returns the cut up to which streams may be evaluated.
func (snapshot *Snapshot) FindFlushCut() *Cut {
	// A record of release 0.2.0 has no FlushCut.
	return snapshot.findCut(max(snapshot.Coordinator.FlushCut, snapshot.Coordinator.ReleasedCut))
}

// FindReleasedCut returns the cut up to which streams may be reduced.
func (snapshot *Snapshot) FindReleasedCut() *Cut {
	return snapshot.findCut(snapshot.Coordinator.ReleasedCut)
}

// FindReducedWatermark returns the watermark of the newest cut that is reduced in every stream.
// All outputs of that cut were committed at or before the snapshot's revision.
func (snapshot *Snapshot) FindReducedWatermark() Watermark {
	return snapshot.FindReducedWatermarkAfter(0)
}

// listCutsAfter returns the records of the cuts after the given one.
func (snapshot *Snapshot) listCutsAfter(number int64) []*Cut {
	cuts := snapshot.Cuts
	for len(cuts) > 0 && cuts[0].Cut <= number && number > 0 {
		cuts = cuts[1:]
	}
	return cuts
}

// FindReducedWatermarkAfter is FindReducedWatermark among the cuts after knownCut. It reads all streams only if it finds one.
func (snapshot *Snapshot) FindReducedWatermarkAfter(knownCut int64) Watermark {
	var watermark Watermark
	for _, cut := range snapshot.listCutsAfter(knownCut) {
		isBehind := func(stream *Stream) bool { return stream.ReducedPosition < cut.Positions[stream.ID] }
		if cut.Cut > snapshot.Coordinator.ReleasedCut || slices.ContainsFunc(snapshot.Streams, isBehind) {
			break
		}
		watermark = cut.Watermark
	}
	return watermark
}

// FindWatermark returns the watermark that every partition of a step has reached.
func (snapshot *Snapshot) FindWatermark(step Kind) Watermark {
	cursors := snapshot.Cursors.ListStep(step)
	slowest := cursors[0].Watermark
	for _, cursor := range cursors {
		slowest = slowest.limitTo(cursor.Watermark)
	}
	return slowest
}

func (watermark Watermark) limitTo(other Watermark) Watermark {
	return Watermark{Cut: min(watermark.Cut, other.Cut), CoveredTime: min(watermark.CoveredTime, other.CoveredTime), ClosedBefore: min(watermark.ClosedBefore, other.ClosedBefore)}
}

// FindSealedBoundary returns the start of the oldest window that some partition has not sealed.
func (snapshot *Snapshot) FindSealedBoundary() int64 {
	slowest := slices.MinFunc(snapshot.Cursors.Merge, func(left, right MergeCursor) int { return cmp.Compare(left.SealedBefore, right.SealedBefore) })
	return max(slowest.SealedBefore, snapshot.Coordinator.FirstWindow)
}

// FindSettledBoundary returns the start of the oldest window that is neither settled nor sealed.
// No interrupted window settles during an outage, because alert rules would take it for an empty one.
func (snapshot *Snapshot) FindSettledBoundary() int64 {
	boundary := snapshot.FindProgress(KindMerge).FindSettledBoundary(snapshot.Settings)
	if outage := snapshot.FindOpenOutage(); outage != nil {
		boundary = min(boundary, outage.FindFirstInterruptedWindow(snapshot.Settings))
	}
	return max(boundary, snapshot.FindSealedBoundary())
}

// SumAudit returns the audit of an unsealed window. mergeCounts are the counts of one merge partition.
func (snapshot *Snapshot) SumAudit(window int64, mergeCounts WindowCounts) Counts {
	var total Counts
	addWindow := func(windows WindowCounts) {
		if counts := windows[window]; counts != nil {
			total.Add(counts)
		}
	}
	addWindow(mergeCounts)
	for partition := range snapshot.Settings.PartitionCount {
		addWindow(snapshot.Cursors.Decide[partition].Counts)
		addWindow(snapshot.Cursors.Store[partition].Counts)
	}
	return total
}

// FindLastDecidedWindow returns the start of the newest unsealed window in which decide has counted a span, or 0.
func (snapshot *Snapshot) FindLastDecidedWindow() (lastWindow int64) {
	for _, cursor := range snapshot.Cursors.Decide {
		for window := range cursor.Counts {
			lastWindow = max(lastWindow, window)
		}
	}
	return lastWindow
}

// FindFirstWaitingWindow returns a lower bound of the windows of the spans that wait in store for their rules.
func (snapshot *Snapshot) FindFirstWaitingWindow() int64 {
	firstWindow := int64(NoWindow)
	for index := range snapshot.Cursors.Store {
		firstWindow = min(firstWindow, snapshot.Cursors.Store[index].FirstDeferredWindow)
	}
	return firstWindow
}

// FindFirstDeferredWindow returns a lower bound of the windows of the spans that reduce has deferred, and store has
// not evaluated.
func (snapshot *Snapshot) FindFirstDeferredWindow() int64 {
	firstWindow := snapshot.FindFirstWaitingWindow()
	for _, output := range snapshot.Outputs {
		if output.FirstDeferredWindow < firstWindow && snapshot.AwaitsOutput(KindStore, output) {
			firstWindow = output.FirstDeferredWindow
		}
	}
	return firstWindow
}

// AwaitsOutput reports whether some partition of store or merge has yet to consume output.
func (snapshot *Snapshot) AwaitsOutput(step Kind, output *Output) bool {
	if step == KindStore && output.FromStore {
		return false
	}
	for index := range snapshot.Cursors.countConsumers(step) {
		if !snapshot.Cursors.GetConsumer(step, index).HasConsumed(output) {
			return true
		}
	}
	return false
}
