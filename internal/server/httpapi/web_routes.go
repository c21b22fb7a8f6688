package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/server/webui"
)

func addWebRoutes(mux *http.ServeMux, service *query.Service) {
	mux.HandleFunc("GET /{$}", webui.ServeFile)
	mux.HandleFunc("GET /static/{name}", webui.ServeFile)
	mux.Handle("GET /spanfold/v1/pipeline", serveJSON(func(*http.Request) (any, error) { return service.GetPipeline() }))
	meter := query.NewUsageMeter(service)
	mux.Handle("GET /spanfold/v1/usage", serveJSON(func(request *http.Request) (any, error) {
		parameters, err := parseParameters(request, "state", "period")
		if err != nil {
			return nil, err
		}
		period, err := time.ParseDuration(cmp.Or(parameters.Get("period"), "10m"))
		if err != nil {
			return nil, api.NewBadRequestError(fmt.Errorf("parameter period: %w", err))
		}
		return meter.GetUsage(request.Context(), cmp.Or(parameters.Get("state"), api.StateSealed), period)
	}))
}
