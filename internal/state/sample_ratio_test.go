package state

import "testing"

func TestFindLowestPositiveRatio(t *testing.T) {
	schedule := Schedule{}.BuildSuccessor([]Activation{{AppliedAt: 1000, LowestPositiveRatio: 0.01}}, 0)
	snapshot := &Snapshot{
		Schedule: schedule.BuildSuccessor([]Activation{{AppliedAt: 2000, LowestPositiveRatio: 0.1}, {AppliedAt: 3000}}, 0),
		Gaps:     []*Gap{{End: 500, LowestSampleRatio: new(0.001)}, {End: 600, LowestSampleRatio: new(0.0)}},
	}
	for clusterTime, expected := range map[int64]float64{0: 0.001, 1500: 0.01, 2500: 0.1, 3000: 0.1, 3500: 0} {
		if actual := snapshot.FindLowestPositiveRatio(clusterTime); actual != expected {
			t.Errorf("the ratio at clusterTime=%d is %v, expected %v", clusterTime, actual, expected)
		}
	}
}
