// Package hedge makes calls independent of one slow node. A call that takes several times as long as comparable
// calls gets one backup call to another node, and the first success cancels the other. See journal/slow-holders.md.
//
// General overload adds almost no calls: the delay follows the median duration, and a backup call spends a token of
// a small budget, which is refunded only if that call shows that a single node is slow.
package hedge

import (
	"maps"
	"sync"
	"time"
)

const (
	// The budget holds at most maxTokens backup calls. Each callsPerToken calls that are not late add one.
	maxTokens     = 3
	callsPerToken = 50
	// slowNodeExpiry is how long IsSlow reports a node after a backup call has replaced a call to it.
	slowNodeExpiry = 30 * time.Second
)

// Hedger holds the statistics of one kind of call. The zero value is ready for use. It is safe for concurrent use.
type Hedger struct {
	mutex     sync.Mutex
	latencies latencyHistory
	// debt is the spent part of the budget, in units of 1/callsPerToken tokens.
	debt int
	// slowUntil holds an uptime by node.
	slowUntil map[string]time.Duration
}

// IsSlow reports whether a backup call has replaced a call to node within slowNodeExpiry before the uptime now.
func (hedger *Hedger) IsSlow(node string, now time.Duration) bool {
	hedger.mutex.Lock()
	defer hedger.mutex.Unlock()
	return now < hedger.slowUntil[node]
}

func (hedger *Hedger) computeDelay(size int64) time.Duration {
	hedger.mutex.Lock()
	defer hedger.mutex.Unlock()
	return hedger.latencies.computeDelay(size)
}

func (hedger *Hedger) recordDuration(size int64, duration time.Duration) {
	hedger.mutex.Lock()
	defer hedger.mutex.Unlock()
	if duration < hedger.latencies.computeDelay(size) {
		hedger.debt = max(hedger.debt-1, 0)
	}
	hedger.latencies.addSample(size, duration)
}

func (hedger *Hedger) takeToken() bool {
	hedger.mutex.Lock()
	defer hedger.mutex.Unlock()
	if hedger.debt > (maxTokens-1)*callsPerToken {
		return false
	}
	hedger.debt += callsPerToken
	return true
}

// recordSlowNode also refunds the token of the backup call that is the evidence, unless another node is slow too.
func (hedger *Hedger) recordSlowNode(node string, now time.Duration) {
	hedger.mutex.Lock()
	defer hedger.mutex.Unlock()
	if hedger.slowUntil == nil {
		hedger.slowUntil = map[string]time.Duration{}
	}
	maps.DeleteFunc(hedger.slowUntil, func(_ string, until time.Duration) bool { return until <= now })
	if hedger.slowUntil[node] = now + slowNodeExpiry; len(hedger.slowUntil) == 1 {
		hedger.debt = max(hedger.debt-callsPerToken, 0)
	}
}
