package monitoring

import (
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/teams/usage"
)

var (
	teamSpans = defineMetric("spanfold_cluster_team_spans_total",
		"Spans of each listed team, and without the label of no team, since this node became the coordinator. The outcome is received, stored, "+
			"refused (above the quota, with a retryable error) or rejected (above the quota, in a request with other teams' spans).", "team", "outcome")
	teamStoredBytes = defineMetric("spanfold_cluster_team_stored_bytes_total", "Size before compression of the spans with the outcome stored.", "team")
	teamQuota       = defineMetric("spanfold_cluster_team_max_spans_per_second", "The quota of each team that has one.", "team")
)

func (output scrape) addTeamMetrics(observation *roles.Observation) {
	if len(observation.ListedTeams) == 0 {
		return
	}
	for _, team := range append([]api.Team{{}}, observation.ListedTeams...) {
		var counts usage.Counts
		if total := observation.TeamTotals[team.Name]; total != nil {
			counts = *total
		}
		output.addSample(teamSpans, float64(counts.ReceivedSpans), team.Name, "received")
		output.addSample(teamSpans, float64(counts.StoredSpans), team.Name, "stored")
		output.addSample(teamStoredBytes, float64(counts.StoredBytes), team.Name)
		if team.MaxSpansPerSecond > 0 {
			output.addSample(teamSpans, float64(counts.RefusedSpans), team.Name, "refused")
			output.addSample(teamSpans, float64(counts.RejectedSpans), team.Name, "rejected")
			output.addSample(teamQuota, float64(team.MaxSpansPerSecond), team.Name)
		}
	}
}
