// Package simulation runs the product's protocol code on a simulated clock, network, disk and
// metadata store. Exactly one goroutine runs at a time and a seed makes every choice, so a seed
// reproduces a run. Computing and sending take no time, except on a Host with a limited capacity.
package simulation

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"time"
)

// StartTime is the wall-clock time at which every simulation begins.
var StartTime = time.Unix(1_800_000_003, 0)

type timer struct {
	dueTime time.Duration
	// order breaks ties randomly, which varies the interleaving of goroutines between seeds.
	order uint64
	run   func()
}

type timerHeap []timer

func (timers *timerHeap) Len() int { return len(*timers) }

func (timers *timerHeap) Less(left, right int) bool {
	return cmp.Or(cmp.Compare((*timers)[left].dueTime, (*timers)[right].dueTime), cmp.Compare((*timers)[left].order, (*timers)[right].order)) < 0
}

func (timers *timerHeap) Swap(left, right int) {
	(*timers)[left], (*timers)[right] = (*timers)[right], (*timers)[left]
}

func (timers *timerHeap) Push(element any) {
	added, _ := element.(timer)
	*timers = append(*timers, added)
}

func (timers *timerHeap) Pop() any {
	*timers = (*timers)[:len(*timers)-1]
	return nil
}

// World is one simulation.
type World struct {
	// WorkerCount is the number of workers of every long computation, however small. 0 means 1.
	WorkerCount int
	Random      *rand.Rand
	// Fingerprint summarizes the time and order of every event so far.
	Fingerprint uint64
	// PayloadScale is the number of bytes that a Host is charged for each byte of a stream, object, digest or verdict.
	// It lets few spans stand for many.
	PayloadScale int

	elapsed time.Duration
	timers  timerHeap
	running *goroutine
}

// NewWorld returns a world at StartTime.
func NewWorld(seed uint64) *World {
	return &World{Random: rand.New(rand.NewPCG(seed, 0)), PayloadScale: 1}
}

// Now returns the true time.
func (world *World) Now() time.Time { return StartTime.Add(world.elapsed) }

// Elapsed returns the time since StartTime.
func (world *World) Elapsed() time.Duration { return world.elapsed }

// DrawChance returns true with the given probability.
func (world *World) DrawChance(probability float64) bool { return world.Random.Float64() < probability }

// DrawDuration returns a uniformly distributed duration in [0, limit].
func (world *World) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(world.Random.Int64N(int64(limit) + 1))
}

// Schedule calls run after delay, outside any goroutine. run must not block.
func (world *World) Schedule(delay time.Duration, run func()) {
	heap.Push(&world.timers, timer{dueTime: world.elapsed + delay, order: world.Random.Uint64(), run: run})
}

// Run runs main in process, and everything else in the world, until main returns.
func (world *World) Run(process *Process, main func()) {
	isFinished := false
	process.Go(func() {
		main()
		isFinished = true
	})
	for !isFinished {
		next := world.timers[0]
		heap.Pop(&world.timers)
		world.elapsed = next.dueTime
		world.Fingerprint = world.Fingerprint*0x100000001b3 + next.order + uint64(next.dueTime)
		next.run()
	}
}
