package e2e

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/workload"
)

func TestMillionSpansWithDuplicatesEqualTheReference(t *testing.T) {
	t.Parallel()
	rulesDirectory := t.TempDir()
	requireNoError(t, workload.WriteRuleFiles(workload.NewDefaultConfig(), 10*time.Second, rulesDirectory))
	test := startEnvironment(t, localcluster.Options{
		DataDirectory: t.TempDir(), CollectorCount: 8, WorkerCount: 3, RulesPath: rulesDirectory,
		NodeArguments: []string{"--window=10s", "--lateness=30s"},
	})
	runCommand(t, append([]string{"generate", "--rate=17500", "--duration=60s", "--duplicate-share=0.05"}, test.startProxies(t)...)...)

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
