package query

import (
	"context"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/state"
)

// GetSearcher returns the scanner of stored traces. It fails until Start has been called.
func (service *Service) GetSearcher() (*search.Searcher, error) {
	if err := service.CheckStarted(); err != nil {
		return nil, err
	}
	return service.searcher, nil
}

// PreviewRules estimates the effect of rules, which it binds to the current teams.
func (service *Service) PreviewRules(ctx context.Context, request api.PreviewRequest) (api.Preview, error) {
	teamSet, err := service.ReadTeams()
	if err != nil {
		return api.Preview{}, err
	}
	return service.searcher.PreviewRules(ctx, request, teamSet)
}

func (service *Service) newSearcher() *search.Searcher {
	return search.NewSearcher(service.environment, service.objects, func() (*state.Snapshot, error) {
		return service.readSnapshot()
	})
}
