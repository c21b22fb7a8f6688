package httpapi

import (
	"net/http"

	"github.com/spanfold/spanfold/internal/query"
)

// addChangeRoutes adds the routes that upgrade and reconfigure a running cluster.
func addChangeRoutes(mux *http.ServeMux, service *query.Service) {
	mux.Handle("GET /spanfold/v1/upgrade", serveJSON(func(request *http.Request) (any, error) {
		return service.GetUpgradeStatus(request.Context())
	}))
	mux.Handle("POST /spanfold/v1/upgrade/finalize", serveJSON(func(request *http.Request) (any, error) {
		return service.FinalizeUpgrade(request.Context())
	}))
}
