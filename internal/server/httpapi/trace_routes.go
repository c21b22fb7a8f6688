package httpapi

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/spanfold/spanfold/internal/query"
)

func addTraceRoutes(mux *http.ServeMux, service *query.Service) {
	mux.HandleFunc("GET /spanfold/v1/traces/{id}", LimitSlowReaders(func(writer http.ResponseWriter, request *http.Request) {
		err := service.LoadTrace(request.Context(), request.PathValue("id"), func(ctx context.Context, trace query.EncodedTrace) error {
			writer.Header().Set("Content-Type", "application/json")
			StreamBody(PaceWriter(ctx, writer), trace.WriteJSON)
			return nil
		})
		if err != nil {
			writeError(writer, err)
		}
	}))
	mux.Handle("GET /spanfold/v1/traces/{id}/spans", serveLines(func(request *http.Request, write func(json.RawMessage) error) error {
		return service.StreamSpans(request.Context(), request.PathValue("id"), write)
	}))
}
