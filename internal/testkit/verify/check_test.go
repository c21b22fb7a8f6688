package verify

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
)

func TestCorrectClusterHasNoViolation(t *testing.T) {
	spool, err := os.Create(filepath.Join(t.TempDir(), "spool"))
	if err != nil {
		t.Fatal(err)
	}
	defer spool.Close()
	expected := &Report{
		AcknowledgedSpanCount: 6, DuplicateSpanCount: 1, InDoubtSpanCount: 2, OutOfWindowSpanCount: 1,
		FoldedSpanCount: 3, RawSpanCount: 4, RawSpanCountByReason: map[string]uint64{keepError: 3, keepRule: 1},
		WindowCount: 2, RuleCount: 4, RowCount: 3,
		TraceCount: 7, ErrorTraceCount: 2, CoveredErrorTraceCount: 1, WholeErrorTraceCount: 1, IncompleteTraceCount: 1, HealthyTraceCount: 1,
	}
	for _, options := range []Options{{Concurrency: 1}, {Concurrency: 4, Spool: spool}} {
		test := newFixture(t, options)
		if err := test.history.Observe(t.Context(), test); err != nil {
			t.Fatal(err)
		}
		if actual := test.runCheck(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("options %+v: report is %#v, expected %#v", options, actual, expected)
		}
	}
}

func deleteFromTrace(text string) func(*fixture) {
	return func(test *fixture) {
		trace := test.findTrace(errorRoot)
		trace.Trace = bytes.ReplaceAll(trace.Trace, []byte(text), nil)
	}
}

func observeCount(state string, isSettled bool, count uint64) func(*fixture) {
	return func(test *fixture) {
		result := makeResult("count", count, int(count))
		result.State, result.Settled = state, isSettled
		test.history.ObserveResults([]api.Result{result})
	}
}

func setReason(span testSpan, reason string, foldedSpanCount uint64) func(*fixture) {
	return func(test *fixture) { markIncomplete(test.findTrace(span), reason, foldedSpanCount) }
}

// defects maps each check to changes of the fixture that it must report.
var defects = map[CheckName]map[string]func(*fixture){
	CheckReply: {
		"invalid span acknowledged": func(test *fixture) { test.sendSpans(1006, Attempt{Outcome: OutcomeAcknowledged}, testSpan{}) },
		"admissible span rejected": func(test *fixture) {
			test.sendSpans(1006, Attempt{Outcome: OutcomeRejected, Message: "admissible end times are [0, 2000)"}, healthyRoot)
		},
		"malformed request acknowledged": func(test *fixture) {
			test.history.RecordAttempt(Attempt{Outcome: OutcomeAcknowledged, Request: []byte{0x0a, 0x7f}})
		},
	},
	CheckRuleSets: {
		"inactive set": func(test *fixture) { test.windows[1].RuleSet = 2 },
		"gap between sets": func(test *fixture) {
			test.ruleSets[0].ActiveUntil = 1020
			test.ruleSets = append(test.ruleSets, api.RuleSet{Number: 2, ActiveFrom: 1040})
		},
	},
	CheckSealed: {
		"window not sealed":      func(test *fixture) { test.status.SealedBefore = 1000 },
		"status is contradicted": func(test *fixture) { test.windows[1].State = api.StatePartial },
	},
	CheckResult: {
		"missing row":      func(test *fixture) { test.results = test.results[1:] },
		"partial row":      func(test *fixture) { test.results[countIndex].State = api.StatePartial },
		"repeated row":     func(test *fixture) { test.results = append(test.results, test.results[countIndex]) },
		"extra row":        func(test *fixture) { test.results = append(test.results, makeResult("unmatched", 1, 1)) },
		"unknown version":  func(test *fixture) { test.results = append(test.results, makeResult("unknown", 1, 1)) },
		"wrong labels":     func(test *fixture) { test.results[countIndex].Labels = map[string]string{"a": "b"} },
		"double count":     func(test *fixture) { test.results[countIndex] = makeResult("count", 9, 9) },
		"suspended rule":   func(test *fixture) { test.ruleSets[0].Rules[countIndex].Suspension = "reason" },
		"inactive version": func(test *fixture) { test.ruleSets[0].ActiveUntil = 1000 },
		"wrong value": func(test *fixture) {
			test.ruleSets[0].Rules[sumIndex].Expression = "{ status = error } | sum_over_time(duration)"
			test.results[sumIndex] = makeResult("sum", 2, 11)
		},
	},
	CheckInDoubt: {
		"span counted in some rules":  func(test *fixture) { test.results[sumIndex] = makeResult("sum", 6, 63) },
		"rules count different spans": func(test *fixture) { test.results[maxIndex].Value = "200" },
		"stored span not counted":     func(test *fixture) { test.storeTrace(keepSample, absentInDoubt) },
	},
	CheckAudit: {
		"unbalanced":            func(test *fixture) { test.windows[1].Audit.Folded++ },
		"reasons do not add up": func(test *fixture) { test.windows[1].Audit.RawByReason[keepSample]++ },
		"lost spans":            func(test *fixture) { test.windows[1].Audit.Unique, test.windows[1].Audit.Folded = 5, 1 },
		"duplicate not counted": func(test *fixture) { test.windows[1].Audit.Duplicate = 0 },
		"rejection not counted": func(test *fixture) { test.windows[0].RejectedSpanCount = 0 },
		"folded span is stored": func(test *fixture) { test.storeTrace(keepSample, healthyRoot) },
		"window not listed":     func(test *fixture) { test.windows = test.windows[:1] },
		"gap between windows":   func(test *fixture) { test.windows[0].WindowStart = 980 },
	},
	CheckKeptTrace: {
		"error at the deadline":    func(test *fixture) { markIncomplete(test.storeTrace(keepError, errorChild), api.ReasonLateError, 1) },
		"late error not stored":    func(test *fixture) { test.deleteTrace(lateErrorRoot) },
		"keep rule ignored":        func(test *fixture) { test.deleteTrace(keptRoot) },
		"rejected span not stored": func(test *fixture) { test.deleteTrace(outOfWindowRoot) },
		"sampled trace is partial": func(test *fixture) { test.findTrace(lateErrorRoot).KeepReason = keepSample },
	},
	CheckTraceContent: {
		"span field lost":     deleteFromTrace("vendor=1"),
		"scope field lost":    deleteFromTrace("scope-schema"),
		"resource field lost": deleteFromTrace("quote"),
		"repeated span":       func(test *fixture) { test.storeTrace(keepRule, keptRoot, keptRoot) },
		"foreign span":        func(test *fixture) { test.storeTrace(keepRule, keptRoot, healthyRoot) },
	},
	CheckTraceStatus: {
		"silently partial":   func(test *fixture) { test.storeTrace(keepError, lateErrorRoot) },
		"pending after seal": func(test *fixture) { test.findTrace(errorRoot).Status = api.TracePending },
		"false keep reason":  func(test *fixture) { test.findTrace(keptRoot).KeepReason = keepError },
		"wrong folded count": setReason(lateErrorRoot, api.ReasonLateError, 2),
		"false late_error":   setReason(errorRoot, api.ReasonLateError, 0),
		"false late_keep":    setReason(lateErrorRoot, api.ReasonLateKeep, 1),
		"false not_kept":     setReason(lateErrorRoot, api.ReasonNotKept, 1),
		"false root_missing": setReason(errorRoot, api.ReasonRootMissing, 0),
		"false old_root":     setReason(errorRoot, api.ReasonOldRoot, 0),
		"false data_loss":    setReason(errorRoot, api.ReasonDataLoss, 0),
		"complete too early": func(test *fixture) {
			test.history.ObserveTrace(errorRoot.getTraceID().String(), *test.storeTrace(keepError, errorRoot))
			test.storeTrace(keepError, errorRoot, errorChild)
		},
	},
	CheckSampleRate: {
		"nothing sampled": func(test *fixture) {
			for traceNumber := 100; traceNumber < 2100; traceNumber++ {
				test.sendSpans(1006, Attempt{Outcome: OutcomeAcknowledged}, testSpan{traceNumber: traceNumber, spanNumber: 1})
			}
		},
	},
	CheckExemplar: {
		"trace not stored": func(test *fixture) { test.results[countIndex].ExemplarTraceID = healthyRoot.getTraceID().String() },
		"missing":          func(test *fixture) { test.results[countIndex].ExemplarTraceID = "" },
		"not an error":     func(test *fixture) { test.results[countIndex].ExemplarTraceID = keptRoot.getTraceID().String() },
		"not in the row":   func(test *fixture) { test.results[countIndex].ExemplarTraceID = outOfWindowRoot.getTraceID().String() },
		"trace not kept":   func(test *fixture) { test.findTrace(errorRoot).KeepReason = keepCardinality },
		"trace never sent": func(test *fixture) {
			test.results[countIndex].ExemplarTraceID = testSpan{traceNumber: 99}.getTraceID().String()
		},
	},
	CheckImmutable: {
		"sealed row changed": observeCount(api.StateSealed, false, 6),
		"audit changed": func(test *fixture) {
			test.history.ObserveWindows(test.windows)
			test.windows[1].Audit.Duplicate++
		},
		"sealed row added": func(test *fixture) {
			test.history.ObserveResults(test.results)
			added := makeResult("count", 1, 1)
			added.Group = map[string]string{"name": "added"}
			test.results = append(test.results, added)
		},
	},
	CheckPartialResult: {
		"partial count too high": observeCount(api.StatePartial, false, 8),
		"settled count too low":  observeCount(api.StatePartial, true, 2),
	},
}

func TestEachCheckReportsItsDefects(t *testing.T) {
	for expected, injectors := range defects {
		for name, injectDefect := range injectors {
			t.Run(string(expected)+"/"+name, func(t *testing.T) {
				test := newFixture(t, Options{})
				injectDefect(test)
				report := test.runCheck()
				if !slices.ContainsFunc(report.Violations, func(actual Violation) bool { return actual.Check == expected }) {
					t.Errorf("report has %v, expected a violation of check %q", report.Err(), expected)
				}
			})
		}
	}
}

func TestManyRequestsInDoubtAreResolved(t *testing.T) {
	test := newFixture(t, Options{})
	count, sum := 8, 363 // With both spans of the fixture's request in doubt.
	for requestIndex := range 16 {
		var spans []testSpan
		for spanNumber := 1; spanNumber <= 50; spanNumber++ {
			duration := (requestIndex*requestIndex + spanNumber*spanNumber) % 97
			spans = append(spans, testSpan{traceNumber: 100 + requestIndex, spanNumber: spanNumber, duration: int64(duration)})
			if requestIndex%3 == 0 {
				count, sum = count+1, sum+duration
			}
		}
		test.sendSpans(1006, Attempt{}, spans...)
	}
	test.results = []api.Result{makeResult("count", uint64(count), count), makeResult("sum", uint64(count), sum), makeResult("max", uint64(count), 200)}
	test.windows[1].Audit.Unique, test.windows[1].Audit.Folded = uint64(count), uint64(count-4)
	if err := test.runCheck().Err(); err != nil {
		t.Error(err)
	}
}

func TestRuleSubsetHasEveryFunction(t *testing.T) {
	report := newFixture(t, Options{MaxRuleCount: 1, TraceFraction: 1e-9}).runCheck()
	if report.Err() != nil || report.RuleCount != 3 || report.TraceCount != 0 {
		t.Errorf("report has %d rules, %d traces and error %v, expected 3, 0 and nil", report.RuleCount, report.TraceCount, report.Err())
	}
}

func TestIsSealedWaitsForTheLongestInterval(t *testing.T) {
	test := newFixture(t, Options{})
	test.sendSpans(1045, Attempt{Outcome: OutcomeAcknowledged}, testSpan{traceNumber: 9, spanNumber: 1, endSecond: 1044})
	for sealedBefore, expected := range map[int64]bool{1040: false, 1050: false, 1060: true} {
		test.status.SealedBefore = sealedBefore
		if actual, err := test.history.IsSealed(t.Context(), test); actual != expected || err != nil {
			t.Errorf("sealed_before=%d: IsSealed is %v, %v, expected %v", sealedBefore, actual, err, expected)
		}
	}
}

func BenchmarkCheckSmallHistory(b *testing.B) {
	test := newFixture(b, Options{Concurrency: 1})
	for b.Loop() {
		test.runCheck()
	}
}

func TestComputedLabelsAndHistogramSumsAreChecked(t *testing.T) {
	for _, testCase := range []struct {
		service, sum string
		isValid      bool
	}{{"QUOTE", "163", true}, {"QUOTE", "164", false}, {"QUOTE", "", false}, {"quote", "163", false}} {
		test := newFixture(t, Options{})
		test.ruleSets[0].Rules[sumIndex].Expression = "{} | histogram_over_time(duration, 1s) by (upper(resource.service.name) as service)"
		result := &test.results[sumIndex]
		result.Value, result.Buckets, result.Sum, result.Group = "", []uint64{7, 0}, testCase.sum, map[string]string{"service": testCase.service}
		if violations := test.runCheck().Violations; (len(violations) == 0) != testCase.isValid {
			t.Errorf("%+v: violations are %v", testCase, violations)
		}
	}
}
