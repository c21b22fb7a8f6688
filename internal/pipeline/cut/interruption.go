package cut

import "github.com/spanfold/spanfold/internal/state"

// maxInterruptionDistanceSeconds joins two interruptions if the retries of the first may still be unmerged.
const maxInterruptionDistanceSeconds = 60

// recordInterruption maintains the latest period in which clients may have been unable to send spans.
// Time without ticks counts, because nothing is known about the collectors during it.
func recordInterruption(next, previous *state.Coordinator) {
	now, previousTime := next.FindConfirmedTime(), previous.FindConfirmedTime()
	hasMissedTicks := now-previousTime > state.SettleDelaySeconds
	if next.IngestIsUnavailable || next.Refusal != "" || hasMissedTicks {
		distance := previousTime - next.InterruptedUntil
		isContinued := distance == 0 || next.HasLongInterruption() && distance <= maxInterruptionDistanceSeconds
		if !isContinued {
			next.InterruptedFrom = previousTime
		}
		next.InterruptedUntil = now
	}
	// The clock may have stepped back.
	next.InterruptedFrom, next.InterruptedUntil = min(next.InterruptedFrom, now), min(next.InterruptedUntil, now)
}
