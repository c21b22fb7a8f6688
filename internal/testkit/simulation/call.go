package simulation

import (
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/transport"
)

// retransmissionDelay is the time after which a lost message of a call that still waits is sent again.
const retransmissionDelay = 5 * time.Second

// call is the state of one call between two nodes.
type call struct {
	network  *Network
	method   transport.Method
	answered platform.Event
	response []byte
	failure  error
	hasEnded bool
	// transferCount is the number of its unfinished transfers. progressTime is when the last one that took time ended.
	transferCount int
	progressTime  time.Duration
}

func (current *call) setResult(response []byte, failure error) {
	if !current.hasEnded {
		current.response, current.failure, current.hasEnded = response, failure, true
		current.answered.Set()
	}
}

// hasSizedTimeout reports whether the product extends the call's timeout by its size. It cannot do so for
// World.PayloadScale, so the time for which the handler copies those bytes counts as progress instead.
func (current *call) hasSizedTimeout() bool {
	return current.method == transport.MethodPutObject || current.method == transport.MethodReadObject
}

// trackProgress starts a transfer, and returns a function that ends it and calls onComplete.
func (current *call) trackProgress(onComplete func()) func() {
	world := current.network.world
	startTime := world.elapsed
	current.transferCount++
	return func() {
		if current.transferCount--; world.elapsed > startTime {
			current.progressTime = world.elapsed
		}
		onComplete()
	}
}

// sendData sends a message with data, and repeats a lost one until the call has ended.
func (current *call) sendData(link Link, mayRepeat bool, data []byte, deliver func()) {
	network, world := current.network, current.network.world
	transferData := func() {
		network.transferBytes(link, world.scaleBytes(current.method, data), current.trackProgress(deliver))
	}
	if !network.sendMessage(link, mayRepeat, transferData) {
		world.Schedule(retransmissionDelay, func() {
			if !current.hasEnded {
				current.sendData(link, mayRepeat, data, deliver)
			}
		})
	}
}

// waitForResult returns false after timeout without progress. Any transfer is progress, except that of an append.
func (current *call) waitForResult(timeout time.Duration) bool {
	for remaining := timeout; !current.answered.Wait(remaining); {
		if remaining = current.progressTime + timeout - current.network.world.elapsed; current.transferCount > 0 {
			remaining = timeout
		}
		if remaining <= 0 || current.method == transport.MethodAppendStream {
			return false
		}
	}
	return true
}
