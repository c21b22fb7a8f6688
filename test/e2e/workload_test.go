package e2e

import (
	"encoding/json"
	"flag"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

var checksSpeed = flag.Bool("check-speed", false, "require the cluster to admit 17,500 spans/s for a minute")

// sendSpans sends a minute's traffic at 17,500 spans/s. Without -check-speed, it sends short parts, each after
// the last reply to the previous one, so a slow machine takes longer instead of exceeding the lateness.
func sendSpans(t *testing.T, endpointFlags []string) {
	arguments := slices.Concat([]string{"generate", "--rate=17500", "--duplicate-share=0.05"}, endpointFlags)
	if *checksSpeed {
		runCommand(t, append(arguments, "--duration=60s")...)
		return
	}
	arguments = append(arguments, "--duration=5s", "--max-attempts=12", "--max-in-flight=256", "--output=json")
	for acknowledgedCount := int64(0); acknowledgedCount < 17_500*60; {
		// The command fails if a span became late. The history check decides whether that rejection was right.
		output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...).Output()
		var summary load.Summary
		requireNoError(t, json.Unmarshal(output, &summary))
		if summary.AcknowledgedSpanCount == 0 || summary.RefusedSpanCount+summary.InDoubtSpanCount > 0 {
			t.Fatalf("generate returned %v, expected admitted spans and a final reply for each:\n%s", err, summary)
		}
		if summary.RejectedSpanCount > 0 && summary.ElapsedSeconds < 20 {
			t.Errorf("expected no rejection so soon within the lateness of 30 s:\n%s", summary)
		}
		acknowledgedCount += summary.AcknowledgedSpanCount
	}
}

func TestMillionSpansWithDuplicatesEqualTheReference(t *testing.T) {
	t.Parallel()
	rulesDirectory := t.TempDir()
	config := workload.NewDefaultConfig()
	config.ComputedLabelShare = 0.2
	requireNoError(t, workload.WriteRuleFiles(config, 10*time.Second, rulesDirectory))
	test := startEnvironment(t, localcluster.Options{
		DataDirectory: t.TempDir(), CollectorCount: 8, WorkerCount: 3, RulesPath: rulesDirectory,
		NodeArguments: []string{"--window=10s", "--lateness=30s"},
	})
	sendSpans(t, test.startProxies(t))

	report := test.checkPromises(t)
	rules, err := test.client.GetRulesStatus(t.Context())
	requireNoError(t, err)
	checkEqual(t, "rule count", rules.RuleSets[0].RuleCount, 1400)
	checkAtLeast(t, "acknowledged span count", report.AcknowledgedSpanCount, 1_000_000)
	checkAtLeast(t, "duplicate span count", report.DuplicateSpanCount, 45_000)
	checkAtLeast(t, "sealed row count", report.RowCount, 10_000)
	checkAtLeast(t, "count of error traces that P2 covers", report.CoveredErrorTraceCount, 3000)
	// With this many traces, the sample_rate check admits 2.25% to 3.75% or a narrower range.
	checkAtLeast(t, "healthy trace count", report.HealthyTraceCount, 21_000)
}
