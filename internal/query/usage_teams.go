package query

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/teams/usage"
	"github.com/spanfold/spanfold/internal/transport"
)

const teamUsageTimeout = time.Second

func validateUsagePeriod(period time.Duration) error {
	if period < time.Second || period > usage.MaxPeriod {
		return api.NewBadRequestError(fmt.Errorf("the period is %s, expected 1s to %s", period, usage.MaxPeriod))
	}
	return nil
}

// addTeamUsage completes result, which has its rules. Without a coordinator its PeriodSeconds is 0.
func (meter *UsageMeter) addTeamUsage(result *api.Usage, snapshot *state.Snapshot, period time.Duration) error {
	environment := meter.service.environment
	set, err := meter.teamSets.Read(environment.Meta, snapshot.Schedule)
	if err != nil {
		return err
	}
	var summary usage.Summary
	if set != nil {
		target := snapshot.Coordinator.Leader.FormatTarget()
		if summary, err = transport.CallJSON[usage.Summary](environment.Network, target, transport.MethodGetTeamUsage, teamUsageTimeout, period); err != nil {
			summary = usage.Summary{}
		}
	}
	result.PeriodSeconds, result.Teams = int64(summary.Period.Round(time.Second)/time.Second), buildTeamRows(set, result.Rules, summary)
	return nil
}

// buildTeamRows returns a row for each team with results and for each team of set, and with a set one for no team.
func buildTeamRows(set *teams.Set, ruleUsages []api.RuleUsage, summary usage.Summary) []api.TeamUsage {
	rowsByName := map[string]*api.TeamUsage{}
	if set != nil {
		rowsByName[""] = &api.TeamUsage{}
	}
	for _, team := range set.List() {
		rowsByName[team.Name] = &api.TeamUsage{
			Team: team.Name, MaxSpansPerSecond: team.MaxSpansPerSecond, IsLimited: slices.Contains(summary.LimitedTeams, team.Name),
		}
	}
	var total usage.Counts
	counts := usage.ByTeam{}
	for name, added := range summary.Counts {
		if total.Add(*added); rowsByName[name] == nil {
			name = "" // The team has been removed.
		}
		counts.Add(name, *added)
	}
	var totalGroupCount, totalCost float64
	for _, rule := range ruleUsages {
		if rowsByName[rule.Team] == nil {
			rowsByName[rule.Team] = &api.TeamUsage{Team: rule.Team}
		}
		row := rowsByName[rule.Team]
		row.GroupCount, row.Bytes, row.RuleCost = row.GroupCount+rule.GroupCount, row.Bytes+rule.Bytes, row.RuleCost+rule.RuleCost
		totalGroupCount, totalCost = totalGroupCount+float64(rule.GroupCount), totalCost+rule.RuleCost
	}
	rows := []api.TeamUsage{}
	for _, name := range slices.Sorted(maps.Keys(rowsByName)) {
		row := rowsByName[name]
		row.Shares.GroupCount, row.Shares.RuleCost = computeShare(float64(row.GroupCount), totalGroupCount), computeShare(row.RuleCost, totalCost)
		if own := counts[name]; own != nil {
			row.ReceivedSpans, row.StoredSpans, row.StoredBytes = own.ReceivedSpans, own.StoredSpans, own.StoredBytes
			row.RefusedSpans, row.RejectedSpans = own.RefusedSpans+own.RejectedSpans, own.RejectedSpans
			row.Shares.ReceivedSpans = computeShare(float64(own.ReceivedSpans), float64(total.ReceivedSpans))
			row.Shares.StoredBytes = computeShare(float64(own.StoredBytes), float64(total.StoredBytes))
			row.Shares.BlockBytes = computeShare(float64(own.StoredWeight), float64(total.StoredWeight))
			row.BlockBytes = int64(row.Shares.BlockBytes * float64(total.BlockBytes))
		}
		rows = append(rows, *row)
	}
	return rows
}

func computeShare(part, total float64) float64 {
	if total == 0 {
		return 0
	}
	return part / total
}
