//go:build failpoints

package simulation_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/base/failpoint"
	"github.com/spanfold/spanfold/internal/testkit/verify"
)

// A defect applies to the whole process, so this test must not be parallel.
func TestDefectsOfAcknowledgmentAreDetected(t *testing.T) {
	const maxSeedCount = 50
	for _, defect := range []failpoint.Defect{
		failpoint.AcknowledgeAfterOneSync, failpoint.AcknowledgeAfterEarlierSync,
	} {
		t.Run(string(defect), func(t *testing.T) {
			failpoint.SetDefects(defect)
			defer failpoint.SetDefects()
			for seed := range uint64(maxSeedCount) {
				err := errors.Join(newCluster(seed).runToCompletion(runPowerLossAtAcknowledgment)...)
				if err != nil && strings.Contains(err.Error(), string(verify.CheckKeptTrace)) {
					t.Logf("seed=%d: %v", seed, err)
					return
				}
			}
			t.Errorf("none of %d seeds has a violation of %s, expected one", maxSeedCount, verify.CheckKeptTrace)
		})
	}
}

// Each scenario must pass without its defect.
func TestDefectsOfSettlingAreDetected(t *testing.T) {
	const seedCount = 4
	for _, test := range []struct {
		defect   failpoint.Defect
		scenario func(*cluster)
		expected string
	}{
		{failpoint.SettleWithoutNames, runMissingPair(killGroup), "lacks spans without a warning"},
		{failpoint.SettleWithoutDeferredSpans, runSlowStore, "lacks spans without a warning"},
		{failpoint.SealWithoutMissingStream, runMissingPair(isolateGroup), "the sealed row is"},
		{failpoint.FoldUnconfirmedRelease, runMissingPair(killGroup), "its error was durable within"},
		{failpoint.ExpireUnconfirmedSpans, runPairMissingBeyondSpanRetention, `expected "complete" with 2`},
		{failpoint.EvaluateUncommittedRange, runDecideFailover, "audit: unique="},
		{failpoint.WaitForUnreadableStream, runMissingPair(killGroup), "has not settled within"},
		{failpoint.FinalizeUnsealedWindow, runLargeRulesUnderFaults, "rule traces"},
		{failpoint.NoTakeover, runSlowCollector, "no window has sealed since"},
	} {
		t.Run(string(test.defect), func(t *testing.T) {
			runScenario := func(seed uint64, defects ...failpoint.Defect) error {
				failpoint.SetDefects(defects...)
				defer failpoint.SetDefects()
				return errors.Join(newCluster(seed).runToCompletion(test.scenario)...)
			}
			for seed := range uint64(seedCount) {
				err := runScenario(seed, test.defect)
				t.Logf("seed=%d: %.300v", seed, err)
				if !strings.Contains(fmt.Sprint(err), test.expected) {
					continue
				}
				if err := runScenario(seed); err != nil {
					t.Errorf("seed=%d fails without the defect too: %v", seed, err)
				}
				return
			}
			t.Errorf("none of %d seeds has failed with %q", seedCount, test.expected)
		})
	}
}
