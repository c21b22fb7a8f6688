package query

import (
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

func (service *Service) newSearcher() *search.Searcher {
	return search.NewSearcher(service.environment, service.objects, func() (*state.Snapshot, error) {
		return service.readSnapshot()
	})
}
