package monitoring

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/roles"
)

func TestFailingLoopsOfOneStepAreOneSeries(t *testing.T) {
	disk, err := platform.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	failures := []platform.LoopFailure{{Name: "merge large windows"}, {Name: "coordinate"}, {Name: "merge large windows"}}
	samples := make(chan prometheus.Metric, 1000)
	scrape(samples).addNodeMetrics(&roles.Observation{Disk: disk, LoopFailures: failures})
	close(samples)
	seriesCount := 0
	for sample := range samples {
		if sample.Desc() == stepFailing.description {
			seriesCount++
		}
	}
	if seriesCount != 2 {
		t.Errorf("%s has %d series, expected 2", stepFailing.name, seriesCount)
	}
}
