package harness

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// recordShard returns the ledger, read back from a file, of one block in which only request 0 fails.
func recordShard(t *testing.T, fleet *workload.Fleet, shardIndex int) *load.Ledger {
	t.Helper()
	ledger, block, path := load.NewLedger(fleet, shardIndex), fleet.NewBlock(), filepath.Join(t.TempDir(), "ledger.json")
	block.Plan(shardIndex)
	for _, request := range block.Requests {
		attempt := load.Attempt{RequestID: request.ID, SpanCount: int64(request.SpanCount), Outcome: load.OutcomeInDoubt, IsRetried: true}
		ledger.AddAttempt(attempt)
		attempt.IsRetried, attempt.RepliedUnixNanos = false, int64(3*time.Second)
		if request.ID.RequestIndex > 0 {
			attempt.Outcome = load.OutcomeAcknowledged
		}
		ledger.AddAttempt(attempt)
	}
	if err := ledger.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	ledger, err := load.ReadLedger(path)
	if err != nil {
		t.Fatal(err)
	}
	return ledger
}

func TestCombineLedgersRequiresEveryShardOnce(t *testing.T) {
	config := workload.NewDefaultConfig()
	config.Rate, config.Duration = 500, 2*time.Second
	fleet, err := workload.NewFleet(config, time.Unix(1000, 0))
	if err != nil {
		t.Fatal(err)
	}
	first, second := recordShard(t, fleet, 0), recordShard(t, fleet, 1)
	sources, err := CombineLedgers([]*load.Ledger{first, second}, false)
	if err != nil || len(sources) != 1 || len(sources[0].Failures) != 2 || sources[0].BlockLatencies[1] != 3*time.Second {
		t.Errorf("sources are %+v with error %v, expected one with 2 failures and a latency of 3s in block 1", sources, err)
	}
	for expected, ledgers := range map[string][]*load.Ledger{"cover 500 spans, expected 1000": {first}, "have shard index 0": {first, first}} {
		if _, actual := CombineLedgers(ledgers, false); actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", actual, expected)
		}
	}
}
