// Package ruleset stores numbered rule sets, and decides which rule versions apply to each window.
package ruleset

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/state"
)

const maxCachedPrograms = 16

// Cache holds the scheduled rule sets that one role of a node has loaded. It is safe for concurrent use.
type Cache struct {
	store meta.Store
	// idleReader retains the newest set that Load has read, so that the next costs only its delta. Load takes it.
	idleReader atomic.Pointer[SetReader]

	mutex     sync.Mutex
	sets      map[int64][]*rules.Rule
	versions  map[rules.Version]loadedVersion // Those of sets.
	programs  map[string]*match.Program       // By active (set, interval) pairs, passed ends and abandoned versions.
	joinPlans map[string]*neighborhood.Plan   // By the versions of their rules.
	// suspended holds the rules that sets omits, as of set newestNumber.
	// Polls read it, and must not wait for a compilation.
	suspended    atomic.Pointer[[]suspendedRule]
	newestNumber int64
}

// loadedVersion is a rule of the newest loaded set that has its version.
type loadedVersion struct {
	rule      *rules.Rule
	setNumber int64
}

// NewCache returns an empty cache.
func NewCache(store meta.Store) *Cache {
	cache := &Cache{
		store: store, sets: map[int64][]*rules.Rule{}, versions: map[rules.Version]loadedVersion{},
		programs: map[string]*match.Program{}, joinPlans: map[string]*neighborhood.Plan{},
	}
	cache.suspended.Store(new([]suspendedRule))
	return cache
}

func (cache *Cache) getSet(number int64) (ruleList []*rules.Rule, isLoaded bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	ruleList, isLoaded = cache.sets[number]
	return ruleList, isLoaded
}

// Load reads the rule sets of activations that are not loaded yet, and drops older sets.
//
// A rule with an interval of a day keeps all sets of that day in the schedule, so a set must cost only its list of
// pointers and the rules that it changes.
func (cache *Cache) Load(activations []state.Activation) error {
	storedSets, err := cache.readMissingSets(activations)
	if len(storedSets) == 0 || err != nil {
		return err
	}
	parser := rules.NewSetParser(cache.IndexVersions())
	for _, number := range slices.Sorted(maps.Keys(storedSets)) {
		_, stored := rules.SplitTeams(storedSets[number])
		ruleList, err := parser.ParseEvaluatedRules(stored)
		if err != nil {
			return err
		}
		cache.addSet(number, stored, ruleList)
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	maps.DeleteFunc(cache.sets, func(number int64, _ []*rules.Rule) bool { return number < activations[0].Number })
	maps.DeleteFunc(cache.versions, func(_ rules.Version, loaded loadedVersion) bool {
		return loaded.setNumber < activations[0].Number
	})
	return nil
}

func (cache *Cache) readMissingSets(activations []state.Activation) (map[int64][]*rules.Rule, error) {
	var reader *SetReader
	var newestNumber, wholeNumber int64
	storedSets := map[int64][]*rules.Rule{}
	for _, activation := range slices.Backward(activations) {
		if _, isLoaded := cache.getSet(activation.Number); isLoaded {
			continue
		}
		if reader == nil {
			reader = cmp.Or(cache.idleReader.Swap(nil), NewSetReader(cache.store))
		}
		stored, err := reader.readEntries(activation.Number)
		if err != nil {
			return nil, err
		}
		if storedSets[activation.Number] = stored; len(storedSets) == 1 {
			newestNumber, wholeNumber = activation.Number, reader.wholeNumber
		}
	}
	if reader != nil {
		reader.retainOnly(wholeNumber, newestNumber, storedSets[newestNumber])
		cache.idleReader.Store(reader)
	}
	return storedSets, nil
}

// addSet does nothing if a concurrent Load has added the set. evaluated is stored without its suspended rules.
func (cache *Cache) addSet(number int64, stored, evaluated []*rules.Rule) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if _, isLoaded := cache.sets[number]; isLoaded {
		return
	}
	cache.sets[number] = evaluated
	for _, rule := range evaluated {
		if number > cache.versions[rule.Version].setNumber {
			cache.versions[rule.Version] = loadedVersion{rule, number}
		}
	}
	if number > cache.newestNumber {
		cache.newestNumber = number
		cache.suspended.Store(new(updateSuspended(*cache.suspended.Load(), number, stored)))
	}
}

// IndexVersions returns every rule version of the loaded sets.
func (cache *Cache) IndexVersions() map[rules.Version]*rules.Rule {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	versions := make(map[rules.Version]*rules.Rule, len(cache.versions))
	for version, loaded := range cache.versions {
		versions[version] = loaded.rule
	}
	return versions
}

// ListSets returns the evaluated rules of each loaded set, by number. The caller must not modify the lists.
func (cache *Cache) ListSets() map[int64][]*rules.Rule {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return maps.Clone(cache.sets)
}

// FindProgram returns the recording rule versions that are active for window, except for those across spans. It returns nil if
// they are not fixed yet, or if a rule set that they come from is not loaded.
func (cache *Cache) FindProgram(view *state.View, window int64) *match.Program {
	if window >= view.FixedBefore {
		return nil
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	var key []byte
	for _, activation := range view.Schedule.Activations {
		for _, interval := range activation.Intervals {
			if !activation.IsActive(window, interval) {
				continue
			}
			if _, isLoaded := cache.sets[activation.Number]; !isLoaded {
				return nil
			}
			key = codec.AppendVarints(key, activation.Number, interval)
			if len(activation.RuleEnds) > 0 { // The ends change only together with the newest number.
				passedCount := countPassedEnds(activation, window-window%interval)
				key = codec.AppendVarints(key, -view.Schedule.FindNewestNumber(), passedCount)
			}
		}
	}
	for _, version := range view.Schedule.ListAbandoned(window + 1) {
		key = codec.AppendVarints(key, 0, int64(version))
	}
	if cache.programs[string(key)] == nil {
		if len(cache.programs) >= maxCachedPrograms {
			clear(cache.programs)
		}
		cache.programs[string(key)] = match.Compile(slices.DeleteFunc(ListActiveRules(view.Schedule, cache.sets, window), (*rules.Rule).IsJoin))
	}
	return cache.programs[string(key)]
}

// countPassedEnds identifies which of the set's rules start no window at ruleWindow.
func countPassedEnds(activation state.Activation, ruleWindow int64) (passedCount int64) {
	if activation.DefaultEnd <= ruleWindow {
		passedCount++
	}
	for _, listed := range activation.RuleEnds {
		if listed.End <= ruleWindow {
			passedCount++
		}
	}
	return passedCount
}

// ListActiveRules lists each active version once, with the budget and semantics of the newest active set that has it.
// sets holds the rules of the scheduled sets, by number.
func ListActiveRules(schedule state.Schedule, sets map[int64][]*rules.Rule, window int64) []*rules.Rule {
	var active []*rules.Rule
	isListed := map[rules.Version]bool{}
	for _, version := range schedule.ListAbandoned(window + 1) {
		isListed[version] = true
	}
	for _, activation := range slices.Backward(schedule.Activations) {
		isActive := func(intervalSeconds int64) bool { return activation.IsActive(window, intervalSeconds) }
		if !slices.ContainsFunc(activation.Intervals, isActive) {
			continue
		}
		for _, rule := range sets[activation.Number] {
			if isRecording(rule) && !isListed[rule.Version] && activation.IsRuleActive(window, rule) {
				active, isListed[rule.Version] = append(active, rule), true
			}
		}
	}
	return active
}
