package query

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/transport"
)

const measureConcurrency = 256

// UsageMeter measures result rows on demand, so the pipeline keeps no counters for it.
type UsageMeter struct {
	service *Service
	// teams holds the teams of the newest rule set.
	teams    atomic.Pointer[ruleTeams]
	teamSets ruleset.TeamsCache
}

// ruleTeams holds the team of each recording rule of a rule set. A rule that moves to another team keeps its version.
type ruleTeams struct {
	setNumber int64
	byVersion map[rules.Version]string
}

// NewUsageMeter returns a meter that reads nothing until GetUsage.
func NewUsageMeter(service *Service) *UsageMeter { return &UsageMeter{service: service} }

// GetUsage measures the newest sealed window of each rule, or the newest settled one if windowState
// is api.StatePartial. The teams' span counts cover period, as far as the coordinator has them.
func (meter *UsageMeter) GetUsage(ctx context.Context, windowState string, period time.Duration) (api.Usage, error) {
	if err := validateUsagePeriod(period); err != nil {
		return api.Usage{}, err
	}
	if windowState != api.StateSealed && windowState != api.StatePartial {
		return api.Usage{}, api.NewBadRequestError(fmt.Errorf("parameter state is %q, expected %s or %s", windowState, api.StateSealed, api.StatePartial))
	}
	var snapshot *state.Snapshot
	var err error
	if cpulimit.Exclude(ctx, func() { snapshot, err = meter.service.readResultsSnapshot() }); err != nil {
		return api.Usage{}, err
	}
	usage := api.Usage{State: windowState, End: snapshot.FindSealedBoundary()}
	if windowState == api.StatePartial {
		usage.End = snapshot.FindSettledBoundary()
	}
	if usage.Rules, err = meter.measureRules(ctx, snapshot, usage.End); err != nil {
		return api.Usage{}, err
	}
	hasLoss := func(rule api.RuleUsage) bool { return snapshot.HasLoss(rule.WindowStart, usage.End) }
	if slices.ContainsFunc(usage.Rules, hasLoss) {
		usage.State = api.StatePartial
	}
	if cpulimit.Exclude(ctx, func() { err = meter.addTeamUsage(&usage, snapshot, period) }); err != nil {
		return api.Usage{}, err
	}
	return restrictUsage(ctx, usage), nil
}

// measureRules measures the last window of each rule version that ends by end.
func (meter *UsageMeter) measureRules(ctx context.Context, snapshot *state.Snapshot, end int64) ([]api.RuleUsage, error) {
	service := meter.service
	versions, err := service.indexVersions(snapshot)
	if err != nil {
		return nil, err
	}
	restrictVersions(ctx, versions)
	teams, err := meter.readTeams(snapshot.Schedule.FindNewestNumber())
	if err != nil {
		return nil, err
	}
	windowEnds := map[int64]bool{}
	for _, rule := range versions {
		windowEnds[end-end%rule.IntervalSeconds] = true
	}
	sortedEnds, responses := slices.Sorted(maps.Keys(windowEnds)), make([][]windowSizes, snapshot.Settings.CountMergePartitions())
	err = cpulimit.RunParallel(ctx, service.environment.Scheduler, len(responses), measureConcurrency, func(ctx context.Context, partition int) (err error) {
		responses[partition], err = service.measurePartition(ctx, snapshot, measureRequest{Partition: partition, WindowEnds: sortedEnds})
		return err
	})
	if err != nil {
		return nil, err
	}
	measured := []api.RuleUsage{}
	for version, rule := range versions {
		windowEnd := end - end%rule.IntervalSeconds
		usage := api.RuleUsage{Rule: rule.Name, RuleVersion: version.String(), Team: rule.Team, WindowStart: windowEnd - rule.IntervalSeconds}
		if team, isCurrent := teams[version]; isCurrent {
			usage.Team = team
		}
		index, _ := slices.BinarySearch(sortedEnds, windowEnd)
		var spanCount uint64
		for _, response := range responses {
			spanCount += response[index][version].SpanCount
			usage.GroupCount += response[index][version].GroupCount
			usage.Bytes += response[index][version].Bytes
		}
		usage.RuleCost = float64(spanCount) / float64(rule.IntervalSeconds)
		if usage.GroupCount > 0 {
			measured = append(measured, usage)
		}
	}
	slices.SortFunc(measured, func(left, right api.RuleUsage) int {
		return cmp.Or(cmp.Compare(left.Rule, right.Rule), cmp.Compare(left.RuleVersion, right.RuleVersion))
	})
	return measured, nil
}

func (service *Service) measurePartition(ctx context.Context, snapshot *state.Snapshot, request measureRequest) (sizes []windowSizes, err error) {
	response, err := service.callWorker(ctx, workerCall{
		snapshot: snapshot, partition: request.Partition, method: transport.MethodMeasureRows, request: state.Encode(request), handle: service.usage.handleCall,
	})
	if err == nil {
		err = json.Unmarshal(response, &sizes)
	}
	if err == nil && len(sizes) != len(request.WindowEnds) {
		err = fmt.Errorf("partition %d has measured %d windows, expected %d", request.Partition, len(sizes), len(request.WindowEnds))
	}
	return sizes, err
}

func (meter *UsageMeter) readTeams(setNumber int64) (map[rules.Version]string, error) {
	if cached := meter.teams.Load(); cached != nil && cached.setNumber == setNumber {
		return cached.byVersion, nil
	}
	teams := &ruleTeams{setNumber: setNumber, byVersion: map[rules.Version]string{}}
	if setNumber != 0 {
		ruleList, err := ruleset.ReadSet(meter.service.environment.Meta, setNumber)
		if err != nil {
			return nil, err
		}
		for _, rule := range ruleList {
			if !rule.Keep {
				teams.byVersion[rule.Version] = rule.Team
			}
		}
	}
	meter.teams.Store(teams)
	return teams.byVersion, nil
}

// indexVersions returns every version of every recording rule of snapshot.
func (service *Service) indexVersions(snapshot *state.Snapshot) (map[rules.Version]*rules.Rule, error) {
	timeline, err := service.refreshTimeline(snapshot)
	if err != nil {
		return nil, err
	}
	versions := map[rules.Version]*rules.Rule{}
	for _, ruleList := range timeline.Versions {
		for _, rule := range ruleList {
			versions[rule.Version] = rule
		}
	}
	return versions, nil
}
