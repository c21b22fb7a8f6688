package httpapi

import (
	"errors"
	"net/http"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/export/destination"
	"github.com/spanfold/spanfold/internal/pipeline/rawbudget"
	"github.com/spanfold/spanfold/internal/query"
)

// addChangeRoutes adds the routes that upgrade and reconfigure a running cluster.
func addChangeRoutes(mux *http.ServeMux, service *query.Service) {
	mux.Handle("GET /spanfold/v1/settings", serveJSON(func(request *http.Request) (any, error) {
		return service.GetSettings(request.Context())
	}))
	mux.Handle("POST /spanfold/v1/settings", serveJSON(func(request *http.Request) (any, error) {
		body, err := decodeBody[api.SettingsRequest](request)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(destination.ValidateOverrides(body.ExportSettings), rawbudget.ValidateOverrides(body.BudgetSettings)); err != nil {
			return nil, api.NewBadRequestError(err)
		}
		return service.ChangeSettings(request.Context(), body)
	}))
	mux.Handle("GET /spanfold/v1/upgrade", serveJSON(func(request *http.Request) (any, error) {
		return service.GetUpgradeStatus(request.Context())
	}))
	mux.Handle("POST /spanfold/v1/upgrade/finalize", serveJSON(func(request *http.Request) (any, error) {
		return service.FinalizeUpgrade(request.Context())
	}))
}
