package query

import (
	"fmt"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// MaxWarningCount bounds the warnings of one response.
	MaxWarningCount = 10
	// stallSlack is the delay, beyond one missed flush, from which a window is overdue.
	// It covers a change of coordinator.
	stallSlack = 20 * time.Second
	// minStallSeconds exceeds the 45 s in which a window settles without its missing streams.
	minStallSeconds = 50
	// maxClockErrorSeconds is how far a node's wall clock may be from the cluster time and still define Coverage.Now.
	maxClockErrorSeconds = 30
)

// Coverage says which results of one snapshot are stale, unsettled or incomplete. It is the one definition of
// these terms for all APIs, which must not return such results, or their absence, as an unqualified success:
//
//   - A response that depends on incomplete, unsettled or stalled windows has a warning.
//   - A response that depends on stalled windows and is empty is an error, because alert rules ignore warnings.
//
// Times are Unix seconds. The parameters start and end select the windows within [start, end).
type Coverage struct {
	// Now is the current time, which is known even while no coordinator runs.
	Now int64
	// A window is sealed, settled or expired if it ends at or before the respective boundary.
	SealedBoundary, SettledBoundary, ExpiredBoundary int64

	snapshot *state.Snapshot
	// Without a fault, the windows that end by these times would be settled and sealed.
	settleDeadline, sealDeadline int64
	// creationTime is that of the cluster. The windows before it, from the first admission floor on, are never overdue.
	creationTime           int64
	rejectedWindows        []int64 // The sorted keys of snapshot.FindRejections().ByWindow.
	mayLackOlderRejections bool
	interruptions          []Interruption
	// joinSeconds is the distance up to which the rules read other windows; see ForJoins.
	joinSeconds int64
}

// NewCoverage returns the coverage, at clusterTime, of a snapshot with all live records and the rejections.
func NewCoverage(snapshot *state.Snapshot, clusterTime int64) *Coverage {
	settings := snapshot.Settings
	mergedTime := clusterTime - state.ToSeconds(2*settings.FlushInterval+stallSlack)
	rejectedWindows, mayLackOlder := snapshot.FindRejections().ListWindows(clusterTime)
	return &Coverage{
		Now:                    clusterTime,
		SealedBoundary:         snapshot.FindSealedBoundary(),
		SettledBoundary:        snapshot.FindSettledBoundary(),
		ExpiredBoundary:        snapshot.FindLastExpiredWindowEnd(),
		snapshot:               snapshot,
		settleDeadline:         min(mergedTime-state.SettleDelaySeconds, clusterTime-minStallSeconds),
		sealDeadline:           mergedTime - state.ToSeconds(settings.FindSealingDelay(mergedTime)),
		creationTime:           snapshot.FindCreationTime(),
		rejectedWindows:        rejectedWindows,
		mayLackOlderRejections: mayLackOlder,
		interruptions:          listInterruptions(snapshot, clusterTime),
	}
}

// estimateClusterTime also advances while no coordinator runs.
func (service *Service) estimateClusterTime(snapshot *state.Snapshot) int64 {
	scheduler := service.environment.Scheduler
	clusterTime, isKnown := service.environment.Clock.EstimateTime(scheduler.Uptime())
	if !isKnown {
		clusterTime = scheduler.Now().Unix()
	}
	return max(clusterTime, snapshot.Coordinator.ClusterTime)
}

func (service *Service) buildCoverage(snapshot *state.Snapshot) *Coverage {
	wallTime := service.environment.Scheduler.Now().Unix()
	now := service.estimateClusterTime(snapshot)
	if snapshot.Coordinator.HasDisputedDowntime() { // Results from before the downtime must not pass for current ones.
		now = max(now, snapshot.Coordinator.FindClockTime())
	}
	coverage := NewCoverage(snapshot, now)
	// The cluster time trails by a few ticks, so a plausible wall clock is closer to what clients call now.
	if max(wallTime-coverage.Now, coverage.Now-wallTime) <= maxClockErrorSeconds {
		coverage.Now, coverage.interruptions = wallTime, listInterruptions(snapshot, wallTime)
	}
	return coverage
}

// FormatTime formats a Unix time for a warning.
func FormatTime(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }

// HasLoss reports whether one of the windows stays partial, because acknowledged spans may be lost.
func (coverage *Coverage) HasLoss(start, end int64) bool {
	return coverage.snapshot.HasLossNear(start, end, coverage.joinSeconds)
}

// IsPartial reports whether the result of the rule window [start, end) is not exact and final.
func (coverage *Coverage) IsPartial(start, end int64) bool {
	return end > coverage.SealedBoundary || coverage.HasLoss(start, end)
}

// DescribeUnsettled returns the warning for a response that depends on windows after SettledBoundary.
func (coverage *Coverage) DescribeUnsettled() string {
	return fmt.Sprintf("results are incomplete: windows that end after %s are not settled",
		FormatTime(coverage.SettledBoundary))
}

// IsIngestInterrupted reports whether the newest windows may lack spans that clients could not deliver.
func (coverage *Coverage) IsIngestInterrupted() bool {
	return coverage.snapshot.Coordinator.Refusal != "" || coverage.findOpenOutage() != nil
}

// findOpenOutage returns the ongoing outage, or else one whose retries keep a window from settling, or nil.
func (coverage *Coverage) findOpenOutage() *state.Interruption {
	snapshot := coverage.snapshot
	if ongoing := snapshot.Coordinator.FindOngoingOutage(); ongoing != nil {
		return ongoing
	}
	if snapshot.FindSettledBoundary() < snapshot.FindProgress(state.KindMerge).FindSettledBoundary(snapshot.Settings) {
		return snapshot.FindOpenOutage()
	}
	return nil
}

func (coverage *Coverage) isSettlingOverdue() bool {
	nextWindow := max(coverage.SettledBoundary, coverage.creationTime)
	return nextWindow+coverage.snapshot.Settings.WindowSeconds() <= coverage.settleDeadline
}

// IsStalled reports whether the newest windows are late. An outage is a stall from its start.
func (coverage *Coverage) IsStalled() bool {
	return coverage.isSettlingOverdue() || coverage.IsIngestInterrupted()
}

// DescribeStall returns the warning for a response that depends on the newest windows, or "" unless IsStalled.
func (coverage *Coverage) DescribeStall() string {
	refusal, outage := coverage.snapshot.Coordinator.Refusal, coverage.findOpenOutage()
	switch {
	case refusal != "":
		return "results are stalled: collectors refuse spans: " + refusal
	case outage != nil && outage.IsOngoing:
		return "results are stalled: no collector accepts spans; see `spanfold status`"
	case outage != nil:
		return fmt.Sprintf("results are stalled: the spans that clients have retried since %s are not merged yet",
			FormatTime(outage.End))
	case coverage.isSettlingOverdue():
		return coverage.formatStall("settled", coverage.SettledBoundary)
	}
	return ""
}

// DescribeSealingStall is DescribeStall for a response that reads only sealed windows.
func (coverage *Coverage) DescribeSealingStall(start, end int64) string {
	firstMissing := max(start, coverage.SealedBoundary, coverage.creationTime)
	if firstMissing+coverage.snapshot.Settings.WindowSeconds() > min(end, coverage.sealDeadline) {
		return ""
	}
	return coverage.formatStall("sealed", coverage.SealedBoundary)
}

func (coverage *Coverage) formatStall(windowState string, boundary int64) string {
	return fmt.Sprintf(
		"results are stalled: the newest %s window is stale: it ended at %s, %d s ago; see `spanfold status`",
		windowState, FormatTime(boundary), coverage.Now-boundary)
}

// DescribeExpiry returns the warning for a response that selects windows up to ExpiredBoundary.
func (coverage *Coverage) DescribeExpiry() string {
	return fmt.Sprintf("results are incomplete: windows that end by %s have expired (--result-retention)",
		FormatTime(coverage.ExpiredBoundary))
}

func newIncompleteWarning(cause api.WarningCause, reason string, start, end int64) api.Warning {
	text := fmt.Sprintf("results are incomplete from %s to %s: %s", FormatTime(start), FormatTime(end), reason)
	return api.Warning{Cause: cause, Start: start, End: end, Text: text}
}

func listTexts(warnings []api.Warning) (texts []string) {
	for _, warning := range warnings {
		texts = append(texts, warning.Text)
	}
	return texts
}

// DescribeGaps returns one warning for each gap of a restore that overlaps [start, end).
func (coverage *Coverage) DescribeGaps(start, end int64) []string {
	return listTexts(coverage.listGapWarnings(start, end))
}

func (coverage *Coverage) listGapWarnings(start, end int64) (warnings []api.Warning) {
	const reason = "the restored backup may lack spans"
	for _, gap := range coverage.snapshot.ListGaps() {
		if gap.FirstWindow < end && start-coverage.joinSeconds < gap.WindowsEnd {
			warnings = append(warnings, newIncompleteWarning(api.WarningLoss, reason, gap.FirstWindow, gap.WindowsEnd))
		}
	}
	return warnings
}

// DescribeMissingSpans returns one warning for each cause for which spans of the windows are in no result.
func (coverage *Coverage) DescribeMissingSpans(start, end int64) []string {
	return listTexts(coverage.listMissingSpanWarnings(start, end))
}

func (coverage *Coverage) listMissingSpanWarnings(start, end int64) (warnings []api.Warning) {
	addWarning := func(cause api.WarningCause, reason string, causeStart, causeEnd int64) {
		if causeStart < end && start < causeEnd {
			warnings = append(warnings, newIncompleteWarning(cause, reason, causeStart, causeEnd))
		}
	}
	snapshot := coverage.snapshot
	for _, loss := range snapshot.Losses {
		for part := range loss.ScanRangesNear(start, end, coverage.joinSeconds) {
			warnings = append(warnings, buildLossWarning(&part))
		}
	}
	warnings = append(warnings, coverage.listGapWarnings(start, end)...)
	// A window that admits no span yet has no result that could lack one.
	admissionEnd := coverage.Now + state.ToSeconds(snapshot.Settings.MaxClockSkew)
	firstIndex, _ := slices.BinarySearch(coverage.rejectedWindows, start)
	endIndex, _ := slices.BinarySearch(coverage.rejectedWindows, min(end, admissionEnd))
	if firstIndex < endIndex {
		var spanCount uint64
		for _, window := range coverage.rejectedWindows[firstIndex:endIndex] {
			spanCount += snapshot.FindRejections().ByWindow[window]
		}
		addWarning(api.WarningRejection,
			fmt.Sprintf("%d spans were rejected for their end time (--lateness, --max-clock-skew)", spanCount),
			coverage.rejectedWindows[firstIndex],
			coverage.rejectedWindows[endIndex-1]+snapshot.Settings.WindowSeconds())
	}
	if coverage.mayLackOlderRejections && snapshot.Coordinator.FirstWindow < coverage.rejectedWindows[0] {
		addWarning(api.WarningRejection, "spans may have been rejected; their counts are no longer stored",
			snapshot.Coordinator.FirstWindow, coverage.rejectedWindows[0])
	}
	// The newest come first, because a response has at most MaxWarningCount.
	for _, interruption := range slices.Backward(coverage.ListInterruptions(start, end)) {
		warnings = append(warnings, interruption.buildWarning())
	}
	return slices.Compact(warnings)
}

// DescribeSuspensions returns one warning for each of a rule's suspensions that overlaps [start, end).
func DescribeSuspensions(suspensions []ruleset.Period, start, end int64) []string {
	return listTexts(listSuspensionWarnings(suspensions, start, end))
}

func listSuspensionWarnings(suspensions []ruleset.Period, start, end int64) (warnings []api.Warning) {
	for _, period := range suspensions {
		if period.End <= start || end <= period.Start {
			continue
		}
		warning, until := api.Warning{Cause: api.WarningSuspension, Start: period.Start}, "on"
		if period.End < ruleset.NoEnd {
			warning.End, until = period.End, "to "+FormatTime(period.End)
		}
		warning.Text = fmt.Sprintf("results are incomplete from %s %s: rule %q is suspended: %s",
			FormatTime(period.Start), until, period.Rule.Name, period.Rule.Suspension)
		warnings = append(warnings, warning)
	}
	return warnings
}
