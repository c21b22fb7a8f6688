package simulation_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/spanfold/spanfold/internal/api"
)

func TestRemoteWriteOmitsWithheldWindows(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 2, func(cluster *cluster) {
		backend := cluster.addExportBackend()
		backend.counters, backend.maxCounterSeries = map[string][]prompb.Sample{}, 1000
		windowSeconds, withheldEnds, isWatching := cluster.settings.WindowSeconds(), map[int64]bool{}, true
		cluster.startActivity(0, func() {
			for ; isWatching; cluster.sleep(time.Second) {
				// The export has passed this window, and the missing pair has not returned.
				snapshot := cluster.readSnapshot()
				if end := snapshot.FindSettledBoundary() - windowSeconds; snapshot.IsWithheld(end-windowSeconds, end) {
					withheldEnds[end] = true
				}
			}
		})
		runSteadyClientsOfMissingPair(cluster, false, 100*time.Millisecond)
		isWatching = false
		cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
		cluster.sleep(time.Minute)

		var spanCount float64
		err := cluster.getQueryService().StreamResults(context.Background(), api.ResultQuery{Rule: "total"}, func(row api.Result) error {
			spanCount += float64(row.Count)
			return nil
		})
		samples := backend.counters[`{__name__="total_total"}`]
		if err != nil || len(withheldEnds) == 0 || len(samples) == 0 || samples[len(samples)-1].Value != spanCount {
			t.Errorf("the counter has %v with %d withheld windows and error %v, expected some and the total %v", samples, len(withheldEnds), err, spanCount)
		}
		for end := range withheldEnds {
			bits, hasPartial := backend.sampleBits[sampleKey{`{__name__="total:partial"}`, end}]
			hasCounter := slices.ContainsFunc(samples, func(sample prompb.Sample) bool { return sample.Timestamp == end*1000 })
			if hasCounter || (hasPartial && bits != value.StaleNaN) {
				cluster.failures = append(cluster.failures, fmt.Errorf(
					"the withheld window end %d has hasCounter=%t and hasPartial=%t, expected no sample", end, hasCounter, hasPartial))
			}
		}
	})
}
