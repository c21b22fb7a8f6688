package state

import (
	"testing"
	"time"
)

func TestRetentionClockFollowsLastingStepAfterOneToTwoRetentions(t *testing.T) {
	const startTime, stepUptime, retentionSeconds = 1_800_000_000, 130, 100
	for _, stepSeconds := range []int64{-5000, 5000} {
		var clock retentionClock
		for uptime := range int64(stepUptime) {
			clock.observeTime(startTime+uptime, uptime, retentionSeconds*time.Second)
		}
		for elapsed := range int64(2 * retentionSeconds) {
			clock.observeTime(startTime+stepUptime+elapsed+stepSeconds, stepUptime+elapsed, retentionSeconds*time.Second)
			if elapsed < retentionSeconds && clock.Offset != startTime {
				t.Fatalf("step_seconds=%d: offset is %d after %d s, expected %d", stepSeconds, clock.Offset, elapsed, startTime)
			}
		}
		if expected := startTime + stepSeconds; clock.Offset != expected {
			t.Errorf("step_seconds=%d: final offset is %d, expected %d", stepSeconds, clock.Offset, expected)
		}
	}
}
