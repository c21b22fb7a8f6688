package ruleset

import (
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
)

// Current is the newest rule set that a collector holds.
type Current struct {
	Number int64
	// KeepProgram has the keep and sample rules. It is nil if the collector holds no rule set.
	KeepProgram *tracepolicy.Program
	Teams       *teams.Set
}

// Rollout loads each rule set into a collector's cache, at that collector's turn in the set's rollout.
type Rollout struct {
	Cache       *Cache
	environment *state.Environment
	maxNumber   int64
	teamsCache  TeamsCache
	current     atomic.Pointer[Current]
}

// NewRollout returns a rollout that ignores rule sets above maxNumber, unless maxNumber is 0.
func NewRollout(environment *state.Environment, maxNumber int64) *Rollout {
	rollout := &Rollout{Cache: NewCache(environment.Meta), environment: environment, maxNumber: maxNumber}
	rollout.current.Store(&Current{})
	return rollout
}

// Current returns the newest rule set that has reached this collector.
func (rollout *Rollout) Current() *Current { return rollout.current.Load() }

// LoadDueSets loads the rule sets that are due at this collector.
func (rollout *Rollout) LoadDueSets() error {
	view := rollout.environment.View.Get()
	turn := xxh3.HashString(rollout.environment.Self.ID)
	var due []state.Activation
	for index, activation := range view.Schedule.Activations {
		delaySeconds := int64(turn % uint64(activation.RolloutSeconds+1))
		// A collector without a set cannot wait for its turn once the previous set has left the schedule.
		lacksPrevious := index == 0 && activation.Number > 1 && rollout.Current().Number == 0
		if (lacksPrevious || isDue(view, activation, delaySeconds)) && (rollout.maxNumber == 0 || activation.Number <= rollout.maxNumber) {
			due = view.Schedule.Activations[:index+1]
		}
		// An apply or BuildPollView may have omitted the set maxNumber.
		var previousNumber int64
		if index > 0 {
			previousNumber = view.Schedule.Activations[index-1].Number
		}
		if previousNumber < rollout.maxNumber && rollout.maxNumber < activation.Number {
			due = append(slices.Clone(view.Schedule.Activations[:index]), state.Activation{Number: rollout.maxNumber})
		}
	}
	if len(due) == 0 || due[len(due)-1].Number <= rollout.Current().Number {
		return nil
	}
	if err := rollout.Cache.Load(due); err != nil {
		return err
	}
	teamSet, err := rollout.teamsCache.Read(rollout.environment.Meta, state.Schedule{Activations: due})
	if err != nil {
		return err
	}
	number := due[len(due)-1].Number
	ruleList, _ := rollout.Cache.getSet(number)
	rollout.current.Store(&Current{Number: number, KeepProgram: tracepolicy.Compile(ruleList), Teams: teamSet})
	return nil
}

// isDue reports whether a set is due at a collector that has the turn delaySeconds in its rollout.
func isDue(view *state.View, activation state.Activation, delaySeconds int64) bool {
	// A set that wrong clocks have dated in the future is due at once, or its keep rules would wait for that time.
	ageSeconds := view.ClusterTime + view.TimeLagSeconds - activation.AppliedAt
	return delaySeconds == 0 || ageSeconds >= delaySeconds || ageSeconds < -state.MinStepSeconds
}

// BuildPollView is snapshot.BuildView without the sets that no window or rollout needs. One daily rule keeps all sets
// of a day in the schedule, but few of them start its windows, and every poll carries the view to every node.
func BuildPollView(snapshot *state.Snapshot) *state.View {
	view, finalizedBefore := snapshot.BuildView(), snapshot.FindFinalizedBoundary()
	var needed []state.Activation
	isSuperseded := false // A later set is due at every collector.
	for index, activation := range slices.Backward(view.Schedule.Activations) {
		hasOpenWindow := slices.ContainsFunc(activation.Intervals, func(intervalSeconds int64) bool {
			return alignUp(activation.From, intervalSeconds) < activation.Until &&
				activation.Until+intervalSeconds > finalizedBefore
		})
		if index == 0 || !isSuperseded || hasOpenWindow || len(activation.Abandoned) > 0 {
			needed = append(needed, activation)
		}
		isSuperseded = isSuperseded || isDue(view, activation, activation.RolloutSeconds)
	}
	slices.Reverse(needed)
	view.Schedule.Activations = needed
	return view
}
