package ruleset

import (
	"fmt"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// A team's token may end or replace only a suspension whose reason has one of these prefixes.
const (
	teamReasonPrefix = "by its team: "
	// BudgetReasonPrefix marks the suspension of a recording rule that exceeded its team's raw budget.
	BudgetReasonPrefix = "raw budget: "
)

func newForbiddenError(format string, arguments ...any) error {
	return &api.Error{StatusCode: http.StatusForbidden, Message: fmt.Sprintf(format, arguments...)}
}

// getSuspensionReason returns what the request stores as Rule.Suspension.
func (proposed *proposal) getSuspensionReason() string {
	if reason := proposed.request.Suspension.Reason; reason == "" || !proposed.request.IsTeamScoped {
		return reason
	}
	return teamReasonPrefix + proposed.request.Suspension.Reason
}

// authorizeTeamChanges fails if the request of a team's token would end an operator's suspension, or start a recording
// rule while the team is locked.
func (update *setUpdate) authorizeTeamChanges(snapshot *state.Snapshot) error {
	if !update.request.IsTeamScoped {
		return nil
	}
	for _, change := range update.changes {
		if rule := change.Before; update.request.Suspension != nil && rule.IsSuspended() &&
			!strings.HasPrefix(rule.Suspension, teamReasonPrefix) && !strings.HasPrefix(rule.Suspension, BudgetReasonPrefix) {
			return newForbiddenError("an operator has suspended rule %q, so a change of that needs the admin scope", rule.Name)
		}
		if !isRecording(change.After) {
			continue
		}
		rule := change.After
		if end, isLocked := snapshot.Schedule.TeamLocks[rule.Team]; isLocked && end > snapshot.Coordinator.ClusterTime {
			return newForbiddenError("the recording rules of team %q have exceeded its raw budget, so until %s it needs the admin scope to "+
				"add, change or resume rule %q; it can edit suspended rules", rule.Team,
				time.Unix(end, 0).UTC().Format(time.RFC3339), rule.Name)
		}
	}
	return nil
}

// LockTeams sets the Schedule.TeamLocks of teamNames to end, and drops the expired ones. It fails with
// meta.ErrConflict if the schedule has changed since snapshot.
func LockTeams(store meta.Store, snapshot *state.Snapshot, teamNames []string, end int64) error {
	schedule, locks := snapshot.Schedule, map[string]int64{}
	maps.Copy(locks, schedule.TeamLocks)
	maps.DeleteFunc(locks, func(_ string, lockEnd int64) bool { return lockEnd <= snapshot.Coordinator.ClusterTime })
	for _, team := range teamNames {
		locks[team] = end
	}
	schedule.TeamLocks = locks
	key := state.ScheduleRecord.Key()
	_, err := store.Commit([]meta.Condition{{Key: key, Revision: schedule.Revision}}, []meta.Write{{Key: key, Value: state.Encode(schedule)}})
	return err
}
