package keeplimit

import (
	"testing"
	"time"
)

const (
	testBudget, testTag = 12_000, 1
	testStoreDelay      = 45 * time.Second
)

// runBacklog returns the admitted matches and the lowest fraction of a rule in an hour. Each match stores one span.
// After 20 minutes, delayedShare of the stored spans is not reported for backlogDuration.
func runBacklog(matchesPerMinute int64, backlogDuration time.Duration, delayedShare float64) (admittedCount int64, minFraction float64) {
	const backlogStart = 20 * time.Minute
	var controller Controller
	var unreported []admittedBatch
	var dueSpans float64
	matchedCount, fraction := matchesPerMinute/int64(time.Minute/StepInterval), 1.0
	minFraction = 1
	for uptime := StepInterval; uptime <= time.Hour; uptime += StepInterval {
		counts := &matchCounts{
			ruleLimits:   ruleLimits{Team: "sales", HasTeamBudget: true, MinCost: 1},
			MatchedCount: matchedCount, AdmittedCount: int64(fraction * float64(matchedCount)), Cost: 1,
		}
		unreported, admittedCount = append(unreported, admittedBatch{uptime, float64(counts.AdmittedCount)}), admittedCount+counts.AdmittedCount
		isDelayed, storedSpans := uptime > backlogStart && uptime < backlogStart+backlogDuration, 0.0
		for ; unreported[0].uptime+testStoreDelay-StepInterval <= uptime; unreported = unreported[1:] {
			storedSpans, dueSpans = storedSpans+(1-delayedShare)*unreported[0].count, dueSpans+delayedShare*unreported[0].count
		}
		if !isDelayed {
			storedSpans, dueSpans = storedSpans+dueSpans, 0
		}
		fraction = controller.RunStep(Step{
			Reports: []Report{{Matches: map[uint32]*matchCounts{testTag: counts}, StoredCounts: map[uint32]int64{testTag: int64(storedSpans)}}},
			Uptime:  uptime, StoreDelay: testStoreDelay, HasBacklog: isDelayed && uptime > backlogStart+25*time.Second,
			GetBudget: func(string) int64 { return testBudget },
		}).Rules[testTag].Fraction
		minFraction = min(minFraction, fraction)
	}
	return admittedCount, minFraction
}

func TestBacklogDoesNotChangeBudget(t *testing.T) {
	for _, duration := range []time.Duration{0, time.Minute, 3 * time.Minute, 9 * time.Minute, 30 * time.Minute} {
		for _, delayedShare := range []float64{0.01, 1} {
			if _, minFraction := runBacklog(testBudget*9/10, duration, delayedShare); minFraction < 1 {
				t.Errorf("duration=%s delayedShare=%g: the lowest fraction within the budget is %.2f, expected 1", duration, delayedShare, minFraction)
			}
			if count, _ := runBacklog(10*testBudget, duration, delayedShare); count < 59*testBudget || count > 63*testBudget {
				t.Errorf("duration=%s delayedShare=%g: an hour admits %d matches, expected about %d", duration, delayedShare, count, 62*testBudget)
			}
		}
	}
}
