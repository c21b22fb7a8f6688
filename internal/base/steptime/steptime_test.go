package steptime

import (
	"maps"
	"testing"
	"time"
)

func TestComputingIsTheRemainderOfRuns(t *testing.T) {
	var recorder Recorder
	recorder.AddWait(Merge, Fetching, 2*time.Second)
	recorder.AddWait("compact", Fetching, time.Second)
	recorder.AddRun(Merge, 7*time.Second, 3*time.Second)
	recorder.AddWait(Merge, Disk, 5*time.Second) // Another task's run has not ended yet.
	recorder.AddRun(Merge, 0, 0)
	expected := map[Activity]time.Duration{
		Input: 7 * time.Second, Fetching: 2 * time.Second, Computing: time.Second, Disk: 5 * time.Second, Copying: 0, Metadata: 0,
	}
	if actual := recorder.GetTotals(); len(actual) != 1 || !maps.Equal(actual[Merge].Times, expected) {
		t.Errorf("the totals are %v, expected only merge with %v", actual, expected)
	}
}

func TestDelayBucketsAreCumulative(t *testing.T) {
	var recorder Recorder
	for _, delay := range []time.Duration{time.Second, 3 * time.Second, time.Hour} {
		recorder.AddDelay(Decide, delay)
	}
	actual := recorder.GetTotals()[Decide].Delays
	if actual.Count != 3 || actual.SumSeconds != 3604 || actual.Buckets[0.5] != 0 || actual.Buckets[1] != 1 || actual.Buckets[120] != 2 {
		t.Errorf("the histogram is %+v, expected delays of 1, 3 and 3600 s", actual)
	}
}
