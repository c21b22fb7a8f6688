package backup

import (
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

// discardWindows makes manifest end with the last window before the Unix time discardFrom, so that a restore
// omits the results that wrong clocks have sealed. The discarded windows become part of the restore's gap.
func (manifest *Manifest) discardWindows(discardFrom int64) {
	end := min(manifest.SealedBefore, manifest.Settings.AlignToWindow(max(discardFrom, 0)))
	manifest.SealedBefore, manifest.LastWindow = end, 0
	manifest.ClusterTime, manifest.StoredBefore = min(manifest.ClusterTime, end), min(manifest.StoredBefore, end)
	manifest.LastExpiredWindowEnd = min(manifest.LastExpiredWindowEnd, end)
	expiry := &manifest.TraceExpiry
	expiry.StoredBefore, expiry.WindowsBefore = min(expiry.StoredBefore, end), min(expiry.WindowsBefore, end)
	maps.DeleteFunc(manifest.RejectedSpanCounts, func(window int64, _ uint64) bool { return window >= end })
	ruleset.DiscardTimes(manifest.RuleSets, manifest.Settings.AlignToWindow(max(discardFrom, 0)))
	manifest.Outages = manifest.Outages.ListOutagesBefore(end)
	manifest.Gaps = slices.DeleteFunc(manifest.Gaps, func(gap *state.Gap) bool { return gap.FirstWindow >= end })
}
