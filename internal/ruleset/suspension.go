package ruleset

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

const maxSuspensionReasonBytes = 512

func validateSuspension(suspension *api.Suspension) error {
	switch {
	case len(suspension.Rules) == 0:
		return api.NewBadRequestError(errors.New("suspension.rules is empty, expected at least one rule name"))
	case suspension.Resume && suspension.Reason != "":
		return api.NewBadRequestError(errors.New("suspension has both resume and reason, expected one"))
	case suspension.Resume && suspension.Abandon:
		return api.NewBadRequestError(errors.New("suspension has both resume and abandon, expected at most one"))
	case !suspension.Resume && (suspension.Reason == "" || len(suspension.Reason) > maxSuspensionReasonBytes):
		return api.NewBadRequestError(fmt.Errorf("the reason for the suspension has %d bytes, expected 1 to %d", len(suspension.Reason), maxSuspensionReasonBytes))
	default:
		return nil
	}
}

// combineRules returns the rules that the proposal makes of those of the newest set.
func (proposed *proposal) combineRules(newest []*rules.Rule) ([]*rules.Rule, error) {
	if proposed.upgradedNumber != 0 {
		return newest, nil
	}
	if proposed.isInPlace() {
		return proposed.applyInPlace(newest), nil
	}
	applied := proposed.applied
	applied.Rules = rules.BindTeams(applied.Rules, proposed.teams)
	return proposed.scope.Combine(newest, applied)
}

// isInPlace reports whether the proposal modifies the running and the pending versions of rules, and no definition.
func (proposed *proposal) isInPlace() bool {
	return proposed.request.Suspension != nil || proposed.request.Teams != nil
}

func (proposed *proposal) applyInPlace(ruleList []*rules.Rule) []*rules.Rule {
	if proposed.request.Teams != nil {
		return rules.BindTeams(ruleList, proposed.teams)
	}
	return proposed.scope.SetSuspension(ruleList, proposed.request.Suspension.Rules, proposed.getSuspensionReason())
}

// retainSuspensions suspends each added or changed rule that cancels the pending deletion of a suspended rule.
func (proposed *proposal) retainSuspensions(combined, newest []*rules.Rule) ([]*rules.Rule, error) {
	isChanged := map[string]bool{}
	for _, change := range rules.Compare(newest, combined) {
		if change.After != nil && !change.After.IsSuspended() {
			isChanged[change.Name()] = true
		}
	}
	if len(isChanged) == 0 || proposed.isInPlace() {
		return combined, nil
	}
	suspended, err := proposed.readSuspendedAtActivation()
	if err != nil {
		return nil, err
	}
	namesByReason := map[string][]string{}
	for _, rule := range suspended {
		if isChanged[rule.Name] {
			namesByReason[rule.Suspension] = append(namesByReason[rule.Suspension], rule.Name)
		}
	}
	for reason, names := range namesByReason {
		combined = proposed.scope.SetSuspension(combined, names, reason)
	}
	return combined, nil
}

// readSuspendedAtActivation returns the suspended rules whose deletion is pending when the proposal takes effect.
func (proposed *proposal) readSuspendedAtActivation() ([]*rules.Rule, error) {
	environment := proposed.environment
	snapshot, err := environment.NewReader().Read(state.CoordinatorRecord.Range(), state.ScheduleRecord.Range())
	if err != nil {
		return nil, err
	}
	// ReadCurrentTime can wait for a tick, which only a suspended rule justifies.
	if suspended, err := proposed.readSuspendedUntilDeletion(snapshot); err != nil || len(suspended) == 0 {
		return nil, err
	}
	coordinator := &snapshot.Coordinator
	coordinator.ClusterTime, err = environment.ReadCurrentTime(coordinator)
	if errors.Is(err, meta.ErrConflict) { // The first tick since this process started, so at most once.
		return proposed.readSuspendedAtActivation()
	}
	if err != nil {
		return nil, err
	}
	if delaySeconds := proposed.request.ActivateAfterSeconds; delaySeconds != nil {
		coordinator.ClusterTime += *delaySeconds - 1
	}
	return proposed.readSuspendedUntilDeletion(snapshot)
}

// readSuspendedUntilDeletion returns the suspended rules with a pending deletion, even if a later set adds them again.
func (proposed *proposal) readSuspendedUntilDeletion(snapshot *state.Snapshot) ([]*rules.Rule, error) {
	var previous, deleted []suspendedRule
	for _, activation := range snapshot.Schedule.Activations {
		if hasEnded(activation, snapshot.Coordinator.ClusterTime) {
			continue
		}
		ruleList, err := proposed.readStoredSet(activation.Number)
		if err != nil {
			return nil, err
		}
		updated := updateSuspended(previous, activation.Number, ruleList)
		previous = nil
		for _, rule := range updated {
			if rule.setNumber == activation.Number {
				previous = append(previous, rule)
			} else {
				deleted = append(deleted, rule)
			}
		}
	}
	return omitDeletedRules(deleted, snapshot), nil
}

// hasEnded reports whether activation is cancelled, or has ended by clusterTime.
func hasEnded(activation state.Activation, clusterTime int64) bool {
	return activation.Until != 0 && activation.Until <= max(activation.From, clusterTime)
}

// findRuleEnd is Activation.FindRuleEnd for any rule of the set at index. No overlap extends a keep rule.
func findRuleEnd(activations []state.Activation, index int, rule *rules.Rule) int64 {
	if rule.Keep && index+1 < len(activations) {
		return activations[index+1].From
	}
	return activations[index].FindRuleEnd(rule.Version)
}

// checkSuspendedNames fails unless each rule of a suspension belongs to the scope's team, in the newest set or in
// an earlier one that still has an open window of it.
func (proposed *proposal) checkSuspendedNames(newest []*rules.Rule) error {
	if proposed.request.Suspension == nil {
		return nil
	}
	snapshot, err := proposed.environment.NewReader().Read(state.CoordinatorRecord.Range(), state.ScheduleRecord.Range())
	if err != nil {
		return err
	}
	rulesByName, closedBefore := rules.IndexByName(newest), snapshot.Coordinator.Latest.ClosedBefore
	if err := proposed.loadOpenSets(snapshot.Schedule.Activations, closedBefore); err != nil {
		return err
	}
	for index, activation := range snapshot.Schedule.Activations {
		if activation.Until <= closedBefore && !activation.HasWindowsAfter(closedBefore) {
			continue
		}
		ruleList, err := proposed.readStoredSet(activation.Number)
		if err != nil {
			return err
		}
		for _, rule := range ruleList {
			end := findRuleEnd(snapshot.Schedule.Activations, index, rule)
			if !rule.Keep {
				end = alignUp(end, rule.IntervalSeconds)
			}
			if end > closedBefore && (rulesByName[rule.Name] == nil || proposed.scope.IncludesTeam(rule.Team)) {
				rulesByName[rule.Name] = rule
			}
		}
	}
	for _, name := range proposed.request.Suspension.Rules {
		switch rule, team := rulesByName[name], proposed.scope.Team; {
		case rule == nil:
			return api.NewBadRequestError(fmt.Errorf("the cluster has no rule %q, running or pending", name))
		case !proposed.scope.IncludesTeam(rule.Team):
			return api.NewBadRequestError(fmt.Errorf("rule %q belongs to team %q, not %q", name, rule.Team, team))
		}
	}
	return nil
}

// includeRunningRules makes the changes of an update in place cover every set that starts windows from the boundary from on.
func (update *setUpdate) includeRunningRules(activations []state.Activation, from int64) error {
	if !update.isInPlace() {
		return nil
	}
	changesByName := map[string]rules.Change{}
	for index, activation := range activations {
		if activation.Until != 0 && activation.Until <= max(from, activation.From) {
			continue
		}
		readSet := update.readStoredSet
		if update.request.Teams != nil { // Its new versions are those of the upgraded rules.
			readSet = update.readUpgradedSet
		}
		ruleList, err := readSet(activation.Number)
		if err != nil {
			return err
		}
		for _, change := range rules.Compare(ruleList, update.applyInPlace(ruleList)) {
			update.addRevision(change)
			if activation.Until == 0 || findRuleEnd(activations, index, change.Before) > from {
				changesByName[change.Name()] = change
			}
		}
	}
	update.changes = nil
	for _, name := range slices.Sorted(maps.Keys(changesByName)) {
		update.changes = append(update.changes, changesByName[name])
	}
	return update.checkRemovedTeams()
}

// listStillSuspended returns the reason, by rule name, for each suspended rule of the applied groups.
func (proposed *proposal) listStillSuspended(combined []*rules.Rule) map[string]string {
	reasons := map[string]string{}
	for _, rule := range combined {
		if _, isApplied := proposed.applied.TeamsByGroup[rule.Group]; isApplied && rule.IsSuspended() {
			reasons[rule.Name] = rule.Suspension
		}
	}
	return reasons
}

// suspendedRule is a rule that is suspended in the newest set that has its name.
type suspendedRule struct {
	*rules.Rule
	setNumber int64
}

// updateSuspended returns the suspended rules after the set number, given those before it.
func updateSuspended(previous []suspendedRule, number int64, ruleList []*rules.Rule) []suspendedRule {
	rulesByName := rules.IndexByName(ruleList)
	isInSet := func(rule suspendedRule) bool { return rulesByName[rule.Name] != nil }
	updated := slices.DeleteFunc(slices.Clone(previous), isInSet)
	for _, rule := range ruleList {
		if rule.IsSuspended() {
			updated = append(updated, suspendedRule{rule, number})
		}
	}
	return updated
}

// omitOverlaps returns activations that each end when the next one starts. An overlap prolongs no suspension.
func omitOverlaps(activations []state.Activation) []state.Activation {
	activations = slices.Clone(activations)
	for index := 1; index < len(activations); index++ {
		previous := &activations[index-1]
		previous.Until, previous.DefaultEnd, previous.RuleEnds = activations[index].From, 0, nil
	}
	return activations
}

// omitDeletedRules returns those of suspended whose deletion, if any, is still pending.
func omitDeletedRules(suspended []suspendedRule, snapshot *state.Snapshot) (ruleList []*rules.Rule) {
	for _, activation := range omitOverlaps(snapshot.Schedule.Activations) {
		for _, rule := range suspended {
			if rule.setNumber == activation.Number && !hasEnded(activation, snapshot.Coordinator.ClusterTime) {
				ruleList = append(ruleList, rule.Rule)
			}
		}
	}
	return ruleList
}

// ListSuspended returns the suspended rules of the loaded sets that are in effect or pending.
func (cache *Cache) ListSuspended(snapshot *state.Snapshot) []*rules.Rule {
	return omitDeletedRules(*cache.suspended.Load(), snapshot)
}

// ReadSuspended is Cache.ListSuspended for a node without a cache.
func ReadSuspended(store meta.Store, snapshot *state.Snapshot) ([]*rules.Rule, error) {
	var suspended []suspendedRule
	reader := NewSetReader(store)
	for _, activation := range snapshot.Schedule.Activations {
		if hasEnded(activation, snapshot.Coordinator.ClusterTime) {
			continue
		}
		ruleList, err := reader.ReadSet(activation.Number)
		if err != nil {
			return nil, err
		}
		suspended = updateSuspended(suspended, activation.Number, ruleList)
	}
	return omitDeletedRules(suspended, snapshot), nil
}
