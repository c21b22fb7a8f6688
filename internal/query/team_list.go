package query

import (
	"github.com/spanfold/spanfold/internal/api"
)

// ListTeams returns the teams of the newest rule set.
func (service *Service) ListTeams() (api.TeamList, error) {
	snapshot, err := service.readSnapshot()
	if err != nil {
		return api.TeamList{}, err
	}
	teamSet, err := service.teams.Read(service.environment.Meta, snapshot.Schedule)
	return api.TeamList{RuleSet: snapshot.Schedule.FindNewestNumber(), Teams: append([]api.Team{}, teamSet.List()...)}, err
}
