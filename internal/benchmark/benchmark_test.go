package benchmark

import (
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/verify"
	"github.com/spanfold/spanfold/internal/workload"
	"github.com/spanfold/spanfold/internal/workload/load"
)

func TestReportExcludesStartupAndEndsWithHeadline(t *testing.T) {
	buildUsage := func(collectorSeconds, workerSeconds int) map[string]Usage {
		return map[string]Usage{"collector": {3, time.Duration(collectorSeconds) * time.Second, 100 << 20}, "worker": {2, time.Duration(workerSeconds) * time.Second, 50 << 20}}
	}
	report := Report{
		Traffic: load.Summary{AcknowledgedByteCount: 1000}, StoredByteCount: 125, Check: &verify.Report{AcknowledgedSpanCount: 600_000},
		UsageAtStart: buildUsage(1, 2), UsageAfterTraffic: buildUsage(6, 4), UsageAtSeal: buildUsage(7, 6),
	}
	text := report.String()
	if actual, expected := text[strings.LastIndex(text, "\n")+1:], "60000 spans per CPU-second"; actual != expected {
		t.Errorf("last line is %q, expected %q", actual, expected)
	}
	actual := strings.Join(strings.Fields(text), " ")
	for _, expected := range []string{"collector 3 6.00 1.00 10.00 100", "all 5 10.00 3.00 16.67 150", "per byte received: 0.1250"} {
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
