package usage

import (
	"slices"
	"sync"
	"time"
)

const (
	// MaxPeriod is the history that a Ledger retains.
	MaxPeriod = time.Hour
	// bucketDuration is the resolution of a period's start.
	bucketDuration = 10 * time.Second
)

// Ledger sums the counts of all nodes during one term of a coordinator. It is safe for concurrent use.
type Ledger struct {
	mutex sync.Mutex
	// buckets is in time order and never empty. Each ends where the next starts, and the last at the uptime end.
	buckets      []bucket
	end          time.Duration
	limitedTeams []string
	totals       ByTeam
}

type bucket struct {
	start  time.Duration
	counts ByTeam
}

// Summary is the usage of a period that has just ended.
type Summary struct {
	Period time.Duration `json:"period"`
	Counts ByTeam        `json:"counts"`
	// LimitedTeams holds the teams whose requests are being refused.
	LimitedTeams []string `json:"limited_teams,omitempty"`
}

// Reset starts an empty history at uptime. It must precede the other methods.
func (ledger *Ledger) Reset(uptime time.Duration) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.buckets, ledger.end, ledger.limitedTeams = []bucket{{start: uptime, counts: ByTeam{}}}, uptime, nil
	ledger.totals = ByTeam{}
}

// AddTick adds the counts that have arrived between the previous call and uptime.
func (ledger *Ledger) AddTick(uptime time.Duration, counts ByTeam, limitedTeams []string) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	if ledger.end-ledger.buckets[len(ledger.buckets)-1].start >= bucketDuration {
		ledger.buckets = slices.DeleteFunc(ledger.buckets, func(old bucket) bool { return old.start < uptime-MaxPeriod })
		ledger.buckets = append(ledger.buckets, bucket{start: ledger.end, counts: ByTeam{}})
	}
	ledger.buckets[len(ledger.buckets)-1].counts.AddAll(counts)
	ledger.totals.AddAll(counts)
	ledger.end, ledger.limitedTeams = uptime, limitedTeams
}

// GetTotals returns the counts since Reset.
func (ledger *Ledger) GetTotals() ByTeam {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	totals := ByTeam{}
	totals.AddAll(ledger.totals)
	return totals
}

// Summarize returns the usage of the shortest available period that covers period, or of the whole history.
func (ledger *Ledger) Summarize(period time.Duration) Summary {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	summary := Summary{Counts: ByTeam{}, LimitedTeams: ledger.limitedTeams}
	for _, current := range slices.Backward(ledger.buckets) {
		summary.Counts.AddAll(current.counts)
		if summary.Period = ledger.end - current.start; summary.Period >= period {
			break
		}
	}
	return summary
}
