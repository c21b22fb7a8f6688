package verify

import (
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
)

// The fixture's late error arrives 31 s after its trace's folded span, and the check runs 194 s after that span.
func TestOnlyAnErrorAfterTraceMemoryExcusesAnUnknownCount(t *testing.T) {
	const shortMemory, longMemory = 10 * time.Second, time.Minute
	markComplete := func(test *fixture) { test.storeTrace(keepError, lateErrorRoot) }
	markWholeTraceFolded := func(test *fixture) {
		markIncomplete(test.storeTrace(keepError, lateErrorRoot, foldedChild), api.ReasonFoldedEarlier, 0)
	}
	isOfStatus := func(violation Violation) bool { return violation.Check == CheckTraceStatus }
	for name, testCase := range map[string]struct {
		traceMemory time.Duration
		setReply    func(*fixture)
		isValid     bool
	}{
		"folded_earlier":              {shortMemory, setReason(lateErrorRoot, api.ReasonFoldedEarlier, 0), true},
		"complete":                    {shortMemory, markComplete, false},
		"unverified after recovery":   {shortMemory, setReason(lateErrorRoot, api.ReasonUnverified, 0), false},
		"folded_earlier, whole trace": {shortMemory, markWholeTraceFolded, false},
		"folded_earlier, known count": {longMemory, setReason(lateErrorRoot, api.ReasonFoldedEarlier, 0), false},
		"old_root, known count":       {longMemory, setReason(lateErrorRoot, api.ReasonOldRoot, 0), false},
	} {
		test := newFixture(t, Options{TraceMemory: testCase.traceMemory})
		testCase.setReply(test)
		report := test.runCheck()
		if slices.ContainsFunc(report.Violations, isOfStatus) == testCase.isValid {
			t.Errorf("%s: the check returned %v, expected is_valid=%v", name, report.Err(), testCase.isValid)
		}
	}
}
