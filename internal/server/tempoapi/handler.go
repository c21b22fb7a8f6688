// Package tempoapi serves the part of Tempo's HTTP API that Grafana's Tempo data source calls.
package tempoapi

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/server/httpapi"
)

// PathPrefix begins the path of every endpoint.
const PathPrefix = "/tempo/"

// response is the successful result of an endpoint.
type response struct {
	contentType string
	writeBody   func(io.Writer) error
	warning     string // Why the body is partial, if it is.
	accuracy    string // That of a metrics query.
}

// newBodyWriter returns a response.writeBody that writes the concatenation of parts.
func newBodyWriter(parts ...[]byte) func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := (*net.Buffers)(&parts).WriteTo(writer)
		return err
	}
}

func newJSONResponse(document any, warning string) (response, error) {
	body, err := json.Marshal(document)
	return response{contentType: "application/json", writeBody: newBodyWriter(body), warning: warning}, err
}

// joinWarnings omits the empty ones of texts.
func joinWarnings(texts ...string) string {
	return strings.Join(slices.DeleteFunc(texts, func(text string) bool { return text == "" }), "; ")
}

// traceSource is what the endpoints that scan stored traces need.
type traceSource struct {
	*search.Searcher
	findStall func(end int64) (query.TraceStall, error)
}

type endpoint func(*http.Request) (response, error)

func (respond endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if result, err := respond(request); err != nil {
		writeError(writer, err)
	} else {
		writeResponse(writer, result)
	}
}

// writeError writes plain text, which Grafana shows to the user.
func writeError(writer http.ResponseWriter, err error) {
	if failure, hasStatus := errors.AsType[*api.Error](err); hasStatus {
		http.Error(writer, failure.Message, failure.StatusCode)
	} else {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

func writeResponse(writer http.ResponseWriter, result response) {
	if result.warning != "" {
		api.AddWarningHeader(writer.Header(), result.warning)
	}
	if result.accuracy != "" {
		writer.Header().Set(api.AccuracyHeader, result.accuracy)
	}
	writer.Header().Set("Content-Type", result.contentType)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	httpapi.StreamBody(writer, result.writeBody)
}

// NewHandler returns the handler of all paths under /tempo.
func NewHandler(service *query.Service) http.Handler {
	mux := http.NewServeMux()
	addRoute := func(path string, respond endpoint) { mux.Handle("GET "+PathPrefix+"api"+path, respond) }
	addScanRoute := func(path string, respond func(traceSource, *http.Request) (response, error)) {
		addRoute(path, func(request *http.Request) (response, error) {
			searcher, err := service.GetSearcher()
			if err != nil {
				return response{}, err
			}
			// FormValue would ignore a malformed parameter, and so search without its filter.
			if err := request.ParseForm(); err != nil {
				return response{}, api.NewBadRequestError(err)
			}
			return respond(traceSource{Searcher: searcher, findStall: service.FindSearchStall}, request)
		})
	}
	addRoute("/echo", func(*http.Request) (response, error) {
		return response{contentType: "text/plain; charset=utf-8", writeBody: newBodyWriter([]byte("echo"))}, service.CheckStarted()
	})
	mux.Handle("GET "+PathPrefix+"api/traces/{id}", serveTrace(service, formatTraceV1))
	mux.Handle("GET "+PathPrefix+"api/v2/traces/{id}", serveTrace(service, formatTraceV2))
	addScanRoute("/search", searchTraces)
	addScanRoute("/search/tags", listTagNamesV1)
	addScanRoute("/v2/search/tags", listTagNamesV2)
	addScanRoute("/search/tag/{path...}", listTagValuesV1)
	addScanRoute("/v2/search/tag/{path...}", listTagValuesV2)
	addScanRoute("/metrics/query_range", queryMetricsRange)
	addScanRoute("/metrics/query", queryMetricsInstant)
	return mux
}
