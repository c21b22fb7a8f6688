package httpapi

import (
	"net/http"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/security"
)

func addTeamRoutes(mux *http.ServeMux, service *query.Service) {
	mux.Handle("GET /spanfold/v1/teams", serveJSON(func(*http.Request) (any, error) { return service.ListTeams() }))
	mux.Handle("POST /spanfold/v1/teams", serveJSON(func(request *http.Request) (any, error) {
		body, err := decodeBody[api.TeamsRequest](request)
		if err != nil {
			return nil, err
		}
		return service.ApplyRules(request.Context(), api.ApplyRequest{
			Teams: &body.File, RolloutSeconds: body.RolloutSeconds, Prune: body.Prune, AppliedBy: security.GetPrincipal(request.Context()).Name,
		})
	}))
}
