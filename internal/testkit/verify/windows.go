package verify

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
)

// windowRecord is what the history implies for one cluster window. Counts are of unique spans unless stated.
type windowRecord struct {
	start             int64
	acknowledgedCount uint64
	settledCount      uint64 // Acknowledged early enough for a settled result to cover them.
	duplicateCount    uint64 // Acknowledged copies after the first.
	outOfWindowCount  uint64
	mayHaveRejections bool
	inDoubt           []*inDoubtSpan
	untrackedCount    uint64         // Spans in doubt that CheckLarge only counts. They are not in inDoubt.
	storedCount       uint64         // Acknowledged spans found in trace replies.
	storedInDoubt     []*inDoubtSpan // Found in trace replies, and never reported as out of window.
	isListed          bool
}

func (run *checker) getWindow(second int64) *windowRecord {
	start := alignDown(second, run.status.WindowSeconds)
	window := run.windows[start]
	if window == nil {
		window = &windowRecord{start: start}
		run.windows[start] = window
	}
	return window
}

// checkWindows must follow checkTraces, which counts the stored spans.
func (run *checker) checkWindows(ctx context.Context) error {
	listed, err := run.cluster.ListWindows(ctx, nil, nil)
	if err != nil {
		return fmt.Errorf("list windows: %w", err)
	}
	run.compareWindows(listed)
	return nil
}

func (run *checker) compareWindows(listed []api.Window) {
	for index, actual := range listed {
		expected := run.getWindow(actual.WindowStart)
		expected.isListed = true
		if expected.start != actual.WindowStart || index > 0 && actual.WindowStart != listed[index-1].WindowStart+run.status.WindowSeconds {
			run.addViolation(CheckAudit, "window %d at index %d is not aligned, or does not follow the previous window", actual.WindowStart, index)
		}
		if actual.State == api.StateSealed {
			run.checkAudit(actual, expected)
			run.checkRejections(actual, expected)
			run.checkWindowRuleSet(actual)
		} else if actual.WindowStart < run.status.SealedBefore {
			run.addViolation(CheckSealed, "window %d is %s, but sealed_before=%d", actual.WindowStart, actual.State, run.status.SealedBefore)
		}
	}
	for _, start := range slices.Sorted(maps.Keys(run.windows)) {
		switch window := run.windows[start]; {
		case window.acknowledgedCount == 0:
		case start < run.status.SealedBefore && !window.isListed:
			run.addViolation(CheckAudit, "window %d has %d acknowledged spans and is not listed", start, window.acknowledgedCount)
		case start >= run.status.SealedBefore && !run.options.AllowUnsealed:
			run.addViolation(CheckSealed, "window %d is not sealed; waiting for %v", start, run.status.WaitingFor)
		}
	}
	run.checkObservedWindows(listed)
}

func (run *checker) checkAudit(actual api.Window, expected *windowRecord) {
	audit := actual.Audit
	run.report.WindowCount++
	run.report.FoldedSpanCount += audit.Folded
	run.report.RawSpanCount += audit.Raw
	var reasonSum uint64
	for reason, count := range audit.RawByReason {
		reasonSum += count
		run.report.RawSpanCountByReason[reason] += count
	}
	if audit.Unique != audit.Folded+audit.Raw || audit.Raw != reasonSum {
		run.addViolation(CheckAudit, "window %d: audit %+v does not balance", expected.start, audit)
	}
	if run.options.HasSingleFaults && audit.RawByReason[keepMissingCollector] > 0 {
		run.addViolation(CheckAudit, "window %d: audit %+v has spans of an unconfirmed release", expected.start, audit)
	}
	// Hedged appends and attempts in doubt add duplicates that clients cannot count.
	if audit.Duplicate < expected.duplicateCount {
		run.addViolation(CheckAudit, "window %d: duplicate=%d, expected at least %d", expected.start, audit.Duplicate, expected.duplicateCount)
	}
	maxRawCount := expected.storedCount + uint64(len(expected.inDoubt))
	hasAllTraces := run.options.TraceFraction >= 1 && expected.start < run.status.SealedBefore
	// A rejected retry of a folded span is stored raw, but is not in the audit.
	if audit.Raw < expected.storedCount && actual.RejectedSpanCount == 0 || hasAllTraces && audit.Raw > maxRawCount {
		run.addViolation(CheckAudit, "window %d: raw=%d, but trace replies hold %d of its acknowledged spans and %d spans are in doubt",
			expected.start, audit.Raw, expected.storedCount, len(expected.inDoubt))
	}
	if expected.untrackedCount > 0 {
		run.checkCount(CheckAudit, fmt.Sprintf("window %d: unique", expected.start), audit.Unique, countRange{expected.acknowledgedCount, expected.untrackedCount})
		return
	}
	run.addConstraint(CheckAudit, &constraint{
		subject: fmt.Sprintf("window %d: unique", expected.start), spans: expected.inDoubt,
		actualCount: int(audit.Unique), acknowledgedCount: int(expected.acknowledgedCount),
	})
}

func (run *checker) checkRejections(actual api.Window, expected *windowRecord) {
	isTooLow := actual.RejectedSpanCount < expected.outOfWindowCount && !run.options.AllowUnsealed
	if isTooLow || actual.RejectedSpanCount > 0 && !expected.mayHaveRejections {
		run.addViolation(CheckAudit, "window %d: rejected_span_count=%d, but replies rejected %d unique spans",
			expected.start, actual.RejectedSpanCount, expected.outOfWindowCount)
	}
	if actual.RejectedSpanCount == 0 { // Otherwise a stored span in doubt may have been out of window.
		run.addConstraint(CheckInDoubt, &constraint{
			subject: fmt.Sprintf("window %d: the number of stored spans in doubt", expected.start),
			spans:   expected.storedInDoubt, actualCount: len(expected.storedInDoubt),
		})
	}
}

func (run *checker) checkWindowRuleSet(window api.Window) {
	index := slices.IndexFunc(run.ruleSets, func(set api.RuleSet) bool { return set.Number == window.RuleSet })
	if len(run.ruleSets) > 0 && (index < 0 || !getActiveRange(run.ruleSets, index).contains(window.WindowStart)) {
		run.addViolation(CheckRuleSets, "window %d names rule set %d, which is not active for it", window.WindowStart, window.RuleSet)
	}
}
