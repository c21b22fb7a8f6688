// Package platform defines the clock, concurrency and disk that the protocols run on.
//
// Protocol code blocks only through these interfaces, transport.Network and meta.Store, so that a
// simulator can replace them and reproduce a run from a seed. For the same reason protocol code
// never holds a sync.Mutex across a blocking call (it uses Lock), and never lets map iteration
// order affect its behavior.
package platform

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/failpoint"
)

// NoTimeout makes a Wait call block until it is woken.
const NoTimeout time.Duration = -1

// Scheduler supplies time, goroutines and randomness to one process.
type Scheduler interface {
	// Now returns the wall clock, which may step in either direction.
	Now() time.Time
	// Uptime returns the monotonic time since the process started.
	Uptime() time.Duration
	Go(function func())
	NewEvent() Event
	NewSignal() Signal
	GenerateRandom() uint64
	// CountWorkers returns how many Workers should share a computation that takes cpuTime. It is at least 1.
	CountWorkers(cpuTime time.Duration) int
}

// Event is set once, and then wakes all present and future waiters.
type Event interface {
	Set()
	// Wait reports whether the event was set within timeout. A timeout of 0 does not block.
	Wait(timeout time.Duration) bool
}

// Signal holds at most one notification, which one Wait call consumes.
type Signal interface {
	Notify()
	// Wait reports whether it consumed a notification within timeout. A timeout of 0 does not block.
	Wait(timeout time.Duration) bool
}

type systemScheduler struct{ startTime time.Time }

// NewSystemScheduler returns the scheduler of a real process.
func NewSystemScheduler() Scheduler { return systemScheduler{startTime: time.Now()} }

func (systemScheduler) Now() time.Time                  { return time.Now().Add(failpoint.GetClockOffset()) }
func (scheduler systemScheduler) Uptime() time.Duration { return time.Since(scheduler.startTime) }
func (systemScheduler) NewEvent() Event                 { return &systemEvent{channel: make(chan struct{})} }
func (systemScheduler) NewSignal() Signal               { return make(systemSignal, 1) }
func (systemScheduler) GenerateRandom() uint64          { return rand.Uint64() }

// YieldOnlyProcessor runs the other runnable goroutines if GOMAXPROCS is 1, or if Workers occupy the other processors,
// and reports whether it did.
// A long computation calls it, because the runtime would preempt it only every 10 ms.
func YieldOnlyProcessor() bool {
	isOnlyProcessor := int64(runtime.GOMAXPROCS(0)) <= 1+helperCount.Load()
	if isOnlyProcessor {
		runtime.Gosched()
	}
	return isOnlyProcessor
}

type systemEvent struct {
	channel systemSignal
	once    sync.Once
}

func (event *systemEvent) Set() { event.once.Do(func() { close(event.channel) }) }

func (event *systemEvent) Wait(timeout time.Duration) bool { return event.channel.Wait(timeout) }

type systemSignal chan struct{}

func (signal systemSignal) Notify() {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (signal systemSignal) Wait(timeout time.Duration) bool {
	if timeout == NoTimeout {
		<-signal
		return true
	}
	if timeout > 0 {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		select {
		case <-signal:
			return true
		case <-timer.C:
		}
	}
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
