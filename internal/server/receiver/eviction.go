package receiver

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// While a connection waits for a slot, one in evictionDivisor of the others is evicted per evictionInterval.
	evictionDivisor  = 16
	evictionInterval = 250 * time.Millisecond
	// A connection that was used within minIdleDuration is evicted only once another has waited for that long. An
	// overloaded collector would otherwise spend its time on reconnections.
	minIdleDuration = time.Second
	// evictionTimeout is how long an evicted connection without a request may take to confirm its end.
	evictionTimeout = 5 * time.Second
)

// slotAcquirer enforces Options.MaxConnections for one listener. Only its accept loop uses it.
type slotAcquirer struct {
	receiver         *Receiver
	isGRPC           bool
	slots            *semaphore.Weighted
	nextEvictionTime time.Time
}

// acquireSlot returns the function that releases the slot of an accepted connection. At the limit it evicts the least
// recently used connections, whose clients reconnect for their next request. Once ctx ends, it returns without a slot.
func (acquirer *slotAcquirer) acquireSlot(ctx context.Context) (releaseSlot func()) {
	waitStart := time.Now()
	for isAcquired := acquirer.slots.TryAcquire(1); !isAcquired; {
		if ctx.Err() != nil {
			return func() {}
		}
		if now := time.Now(); !now.Before(acquirer.nextEvictionTime) {
			acquirer.nextEvictionTime = now.Add(evictionInterval)
			requiredIdleDuration := minIdleDuration
			if now.Sub(waitStart) >= minIdleDuration {
				requiredIdleDuration, waitStart = 0, now
			}
			acquirer.evictConnections(now, requiredIdleDuration)
		}
		waiting, cancel := context.WithDeadline(ctx, acquirer.nextEvictionTime)
		isAcquired = acquirer.slots.Acquire(waiting, 1) == nil
		cancel()
	}
	return func() { acquirer.slots.Release(1) }
}

func (acquirer *slotAcquirer) evictConnections(now time.Time, requiredIdleDuration time.Duration) {
	r := acquirer.receiver
	if r.reporter != nil {
		r.reporter.RecordConnectionLimit(r.options.MaxConnections)
	}
	type candidate struct {
		connection  *connection
		lastUseTime time.Time
	}
	var candidates []candidate
	batchSize := max(r.options.MaxConnections/evictionDivisor, 1)
	allowedCount := 2 * batchSize // Of the connections that are evicted, and still open.
	r.visitConnections(func(visited *connection) {
		switch {
		case visited.isGRPC != acquirer.isGRPC:
		case !visited.evictionTime.IsZero():
			allowedCount--
		case now.Sub(visited.lastUseTime) >= requiredIdleDuration:
			candidates = append(candidates, candidate{visited, visited.lastUseTime})
		}
	})
	slices.SortFunc(candidates, func(left, right candidate) int { return left.lastUseTime.Compare(right.lastUseTime) })
	for _, evicted := range candidates[:min(batchSize, max(allowedCount, 0), len(candidates))] {
		evicted.connection.mutex.Lock()
		evicted.connection.evictionTime = now
		evicted.connection.closeWhenIdle()
		evicted.connection.unlockAndFlush()
	}
}

// hasIgnoredEviction reports whether the connection is idle, and has been open for too long after its eviction.
// It requires mutex.
func (c *connection) hasIgnoredEviction(now time.Time) bool {
	isIdle := !c.hasRequest && (c.session == nil || len(c.session.streams) == 0)
	return !c.evictionTime.IsZero() && isIdle && min(now.Sub(c.evictionTime), now.Sub(c.lastUseTime)) > evictionTimeout
}
