package batchpoll

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// intervalLimit lets connections limit the delay between batches to the short interval.
type intervalLimit struct {
	shortInterval time.Duration
	// end is the time until which the limit applies.
	end      atomic.Pointer[time.Time]
	extended chan struct{}
	// isAfterLongDelay is set from a delay that exceeded shortInterval until the end of the next delay.
	isAfterLongDelay atomic.Bool
}

func newIntervalLimit(shortInterval time.Duration) *intervalLimit {
	limit := &intervalLimit{shortInterval: shortInterval, extended: make(chan struct{}, 1)}
	limit.end.Store(new(time.Time))
	return limit
}

// extend applies the limit to the current delay, and to those that begin within duration.
func (limit *intervalLimit) extend(duration time.Duration) {
	end := time.Now().Add(duration)
	for previous := limit.end.Load(); end.After(*previous) && !limit.end.CompareAndSwap(previous, &end); {
		previous = limit.end.Load()
	}
	select {
	case limit.extended <- struct{}{}:
	default:
	}
}

// isActive reports whether the limit applies to the next delay.
func (limit *intervalLimit) isActive() bool {
	select {
	case <-limit.extended:
		return true
	default:
		return time.Now().Before(*limit.end.Load())
	}
}

// sleepUntilBatch waits for the next multiple of delay, or of the short interval after a call of extend.
// It returns the time at which the batch was due.
func (limit *intervalLimit) sleepUntilBatch(delay time.Duration) time.Time {
	start := time.Now()
	dueTime := start.Add(alignDelay(start, delay))
	if delay > limit.shortInterval {
		select {
		case <-time.After(dueTime.Sub(start)):
		case <-limit.extended:
			now := time.Now()
			dueTime = now.Add(min(alignDelay(now, limit.shortInterval), dueTime.Sub(now)))
		}
	}
	time.Sleep(time.Until(dueTime))
	limit.isAfterLongDelay.Store(dueTime.Sub(start) > limit.shortInterval)
	return dueTime
}

// measureArrival reads the times of a socket's latest input and output from the kernel.
func measureArrival(descriptor int) arrival {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Last_data_recv == 0 && info.Last_data_sent == 0 {
		return arrival{age: noTimeout} // A sandbox may omit the times. Its clients then count as waiting.
	}
	age := time.Duration(info.Last_data_recv) * time.Millisecond
	return arrival{replyGap: time.Duration(info.Last_data_sent)*time.Millisecond - age, age: age}
}
