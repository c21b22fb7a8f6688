package roles

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const (
	// diskProbeInterval is the time between two successful probes. A failed one is repeated at each tick.
	diskProbeInterval = 5 * time.Second
	diskProbeTimeout  = 30 * time.Second
)

// diskMonitor finds out whether the node's disk is full or failing, even if nothing else writes to it.
// Only its loops access the disk, so a stalled disk delays no poll.
type diskMonitor struct {
	scheduler            platform.Scheduler
	holder               *object.Holder
	spaceLoop, probeLoop *platform.Loop
	usage                atomic.Pointer[state.DiskUsage]
	// probeDeadline is the uptime at which the running probe exceeds diskProbeTimeout, or 0 between probes.
	probeDeadline atomic.Int64
	nextProbeTime time.Duration // Only probeLoop uses it.
}

func startDiskMonitor(scheduler platform.Scheduler, loops *platform.LoopGroup, holder *object.Holder) *diskMonitor {
	monitor := &diskMonitor{scheduler: scheduler, holder: holder}
	monitor.usage.Store(&state.DiskUsage{})
	monitor.spaceLoop = loops.Start("check disk space", state.Tick, monitor.checkSpace)
	monitor.probeLoop = loops.Start("check that the disk is writable", state.Tick, monitor.probeDisk)
	monitor.spaceLoop.Wake()
	return monitor
}

func (monitor *diskMonitor) checkSpace() error {
	usage, err := monitor.holder.MeasureUsage()
	if err != nil {
		return err
	}
	monitor.usage.Store(&usage)
	return platform.CompareFreeBytes(usage.FreeBytes, usage.ReservedBytes)
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (monitor *diskMonitor) probeDisk() error {
	now := monitor.scheduler.Uptime()
	if now < monitor.nextProbeTime {
		return nil
	}
	monitor.probeDeadline.Store(int64(now + diskProbeTimeout))
	defer monitor.probeDeadline.Store(0)
	if err := monitor.holder.ProbeDisk(); err != nil {
		return err
	}
	monitor.nextProbeTime = now + diskProbeInterval
	return nil
}

// checkNotFull fails if the disk lacks free bytes, inodes or quota.
func (monitor *diskMonitor) checkNotFull() error {
	if failure := monitor.spaceLoop.Failure(); failure != nil {
		return failure.Err
	}
	if failure := monitor.probeLoop.Failure(); failure != nil && isOutOfSpace(failure.Err) {
		return failure.Err
	}
	return nil
}

func (monitor *diskMonitor) checkNotStalled() error {
	if deadline := monitor.probeDeadline.Load(); deadline != 0 && int64(monitor.scheduler.Uptime()) > deadline {
		return fmt.Errorf("the disk has not completed a write within %s", diskProbeTimeout)
	}
	return nil
}

// checkNotFailing fails if the disk is stalled, or has refused writes for problemDelay for another reason than space.
func (monitor *diskMonitor) checkNotFailing() error {
	failure := monitor.probeLoop.Failure()
	if failure != nil && !isOutOfSpace(failure.Err) && monitor.scheduler.Uptime()-failure.Since >= problemDelay {
		return fmt.Errorf("the disk is not writable: %w", failure.Err)
	}
	return monitor.checkNotStalled()
}

// fillReport adds the state of the disk, and the problems that are not failures of a loop.
func (monitor *diskMonitor) fillReport(report *state.Report) {
	report.DiskUsage = *monitor.usage.Load()
	report.DiskIsFull, report.DiskIsFailing = monitor.checkNotFull() != nil, monitor.checkNotFailing() != nil
	for _, err := range []error{monitor.checkNotStalled(), monitor.holder.FindRecentIOError()} {
		if err != nil {
			report.Problems = append(report.Problems, err.Error())
		}
	}
}
