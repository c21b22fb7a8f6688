// Package httpapi serves the native HTTP API.
package httpapi

import (
	"context"
	"net/http"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
)

// NodeRemover removes a node's record, and its etcd member if it has one.
type NodeRemover func(ctx context.Context, id string, request api.RemoveRequest) error

// NewHandler returns the handler of all paths under /spanfold/v1. It belongs behind RestrictAccess.
func NewHandler(service *query.Service, removeNode NodeRemover) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /spanfold/v1/results", func(writer http.ResponseWriter, request *http.Request) {
		serveLines(func(request *http.Request, write func(api.Result) error) error {
			selection, err := parseSelection(request, resultParameters...)
			if err != nil {
				return err
			}
			selection.VisitWarning = func(warning api.Warning) { api.AddWarningHeaders(writer.Header(), warning) }
			return service.StreamResults(request.Context(), selection, write)
		})(writer, request)
	})
	mux.Handle("GET /spanfold/v1/windows", serveLines(func(request *http.Request, write func(api.Window) error) error {
		selection, err := parseSelection(request, "start", "end")
		if err != nil {
			return err
		}
		windows, err := service.ListWindows(request.Context(), selection.Start, selection.End)
		for index := 0; err == nil && index < len(windows); index++ {
			err = write(windows[index])
		}
		return err
	}))
	addTraceRoutes(mux, service)
	mux.Handle("GET /spanfold/v1/status", serveJSON(func(request *http.Request) (any, error) { return service.GetConfirmedStatus(request.Context()) }))
	addRuleRoutes(mux, service)
	addTeamRoutes(mux, service)
	addWebRoutes(mux, service)
	addPreviewRoute(mux, service)
	addBackupRoutes(mux, service)
	addChangeRoutes(mux, service)
	mux.Handle("POST /spanfold/v1/nodes/{id}/drain", serveJSON(func(request *http.Request) (any, error) {
		return service.DrainNode(request.Context(), request.PathValue("id"))
	}))
	mux.Handle("POST /spanfold/v1/nodes/{id}/remove", serveJSON(func(request *http.Request) (any, error) {
		body, err := decodeBody[api.RemoveRequest](request)
		if err != nil {
			return nil, err
		}
		return struct{}{}, removeNode(request.Context(), request.PathValue("id"), body)
	}))
	mux.Handle("POST /spanfold/v1/nodes/discard-uploads", serveJSON(func(request *http.Request) (any, error) {
		body, err := decodeBody[api.DiscardUploadsRequest](request)
		if err != nil {
			return nil, err
		}
		return service.DiscardUploads(request.Context(), body)
	}))
	return limitCostlyRoutes(mux, service.Limiter())
}
