package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// A day after the start, a client whose spans always arrive 7 minutes after their end still disputes the downtime.
func TestClientWithConstantDelayStopsDisputingDowntime(t *testing.T) {
	const startTime, uptimeSeconds, downtimeSeconds, delaySeconds = 1_800_000_000, 86400, 600, 420
	step := ClockStep{Start: startTime, ConfirmedTime: startTime + uptimeSeconds, MayBeDowntime: true, IsDisputed: true}
	step.ClockTime = step.ConfirmedTime + downtimeSeconds
	var violation error
	if vote := step.ComputeVote(step.ClockTime-delaySeconds, 10*time.Minute); vote < 0 {
		violation = fmt.Errorf("the vote of a timely request is %d, expected none against the correct clocks", vote)
	}
	knownbug.ExpectFailure(t, violation)
}
