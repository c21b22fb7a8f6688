package batchpoll

import (
	"sync"
	"time"
)

const (
	// A sender is frequent once it has had a request in each of minConsecutiveIntervals.
	minConsecutiveIntervals = 5
	senderSlotCount         = 4096
)

// frequentSenderDetector finds the senders that have a request in every batch, on whichever connections.
//
// A client that waits for each reply is one of them. Behind a proxy that mixes it with other clients, the times
// of a connection do not distinguish it from an independent one, so all of them get the short interval.
type frequentSenderDetector struct {
	mutex sync.Mutex
	slots [senderSlotCount]senderActivity
}

// senderActivity is a series of requests with no gap above 1.5 intervals.
type senderActivity struct {
	senderHash          uint64
	firstTime, lastTime time.Time
}

// addRequest reports whether the sender is frequent. A sender whose slot is in use is ignored until that series ends.
func (detector *frequentSenderDetector) addRequest(senderHash uint64, interval time.Duration, now time.Time) bool {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	activity := &detector.slots[senderHash%senderSlotCount]
	switch {
	case now.Sub(activity.lastTime) > interval*3/2:
		*activity = senderActivity{senderHash: senderHash, firstTime: now}
	case activity.senderHash != senderHash:
		return false
	}
	activity.lastTime = now
	return now.Sub(activity.firstTime) > minConsecutiveIntervals*interval-interval/2
}
