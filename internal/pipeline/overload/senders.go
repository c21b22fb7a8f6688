package overload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

const (
	// Senders beyond maxSenderCount share one entry.
	maxSenderCount   = 2048
	maxListedSenders = 3
	// burstDuration is for how long a sender can save its share.
	burstDuration = time.Second
	// senderAveragingDuration is the time constant of sender.offeredRate. Below minOfferedRate a sender is forgotten.
	senderAveragingDuration = time.Second
	minOfferedRate          = 1
)

// senderTable divides a limit by max-min fairness: each sender has a token bucket of the same rate, which is chosen so
// that the admitted rates add up to the limit. Only the senders above that rate are refused.
type senderTable struct {
	senders map[string]*sender
	// These are bytes per second.
	limit, fairRate float64
}

type sender struct {
	name         string
	offeredBytes float64 // In this period.
	offeredRate  float64
	// creditBytes, as of creditTime, may be negative, so that a request of any size is admitted in the end.
	creditBytes             float64
	creditTime, refusalTime time.Duration
}

func newSenderTable() *senderTable { return &senderTable{senders: map[string]*sender{}} }

// admitBytes charges a request to its sender. With hasSpareTime, it also admits one whose sender has no credit.
func (table *senderTable) admitBytes(name string, byteCount float64, hasSpareTime bool, now time.Duration) bool {
	if math.IsInf(table.limit, 1) {
		return true
	}
	name = state.FormatServiceName([]byte(name))
	if table.senders[name] == nil && len(table.senders) >= maxSenderCount {
		name = state.OtherServices
	}
	entry := table.senders[name]
	if entry == nil {
		// Together the senders start with one burst at the detectors' lowest limit.
		creditBytes := min(table.fairRate/table.limit*minBytesPerSecond, table.fairRate) * burstDuration.Seconds()
		entry = &sender{name: name, creditBytes: creditBytes, creditTime: now}
		table.senders[name] = entry
	}
	entry.offeredBytes += byteCount
	entry.creditBytes += table.fairRate * (now - entry.creditTime).Seconds()
	entry.creditBytes, entry.creditTime = min(entry.creditBytes, table.fairRate*burstDuration.Seconds()), now
	if entry.creditBytes >= 0 {
		entry.creditBytes -= byteCount
	} else if !hasSpareTime {
		entry.refusalTime = now
		return false
	}
	return true
}

// divideLimit ends a period that has lasted for elapsed, and sets fairRate for the next.
func (table *senderTable) divideLimit(limit float64, elapsed time.Duration) {
	for name, entry := range table.senders {
		rate := entry.offeredBytes / elapsed.Seconds()
		entry.offeredRate = updateAverage(entry.offeredRate, rate, elapsed, senderAveragingDuration)
		entry.offeredBytes = 0
		if entry.offeredRate < minOfferedRate {
			delete(table.senders, name)
		}
	}
	table.limit, table.fairRate = limit, limit
	for heavierCount, entry := range slices.Backward(table.listHeaviestFirst()) {
		table.fairRate = limit / float64(heavierCount+1)
		if entry.offeredRate >= table.fairRate {
			break
		}
		limit -= entry.offeredRate
	}
}

func (table *senderTable) listHeaviestFirst() []*sender {
	return slices.SortedFunc(maps.Values(table.senders), func(left, right *sender) int {
		return cmp.Or(cmp.Compare(right.offeredRate, left.offeredRate), cmp.Compare(left.name, right.name))
	})
}

// describeRefusals returns one problem if a request was refused after since.
func (table *senderTable) describeRefusals(since time.Duration, admittedRate float64) []string {
	refused := slices.DeleteFunc(table.listHeaviestFirst(), func(entry *sender) bool {
		return entry.refusalTime <= max(since, 0)
	})
	if len(refused) == 0 || math.IsInf(table.limit, 1) {
		return nil
	}
	var descriptions []string
	for _, entry := range refused[:min(len(refused), maxListedSenders)] {
		descriptions = append(descriptions, fmt.Sprintf("%q (%.1f MB/s)", entry.name, entry.offeredRate/1e6))
	}
	if otherCount := len(refused) - len(descriptions); otherCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf("and %d more", otherCount))
	}
	return []string{fmt.Sprintf("overloaded: admits %.1f MB/s, and refuses requests of %s",
		admittedRate/1e6, strings.Join(descriptions, ", "))}
}
