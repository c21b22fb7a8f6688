package simulation

import (
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

// The CPU costs of the simulator's boundaries. journal/simulated-capacity.md derives them.
const (
	// messageCost applies to the sender and to the receiver.
	messageCost = 15 * time.Microsecond
	// copiedByteCost applies to each byte that a process sends, receives, writes or reads.
	copiedByteCost = 2 * time.Nanosecond
	// processedByteCost applies to each byte of a response, and of a read from disk outside a handler.
	processedByteCost = 30 * time.Nanosecond
	// timeSlice is the time after which the Go runtime preempts a goroutine.
	timeSlice = 10 * time.Millisecond
)

// Host is the CPU and the network interface of the machine at one address. It outlives its processes, of which it has
// one at a time. Each resource only measures its demand until it gets a capacity. A process without a host costs nothing.
type Host struct {
	// CPU's unit is a second of a reference core. That of Egress and Ingress is a byte.
	CPU, Egress, Ingress Resource
}

// AddHost returns a new host for the processes that attach to address from now on.
func (network *Network) AddHost(address string) *Host {
	unlimited := Resource{world: network.world}
	network.hosts[address] = &Host{CPU: unlimited, Egress: unlimited, Ingress: unlimited}
	return network.hosts[address]
}

// addWork charges CPU time to the running goroutine without blocking it. The work delays the first goroutine of the
// process that it wakes or starts, or else its own next blocking call.
func (process *Process) addWork(work time.Duration) {
	if process.host != nil {
		process.pendingWork += work
	}
}

// submitPendingWork calls onComplete after the work of addWork. It returns false instead if there is none.
func (process *Process) submitPendingWork(onComplete func()) bool {
	work := process.pendingWork
	if process.pendingWork = 0; work > 0 {
		process.host.CPU.Submit(work.Seconds(), onComplete)
	}
	return work > 0
}

// waitForCPU blocks the running goroutine until work and its pending work are complete.
func (process *Process) waitForCPU(work time.Duration) {
	if process.addWork(work); process.pendingWork > 0 {
		completed := process.NewEvent()
		onComplete := completed.Set
		if served := process.world.running.servedCall; served != nil && served.hasSizedTimeout() {
			onComplete = served.trackProgress(onComplete)
		}
		process.submitPendingWork(onComplete)
		completed.Wait(platform.NoTimeout)
	}
}

// chargeMessage blocks for the CPU time of sending or receiving a message.
func (process *Process) chargeMessage(byteCount int) {
	process.waitForCPU(messageCost + time.Duration(byteCount)*copiedByteCost)
}

// chargeResponse blocks for the CPU time of receiving a response and processing it.
func (process *Process) chargeResponse(byteCount int) {
	process.addWork(time.Duration(byteCount) * processedByteCost)
	process.chargeMessage(byteCount)
}

// chargeFileRead does not block, because the product may hold a sync.Mutex.
func (process *Process) chargeFileRead(byteCount int) {
	byteCost := copiedByteCost
	if process.host != nil && process.world.running.servedCall == nil {
		byteCost += processedByteCost
	}
	process.addWork(time.Duration(byteCount*process.world.PayloadScale) * byteCost)
}

// chargeFileWrite uses CPU time in the background, for the reason that hasSizedTimeout gives.
func (process *Process) chargeFileWrite(byteCount int) {
	if process.host != nil {
		process.host.CPU.Submit((time.Duration(byteCount*process.world.PayloadScale) * copiedByteCost).Seconds(), func() {})
	}
}

// computeRunDelay returns how long a goroutine that becomes runnable now waits for a core.
func (process *Process) computeRunDelay() time.Duration {
	if process.host == nil {
		return process.SchedulingDelay
	}
	return process.SchedulingDelay + process.host.CPU.computeQueueDelay(timeSlice)
}

// SampleCPU is the model of platform.StartCPUProbe. It omits pauses.
func (process *Process) SampleCPU() platform.CPUSample {
	const probeWork = 10 * time.Microsecond
	if process.host == nil || process.host.CPU.rate == 0 {
		return platform.CPUSample{}
	}
	cpu, now := &process.host.CPU, process.world.elapsed
	if wallTime, busyTime := now-process.sampledAt, cpu.measureBusyTime(); wallTime >= platform.CPUSampleInterval {
		process.cpuSample = platform.CPUSample{
			ProbeDuration: time.Duration(float64(probeWork) / cpu.rate), BusyPercent: int(100 * (busyTime - process.sampledBusyTime) / wallTime),
		}
		process.sampledAt, process.sampledBusyTime = now, busyTime
		process.loadPercents = append(process.loadPercents, process.cpuSample.BusyPercent/cpu.serverCount)
		process.loadPercents = process.loadPercents[max(len(process.loadPercents)-platform.LoadSampleCount, 0):]
		for _, loadPercent := range process.loadPercents {
			process.cpuSample.LoadPercent += loadPercent
		}
		process.cpuSample.LoadPercent /= len(process.loadPercents)
	}
	return process.cpuSample
}

// updateCPU stops the jobs of a paused process, and discards those of a dead one.
func (process *Process) updateCPU() {
	if process.host == nil {
		return
	}
	cpu := &process.host.CPU
	cpu.applyChange(func() {
		if cpu.isPaused = process.isPaused && !process.isDead; process.isDead {
			cpu.jobs = nil
		}
	})
}

// transferBytes calls deliver once byteCount bytes have passed the network interfaces at both ends of link.
func (network *Network) transferBytes(link Link, byteCount int, deliver func()) {
	remainingCount := 1
	finishPart := func() {
		if remainingCount--; remainingCount == 0 {
			deliver()
		}
	}
	if sender := network.hosts[link.From]; sender != nil {
		remainingCount++
		sender.Egress.Submit(float64(byteCount), finishPart)
	}
	if receiver := network.hosts[link.To]; receiver != nil {
		remainingCount++
		receiver.Ingress.Submit(float64(byteCount), finishPart)
	}
	finishPart()
}
