package load

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const (
	ledgerVersion = 1
	// MaxUnlistedLatency bounds the ack latency in every block that Ledger.BlockLatencies omits.
	MaxUnlistedLatency = time.Second
)

// Ledger describes the outcome of one shard's traffic by its exceptions: every request that it does not list
// was acknowledged in full. Its size therefore depends on the failures, and not on the amount of traffic.
type Ledger struct {
	Version        int             `json:"version"`
	StartUnixNanos int64           `json:"start_unix_nanos"`
	Config         workload.Config `json:"config"`
	ShardIndex     int             `json:"shard_index"`
	// SpanCount is the number of unique spans that have a final outcome.
	SpanCount int64 `json:"span_count"`
	// Failures holds the final attempts of first copies that were not acknowledged in full.
	Failures []Attempt `json:"failures"`
	// BlockLatencies maps a block index to the longest time from a due time to a final reply.
	BlockLatencies map[int]time.Duration `json:"block_latency_nanos"`
}

// NewLedger returns the empty ledger of one shard of fleet.
func NewLedger(fleet *workload.Fleet, shardIndex int) *Ledger {
	return &Ledger{
		Version: ledgerVersion, StartUnixNanos: fleet.Start().UnixNano(), Config: fleet.Config(),
		ShardIndex: shardIndex, BlockLatencies: map[int]time.Duration{},
	}
}

// AddAttempt must be called for every attempt of the shard.
func (ledger *Ledger) AddAttempt(attempt Attempt) {
	if attempt.IsRetried || attempt.IsDuplicate {
		return
	}
	ledger.SpanCount += attempt.SpanCount
	if latency := attempt.ComputeLatency(); latency > MaxUnlistedLatency {
		ledger.BlockLatencies[attempt.BlockIndex] = max(ledger.BlockLatencies[attempt.BlockIndex], latency)
	}
	if attempt.Outcome != OutcomeAcknowledged || attempt.RejectedSpanCount > 0 {
		ledger.Failures = append(ledger.Failures, attempt)
	}
}

// WriteFile replaces a file with the ledger as one line of JSON. A reader sees one whole version.
func (ledger *Ledger) WriteFile(path string) error {
	encoded, err := json.Marshal(ledger)
	if err != nil {
		return fmt.Errorf("encode ledger: %w", err)
	}
	return platform.ReplaceFile(path, append(encoded, '\n'))
}

// ReadLedger reads a file that Ledger.WriteFile wrote.
func ReadLedger(path string) (*Ledger, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read ledger: %w", err)
	}
	var ledger Ledger
	if err := json.Unmarshal(encoded, &ledger); err != nil {
		return nil, fmt.Errorf("decode ledger %s: %w", path, err)
	}
	if ledger.Version != ledgerVersion {
		return nil, fmt.Errorf("ledger %s has version %d, expected %d", path, ledger.Version, ledgerVersion)
	}
	return &ledger, nil
}
