package query

import "github.com/spanfold/spanfold/internal/state"

// processingSeconds covers the time from a cut to its merge.
const processingSeconds = 10

// Delays are the times, in seconds after its end, at which a window changes its state while there is no fault.
type Delays struct {
	// A window settles after MinSettle and by MaxSettle, and is sealed by MaxSeal.
	MinSettle, MaxSettle, MaxSeal int64
}

// ComputeDelays returns the delays that follow from the cluster's settings.
func (coverage *Coverage) ComputeDelays() Delays {
	settings := coverage.snapshot.Settings
	flushSeconds := state.ToSeconds(settings.FlushInterval)
	delays := Delays{MinSettle: state.SettleDelaySeconds, MaxSettle: state.SettleDelaySeconds + processingSeconds}
	delays.MaxSeal = delays.MaxSettle + flushSeconds + state.ToSeconds(settings.Lateness+settings.Hold)
	// Flushes follow the multiples of their interval. By default, one falls due just when a window can settle.
	if settings.WindowSeconds()%flushSeconds != 0 || state.SettleDelaySeconds%flushSeconds != 0 {
		delays.MaxSettle += flushSeconds
	}
	if settleDelay, sealDelay := coverage.computeJoinDelays(); settleDelay > 0 {
		delays = Delays{delays.MinSettle + state.JoinSettleSeconds, delays.MaxSettle + settleDelay, delays.MaxSeal + sealDelay}
	}
	return delays
}

// HasUnsealedWindow reports whether a cluster window that ends by the Unix time end is not sealed.
func (coverage *Coverage) HasUnsealedWindow(end int64) bool {
	return end >= coverage.SealedBoundary+coverage.snapshot.Settings.WindowSeconds()
}
