package ruleset

import (
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/state"
)

// Current is the newest rule set that a collector holds.
type Current struct {
	Number int64
	// KeepProgram is nil if the collector holds no rule set.
	KeepProgram *match.Program
}

// Rollout loads each rule set into a collector's cache, at that collector's turn in the set's rollout.
type Rollout struct {
	Cache       *Cache
	environment *state.Environment
	maxNumber   int64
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
		// A set that wrong clocks have dated in the future is due at once, or its keep rules would wait for that time.
		ageSeconds := view.ClusterTime + view.TimeLagSeconds - activation.AppliedAt
		isDue := delaySeconds == 0 || ageSeconds >= delaySeconds || ageSeconds < -state.MinStepSeconds
		if isDue && (rollout.maxNumber == 0 || activation.Number <= rollout.maxNumber) {
			due = view.Schedule.Activations[:index+1]
		}
	}
	if len(due) == 0 || due[len(due)-1].Number <= rollout.Current().Number {
		return nil
	}
	if err := rollout.Cache.Load(due); err != nil {
		return err
	}
	number := due[len(due)-1].Number
	ruleList, _ := rollout.Cache.getSet(number)
	keepRules := slices.DeleteFunc(slices.Clone(ruleList), func(rule *rules.Rule) bool { return !rule.Keep })
	rollout.current.Store(&Current{Number: number, KeepProgram: match.Compile(keepRules)})
	return nil
}
