package state

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

const (
	minRetention = time.Minute
	// RetentionDivisor limits what expires as a whole, a merged object or a trace, to that fraction of the retention.
	RetentionDivisor = 8
	// maxTraceDeletionDelay bounds the disk space that whole expiry costs.
	maxTraceDeletionDelay = time.Hour
)

// Retention says how long data is kept. Unlike Settings, it may change during a cluster's life.
type Retention struct {
	TraceRetention  time.Duration `default:"336h" help:"How long kept traces are stored. The longest value of any worker applies." json:"traces"`
	SpanRetention   time.Duration `default:"24h" help:"How long raw spans of traces that are not kept are stored. The longest value of any worker applies." json:"spans"`
	ResultRetention time.Duration `default:"9600h" help:"How long sealed results are kept. The longest value of any worker applies." json:"results"`
}

// Validate reports a retention that is too short.
func (retention Retention) Validate() error {
	if min(retention.TraceRetention, retention.SpanRetention, retention.ResultRetention) < minRetention {
		return fmt.Errorf("--trace-retention=%s --span-retention=%s --result-retention=%s: expected at least %s",
			retention.TraceRetention, retention.SpanRetention, retention.ResultRetention, minRetention)
	}
	return nil
}

// ComputeTraceDeletionDelay returns how long trace blocks outlive TraceRetention. When the first block of a trace that
// has lasted less is deleted, its last span has therefore reached the retention too, and the trace can expire whole.
func (retention Retention) ComputeTraceDeletionDelay() time.Duration {
	return min(retention.TraceRetention/RetentionDivisor, maxTraceDeletionDelay, math.MaxInt64-retention.TraceRetention)
}

// FindRetention returns the longest retention of any worker, so one wrongly configured worker deletes nothing.
func (snapshot *Snapshot) FindRetention() Retention {
	longest := Retention{TraceRetention: minRetention, SpanRetention: minRetention, ResultRetention: minRetention}
	for _, node := range snapshot.Nodes {
		longest.TraceRetention = max(longest.TraceRetention, node.Retention.TraceRetention)
		longest.SpanRetention = max(longest.SpanRetention, node.Retention.SpanRetention)
		longest.ResultRetention = max(longest.ResultRetention, node.Retention.ResultRetention)
	}
	return longest
}

// FindSpanCutoff returns the MaxTime below which the single spans of a block have expired.
func (snapshot *Snapshot) FindSpanCutoff() int64 {
	return snapshot.Coordinator.FindRetentionTimes().Spans - ToSeconds(snapshot.FindRetention().SpanRetention)
}

// FindLastExpiredWindowEnd returns the end of the newest window whose results any partition has deleted, or 0.
// Readers skip all windows up to it, because the groups in the other partitions would give a wrong sum.
func (snapshot *Snapshot) FindLastExpiredWindowEnd() (windowEnd int64) {
	for _, cursor := range snapshot.Cursors.Compact {
		windowEnd = max(windowEnd, cursor.Expiry.LastWindowEnd)
	}
	return windowEnd
}

// TraceExpiry bounds the spans that the trace retention has deleted. It does not decrease if the retention is raised.
type TraceExpiry struct {
	// StoredBefore is an exclusive bound of their storage times, and WindowsBefore one of the starts of their windows.
	StoredBefore  int64 `json:"stored_before"`
	WindowsBefore int64 `json:"windows_before"`
	// SingleSpansBefore is an exclusive bound of the storage times of the single spans that their retention has deleted.
	SingleSpansBefore int64 `json:"single_spans_before,omitempty"`
	// KeepDelays covers the deletions of single spans. The last element has those since the delay has last doubled.
	KeepDelays [2]KeepDelay `json:"keep_delays,omitzero"`
}

// KeepDelay describes deletions of the single spans that were stored before StoredBefore. A trace that was kept after
// them has no kept span in a window that starts less than MinSeconds after its first span. That is about the span
// retention of the time, but less during a refusal, which stops the admission floor and not the expiry.
type KeepDelay struct {
	StoredBefore int64 `json:"stored_before"`
	MinSeconds   int64 `json:"min_seconds"`
}

func (delay *KeepDelay) includeDelay(other KeepDelay) {
	if delay.StoredBefore == 0 {
		*delay = other
	} else if other.StoredBefore != 0 {
		*delay = KeepDelay{max(delay.StoredBefore, other.StoredBefore), min(delay.MinSeconds, other.MinSeconds)}
	}
}

// IncludeBounds raises each bound to that of other.
func (expiry *TraceExpiry) IncludeBounds(other TraceExpiry) {
	expiry.StoredBefore = max(expiry.StoredBefore, other.StoredBefore)
	expiry.WindowsBefore = max(expiry.WindowsBefore, other.WindowsBefore)
	expiry.SingleSpansBefore = max(expiry.SingleSpansBefore, other.SingleSpansBefore)
	for index, delay := range other.KeepDelays {
		expiry.KeepDelays[index].includeDelay(delay)
	}
}

// IncludeSingleSpans records the deletion of the single spans of block.
func (expiry *TraceExpiry) IncludeSingleSpans(block *Object, snapshot *Snapshot) {
	retentionSeconds := ToSeconds(snapshot.FindRetention().SpanRetention)
	// The spans that are in the hold were admitted with an earlier floor.
	minSeconds := min(snapshot.Coordinator.Floor-block.MaxTime, retentionSeconds) - ToSeconds(snapshot.Settings.Hold)
	earlier, latest := &expiry.KeepDelays[0], &expiry.KeepDelays[1]
	if earlier.StoredBefore <= expiry.StoredBefore { // Its traces may have expired anyway.
		*earlier = KeepDelay{}
	}
	if minSeconds/2 > latest.MinSeconds { // A short delay of the past must not apply to all later traces.
		earlier.includeDelay(*latest)
		*latest = KeepDelay{}
	}
	latest.includeDelay(KeepDelay{StoredBefore: block.MaxTime + 1, MinSeconds: minSeconds})
	expiry.SingleSpansBefore = max(expiry.SingleSpansBefore, block.MaxTime+1)
}

// IncludeBlock records the deletion of block. It ignores windows that only a wrong cluster time can have admitted.
func (expiry *TraceExpiry) IncludeBlock(block *Object, settings Settings) {
	lastWindow := min(cmp.Or(block.LastWindow, block.MaxTime), block.MaxTime+ToSeconds(settings.MaxClockSkew))
	expiry.IncludeBounds(TraceExpiry{StoredBefore: block.MaxTime + 1, WindowsBefore: lastWindow + 1})
}

// FindTraceExpiry returns the bounds of all partitions together.
func (snapshot *Snapshot) FindTraceExpiry() (expiry TraceExpiry) {
	for _, cursor := range snapshot.Cursors.Compact {
		expiry.IncludeBounds(cursor.Expiry.Traces)
	}
	return expiry
}
