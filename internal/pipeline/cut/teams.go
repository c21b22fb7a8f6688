package cut

import (
	"time"

	"github.com/spanfold/spanfold/internal/pipeline/cut/polling"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams/usage"
)

// addTeamDirectives completes polls, which has one element for each of snapshot.Nodes.
func (term *term) addTeamDirectives(snapshot *state.Snapshot, polls []state.Poll) []state.Poll {
	for index, node := range snapshot.Nodes {
		polls[index].Teams = term.quotas.BuildDirective(node.ID, int64(node.Incarnation))
	}
	return polls
}

// observeTeamUsage moves the teams' counts out of the reports, so that status does not fetch them.
func (term *term) observeTeamUsage(environment *state.Environment, snapshot *state.Snapshot, poll *polling.Result) {
	term.quotas.SetTeams(environment.TeamUsage.GetTeams())
	for _, node := range snapshot.Nodes {
		if report := poll.LastReports[node.ID]; report != nil && report.TeamUsage != nil {
			term.quotas.AddReport(node.ID, int64(report.Incarnation), report.TeamUsage)
			report.TeamUsage = nil
		}
	}
	term.quotas.FinishTick(environment.Scheduler.Uptime(), func(id string) bool { return snapshot.FindNode(id) != nil })
}

// GetTeamTotals returns the teams' counts of the current term, or nil if this worker is not the coordinator.
func (coordinator *Coordinator) GetTeamTotals() usage.ByTeam {
	if ledger := coordinator.teamLedger.Load(); ledger != nil {
		return ledger.GetTotals()
	}
	return nil
}

// summarizeTeamUsage serves transport.MethodGetTeamUsage.
func (coordinator *Coordinator) summarizeTeamUsage(period time.Duration) (usage.Summary, error) {
	if ledger := coordinator.teamLedger.Load(); ledger != nil {
		return ledger.Summarize(period), nil
	}
	return usage.Summary{}, errNotCoordinator
}
