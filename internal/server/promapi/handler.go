// Package promapi serves the results of recording rules through the Prometheus HTTP API, with
// Prometheus's PromQL engine. docs/querying.md defines its behavior.
package promapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/semaphore"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/teams"
)

const (
	// PathPrefix starts every path of the API.
	PathPrefix = "/prometheus/"
	// engineVersion is the Prometheus release in go.mod. Grafana enables features by it.
	engineVersion = "3.16.0"
)

type server struct {
	limits      Limits
	limiter     *cpulimit.Limiter
	engine      *promql.Engine
	getWindow   func() time.Duration
	openResults func(context.Context) (*results, error)
	checkpoints checkpointCache
	slots       *slotPool
	exemptBytes *semaphore.Weighted // See maxExemptPercent.
}

// request is an admitted request.
type request struct {
	querier
	form   *parameters
	engine *promql.Engine
	// defaultStep is the step of a subquery that has none.
	defaultStep time.Duration
	// labelName is the path's label name, if it has one.
	labelName string
	// hookArguments holds the request's keys in hooksByArgument.
	hookArguments []parser.Expr
}

type endpoint func(*request, context.Context) (response, error)

// NewHandler returns the handler of all paths under PathPrefix.
func NewHandler(service *query.Service, limits Limits) http.Handler {
	source := query.NewResultSource(service)
	open := func(ctx context.Context) (*results, error) { return openResults(source, teams.GetReader(ctx)) }
	return newHandler(open, limits, service.Limiter(), service.GetWindow)
}

// newHandler takes the default step of a subquery from getWindow.
func newHandler(openResults func(context.Context) (*results, error), limits Limits, limiter *cpulimit.Limiter, getWindow func() time.Duration) http.Handler {
	api := &server{limits: limits, limiter: limiter, getWindow: getWindow, openResults: openResults, slots: newSlotPool(limits.MaxConcurrency)}
	api.exemptBytes = semaphore.NewWeighted(limits.MemoryBytes / 100 * maxExemptPercent)
	api.checkpoints.MaxBytes = maxCheckpointBytes
	api.engine = promql.NewEngine(promql.EngineOpts{
		Parser: promQLParser, MaxSamples: limits.MaxSamples, Timeout: limits.Timeout, EnableAtModifier: true, EnableNegativeOffset: true,
		// Without this option, the engine checks for cancellation once per series of a range function, not once
		// per step, so nested subqueries over one series would run for hours after their timeout.
		EnableQueryCost: true,
	})
	mux := http.NewServeMux()
	addRoute := func(path string, handler http.HandlerFunc) {
		mux.Handle("GET "+PathPrefix+"api/v1/"+path, handler)
		mux.Handle("POST "+PathPrefix+"api/v1/"+path, handler)
	}
	for path, respond := range map[string]endpoint{
		"query":               (*request).evaluateInstantQuery,
		"query_range":         (*request).evaluateRangeQuery,
		"format_query":        (*request).formatQuery,
		"query_exemplars":     (*request).listExemplars,
		"series":              (*request).listSeries,
		"labels":              (*request).listLabelNames,
		"label/{name}/values": (*request).listLabelValues,
		"metadata":            (*request).listMetadata,
	} {
		addRoute(path, func(writer http.ResponseWriter, httpRequest *http.Request) {
			if err := api.serveEndpoint(writer, httpRequest, respond); err != nil {
				writeError(writer, classifyError(err))
			}
		})
	}
	for path, data := range map[string]any{
		"status/buildinfo": map[string]string{"version": engineVersion, "goVersion": runtime.Version()},
		// Spanfold evaluates no PromQL rules or alerts. Grafana would parse a listed TraceQL rule as PromQL.
		"rules":  map[string][]any{"groups": {}},
		"alerts": map[string][]any{"alerts": {}},
	} {
		addRoute(path, func(writer http.ResponseWriter, _ *http.Request) { writeResponse(writer, response{Data: data}) })
	}
	return mux
}

// serveEndpoint writes nothing if it returns an error.
func (api *server) serveEndpoint(writer http.ResponseWriter, httpRequest *http.Request, respond endpoint) error {
	httpRequest.Body = http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes)
	if size := len(httpRequest.URL.RawQuery); size > maxRequestBytes {
		return newParameterError("form", fmt.Errorf("the query string has %d bytes, above the limit of %d", size, maxRequestBytes))
	}
	if err := httpRequest.ParseForm(); err != nil {
		return newParameterError("form", fmt.Errorf("expected a URL-encoded form of at most %d bytes: %w", maxRequestBytes, err))
	}
	form := &parameters{Values: httpRequest.Form}
	ctx, cancel := context.WithTimeout(httpRequest.Context(), min(form.parseDuration("timeout", api.limits.Timeout), api.limits.Timeout))
	defer cancel()
	admitted, err := api.slots.admitRequest(ctx)
	if err != nil {
		return err
	}
	defer admitted.endRequest()
	var source *results
	err = admitted.acquireAfter(ctx, func() (err error) {
		source, err = api.openResults(ctx)
		return wrapStorageError(err)
	})
	if source != nil {
		defer source.release()
	}
	if err != nil {
		return err
	}
	ctx, finishTask := api.limiter.StartTask(ctx)
	defer finishTask()
	estimate := &memoryEstimate{exemptBytes: api.exemptBytes}
	defer estimate.endExemption()
	call := &request{
		querier: querier{results: source, slot: admitted, budget: &budget{limits: api.limits, estimate: estimate}, checkpoints: &api.checkpoints},
		form:    form, engine: api.engine, defaultStep: api.getWindow(), labelName: httpRequest.PathValue("name"),
	}
	stopGuard := startMemoryGuard(api.limits.MemoryBytes, readHeapBytes, &estimate.isLarge, cancel)
	defer stopGuard() //nolint:errcheck // Only for a panic in respond.
	body, err := respond(call, ctx)
	err = cmp.Or(stopGuard(), ctx.Err(), err) // See labelMatcher.
	if err == nil {
		err = call.notes.annotateResponse(&body)
	}
	if body.release != nil {
		defer body.release()
	}
	if err == nil {
		// The response holds its slot until it is sent, so a client that stops reading must time out.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(api.limits.Timeout))
		writeResponse(writer, body)
	}
	return err
}
