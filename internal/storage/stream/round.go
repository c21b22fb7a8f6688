package stream

import "time"

// roundDuration is the longest time that an append waits for those of other streams. It covers the timer slack of 4 ms,
// the time to build a record, a hop between zones and the usual error of synchronized clocks.
const roundDuration = 8 * time.Millisecond

// round is the appends that reach a node within roundDuration of the first of them.
type round struct {
	deadline time.Duration // An uptime.
	// streamCount counts the streams whose latest append is in this round.
	streamCount int
}

// roundTracker predicts whether delaying an fdatasync lets it cover the appends of further streams.
//
// Collectors append at the same multiples of an interval on their wall clocks, so the streams that shared a round
// usually share the next. The first of them therefore waits for the others. A stream that is late, has stopped, or has
// an unaligned clock misses that round, so nothing waits for it again. The prediction affects only cost and latency.
type roundTracker struct {
	current *round
	// awaited is the earlier round whose streams are expected in current, or nil.
	awaited        *round
	lastAppendTime time.Duration
}

// addAppend returns the round of an append. previous is that of the stream's previous append, or nil.
func (tracker *roundTracker) addAppend(previous *round, now time.Duration) *round {
	if tracker.current == nil || now >= tracker.current.deadline {
		tracker.current, tracker.awaited = &round{deadline: now + roundDuration}, previous
		// Appends without a gap come from clients that wait for each reply, whose rate a delay would lower.
		if now-tracker.lastAppendTime < roundDuration {
			tracker.awaited = nil
		}
	}
	if previous != nil {
		previous.streamCount--
	}
	tracker.current.streamCount++
	tracker.lastAppendTime = now
	return tracker.current
}

// computeDelay returns how much longer the next commit should wait if no further append arrives.
func (tracker *roundTracker) computeDelay(now time.Duration) time.Duration {
	if tracker.awaited == nil || tracker.awaited.streamCount == 0 {
		return 0
	}
	return max(tracker.current.deadline-now, 0)
}
