package simulation

import (
	"fmt"
	"iter"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

// killed is the panic value that unwinds the goroutines of a killed process.
type killed struct{}

type goroutine struct {
	process *Process
	resume  func() (struct{}, bool)
	unwind  func()
	suspend func(struct{}) bool
	// servedCall is nil unless the goroutine is a handler.
	servedCall *call
}

// Process is a simulated process, and its platform.Scheduler.
type Process struct {
	// ClockOffset is added to the true time by Now.
	ClockOffset time.Duration
	// SchedulingDelay is how long each runnable goroutine waits for a CPU.
	SchedulingDelay time.Duration

	world            *World
	startTime        time.Duration
	isDead, isPaused bool
	goroutineCount   int
	goroutines       map[int]*goroutine
	// postponed holds the goroutines that became runnable during a pause.
	postponed []*goroutine
	// operationReached is set after remainingOperations more fsyncs and commits.
	operationReached    platform.Event
	remainingOperations int
	host                *Host // May be nil.
	// pendingWork is 0 unless a goroutine of the process is running; see addWork.
	pendingWork time.Duration
	// cpuSample ends at the world time sampledAt, at which the host's CPU had been busy for sampledBusyTime.
	cpuSample                  platform.CPUSample
	sampledAt, sampledBusyTime time.Duration
	// loadPercents holds the load in each of the samples that cpuSample.LoadPercent covers.
	loadPercents []int
}

// NewProcess returns a running process without goroutines.
func (world *World) NewProcess() *Process {
	return &Process{world: world, startTime: world.elapsed - time.Millisecond, goroutines: map[int]*goroutine{}}
}

// Now implements platform.Scheduler.
func (process *Process) Now() time.Time { return process.world.Now().Add(process.ClockOffset) }

// Uptime implements platform.Scheduler.
func (process *Process) Uptime() time.Duration { return process.world.elapsed - process.startTime }

// GenerateRandom implements platform.Scheduler.
func (process *Process) GenerateRandom() uint64 { return process.world.Random.Uint64() }

// NewEvent implements platform.Scheduler.
func (process *Process) NewEvent() platform.Event { return &waitQueue{world: process.world} }

// NewSignal implements platform.Scheduler.
func (process *Process) NewSignal() platform.Signal { return &waitQueue{world: process.world} }

// Go implements platform.Scheduler.
func (process *Process) Go(function func()) {
	if process.isDead {
		return
	}
	process.goroutineCount++
	id, started := process.goroutineCount, &goroutine{process: process}
	process.goroutines[id] = started
	started.resume, started.unwind = iter.Pull(func(suspend func(struct{}) bool) {
		defer func() {
			delete(process.goroutines, id)
			if cause := recover(); cause != nil && cause != (killed{}) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
			}
		}()
		started.suspend = suspend
		function()
	})
	started.makeRunnable()
}

func (target *goroutine) makeRunnable() {
	process := target.process
	if process.submitPendingWork(target.makeRunnable) {
		return
	}
	process.world.Schedule(process.computeRunDelay(), func() {
		if process.isPaused {
			process.postponed = append(process.postponed, target)
		} else if !process.isDead {
			process.world.running = target
			target.resume()
			process.submitPendingWork(func() {})
		}
	})
}

// checkAlive keeps the deferred calls of a killed process from having any effect.
func (process *Process) checkAlive() {
	if process.isDead {
		panic(killed{})
	}
}

// WaitForOperations blocks another process's goroutine until this process has passed the start or
// end of more than count fsyncs and commits. A fault that follows hits a durable transition.
func (process *Process) WaitForOperations(count int, timeout time.Duration) {
	process.operationReached, process.remainingOperations = process.NewEvent(), count
	process.operationReached.Wait(timeout)
}

func (process *Process) countOperation() {
	if process.remainingOperations--; process.remainingOperations < 0 && process.operationReached != nil {
		process.operationReached.Set()
	}
}

// Kill ends the process at once. It must not be called from one of its own goroutines.
func (process *Process) Kill() {
	process.isDead = true
	caller := process.world.running
	for _, id := range slices.Sorted(maps.Keys(process.goroutines)) {
		process.world.running = process.goroutines[id] // Otherwise a deferred call that waits would suspend the caller.
		process.goroutines[id].unwind()
	}
	process.world.running = caller
	process.updateCPU()
	process.host, process.pendingWork = nil, 0
}

// SetPaused stops or resumes the process, like SIGSTOP and SIGCONT.
func (process *Process) SetPaused(isPaused bool) {
	process.isPaused = isPaused
	process.updateCPU()
	for _, postponed := range process.postponed {
		postponed.makeRunnable()
	}
	process.postponed = nil
}

type waiter struct {
	goroutine *goroutine
	isWoken   bool
}

// waitQueue is a platform.Event or a platform.Signal.
type waitQueue struct {
	world             *World
	isSet, isNotified bool
	waiters           []*waiter
}

func (queue *waitQueue) Set() {
	for queue.isSet = true; len(queue.waiters) > 0; {
		queue.Notify()
	}
}

func (queue *waitQueue) Notify() {
	if queue.isNotified = len(queue.waiters) == 0; !queue.isNotified {
		queue.waiters[0].isWoken = true
		queue.waiters[0].goroutine.makeRunnable()
		queue.waiters = queue.waiters[1:]
	}
}

func (queue *waitQueue) Wait(timeout time.Duration) bool {
	if running := queue.world.running; running != nil && timeout != 0 && !queue.isSet && !queue.isNotified {
		running.process.waitForCPU(0)
	}
	if isReady := queue.isSet || queue.isNotified; isReady || timeout == 0 {
		queue.isNotified = false
		return isReady
	}
	blocked := &waiter{goroutine: queue.world.running}
	queue.waiters = append(queue.waiters, blocked)
	if timeout != platform.NoTimeout {
		queue.world.Schedule(timeout, func() {
			if index := slices.Index(queue.waiters, blocked); index >= 0 {
				queue.waiters = slices.Delete(queue.waiters, index, index+1)
				blocked.goroutine.makeRunnable()
			}
		})
	}
	if !blocked.goroutine.suspend(struct{}{}) {
		panic(killed{})
	}
	return blocked.isWoken
}

// CountWorkers implements platform.Scheduler.
func (process *Process) CountWorkers(time.Duration) int { return max(process.world.WorkerCount, 1) }
