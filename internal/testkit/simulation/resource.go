package simulation

import (
	"math"
	"slices"
	"sort"
	"time"
)

type resourceJob struct {
	// finishService is the Resource.service at which the job is complete.
	finishService float64
	onComplete    func()
}

// Resource is a set of equal servers, such as cores, that its jobs share equally (processor sharing). A job uses at
// most one server. Products are converted explicitly, because a fused multiply-add would make a seed depend on the CPU.
type Resource struct {
	// Demand is the total size of all jobs so far, including unfinished ones.
	Demand float64

	world       *World
	serverCount int
	// rate is the work of one server per second, or 0 if it is unlimited.
	rate     float64
	isPaused bool
	// service is the work that a job would have received by updatedAt, had it always been present.
	service   float64
	updatedAt time.Duration
	// busyTime adds up the time for which each server had a job.
	busyTime time.Duration
	jobs     []resourceJob // By finishService.
	// timerVersion identifies the only timer that is still valid.
	timerVersion int
}

// SetCapacity divides a positive capacity, in work per second, among serverCount servers.
func (resource *Resource) SetCapacity(capacity float64, serverCount int) {
	resource.applyChange(func() { resource.rate, resource.serverCount = capacity/float64(serverCount), serverCount })
}

// GetCapacity returns the work per second of all servers, or 0 if it is unlimited.
func (resource *Resource) GetCapacity() float64 { return resource.rate * float64(resource.serverCount) }

// Submit calls onComplete, which must not block, after a job of the given size. An unlimited resource calls it at once.
func (resource *Resource) Submit(size float64, onComplete func()) {
	if resource.Demand += size; resource.rate == 0 {
		onComplete()
		return
	}
	resource.applyChange(func() {
		added := resourceJob{finishService: resource.service + size, onComplete: onComplete}
		index := sort.Search(len(resource.jobs), func(index int) bool { return resource.jobs[index].finishService > added.finishService })
		resource.jobs = slices.Insert(resource.jobs, index, added)
	})
}

func (resource *Resource) computeJobRate() float64 {
	if resource.isPaused || len(resource.jobs) == 0 {
		return 0
	}
	return resource.rate * min(1, float64(resource.serverCount)/float64(len(resource.jobs)))
}

func (resource *Resource) measureBusyTime() time.Duration {
	if resource.isPaused {
		return resource.busyTime
	}
	return resource.busyTime + (resource.world.elapsed-resource.updatedAt)*time.Duration(min(len(resource.jobs), resource.serverCount))
}

// applyChange accounts for the service so far, calls change, and schedules the next completion.
func (resource *Resource) applyChange(change func()) {
	resource.service += float64((resource.world.elapsed - resource.updatedAt).Seconds() * resource.computeJobRate())
	resource.busyTime, resource.updatedAt = resource.measureBusyTime(), resource.world.elapsed
	change()
	resource.timerVersion++
	version, jobRate := resource.timerVersion, resource.computeJobRate()
	if jobRate == 0 {
		return
	}
	remainingSeconds := max(resource.jobs[0].finishService-resource.service, 0) / jobRate
	resource.world.Schedule(time.Duration(math.Ceil(remainingSeconds*float64(time.Second))), func() {
		if version == resource.timerVersion {
			completed := resource.jobs[0]
			resource.applyChange(func() { resource.jobs = resource.jobs[1:] })
			completed.onComplete()
		}
	})
}

// computeQueueDelay returns how long a new job would wait for its first turn in a round robin with timeSlice.
func (resource *Resource) computeQueueDelay(timeSlice time.Duration) time.Duration {
	if resource.rate == 0 || len(resource.jobs) < resource.serverCount {
		return 0
	}
	var seconds float64
	for _, job := range resource.jobs {
		seconds += min(max(job.finishService-resource.service, 0)/resource.rate, timeSlice.Seconds())
	}
	return time.Duration(seconds / float64(resource.serverCount) * float64(time.Second))
}
