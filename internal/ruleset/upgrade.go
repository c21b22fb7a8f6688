package ruleset

import (
	"context"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// upgradeAuthor is the Activation.AppliedBy of the rule sets that an Upgrader creates.
const upgradeAuthor = "spanfold-upgrade"

// Upgrader moves a cluster from rules with the legacy semantics (traceql.Query.IsLegacy) to the current ones.
//
// A stored rule set never changes its meaning, so the windows for which it is active finish under its semantics,
// whichever binary evaluates their remaining spans. The Upgrader only applies the same definitions again. Like any
// apply, that takes effect at windows that are not fixed yet, and so have no residuals.
//
// Invariant: an apply creates no set with a legacy rule, because it reads every set through readUpgradedSet.
// A restore can still make a legacy set the newest, so the Upgrader keeps checking.
type Upgrader struct {
	environment   *state.Environment
	checkedNumber int64 // A rule set that needs no upgrade.
}

// NewUpgrader returns an Upgrader. Several may run at once: the apply's compare-and-swap admits one.
func NewUpgrader(environment *state.Environment) *Upgrader {
	return &Upgrader{environment: environment}
}

// Advance creates a rule set if the current semantics affect a legacy rule that would start further windows.
func (upgrader *Upgrader) Advance(snapshot *state.Snapshot) error {
	environment, number := upgrader.environment, snapshot.Schedule.FindNewestNumber()
	if number == upgrader.checkedNumber {
		return nil
	}
	isAffected, err := hasAffectedRules(environment.Meta, snapshot)
	if err != nil {
		return err
	}
	if isAffected {
		request := api.ApplyRequest{AppliedBy: upgradeAuthor, ActivateAfterSeconds: new(int64(propagationSeconds))}
		proposed := &proposal{environment: environment, store: environment.Meta, request: request, upgradedNumber: number}
		response, err := commitProposal(context.Background(), proposed)
		if err != nil {
			return err
		}
		environment.Logger.Info("moved the rules to the current semantics",
			"rule_set", response.RuleSet, "active_from", response.ActiveFrom)
	}
	upgrader.checkedNumber = number
	return nil
}

// hasAffectedRules examines the pending rule sets and the one in effect, newest first.
func hasAffectedRules(store meta.Store, snapshot *state.Snapshot) (bool, error) {
	for _, activation := range slices.Backward(snapshot.Schedule.Activations) {
		stored, err := ReadUnparsedSet(store, activation.Number)
		if err != nil {
			return false, err
		}
		// The apply that created such a set has also replaced the earlier ones, from its activation time.
		isUpgraded := activation.AppliedBy == upgradeAuthor || (len(stored) > 0 && !stored[0].IsLegacy)
		_, isAffected, err := rules.UpgradeSet(stored)
		if err != nil || isAffected || isUpgraded || activation.From <= snapshot.Coordinator.FixedBefore {
			return isAffected, err
		}
	}
	return false, nil
}

// readUpgradedSet is ReadUnparsedSet followed by rules.UpgradeSet. It records the versions that the upgrade creates.
func (proposed *proposal) readUpgradedSet(number int64) ([]*rules.Rule, error) {
	stored, err := proposed.readStoredSet(number)
	if err != nil {
		return nil, err
	}
	upgraded, _, err := rules.UpgradeSet(stored)
	for index, rule := range upgraded {
		proposed.addRevision(rules.Change{Before: stored[index], After: rule})
	}
	return upgraded, err
}

// addRevision records the version that change creates, if any, so that its definition is saved.
func (proposed *proposal) addRevision(change rules.Change) {
	if proposed.revisedVersions == nil {
		proposed.revisedVersions = map[rules.Version]bool{}
	}
	// A transaction must not write a key twice.
	if version := change.After.Version; version != change.Before.Version && !proposed.revisedVersions[version] {
		proposed.revisedVersions[version], proposed.revisions = true, append(proposed.revisions, change)
	}
}
