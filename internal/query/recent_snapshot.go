package query

import (
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

const (
	// Once minConcurrentReadCount queries wait for etcd at once, the queries of the next busyDuration do not.
	minConcurrentReadCount = 4
	busyDuration           = 5 * time.Second
	// maxStaleness is twice the interval at which a follower confirms its revision.
	maxStaleness = time.Second
)

// recentSnapshots takes etcd's latency, which is tens of milliseconds in a large cluster, off the queries of a busy node.
// They get the snapshot that the watch has reached. That is never older than an earlier one of this node, and has every
// commit from before maxStaleness. See journal/row-cache.md.
type recentSnapshots struct {
	waiterCount atomic.Int64
	busyUntil   atomic.Int64 // An uptime.
}

// readSnapshot calls readCurrent unless the node is busy and the result of getLatest is recent.
func (recent *recentSnapshots) readSnapshot(
	now time.Duration, getLatest func() (*state.Snapshot, time.Duration), readCurrent func() (*state.Snapshot, error),
) (*state.Snapshot, error) {
	if now < time.Duration(recent.busyUntil.Load()) {
		if latest, confirmedAt := getLatest(); latest != nil && latest.Coordinator.Revision != 0 && now-confirmedAt <= maxStaleness {
			return latest, nil
		}
	}
	defer recent.waiterCount.Add(-1)
	if recent.waiterCount.Add(1) >= minConcurrentReadCount {
		recent.busyUntil.Store(int64(now + busyDuration))
	}
	return readCurrent()
}

// readRecentResults is readResultsSnapshot with recentSnapshots.
func (service *Service) readRecentResults() (*state.Snapshot, error) {
	if err := service.CheckStarted(); err != nil {
		return nil, err
	}
	environment := service.environment
	if environment.Follower == nil {
		return service.readResultsSnapshot()
	}
	snapshot, err := service.recent.readSnapshot(environment.Scheduler.Uptime(), environment.Follower.GetLatest, func() (*state.Snapshot, error) {
		return service.readSnapshot()
	})
	if err != nil {
		return nil, err
	}
	return snapshot.WithResults(), nil
}
