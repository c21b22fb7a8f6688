package state

import (
	"testing"
	"time"
)

func TestDowntimeVoteAllowsForTheUsualDelay(t *testing.T) {
	const lateness, clockTime = 10 * time.Minute, 1_800_086_400
	for _, testCase := range []struct{ usualSeconds, delaySeconds, expectedVote int64 }{
		{0, 290, 1}, {0, 420, -1}, {420, 420, 1}, {420, 550, -1}, {595, 595, 1}, {3600, 601, -1},
	} {
		var delays, tick, lastTick RequestDelays
		tick[FindDelayBucket(testCase.usualSeconds, lateness)] += 6
		tick[FindDelayBucket(-5, lateness)] += 4
		for range 100 {
			delays.AddTick(tick)
		}
		lastTick[0] = 10
		delays.AddTick(lastTick)
		for range 1000 {
			delays.AddTick(RequestDelays{})
		}
		step := ClockStep{Start: clockTime - 86400, ConfirmedTime: clockTime - 600, ClockTime: clockTime, MayBeDowntime: true}
		step.ClientDelaySeconds = delays.FindMedianSeconds(lateness)
		if actual := step.ComputeVote(clockTime-testCase.delaySeconds, lateness); actual != testCase.expectedVote {
			t.Errorf("%+v: the vote is %d", testCase, actual)
		}
	}
}
