package query

import (
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/query/rowcache"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// A node is busy for busyDuration once minWaiterCount queries wait for etcd at once, or once it has served
	// minBusyQueryCount queries since it last became busy.
	minWaiterCount, minBusyQueryCount = 4, 250
	busyDuration                      = 5 * time.Second
	// A busy node opens a new snapshot at most every openInterval, and serves it once the row cache has updated its parts
	// for that, or after maxPrefetchDuration.
	openInterval, maxPrefetchDuration = 50 * time.Millisecond, 700 * time.Millisecond
	// maxStaleness allows for two prefetches, and for the interval at which a follower confirms its revision.
	maxStaleness = 2 * time.Second
)

// openedResults is the part of a ResultSnapshot that the queries of one revision share.
type openedResults struct {
	snapshot *state.Snapshot
	timeline *ruleset.Timeline
	rows     *rowcache.View
	// The snapshot has every commit from before the uptime confirmedAt.
	confirmedAt time.Duration
}

// recentResults takes the latency of etcd, and that of the row cache's updates after a commit, off the queries of a busy
// node. They get results that are at most maxStaleness old, and never older than an earlier reply of this node.
// Any other node reads the current revision for each query. See journal/row-cache.md.
type recentResults struct {
	// openLatest does not wait for etcd, and returns nil after a failure. Both start the prefetches of the row cache.
	openLatest    func() *openedResults
	openCurrent   func() (*openedResults, error)
	isPrefetching func() bool

	mutex                    sync.Mutex
	waiterCount, servedCount int
	busyUntil                time.Duration
	// minRevision is the highest one that the node has used for a reply.
	minRevision meta.Revision
	// committedAt is the uptime after the node's latest change of the rules.
	committedAt time.Duration
	// next is newer than served, and was opened at openedAt. Either may be nil.
	served, next *openedResults
	openedAt     time.Duration
}

// recordRevision must precede each reply that depends on revision.
func (recent *recentResults) recordRevision(revision meta.Revision) {
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	recent.minRevision = max(recent.minRevision, revision)
}

// recordCommit must precede the reply to a request that has committed before the uptime now.
func (recent *recentResults) recordCommit(now time.Duration) {
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	recent.committedAt = max(recent.committedAt, now)
}

// serveIfUsable needs the mutex.
func (recent *recentResults) serveIfUsable(results *openedResults, now time.Duration) bool {
	if results == nil || results.snapshot.Revision < recent.minRevision || results.confirmedAt < max(now-maxStaleness, recent.committedAt) {
		return false
	}
	recent.served, recent.minRevision = results, results.snapshot.Revision
	return true
}

// selectResults returns the results for a query at the uptime now.
func (recent *recentResults) selectResults(now time.Duration) (*openedResults, error) {
	if results := recent.selectIfBusy(now); results != nil {
		return results, nil
	}
	recent.mutex.Lock()
	if recent.waiterCount++; recent.waiterCount >= minWaiterCount {
		recent.busyUntil, recent.servedCount = now+busyDuration, 0
	}
	recent.mutex.Unlock()
	results, err := recent.openCurrent()
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	recent.waiterCount--
	return results, err
}

// selectIfBusy returns nil if the query must wait for etcd.
func (recent *recentResults) selectIfBusy(now time.Duration) *openedResults {
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	if now >= recent.busyUntil {
		recent.served, recent.next = nil, nil
		return nil
	}
	if recent.servedCount++; recent.servedCount >= minBusyQueryCount {
		recent.busyUntil, recent.servedCount = now+busyDuration, 0
	}
	if recent.next != nil && (now-recent.openedAt >= maxPrefetchDuration || !recent.isPrefetching()) {
		recent.serveIfUsable(recent.next, now)
		recent.next = nil
	}
	if recent.serveIfUsable(recent.served, now) && (recent.next != nil || now-recent.openedAt < openInterval) {
		return recent.served
	}
	recent.openedAt = now
	recent.mutex.Unlock()
	latest := recent.openLatest()
	recent.mutex.Lock()
	if recent.next = latest; recent.serveIfUsable(recent.served, now) {
		return recent.served
	}
	if recent.next = nil; recent.serveIfUsable(latest, now) {
		return latest
	}
	return nil
}
