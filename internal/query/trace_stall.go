package query

import (
	"cmp"
	"fmt"
	"math"

	"github.com/spanfold/spanfold/internal/state"
)

// maxLookupLagSeconds exceeds the age of a trace's as_of during a change of coordinator.
const maxLookupLagSeconds = 30

const restoreWarning = "a restore has not finished, so traces of its backup may be missing; " +
	"wait for `spanfold restore`, or repeat it"

// TraceStall says that traces may lack spans which they would have without a fault. The zero value means no stall.
type TraceStall struct {
	Warning string
	// FailsEmptySearch is true if nothing that was acknowledged in a part of the searched range is stored yet.
	FailsEmptySearch bool
	// A trace whose spans all end before the Unix time activeSince had become idle before the stall.
	activeSince int64
}

// AffectsTrace reports whether a trace whose last span ends at endUnixNanos may have continued during the stall.
func (stall TraceStall) AffectsTrace(endUnixNanos uint64) bool {
	return stall.Warning != "" && int64(endUnixNanos/1e9) >= stall.activeSince
}

// newTraceStall returns the stall of a response that has only the spans acknowledged before coveredTime.
func newTraceStall(settings state.Settings, coveredTime, now int64) TraceStall {
	return TraceStall{
		Warning: fmt.Sprintf("traces are stalled: spans acknowledged since %s, %d s ago, may be missing; "+
			"see `spanfold status`", FormatTime(coveredTime), now-coveredTime),
		activeSince: coveredTime - state.ToSeconds(settings.TraceMemory+settings.Hold),
	}
}

// findLookupStall returns the stall of a lookup whose summary covers the spans acknowledged before asOf.
func (service *Service) findLookupStall(snapshot *state.Snapshot, asOf int64) TraceStall {
	if now := service.estimateClusterTime(snapshot); asOf != 0 && now-asOf > maxLookupLagSeconds {
		return newTraceStall(snapshot.Settings, asOf, now)
	}
	return TraceStall{}
}

// FindSearchStall returns the stall of a scan of the stored spans that end before the Unix time end.
// It must be called before the scan.
func (service *Service) FindSearchStall(end int64) (TraceStall, error) {
	snapshot, err := service.readResultsSnapshot()
	if err != nil {
		return TraceStall{}, err
	}
	stall := service.findStorageStall(snapshot, end)
	if !snapshot.IsRestoring() {
		return stall, nil
	}
	if stall.Warning == "" { // The status of a found trace already reflects the restore.
		return TraceStall{Warning: restoreWarning, FailsEmptySearch: true, activeSince: math.MaxInt64}, nil
	}
	stall.Warning, stall.FailsEmptySearch = restoreWarning+"; "+stall.Warning, true
	return stall, nil
}

// findStorageStall returns the stall in storing this cluster's spans that end before the Unix time end.
func (service *Service) findStorageStall(snapshot *state.Snapshot, end int64) TraceStall {
	settings, coordinator, coverage := snapshot.Settings, &snapshot.Coordinator, service.buildCoverage(snapshot)
	stored := snapshot.FindWatermark(state.KindStore)
	if end <= stored.ClosedBefore {
		return TraceStall{}
	}
	// A new cluster stores nothing until its first hold has ended.
	storedTime := cmp.Or(stored.CoveredTime, coordinator.ClusterTime-state.ToSeconds(coordinator.Latest.Uptime))
	// During a dispute, coverage.Now is the clocks' time. What was acknowledged before the downtime is as old as they say.
	if coordinator.HasDisputedDowntime() && storedTime > coordinator.ClockStep.Start {
		storedTime += coordinator.TimeLagSeconds
	}
	stall := newTraceStall(settings, storedTime, coverage.Now)
	if coverage.Now-storedTime <= state.ToSeconds(settings.Hold+2*settings.FlushInterval+stallSlack) {
		// Results also wait for what traces do not need, such as the first rule set.
		decidedTime := snapshot.FindWatermark(state.KindDecide).CoveredTime
		if !coverage.IsIngestInterrupted() && service.findLookupStall(snapshot, max(decidedTime, storedTime)).Warning == "" {
			return TraceStall{}
		}
		stall.Warning = coverage.DescribeStall()
		return stall
	}
	// While only some collectors are missing, the spans of the others are stored on time.
	stall.FailsEmptySearch = storedTime < end && (coverage.IsStalled() || coordinator.FindMissingEntry() == nil)
	return stall
}
