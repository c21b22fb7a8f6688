package query

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func describeClockStep(step *state.ClockStep) string {
	return fmt.Sprintf("clock: most nodes' clocks have jumped by %s, and the clients' spans have not confirmed that",
		time.Duration(step.GetSeconds())*time.Second)
}

// listTimeProblems reports wrong clocks, and the collectors whose refusals keep a window open beyond its lateness.
func listTimeProblems(snapshot *state.Snapshot, reports map[string]*state.Report) (problems []string) {
	coordinator, settings := &snapshot.Coordinator, snapshot.Settings
	if step := coordinator.ClockStep; step != nil && step.IsSuspect() {
		problems = append(problems, describeClockStep(step)+
			": the cluster time ignores the jump; if the clocks are wrong, correct them")
	}
	if coordinator.Floor > max(coordinator.FindClockTime(), coordinator.ClusterTime) {
		problems = append(problems, fmt.Sprintf("clock: wrong clocks have closed the windows before %s, "+
			"so current spans are rejected; see \"Wrong clocks\" in docs/operations.md", FormatTime(coordinator.Floor)))
	}
	dueBefore := settings.AlignToWindow(coordinator.FindConfirmedTime() - state.ToSeconds(settings.Lateness))
	for _, entry := range listInterruptions(snapshot, coordinator.ClusterTime) {
		for _, id := range entry.Collectors {
			if report := reports[id]; report != nil && !report.Accepting && entry.Start < dueBefore {
				problems = append(problems, fmt.Sprintf(
					"%s: refuses spans from %s on, and sealing waits for their retries", id, FormatTime(entry.Start)))
			}
		}
	}
	return problems
}
