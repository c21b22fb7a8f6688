package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

// UsageMeter measures result rows on demand, so the pipeline keeps no counters for it.
type UsageMeter struct {
	service *Service
	// lock protects cache and is held during a scan, so concurrent requests share one scan.
	lock  platform.Lock
	cache map[string]api.Usage // By api.Usage.State.
}

// NewUsageMeter returns a meter with an empty cache.
func NewUsageMeter(service *Service) *UsageMeter {
	return &UsageMeter{service: service, lock: platform.NewLock(service.environment.Scheduler), cache: map[string]api.Usage{}}
}

// GetUsage measures the newest sealed window of each rule, or the newest settled one if windowState
// is api.StatePartial. The caller must not modify the result.
func (meter *UsageMeter) GetUsage(ctx context.Context, windowState string) (api.Usage, error) {
	if windowState != api.StateSealed && windowState != api.StatePartial {
		return api.Usage{}, api.NewBadRequestError(fmt.Errorf("parameter state is %q, expected %s or %s", windowState, api.StateSealed, api.StatePartial))
	}
	meter.lock.Acquire()
	defer meter.lock.Release()
	service := meter.service
	snapshot, err := service.readResultsSnapshot()
	if err != nil {
		return api.Usage{}, err
	}
	usage := api.Usage{State: windowState, End: snapshot.FindSealedBoundary()}
	if windowState == api.StatePartial {
		usage.End = snapshot.FindSettledBoundary()
	}
	if cached, isCached := meter.cache[windowState]; isCached && cached.End == usage.End {
		return cached, nil
	}
	if usage.Rules, err = service.measureRules(ctx, snapshot, usage.End); err != nil {
		return api.Usage{}, err
	}
	hasLoss := func(rule api.RuleUsage) bool { return snapshot.HasLoss(rule.WindowStart, usage.End) }
	if slices.ContainsFunc(usage.Rules, hasLoss) {
		usage.State = api.StatePartial
	}
	usage.Teams = sumUsageByTeam(usage.Rules)
	meter.cache[windowState] = usage
	return usage, nil
}

// measureRules measures the last window of each rule version that ends by end. It scans all rows of
// each distinct window end once, which reads fewer pages than one lookup per rule and partition.
func (service *Service) measureRules(ctx context.Context, snapshot *state.Snapshot, end int64) ([]api.RuleUsage, error) {
	defer service.objects.PinSnapshot(snapshot.Revision)()
	versions, err := service.readVersionsWithCurrentTeams(snapshot)
	if err != nil {
		return nil, err
	}
	usages, windowEnds := map[rules.Version]*api.RuleUsage{}, map[rules.Version]int64{}
	for version, rule := range versions {
		windowEnds[version] = end - end%rule.IntervalSeconds
		usages[version] = &api.RuleUsage{Rule: rule.Name, RuleVersion: version.String(), Team: rule.Team, WindowStart: windowEnds[version] - rule.IntervalSeconds}
	}
	firstWindowEnd := slices.Min(slices.AppendSeq([]int64{end}, maps.Values(windowEnds)))
	if snapshot, err = service.readResultsObjects(snapshot, timeRange{start: firstWindowEnd, end: end + 1}); err != nil {
		return nil, err
	}
	scan := resultScan{service: service, snapshot: snapshot, versions: versions}
	scan.visit = func(key merge.ResultKey, value []byte) error {
		if usage := usages[key.Version]; usage != nil && key.WindowEnd == scan.windowEnds.start && key.WindowEnd == windowEnds[key.Version] {
			usage.GroupCount++
			usage.Bytes += int64(len(key.GroupKey) + len(value))
		}
		return ctx.Err()
	}
	for _, windowEnd := range slices.Compact(slices.Sorted(maps.Values(windowEnds))) {
		scan.windowEnds = timeRange{start: windowEnd, end: windowEnd + 1}
		if err := scan.readPartitions(ctx); err != nil {
			return nil, err
		}
	}
	measured := []api.RuleUsage{}
	for _, usage := range usages {
		if usage.GroupCount > 0 {
			measured = append(measured, *usage)
		}
	}
	slices.SortFunc(measured, func(left, right api.RuleUsage) int {
		return cmp.Or(cmp.Compare(left.Rule, right.Rule), cmp.Compare(left.RuleVersion, right.RuleVersion))
	})
	return measured, nil
}

// readVersionsWithCurrentTeams returns every version of every recording rule. A rule that moves to
// another team keeps its version, so the newest rule set overrides the saved definitions.
func (service *Service) readVersionsWithCurrentTeams(snapshot *state.Snapshot) (map[rules.Version]*rules.Rule, error) {
	versions, err := ruleset.ReadVersions(service.environment.Meta, "")
	newestNumber := snapshot.Schedule.FindNewestNumber()
	if err != nil || newestNumber == 0 {
		return nil, err
	}
	newestRules, err := ruleset.ReadSet(service.environment.Meta, newestNumber)
	for _, rule := range newestRules {
		if !rule.Keep {
			versions[rule.Version] = rule
		}
	}
	return versions, err
}

func sumUsageByTeam(ruleUsages []api.RuleUsage) []api.TeamUsage {
	sizes := map[string]api.ResultSize{}
	for _, usage := range ruleUsages {
		size := sizes[usage.Team]
		sizes[usage.Team] = api.ResultSize{GroupCount: size.GroupCount + usage.GroupCount, Bytes: size.Bytes + usage.Bytes}
	}
	teams := []api.TeamUsage{}
	for _, team := range slices.Sorted(maps.Keys(sizes)) {
		teams = append(teams, api.TeamUsage{Team: team, ResultSize: sizes[team]})
	}
	return teams
}
