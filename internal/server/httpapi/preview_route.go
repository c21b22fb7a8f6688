package httpapi

import (
	"net/http"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
)

func addPreviewRoute(mux *http.ServeMux, service *query.Service) {
	mux.Handle("POST /spanfold/v1/rules/preview", serveJSON(func(request *http.Request) (any, error) {
		body, err := decodeBody[api.PreviewRequest](request)
		if err != nil {
			return nil, err
		}
		return service.PreviewRules(request.Context(), body)
	}))
}
