package simulation_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

const totalRuleFile = "groups: [{name: a, rules: [{record: total, expr: '{} | count_over_time()'}]}]"

func (cluster *cluster) generateRandomBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	for index := range data {
		data[index] = byte(cluster.Random.Uint32())
	}
	return data
}

// measureStoreItems sends spans, and returns the bytes for store of each output that has any.
func (cluster *cluster) measureStoreItems(spans []testSpan, duration time.Duration) (sizes []int64) {
	cluster.setSlowStep(state.KindStore)
	defer cluster.setSlowStep("")
	cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], spans)
	cluster.sleep(duration)
	for _, output := range cluster.readSnapshot().Outputs {
		if size := output.MergeOffsets[0]; size > 0 {
			sizes = append(sizes, size)
		}
	}
	return sizes
}

// Reduce cannot know that only one span has the payload, so it must allow for a copy in each partition.
func TestLargeRecordIsReleasedInParts(t *testing.T) {
	t.Parallel()
	run := newClusterWithHold(0, state.DefaultHold, func(settings *state.Settings) { settings.PartitionCount = 16 })
	failures := run.runToCompletion(func(cluster *cluster) {
		cluster.startWithRuleFile(totalRuleFile)
		var spans []testSpan
		for index := range 200 {
			spans = append(spans, cluster.buildPayloadSpan(index, 3))
			spans[index].isError = index%2 == 0
		}
		spans[1].payload = cluster.generateRandomBytes(13 << 20)
		if sizes := cluster.measureStoreItems(spans, time.Minute); len(sizes) != 2 {
			t.Errorf("the outputs have %v bytes of kept spans, expected 2 outputs", sizes)
		}
		cluster.checkPromises()
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestDeferredWindowsShareValues(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.sleep(10 * time.Second)
		payload := cluster.generateRandomBytes(100_000)
		var spans []testSpan
		for index := range 5 {
			span := cluster.buildPayloadSpan(index, 3)
			span.payload, span.endTime = payload, span.endTime.Add(time.Duration(index)*cluster.settings.Window)
			spans = append(spans, span)
		}
		if sizes := cluster.measureStoreItems(spans, 20*time.Second); len(sizes) != 1 || sizes[0] > 150_000 {
			err := fmt.Errorf("the outputs have %v bytes of deferred spans, expected one copy of %d", sizes, len(payload))
			cluster.failures = append(cluster.failures, err)
		}
		cluster.startWithRuleFile(totalRuleFile)
		cluster.checkPromises()
	})
}
