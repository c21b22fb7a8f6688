package tuning

import (
	"testing"
	"time"
)

// runLoad simulates a process that has work for demand processors, and gets cpuShare of the time of each.
func runLoad(controller *processorController, demand int, cpuShare float64) {
	for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += minInterval {
		controller.addSample(float64(min(demand, controller.processorCount))*cpuShare, demand, minInterval)
	}
}

func TestProcessorsFollowTheDemandWhateverTheHostTakes(t *testing.T) {
	for _, cpuShare := range []float64{1, 0.4} {
		controller := &processorController{processorCount: 8, maxProcessorCount: 8}
		for _, step := range []struct {
			demand, expectedCount int
			expectsIdleCores      bool
		}{{0, 1, true}, {100, 8, false}, {3, 5, true}, {0, 1, true}} {
			runLoad(controller, step.demand, cpuShare)
			if controller.processorCount != step.expectedCount || controller.hasIdleCores() != step.expectsIdleCores {
				t.Errorf("cpu_share=%g: processor_count=%d has_idle_cores=%t, expected %+v",
					cpuShare, controller.processorCount, controller.hasIdleCores(), step)
			}
		}
	}
}

func TestSamplesThatCoincideWithBatchesAddNoProcessor(t *testing.T) {
	controller := &processorController{processorCount: 1, maxProcessorCount: 8}
	for index := range 100 {
		controller.addSample(0.05, 20*(index%2), maxInterval)
		if controller.processorCount != 1 {
			t.Fatalf("processor count is %d after sample %d, expected 1", controller.processorCount, index)
		}
	}
}

func TestRequestedProcessorsLastUntilTheNextShrink(t *testing.T) {
	controller := &processorController{processorCount: 1, maxProcessorCount: 3}
	controller.raiseCount(5)
	if controller.addSample(0.05, 0, minInterval); controller.processorCount != 3 {
		t.Errorf("processor count is %d after a request of 5, expected 3", controller.processorCount)
	}
	if runLoad(controller, 0, 1); controller.processorCount != 1 {
		t.Errorf("processor count is %d without load, expected 1", controller.processorCount)
	}
}
