package ruleset

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
)

// proposal is a validated request to change the rules. Apply and Diff share it.
type proposal struct {
	environment *state.Environment
	// store is environment.Meta, or IncludeArchives of it.
	store   meta.Store
	request api.ApplyRequest
	scope   rules.Scope
	applied rules.Definitions
	// upgradedNumber, unless 0, marks the proposal of an Upgrader. It changes no definition, and creates a rule set
	// only if this set is still the newest.
	upgradedNumber int64
	// revisions lists the versions that addRevision has recorded and that are not saved yet.
	revisions       []rules.Change
	revisedVersions map[rules.Version]bool // Also those that are saved.
	// storedSets holds the results of readStoredSet, so that a repeated attempt fits between two ticks.
	storedSets map[int64][]*rules.Rule
	setReader  *SetReader
	// teams are those of the sets that the proposal creates, and previousTeams those of the newest set.
	teams, previousTeams *teams.Set
}

// Diff returns what Apply would change, and writes nothing.
func Diff(environment *state.Environment, store meta.Store, request api.ApplyRequest) (api.RulesDiff, error) {
	proposed, err := newProposal(environment, store, request)
	if err != nil {
		return api.RulesDiff{}, err
	}
	newestNumber, err := readNewestNumber(environment)
	if err != nil {
		return api.RulesDiff{}, err
	}
	combined, changes, err := proposed.computeChanges(newestNumber)
	if err == nil {
		_, err = encodeWithinLimit(proposed.listEntries(combined))
	}
	if err == nil {
		_, err = listVersionWrites(changes)
	}
	return api.RulesDiff{BaseRuleSet: newestNumber, Changes: rules.FormatChanges(changes), NeedsPrune: proposed.scope.CheckRemovals(changes) != nil}, err
}

func readNewestNumber(environment *state.Environment) (int64, error) {
	snapshot, err := environment.NewReader().Read(state.ScheduleRecord.Range())
	if err != nil {
		return 0, err
	}
	return snapshot.Schedule.FindNewestNumber(), nil
}

func newProposal(environment *state.Environment, store meta.Store, request api.ApplyRequest) (proposed *proposal, err error) {
	proposed = &proposal{
		environment: environment, store: store, request: request,
		scope: rules.Scope{Team: request.Team, Prune: request.Prune, PruneGroups: slices.Sorted(slices.Values(request.PruneGroups)), IsRollback: request.RollbackTo != nil},
	}
	proposed.scope.IsTeamScoped = request.IsTeamScoped
	if request.Teams != nil {
		return proposed, proposed.parseTeams()
	}
	if request.Suspension != nil && !proposed.scope.IsRollback && len(request.Files) == 0 {
		return proposed, validateSuspension(request.Suspension)
	}
	if request.Suspension != nil || proposed.scope.IsRollback == (len(request.Files) > 0) {
		return nil, api.NewBadRequestError(errors.New("expected exactly one of files, rollback_to and suspension"))
	}
	if proposed.scope.IsRollback {
		return proposed, proposed.loadRollback(*request.RollbackTo)
	}
	if proposed.applied, err = rules.ParseDefinitions(request.Files, environment.Settings.WindowSeconds()); err != nil {
		return nil, api.NewBadRequestError(err)
	}
	return proposed, nil
}

// readStoredSet is a cached ReadUnparsedSet. The caller must not modify the result.
func (proposed *proposal) readStoredSet(number int64) ([]*rules.Rule, error) {
	if ruleList, isCached := proposed.storedSets[number]; isCached {
		return ruleList, nil
	}
	if proposed.storedSets == nil {
		proposed.storedSets, proposed.setReader = map[int64][]*rules.Rule{}, NewSetReader(proposed.store)
	}
	ruleList, err := proposed.setReader.ReadSet(number)
	if err == nil {
		proposed.storedSets[number] = ruleList
	}
	return ruleList, err
}

// loadOpenSets adds the sets that may have a window after time to storedSets, in the order with the fewest reads.
func (proposed *proposal) loadOpenSets(activations []state.Activation, time int64) error {
	for _, activation := range slices.Backward(activations) {
		if !activation.HasWindowsAfter(time) {
			continue
		}
		if _, err := proposed.readStoredSet(activation.Number); err != nil {
			return err
		}
	}
	return nil
}

func newMissingSetError(number, newestNumber int64) error {
	return api.NewNotFoundError(fmt.Errorf("rule set %d does not exist; the newest is %d", number, newestNumber))
}

// loadRollback sets applied to the rules that the scope's team, or all teams, had in a rule set.
func (proposed *proposal) loadRollback(number int64) error {
	newestNumber, err := readNewestNumber(proposed.environment)
	if err != nil {
		return err
	}
	if number < 1 || number > newestNumber {
		return newMissingSetError(number, newestNumber)
	}
	ruleList, err := proposed.readUpgradedSet(number)
	if errors.Is(err, errMissingSet) {
		return api.NewNotFoundError(fmt.Errorf("rule set %d is lost; `spanfold rules history` lists the remaining sets", number))
	}
	proposed.applied.TeamsByGroup = map[string]string{}
	for _, rule := range ruleList {
		if proposed.scope.Team == "" || rule.Team == proposed.scope.Team {
			proposed.applied.Rules = append(proposed.applied.Rules, rule)
			proposed.applied.TeamsByGroup[rule.Group] = rule.Team
		}
	}
	return err
}

// computeChanges returns the rule set that would follow the set newestNumber, and how the two differ.
func (proposed *proposal) computeChanges(newestNumber int64) ([]*rules.Rule, []rules.Change, error) {
	newest, err := proposed.readUpgradedSet(newestNumber)
	if err != nil {
		return nil, nil, err
	}
	if err := proposed.loadTeams(newestNumber); err != nil {
		return nil, nil, err
	}
	if team := proposed.scope.Team; team != "" && len(proposed.applied.Rules) == 0 && proposed.scope.IsRollback &&
		!slices.ContainsFunc(newest, func(rule *rules.Rule) bool { return rule.Team == team }) {
		return nil, nil, api.NewNotFoundError(fmt.Errorf("team %q has no rules in rule set %d or in the newest set", team, *proposed.request.RollbackTo))
	}
	if err := proposed.checkSuspendedNames(newest); err != nil {
		return nil, nil, err
	}
	combined, err := proposed.combineRules(newest)
	if err != nil {
		return nil, nil, api.NewBadRequestError(err)
	}
	if combined, err = proposed.retainSuspensions(combined, newest); err != nil {
		return nil, nil, err
	}
	changes := rules.Compare(newest, combined)
	return combined, changes, proposed.checkBase(newestNumber, newest, changes)
}

// checkBase fails if changes modify a rule that differs between the request's BaseRuleSet and the newest set.
func (proposed *proposal) checkBase(newestNumber int64, newest []*rules.Rule, changes []rules.Change) error {
	baseNumber := proposed.request.BaseRuleSet
	if baseNumber == nil || *baseNumber == newestNumber {
		return nil
	}
	if *baseNumber < 0 || *baseNumber > newestNumber {
		return newMissingSetError(*baseNumber, newestNumber)
	}
	base, err := proposed.readUpgradedSet(*baseNumber)
	if err != nil {
		return err
	}
	hasChanged := map[string]bool{}
	for _, change := range rules.Compare(base, newest) {
		hasChanged[change.Name()] = true
	}
	var overwritten []string
	for _, change := range changes {
		if hasChanged[change.Name()] {
			overwritten = append(overwritten, change.Name())
		}
	}
	if len(overwritten) == 0 {
		return nil
	}
	return api.NewConflictError(fmt.Errorf("this would overwrite changes to the rules %s, made between --base %d and rule set %d; see `spanfold rules history --diff`",
		strings.Join(overwritten, ", "), *baseNumber, newestNumber))
}

func encodeWithinLimit(ruleList []*rules.Rule) ([]byte, error) {
	encoded := rules.EncodeSet(ruleList)
	if len(encoded) > maxEncodedSetBytes {
		return nil, api.NewBadRequestError(fmt.Errorf("the %d rules compress to %d bytes, above the limit of %d", len(ruleList), len(encoded), maxEncodedSetBytes))
	}
	return encoded, nil
}
