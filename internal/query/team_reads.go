package query

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
)

// This file restricts responses to a teams.Reader. The functions for documents copy the fields that it may see, so a
// new field is hidden until it is added here.

// ReadTeams returns the teams of the newest rule set. On a busy node they may be as old as its results; see recentResults.
func (service *Service) ReadTeams() (*teams.Set, error) {
	if err := service.CheckStarted(); err != nil {
		return nil, err
	}
	if results := service.recent.selectIfBusy(service.environment.Scheduler.Uptime()); results != nil {
		return service.teams.Read(service.environment.Meta, results.snapshot.Schedule)
	}
	snapshot, err := service.scheduleReader.Read(state.ScheduleRecord.Range())
	if err != nil {
		return nil, err
	}
	return service.teams.Read(service.environment.Meta, snapshot.Schedule)
}

// newHiddenTraceError is a reader's error both for an absent trace and for one without its spans.
func newHiddenTraceError(snapshot *state.Snapshot, id otlp.TraceID) error {
	if snapshot.IsRestoring() {
		return newRestoringTraceError(id)
	}
	return api.NewNotFoundError(fmt.Errorf("trace %s has no stored span of this token's teams; retry if it is less than a minute old", id))
}

// restrictStatus omits the nodes and problems, whose texts can name the services and rules of other teams.
func restrictStatus(ctx context.Context, status api.Status) api.Status {
	reader := teams.GetReader(ctx)
	if reader == nil {
		return status
	}
	return api.Status{
		Teams: reader.ListTeams(), ClusterTime: status.ClusterTime, AdmissionFloor: status.AdmissionFloor,
		WindowSeconds: status.WindowSeconds, LatenessSeconds: status.LatenessSeconds, HoldSeconds: status.HoldSeconds,
		MaxClockSkewSeconds: status.MaxClockSkewSeconds, SampleRatio: status.SampleRatio, PartitionCount: status.PartitionCount,
		ClosedBefore: status.ClosedBefore, SettledBefore: status.SettledBefore, SealedBefore: status.SealedBefore,
		JoinSettledBefore: status.JoinSettledBefore, JoinSealedBefore: status.JoinSealedBefore,
		Cuts: map[string]int64{}, WaitingFor: []string{}, Problems: []string{}, Nodes: []api.Node{},
	}
}

// restrictUsage requires that usage.Rules has only the versions of the reader of ctx.
func restrictUsage(ctx context.Context, usage api.Usage) api.Usage {
	reader := teams.GetReader(ctx)
	if reader == nil {
		return usage
	}
	rows := []api.TeamUsage{}
	for _, row := range usage.Teams {
		if reader.HasTeam(row.Team) { // The other shares, and the compression of a block, depend on other teams' values.
			row.BlockBytes, row.Shares = 0, api.UsageShares{ReceivedSpans: row.Shares.ReceivedSpans}
			rows = append(rows, row)
		}
	}
	return api.Usage{State: usage.State, End: usage.End, PeriodSeconds: usage.PeriodSeconds, Rules: usage.Rules, Teams: rows}
}

// restrictVersions deletes the versions whose results the reader of ctx may not see.
func restrictVersions(ctx context.Context, versions map[rules.Version]*rules.Rule) {
	reader := teams.GetReader(ctx)
	maps.DeleteFunc(versions, func(_ rules.Version, rule *rules.Rule) bool { return !reader.ReadsResultsOf(rule.Ownership) })
}

// restrictRules returns the rules of the reader of ctx. It does not modify ruleList.
func restrictRules(ctx context.Context, ruleList []*rules.Rule) []*rules.Rule {
	reader := teams.GetReader(ctx)
	if reader == nil {
		return ruleList
	}
	return slices.DeleteFunc(slices.Clone(ruleList), func(rule *rules.Rule) bool { return !reader.HasTeam(rule.Team) })
}

// restrictChanges overwrites changes. A rule that passes to or from another team appears as removed or added.
func restrictChanges(ctx context.Context, changes []api.RuleChange) []api.RuleChange {
	reader := teams.GetReader(ctx)
	for index := range changes {
		for _, rule := range []**api.Rule{&changes[index].Before, &changes[index].After} {
			if *rule != nil && !reader.HasTeam((*rule).Team) {
				*rule = nil
			}
		}
	}
	return slices.DeleteFunc(changes, func(change api.RuleChange) bool { return change.Before == nil && change.After == nil })
}

// restrictRuleSet omits the name of the token that applied set, which may be another team's.
func restrictRuleSet(ctx context.Context, set api.RuleSet) api.RuleSet {
	if teams.GetReader(ctx) == nil {
		return set
	}
	return api.RuleSet{
		Number: set.Number, AppliedAt: set.AppliedAt, RolloutSeconds: set.RolloutSeconds, ActiveFrom: set.ActiveFrom,
		ActiveUntil: set.ActiveUntil, Interim: set.Interim, RuleCount: set.RuleCount,
	}
}
