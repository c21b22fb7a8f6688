package ruleset

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
)

// The cluster's teams are those of the newest rule set. Only a request with Teams changes them: every other one copies
// them, and binds its rules to them. So a rollback cannot restore an earlier selector.

// TeamsCache retains the teams that it has read last. The zero value is usable, and it is safe for concurrent use.
type TeamsCache struct{ latest atomic.Pointer[teams.Set] }

// Read returns the teams of the newest set of schedule. It reads store only if they have changed.
func (cache *TeamsCache) Read(store meta.Store, schedule state.Schedule) (*teams.Set, error) {
	if len(schedule.Activations) == 0 {
		return nil, nil
	}
	newest := schedule.Activations[len(schedule.Activations)-1]
	if newest.TeamsHash == "" {
		return nil, nil
	}
	if latest := cache.latest.Load(); latest.GetHash() == newest.TeamsHash {
		return latest, nil
	}
	teamSet, err := NewSetReader(store).ReadTeams(newest.Number)
	if err == nil {
		cache.latest.Store(teamSet)
	}
	return teamSet, err
}

// loadTeams sets teams and previousTeams for a rule set that follows the set newestNumber.
func (proposed *proposal) loadTeams(newestNumber int64) (err error) {
	if proposed.previousTeams, err = proposed.setReader.ReadTeams(newestNumber); proposed.request.Teams == nil {
		proposed.teams = proposed.previousTeams
	}
	return err
}

// checkRemovedTeams fails if the changes would let rules of a listed team match all spans, unless the request prunes.
func (update *setUpdate) checkRemovedTeams() error {
	var removed []string
	for _, change := range update.changes {
		if change.Before.Ownership != nil && change.After.Ownership == nil && !slices.Contains(removed, change.After.Team) {
			removed = append(removed, change.After.Team)
		}
	}
	if len(removed) == 0 || update.request.Prune {
		return nil
	}
	return api.NewBadRequestError(fmt.Errorf("this would remove the teams %s, whose rules would then read the spans of all teams; "+
		"delete their rules first, or add --prune", strings.Join(removed, ", ")))
}

// parseTeams validates a request with Teams, and sets teams.
func (proposed *proposal) parseTeams() (err error) {
	request := proposed.request
	if request.IsTeamScoped || request.Team != "" || len(request.Files) > 0 || request.RollbackTo != nil || request.Suspension != nil {
		return api.NewBadRequestError(errors.New("a request with teams needs the admin scope, and must not have team, files, rollback_to or suspension"))
	}
	if proposed.teams, err = teams.Parse(request.Teams.Name, request.Teams.Content); err != nil {
		return api.NewBadRequestError(err)
	}
	return nil
}

func (proposed *proposal) changesTeams() bool {
	return proposed.teams.GetHash() != proposed.previousTeams.GetHash()
}

// listEntries returns what a new set with ruleList stores.
func (proposed *proposal) listEntries(ruleList []*rules.Rule) []*rules.Rule {
	return rules.PrependTeams(proposed.teams, ruleList)
}
