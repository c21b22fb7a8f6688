package query

import "github.com/spanfold/spanfold/internal/state"

// processingSeconds covers the time from a flush to its merge.
const processingSeconds = 10

// Delays are the times, in seconds after its end, at which a window changes its state while there is no fault.
type Delays struct {
	// A window settles after MinSettle and by MaxSettle, and is sealed by MaxSeal.
	MinSettle, MaxSettle, MaxSeal int64
}

// ComputeDelays returns the delays that follow from the cluster's settings.
func (coverage *Coverage) ComputeDelays() Delays {
	settings := coverage.snapshot.Settings
	minSettle := state.SettleDelaySeconds + state.ToSeconds(settings.Hold)
	maxSettle := minSettle + state.ToSeconds(settings.FlushInterval) + processingSeconds
	return Delays{MinSettle: minSettle, MaxSettle: maxSettle, MaxSeal: maxSettle + state.ToSeconds(settings.Lateness)}
}

// HasUnsealedWindow reports whether a cluster window that ends by the Unix time end is not sealed.
func (coverage *Coverage) HasUnsealedWindow(end int64) bool {
	return end >= coverage.SealedBoundary+coverage.snapshot.Settings.WindowSeconds()
}
