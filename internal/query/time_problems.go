package query

import (
	"fmt"
	"time"

	"github.com/spanfold/spanfold/internal/api"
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
		remedy := "if the clocks are wrong, correct them, for example with `chronyc makestep`"
		if step.MayBeDowntime {
			remedy += "; after downtime, wait until the clients have delivered their queues"
		}
		problems = append(problems, api.AddRemedy(describeClockStep(step)+": the cluster time ignores the jump", remedy))
	}
	if coordinator.Floor > max(coordinator.FindClockTime(), coordinator.ClusterTime) {
		problem := fmt.Sprintf("clock: wrong clocks have closed the windows before %s, so current spans are rejected",
			FormatTime(coordinator.Floor))
		problems = append(problems, api.AddRemedy(problem, `see "Wrong clocks" in docs/operations.md`))
	}
	dueBefore := settings.AlignToWindow(coordinator.FindConfirmedTime() - state.ToSeconds(settings.Lateness))
	for _, entry := range listInterruptions(snapshot, coordinator.ClusterTime) {
		if entry.Cause == state.CauseMissing {
			continue
		}
		for _, id := range entry.Collectors {
			if report := reports[id]; report != nil && !report.Accepting && entry.Start < dueBefore {
				problem := fmt.Sprintf("%s: refuses spans from %s on, and sealing waits for their retries",
					id, FormatTime(entry.Start))
				remedy := fmt.Sprintf("end the cause of the refusal, or run `spanfold node drain %s`", id)
				problems = append(problems, api.AddRemedy(problem, remedy))
			}
		}
	}
	return problems
}
