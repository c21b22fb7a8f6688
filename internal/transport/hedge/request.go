package hedge

import (
	"errors"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/transport"
)

var errSuperseded = errors.New("a concurrent call to another node has succeeded")

// Call calls other nodes. It must return promptly once cancellation is canceled.
type Call[Result any] func(cancellation *transport.Cancellation) (Result, error)

// Request is a call that may get a backup call.
type Request[Result any] struct {
	// Node identifies the callee of Primary, for Hedger.IsSlow.
	Node string
	// Size is the amount of work in bytes. Calls of similar Size are comparable.
	Size    int64
	Primary Call[Result]
	// SelectBackup returns an equivalent call to other nodes, or nil if there is none at present. It runs on another
	// goroutine while Primary is late, possibly several times, and must not block.
	SelectBackup func() Call[Result]
}

// execution is the state that the goroutines of the primary and the backup call share.
type execution[Result any] struct {
	Request[Result]
	scheduler                               platform.Scheduler
	hedger                                  *Hedger
	startTime                               time.Duration
	primaryCancellation, backupCancellation transport.Cancellation
	primaryEnded, backupEnded               platform.Event

	// mutex orders the start of the backup call and the end of the primary call.
	mutex  sync.Mutex
	backup Call[Result]

	backupResult Result
	backupErr    error
}

// Run returns the result of the first call that succeeds, or the error of Primary. No call outlives it.
func (request Request[Result]) Run(scheduler platform.Scheduler, hedger *Hedger) (Result, error) {
	current := &execution[Result]{
		Request: request, scheduler: scheduler, hedger: hedger, startTime: scheduler.Uptime(),
		primaryEnded: scheduler.NewEvent(), backupEnded: scheduler.NewEvent(),
	}
	scheduler.Go(current.runBackup)
	result, err := request.Primary(&current.primaryCancellation)
	current.mutex.Lock()
	current.primaryEnded.Set()
	hasBackup := current.backup != nil
	current.mutex.Unlock()
	// The duration of a canceled call is a lower bound. Omitting it would hide an overload from the median.
	if err == nil || current.primaryCancellation.GetCause() != nil {
		hedger.recordDuration(request.Size, scheduler.Uptime()-current.startTime)
	}
	if !hasBackup {
		return result, err
	}
	if err == nil {
		current.backupCancellation.Cancel(errSuperseded)
	}
	if current.backupEnded.Wait(platform.NoTimeout); err != nil && current.backupErr == nil {
		return current.backupResult, nil
	}
	return result, err
}

// runBackup waits until the primary call is late and the budget has a token, and runs the backup call. It recomputes
// the delay, because concurrent calls may show that all nodes are slow.
func (current *execution[Result]) runBackup() {
	defer current.backupEnded.Set()
	var delay time.Duration
	for timeout := minDelay; ; {
		if current.primaryEnded.Wait(timeout) {
			return
		}
		delay, timeout = current.hedger.computeDelay(current.Size), minDelay
		if remaining := current.startTime + delay - current.scheduler.Uptime(); remaining > 0 {
			timeout = min(remaining, minDelay)
		} else if current.reserveBackup() {
			break
		}
	}
	startTime := current.scheduler.Uptime()
	if current.backupResult, current.backupErr = current.backup(&current.backupCancellation); current.backupErr != nil {
		return
	}
	if now := current.scheduler.Uptime(); now-startTime < delay/2 && !current.primaryEnded.Wait(0) {
		current.hedger.recordSlowNode(current.Node, now)
	}
	current.primaryCancellation.Cancel(errSuperseded)
}

// reserveBackup reports whether it has set backup.
func (current *execution[Result]) reserveBackup() bool {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.primaryEnded.Wait(0) {
		return false
	}
	if backup := current.SelectBackup(); backup != nil && current.hedger.takeToken() {
		current.backup = backup
	}
	return current.backup != nil
}
