package ingest

import (
	"testing"
	"time"
)

func TestSpanRateCoversOnlyTwoPeriods(t *testing.T) {
	var meter spanRateMeter
	for _, step := range []struct{ periodIndex, spanCount, expectedRate int }{
		{0, 10, 20}, {0, 30, 80}, {1, 5, 80}, {2, 1, 10}, {4, 0, 0},
	} {
		if actual := meter.addSpans(step.spanCount, spanRatePeriod*time.Duration(step.periodIndex)); actual != step.expectedRate {
			t.Errorf("the rate is %d after %+v", actual, step)
		}
	}
}
