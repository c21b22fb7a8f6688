package ruleset

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
)

// NoEnd is the End of a period that lasts until the next rule change.
const NoEnd = math.MaxInt64 / 2

// Period is the windows of a rule version within [Start, End), in Unix seconds.
type Period struct {
	Rule       *rules.Rule
	Start, End int64
}

// Timeline says which version of each recording rule is the newest at any time. It is safe for concurrent use.
type Timeline struct {
	// Names holds the name of every recording rule that may have results, in ascending order.
	Names    []string
	Versions map[string][]*rules.Rule // By name.

	store            meta.Store
	rulesByVersion   map[rules.Version]*rules.Rule
	scheduleRevision meta.Revision
	activations      []state.Activation
	// sets maps the number of a rule set to its *setContents. Sets are read on first use.
	sets *sync.Map
	// lastBase is the versionSet.base of the set that was read last.
	lastBase *atomic.Pointer[[]rules.Version]
	reader   *teams.Reader // See Restrict.
}

// RefreshTimeline returns a timeline that includes schedule. That is previous, which may be nil, if it already does.
func RefreshTimeline(previous *Timeline, store meta.Store, schedule state.Schedule) (*Timeline, error) {
	timeline := &Timeline{Versions: map[string][]*rules.Rule{}, store: store, scheduleRevision: schedule.Revision, sets: new(sync.Map)}
	timeline.lastBase = new(atomic.Pointer[[]rules.Version])
	if previous != nil {
		if previous.scheduleRevision >= schedule.Revision {
			return previous, nil
		}
		timeline.sets, timeline.lastBase, timeline.rulesByVersion = previous.sets, previous.lastBase, previous.rulesByVersion
	}
	versions, err := RefreshVersions(timeline.rulesByVersion, store, "")
	if err != nil {
		return nil, err
	}
	timeline.rulesByVersion = versions
	for _, version := range slices.Sorted(maps.Keys(versions)) {
		rule := versions[version]
		timeline.Versions[rule.Name] = append(timeline.Versions[rule.Name], rule)
	}
	timeline.Names = slices.Sorted(maps.Keys(timeline.Versions))
	timeline.activations, err = ReadHistory(store)
	return timeline, err
}

// setContents is what a Timeline retains of a rule set.
type setContents struct {
	evaluated  versionSet
	suspended  map[string]*rules.Rule // By name.
	unexported map[string]bool        // By name.
}

func (timeline *Timeline) readSet(reader *SetReader, number int64) (*setContents, error) {
	cached, _ := timeline.sets.Load(number)
	if set, isCached := cached.(*setContents); isCached {
		return set, nil
	}
	ruleList, err := reader.ReadSet(number)
	if err != nil {
		return nil, err
	}
	set := &setContents{suspended: map[string]*rules.Rule{}, unexported: map[string]bool{}}
	evaluated := make([]rules.Version, 0, len(ruleList))
	for _, rule := range ruleList {
		if rule.SkipsExport {
			set.unexported[rule.Name] = true
		}
		if !rule.IsSuspended() {
			evaluated = append(evaluated, rule.Version)
		} else if !rule.Keep {
			set.suspended[rule.Name] = rule
		}
	}
	set.evaluated = newVersionSet(evaluated, timeline.lastBase.Load())
	timeline.lastBase.Store(set.evaluated.base)
	timeline.sets.Store(number, set)
	return set, nil
}

// findEvaluated returns the one of versions that the set evaluates, or nil.
func (set *setContents) findEvaluated(versions ...*rules.Rule) *rules.Rule {
	for _, rule := range versions {
		if set.evaluated.contains(rule.Version) {
			return rule
		}
	}
	return nil
}

// ListPeriods returns disjoint periods, in time order, of the newest active versions of the named rule.
// They are valid for the windows that overlap [start, end], and may extend beyond them.
func (timeline *Timeline) ListPeriods(ctx context.Context, name string, start, end int64) ([]Period, error) {
	findRule := func(set *setContents) *rules.Rule { return set.findEvaluated(timeline.Versions[name]...) }
	return timeline.collectPeriods(ctx, name, start, end, findRule)
}

// ListExportedPeriods is ListPeriods as if each rule set in which the rule has `export: false` lacked it.
func (timeline *Timeline) ListExportedPeriods(ctx context.Context, name string, start, end int64) ([]Period, error) {
	return timeline.collectPeriods(ctx, name, start, end, func(set *setContents) *rules.Rule {
		if set.unexported[name] {
			return nil
		}
		return set.findEvaluated(timeline.Versions[name]...)
	})
}

// ListVersionPeriods is ListPeriods for the times at which one version is active, whether or not it is the newest.
func (timeline *Timeline) ListVersionPeriods(
	ctx context.Context, rule *rules.Rule, start, end int64,
) ([]Period, error) {
	findRule := func(set *setContents) *rules.Rule { return set.findEvaluated(rule) }
	return timeline.collectPeriods(ctx, rule.Name, start, end, findRule)
}

// FindWindowStart returns the earliest start of a window of the named rule that contains time, or time if there is none.
func (timeline *Timeline) FindWindowStart(ctx context.Context, name string, time int64) (int64, error) {
	earliest := time
	for _, rule := range timeline.Versions[name] {
		start := time - time%rule.IntervalSeconds
		if start >= earliest {
			continue
		}
		periods, err := timeline.ListVersionPeriods(ctx, rule, start, time)
		if err != nil {
			return 0, err
		}
		if slices.ContainsFunc(periods, func(period Period) bool { return period.Start <= start && start < period.End }) {
			earliest = start
		}
	}
	return earliest, nil
}

// ListSuspensions returns the rule's abandoned windows, followed by the times at which it is suspended, as ListPeriods
// does. The periods' rules have no Query.
func (timeline *Timeline) ListSuspensions(ctx context.Context, name string, start, end int64) ([]Period, error) {
	findRule := func(set *setContents) *rules.Rule {
		if rule := set.suspended[name]; rule != nil && timeline.reader.ReadsResultsOf(rule.Ownership) {
			return rule
		}
		return nil
	}
	periods, err := timeline.collectPeriods(ctx, name, start, end, findRule)
	return append(timeline.listAbandonedPeriods(name), periods...), err
}

func (timeline *Timeline) collectPeriods(
	ctx context.Context, name string, start, end int64, findRule func(*setContents) *rules.Rule,
) ([]Period, error) {
	var maxInterval int64
	for _, rule := range timeline.Versions[name] {
		maxInterval = max(maxInterval, rule.IntervalSeconds)
	}
	var periods []Period
	reader := NewSetReader(timeline.store)
	for _, activation := range slices.Backward(timeline.activations) {
		if activation.Until == 0 {
			activation.Until = NoEnd
		}
		if activation.From > end+2*maxInterval || activation.Until < start-2*maxInterval {
			continue
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		set, err := timeline.readSet(reader, activation.Number)
		if err != nil {
			return nil, err
		}
		if rule := findRule(set); rule != nil {
			from := alignUp(activation.From, rule.IntervalSeconds)
			until := alignUp(activation.FindRuleEnd(rule.Version), rule.IntervalSeconds)
			periods = append(periods, Period{Rule: rule, Start: from, End: until})
		}
	}
	slices.Reverse(periods)
	return removeOverlaps(periods), nil
}

// removeOverlaps shortens periods, which are in order of activation, so that no span is in two of them.
// A version replaces its predecessor at the first window boundary that both share. If the predecessor
// ends before one, it keeps only the windows that end by the start of the new version, unless both end together.
func removeOverlaps(periods []Period) []Period {
	var disjoint []Period
	for _, next := range joinPeriods(periods) {
		if len(disjoint) == 0 {
			disjoint = append(disjoint, next)
			continue
		}
		previous := disjoint[len(disjoint)-1]
		if previous.isContinuedBy(next) {
			disjoint[len(disjoint)-1].End = max(previous.End, next.End)
			continue
		}
		next.Start = max(next.Start, alignUp(previous.Start, next.Rule.IntervalSeconds))
		if boundary := findSharedBoundary(next.Start, previous.Rule, next.Rule); boundary <= previous.End {
			next.Start = boundary
		} else if next.End-next.Rule.IntervalSeconds < previous.End {
			continue
		}
		if next.Start < next.End {
			previous.End = min(previous.End, next.Start-next.Start%previous.Rule.IntervalSeconds)
			disjoint = append(appendIfNotEmpty(disjoint[:len(disjoint)-1], previous), next)
		}
	}
	return disjoint
}

func (period Period) isContinuedBy(next Period) bool {
	return period.Rule.Version == next.Rule.Version && next.Start <= period.End
}

// joinPeriods removes the empty periods, and the boundaries that the changes of other rules have caused.
func joinPeriods(periods []Period) (joined []Period) {
	for _, next := range periods {
		if last := len(joined) - 1; last >= 0 && joined[last].isContinuedBy(next) {
			joined[last].End = max(joined[last].End, next.End)
		} else {
			joined = appendIfNotEmpty(joined, next)
		}
	}
	return joined
}

// findSharedBoundary returns the first time at or after from at which a window of both rules starts.
func findSharedBoundary(from int64, first, second *rules.Rule) int64 {
	boundary := alignUp(from, second.IntervalSeconds)
	for boundary%first.IntervalSeconds != 0 {
		boundary += second.IntervalSeconds
	}
	return boundary
}

func appendIfNotEmpty(periods []Period, period Period) []Period {
	if period.Start < period.End {
		return append(periods, period)
	}
	return periods
}

func alignUp(seconds, intervalSeconds int64) int64 {
	return (seconds + intervalSeconds - 1) / intervalSeconds * intervalSeconds
}
