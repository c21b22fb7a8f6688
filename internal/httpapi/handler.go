// Package httpapi serves the native HTTP API.
package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/pipeline/query"
)

// NodeRemover removes a node's record, and its etcd member if it has one.
type NodeRemover func(ctx context.Context, id string, request api.RemoveRequest) error

// NewHandler returns the handler of all paths under /spanfold/v1. It belongs behind RestrictAccess.
func NewHandler(service *query.Service, removeNode NodeRemover) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /spanfold/v1/results", serveLines(func(request *http.Request, write func(api.Result) error) error {
		selection, err := parseSelection(request)
		if err != nil {
			return err
		}
		return service.StreamResults(request.Context(), selection, write)
	}))
	mux.Handle("GET /spanfold/v1/windows", serveLines(func(request *http.Request, write func(api.Window) error) error {
		selection, err := parseSelection(request)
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
	mux.Handle("GET /spanfold/v1/status", serveJSON(func(request *http.Request) (any, error) { return service.GetStatus(request.Context()) }))
	addRuleRoutes(mux, service)
	addWebRoutes(mux, service)
	addPreviewRoute(mux, service)
	addBackupRoutes(mux, service)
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
	return limitCostlyRoutes(mux)
}

// parseInteger returns nil for an empty text.
func parseInteger(name, text string) (*int64, error) {
	if text == "" {
		return nil, nil
	}
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return nil, api.NewBadRequestError(fmt.Errorf("parameter %s is %q, expected an integer", name, text))
	}
	return &value, nil
}

func parseSelection(request *http.Request) (api.ResultQuery, error) {
	parameters := request.URL.Query()
	start, startErr := parseInteger("start", parameters.Get("start"))
	end, endErr := parseInteger("end", parameters.Get("end"))
	top, topErr := parseInteger("top", cmp.Or(parameters.Get("top"), "0"))
	if err := cmp.Or(startErr, endErr, topErr); err != nil {
		return api.ResultQuery{}, err
	}
	selection := api.ResultQuery{Rule: parameters.Get("rule"), Start: start, End: end, Top: int(*top), Group: map[string]string{}}
	for name := range parameters {
		if field, isGroup := strings.CutPrefix(name, api.GroupParameterPrefix); isGroup {
			selection.Group[field] = parameters.Get(name)
		}
	}
	return selection, nil
}
