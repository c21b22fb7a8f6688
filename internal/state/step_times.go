package state

import (
	"time"

	"github.com/spanfold/spanfold/internal/base/steptime"
)

// StartWait records that a run of step waits for activity, until the result is called.
func (environment *Environment) StartWait(step steptime.Step, activity steptime.Activity) (endWait func()) {
	startTime := environment.Scheduler.Uptime()
	return func() { environment.StepTimes.AddWait(step, activity, environment.Scheduler.Uptime()-startTime) }
}

// RunTimer measures the runs of one task, and the time between them.
type RunTimer struct {
	Environment *Environment
	Step        steptime.Step
	// endTime is the uptime at the end of the previous run.
	endTime time.Duration
}

// maxIdleTime is the longest time between two runs of a task. A longer one means that it was assigned elsewhere.
const maxIdleTime = 10 * Tick

// StartRun begins a run, which lasts until the result is called.
func (timer *RunTimer) StartRun() (endRun func()) {
	scheduler := timer.Environment.Scheduler
	startTime := scheduler.Uptime()
	idleTime := startTime - timer.endTime
	if timer.endTime == 0 || idleTime > maxIdleTime {
		idleTime = 0
	}
	return func() {
		timer.endTime = scheduler.Uptime()
		timer.Environment.StepTimes.AddRun(timer.Step, idleTime, timer.endTime-startTime)
	}
}
