package benchmark

import (
	"strings"
	"testing"
	"time"

	"github.com/google/pprof/profile"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/verify"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/harness"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

func TestReportExcludesStartupAndEndsWithHeadline(t *testing.T) {
	buildSample := func(offsetSeconds, collectorSeconds, workerSeconds int64) Sample {
		return Sample{Offset: time.Duration(offsetSeconds) * time.Second, SpanCount: 10_000 * min(offsetSeconds, 60), UsageByRole: map[string]Usage{
			"collector": {NodeCount: 3, CPUTime: time.Duration(collectorSeconds) * time.Second, PeakRSSBytes: 100 << 20, MaxPeakRSSBytes: 40 << 20},
			"worker":    {NodeCount: 2, CPUTime: time.Duration(workerSeconds) * time.Second, PeakRSSBytes: 50 << 20, MaxPeakRSSBytes: 30 << 20},
		}}
	}
	report := Report{
		Traffic: []*harness.Traffic{{Summary: load.Summary{AcknowledgedByteCount: 1000}}},
		Disk:    DiskUsage{StoredBytes: 125}, Check: &verify.Report{},
		AtStart: buildSample(0, 1, 2), AtSteadyStateStart: buildSample(50, 5, 3), AtSteadyStateEnd: buildSample(60, 6, 4),
		AfterTraffic: buildSample(61, 6, 4), AtSeal: buildSample(120, 7, 6),
	}
	text := report.String()
	if actual, expected := text[strings.LastIndex(text, "\n")+1:], "60000 spans per CPU-second"; actual != expected {
		t.Errorf("last line is %q, expected %q", actual, expected)
	}
	actual := strings.Join(strings.Fields(text), " ")
	for _, expected := range []string{"collector 3 6.00 1.00 10.00 100", "all 5 10.00 3.00 16.67 150 40", "1m0s: 10000 spans/s, 0.20 cores, 20.00 µs/span", "per byte received: 0.1250"} {
		if !strings.Contains(actual, expected) {
			t.Errorf("report is %q, expected it to contain %q", actual, expected)
		}
	}
}

func TestCheckDependsOnSpanCount(t *testing.T) {
	options := Options{Check: "auto", Workload: workload.NewDefaultConfig()}
	if actual := options.selectCheckOptions(); options.usesLargeCheck() || actual.MaxRuleCount < 1400 || actual.TraceFraction != 2000.0/24000 {
		t.Errorf("options of the default run are %+v, expected the full check with all rules and 2000 of 24000 traces", actual)
	}
	if options.Extra.Rate = 50_000; !options.usesLargeCheck() {
		t.Error("a run of 3.6 million spans uses the full check, expected the large check")
	}
}

func TestInvalidFaultsAreRejected(t *testing.T) {
	for texts, expected := range map[string]string{
		"stop:worker-0@1s": "expected kill|pause", "kill:worker-0@1": "missing unit", "kill:worker-0@1s+0s": "positive duration",
		"kill:worker-3@1s": "only 3 workers", "kill:worker-0@2m": "below --duration", "kill:worker-0@1s pause:worker-0@9s+1s": "begins during",
	} {
		options := Options{Workers: 3, Workload: workload.NewDefaultConfig()}
		var actual error
		for text := range strings.FieldsSeq(texts) {
			var fault Fault
			if actual = fault.UnmarshalText([]byte(text)); actual == nil {
				options.Faults = append(options.Faults, fault)
				actual = options.checkFaults()
			}
		}
		if actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("error of %q is %v, expected it to contain %q", texts, actual, expected)
		}
	}
}

func TestFaultStatisticsCoverOnlyHealthyCollectors(t *testing.T) {
	nodes := []localcluster.Node{{ID: "collector-0", OTLPHTTP: "faulty"}, {ID: "collector-1", OTLPHTTP: "healthy"}}
	tracker := newAttemptTracker(time.Unix(0, 0), nodes, []Fault{{nodeID: "collector-0", offset: 10 * time.Second, duration: 5 * time.Second}})
	for second := range int64(60) {
		for _, node := range nodes {
			now := second * int64(time.Second)
			tracker.addAttempt(load.Attempt{Endpoint: node.OTLPHTTP, DueUnixNanos: now, SentUnixNanos: now, RepliedUnixNanos: now, Outcome: load.OutcomeRefused})
		}
	}
	// collector-0 is not healthy from second 10 to second 30, inclusive.
	if actual, expected := [2]int64{tracker.faults[0].FirstAttemptCount, tracker.healthy.RefusedCount}, [2]int64{15, 120 - 21}; actual != expected {
		t.Errorf("first attempts after the fault and refusals by healthy collectors are %v, expected %v", actual, expected)
	}
}

func TestStacksAreClassifiedByPrecedence(t *testing.T) {
	for stack, expected := range map[string]string{
		"m/server/receiver.export m/internal/pipeline/ingest.Export m/internal/otlp.(*Scanner).Validate":      "validate",
		"m/internal/pipeline/reduce.addSpan m/internal/pipeline/fold.AddSpan m/internal/rules/match.Evaluate": "rules",
		"m/internal/pipeline/merge.seal runtime.gcAssistAlloc":                                                "garbage collector",
		"main.main": "other",
	} {
		location := &profile.Location{}
		cpuProfile := &profile.Profile{Sample: []*profile.Sample{{Location: []*profile.Location{location}, Value: []int64{1, 7}}}}
		for name := range strings.FieldsSeq(stack) {
			function := &profile.Function{Name: name}
			cpuProfile.Function, location.Line = append(cpuProfile.Function, function), append(location.Line, profile.Line{Function: function})
		}
		actual := map[string]time.Duration{}
		if addStepTimes(actual, cpuProfile); actual[expected] != 7 {
			t.Errorf("step times of stack %q are %v, expected 7ns in %q", stack, actual, expected)
		}
	}
}
