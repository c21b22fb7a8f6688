// Package cpulimit bounds the CPU time of reads on a node that also runs the pipeline.
//
// Go has no goroutine priorities, so a read cooperates: it calls Err of its context at least every few milliseconds, as
// it must for cancellation anyway. Err charges the elapsed time to a token bucket, and sleeps while that is in debt.
// A task owns no slot, so one that waits for another node blocks nobody, and there is no distributed deadlock.
//
// Reads have a lower priority than the pipeline in two ways. A task yields its processor after each quantum, whereas
// the runtime preempts other goroutines after 10 ms. And the time that a task waits for a processor is charged too,
// so the share of the reads falls while the pipeline competes with them.
package cpulimit

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	// quantum is how long a task runs between two charges.
	quantum = time.Millisecond
	// A task whose checkpoints are under denseInterval apart on average reads the clock at fewer of them, down to one
	// of denseStride. The engine of PromQL has dozens per sample, where the clock took 30% of a query.
	denseInterval = 2 * time.Microsecond
	denseStride   = 64
	// maxCharge bounds one charge, because a longer time without a checkpoint is probably a wait outside of Exclude.
	maxCharge = 50 * time.Millisecond
	// burstDuration is the unused time that a bucket accumulates. It exceeds the timers' slack.
	burstDuration = 100 * time.Millisecond
	// A request is short until it has used shortDuration. Short requests do not wait for the debt of long ones, and may
	// use shortShare of the cores.
	shortDuration = 30 * time.Millisecond
	shortShare    = 0.8
)

// Limiter is the share of one node's reads. A nil Limiter has no limit.
type Limiter struct {
	scheduler platform.Scheduler

	mutex      sync.Mutex
	all, short bucket
}

// bucket is a token bucket of CPU time, which may be in debt.
type bucket struct {
	coreCount float64
	// paidAt is the uptime at which the debt ends.
	paidAt time.Duration
}

// addCharge returns the time until the debt ends, which is negative if there is none.
func (tokens *bucket) addCharge(used, now time.Duration) time.Duration {
	tokens.paidAt = max(tokens.paidAt, now-burstDuration) + time.Duration(float64(used)/tokens.coreCount)
	return tokens.paidAt - now
}

// NewLimiter returns a limiter for coreCount cores, or nil if coreCount is 0.
func NewLimiter(scheduler platform.Scheduler, coreCount float64) *Limiter {
	if coreCount == 0 {
		return nil
	}
	return &Limiter{
		scheduler: scheduler,
		all:       bucket{coreCount: coreCount, paidAt: -burstDuration},
		short:     bucket{coreCount: shortShare * coreCount, paidAt: -burstDuration},
	}
}

// addCharge returns how long the task must sleep.
func (limiter *Limiter) addCharge(used, now time.Duration, isShort bool) time.Duration {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	delay := limiter.all.addCharge(used, now)
	if isShort {
		return limiter.short.addCharge(used, now)
	}
	return delay
}

// task measures the time of one goroutine.
type task struct {
	limiter *Limiter
	// usedNanos is shared by the tasks of one request.
	usedNanos *atomic.Int64
	// chargedUntil is an uptime.
	chargedUntil atomic.Int64
	// waitCount counts the running calls of Exclude.
	waitCount atomic.Int32
	// The clock was last read at the uptime checkedAt, after which stride-1 checkpoints are skipped. These are only hints,
	// so concurrent updates may be lost.
	checkedAt, stride, skippedCount atomic.Int64
}

type taskKey struct{}

// pacedContext has a checkpoint in Err.
type pacedContext struct {
	context.Context
	task *task
}

func (ctx pacedContext) Value(key any) any {
	if key == (taskKey{}) {
		return ctx.task
	}
	return ctx.Context.Value(key)
}

func (ctx pacedContext) Err() error {
	if err := ctx.Context.Err(); err != nil {
		return err
	}
	if current := ctx.task; current.skippedCount.Add(1) >= current.stride.Load() {
		now, stride := current.limiter.scheduler.Uptime(), int64(1)
		if now-time.Duration(current.checkedAt.Swap(int64(now))) < time.Duration(current.skippedCount.Swap(0))*denseInterval {
			stride = min(2*max(current.stride.Load(), 1), denseStride)
		}
		current.stride.Store(stride)
		current.charge(quantum, true)
	}
	return nil
}

// charge does nothing unless minElapsed has passed since the previous charge.
func (current *task) charge(minElapsed time.Duration, maySleep bool) {
	scheduler := current.limiter.scheduler
	now, since := scheduler.Uptime(), current.chargedUntil.Load()
	elapsed := now - time.Duration(since)
	if elapsed < minElapsed || current.waitCount.Load() > 0 || !current.chargedUntil.CompareAndSwap(since, int64(now)) {
		return
	}
	used := min(elapsed, maxCharge)
	isShort := time.Duration(current.usedNanos.Add(int64(used))) <= shortDuration
	switch delay := current.limiter.addCharge(used, now, isShort); {
	case !maySleep:
	case delay > 0:
		current.runExcluded(func() { platform.Sleep(scheduler, delay) })
	case elapsed >= quantum:
		runtime.Gosched()
	}
}

func (current *task) runExcluded(wait func()) {
	current.waitCount.Add(1)
	defer func() {
		current.chargedUntil.Store(int64(current.limiter.scheduler.Uptime()))
		current.waitCount.Add(-1)
	}()
	wait()
}

func findTask(ctx context.Context) *task {
	found, _ := ctx.Value(taskKey{}).(*task)
	return found
}

// StartTask returns a context whose Err paces the calling goroutine. The caller must call finish.
// If ctx has a task, both belong to one request.
func (limiter *Limiter) StartTask(ctx context.Context) (paced context.Context, finish func()) {
	if limiter == nil {
		return ctx, func() {}
	}
	started := &task{limiter: limiter, usedNanos: new(atomic.Int64)}
	if parent := findTask(ctx); parent != nil {
		started.usedNanos = parent.usedNanos
	}
	started.chargedUntil.Store(int64(limiter.scheduler.Uptime()))
	started.charge(0, true) // Otherwise tasks below one quantum would never wait.
	return pacedContext{Context: ctx, task: started}, func() { started.charge(0, false) }
}

// RestoreCheckpoint returns ctx with the checkpoint of its task, which context.WithCancel and its variants hide.
func RestoreCheckpoint(ctx context.Context) context.Context {
	if current := findTask(ctx); current != nil {
		return pacedContext{Context: ctx, task: current}
	}
	return ctx
}

// Exclude calls wait, which blocks, and does not charge its time to the task of ctx.
func Exclude(ctx context.Context, wait func()) {
	current := findTask(ctx)
	if current == nil {
		wait()
		return
	}
	current.charge(0, true)
	current.runExcluded(wait)
}

// RunParallel is platform.RunParallel, with a task for each call if ctx has one.
func RunParallel(
	ctx context.Context, scheduler platform.Scheduler, count, concurrency int, run func(ctx context.Context, index int) error,
) (err error) {
	var limiter *Limiter
	if parent := findTask(ctx); parent != nil {
		limiter = parent.limiter
	}
	Exclude(ctx, func() {
		err = platform.RunParallel(scheduler, count, concurrency, func(index int) error {
			ctx, finish := limiter.StartTask(ctx)
			defer finish()
			return run(ctx, index)
		})
	})
	return err
}
