package task

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

// slowHolderDelay is less than the timeout of a call, so no call fails.
const slowHolderDelay = 2 * time.Second

func (fixture *consumerFixture) checkDuration(operation string, limit time.Duration, run func()) {
	fixture.t.Helper()
	startTime := fixture.Environment.Scheduler.Uptime()
	run()
	if actual := fixture.Environment.Scheduler.Uptime() - startTime; actual > limit {
		fixture.t.Errorf("%s took %s, expected at most %s", operation, actual, limit)
	}
}

// putObjects returns the holders of all copies, and checks that each object has one in each zone.
func (fixture *consumerFixture) putObjects(objectCount int) (holders []string) {
	fixture.t.Helper()
	for index := range objectCount {
		placement, err := fixture.Objects.Put(fmt.Sprint("object", index), []byte{1}, object.PriorityNewData)
		if err != nil || len(placement.Holders) != 2 || placement.Holders[0].ID[0] == placement.Holders[1].ID[0] {
			fixture.t.Errorf("the holders are %v with error %v, expected one in each zone", placement.Holders, err)
			return nil
		}
		holders = append(holders, placement.Holders[0].ID, placement.Holders[1].ID)
	}
	return holders
}

func TestSlowHolderGetsOneRead(t *testing.T) {
	runWithConsumer(t, func(fixture *consumerFixture) {
		fixture.commitOutputs(40)
		fixture.processes["a1"].SchedulingDelay = slowHolderDelay
		fixture.checkDuration("the batch", slowHolderDelay/4, func() { fixture.advance(true) })
		fixture.checkReadHolders("a1", "a2", "b1", "b2")
		fixture.commitOutputs(10)
		fixture.advance(true)
		fixture.checkReadHolders("a2")
	})
}

func TestLateCopyIsReplacedInItsZone(t *testing.T) {
	for _, id := range []string{"a1", "b1"} {
		runWithConsumer(t, func(fixture *consumerFixture) {
			fixture.processes[id].SchedulingDelay = slowHolderDelay
			fixture.checkDuration("writing 20 objects", slowHolderDelay/2, func() {
				if holders := fixture.putObjects(20); slices.Contains(holders, id) {
					t.Errorf("the holders are %v, expected no %s", holders, id)
				}
			})
		})
	}
}

func TestSlowZoneKeepsItsCopies(t *testing.T) {
	runWithConsumer(t, func(fixture *consumerFixture) {
		fixture.processes["b1"].SchedulingDelay, fixture.processes["b2"].SchedulingDelay = slowHolderDelay/8, slowHolderDelay/8
		fixture.Environment.View.Get().FindWorker("b2").IsSlow = true
		fixture.putObjects(10)
		fixture.Environment.View.Get().FindWorker("b1").IsSlow = true
		fixture.putObjects(10)
	})
}

func TestWorkerThatIsSlowInTheViewGetsNoCall(t *testing.T) {
	runWithConsumer(t, func(fixture *consumerFixture) {
		fixture.commitOutputs(40)
		fixture.Environment.View.Get().FindWorker("a1").IsSlow = true
		fixture.advance(true)
		fixture.checkReadHolders("a2", "b1", "b2")
		if holders := fixture.putObjects(20); slices.Contains(holders, "a1") {
			t.Errorf("the holders are %v, expected no a1", holders)
		}
	})
}

func TestOverloadOfAllHoldersAddsFewWrites(t *testing.T) {
	runWithConsumer(t, func(fixture *consumerFixture) {
		const objectCount = 200
		fixture.putObjects(20)
		fixture.network.Traffic = map[string]simulation.Traffic{}
		for range objectCount {
			for _, id := range []string{"a1", "a2", "b1", "b2"} {
				load := time.Duration(1 + fixture.Environment.Scheduler.GenerateRandom()%16)
				fixture.processes[id].SchedulingDelay = slowHolderDelay / 4 / load
			}
			fixture.putObjects(1)
		}
		actual := fixture.network.Traffic[transport.MethodPutObject.String()].CallCount
		if minCount, maxCount := 2*objectCount, 2*objectCount*104/100; actual < minCount || actual > maxCount {
			t.Errorf("%d objects caused %d writes, expected %d to %d", objectCount, actual, minCount, maxCount)
		}
	})
}
