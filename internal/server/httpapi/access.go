package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/teams"
)

// routeGroup is the http.ServeMux patterns that share a policy.
type routeGroup struct {
	policy   accessPolicy
	patterns []string
}

// These are the access policy of a node's HTTP ports, except OTLP's. A route that is not listed needs the admin scope.
// The scope read:TEAM reaches only teamRoutes, whose handlers must apply the teams.Reader of the request's context.
var (
	publicPatterns = []string{"GET /{$}", "GET /static/{name}", "GET /healthz", "GET /readyz"}
	clusterRoutes  = []routeGroup{
		{requireScope(security.ScopeAdmin), []string{"/"}},
		{requireScope(security.ScopeRead), []string{
			"GET /spanfold/v1/windows", "GET /spanfold/v1/upgrade", "GET /spanfold/v1/settings", "GET /spanfold/v1/pipeline",
			"GET /spanfold/v1/teams", "/prometheus/", "/tempo/", "GET /metrics",
		}},
		{permitRuleChange, []string{"POST /spanfold/v1/rules"}},
	}
	teamRoutes = []routeGroup{
		{permitTeamRead, slices.Concat(
			formatPatterns("GET /spanfold/v1/", "results", "traces/{id}", "traces/{id}/spans", "status", "usage"),
			formatPatterns("GET /tempo/api/", "echo", "traces/{id}", "v2/traces/{id}", "search", "search/tags", "v2/search/tags",
				"search/tag/{path...}", "v2/search/tag/{path...}"),
			formatPatterns("GET /prometheus/api/v1/", promQLPaths...), formatPatterns("POST /prometheus/api/v1/", promQLPaths...),
		)},
		{permitMetrics, formatPatterns("GET /tempo/api/metrics/", "query", "query_range")},
		{permitPreview, []string{"POST /spanfold/v1/rules/preview"}},
		{permitRuleRead, []string{
			"GET /spanfold/v1/rules", "GET /spanfold/v1/rules/{number}", "GET /spanfold/v1/rules/history", "POST /spanfold/v1/rules/diff",
		}},
	}
	promQLPaths = []string{
		"query", "query_range", "format_query", "query_exemplars", "series", "labels", "label/{name}/values", "metadata",
		"status/buildinfo", "rules", "alerts",
	}
)

// ListTeamPatterns returns the routes that the scope read:TEAM reaches. The test of the teams' isolation must cover each.
func ListTeamPatterns() (patterns []string) {
	for _, group := range teamRoutes {
		patterns = append(patterns, group.patterns...)
	}
	return patterns
}

func formatPatterns(prefix string, paths ...string) (patterns []string) {
	for _, path := range paths {
		patterns = append(patterns, prefix+path)
	}
	return patterns
}

// RestrictAccess passes only the permitted requests to next, with their security.Principal and teams.Reader in the
// context. If readTeams is nil, no team is listed.
func RestrictAccess(guard security.Guard, readTeams TeamSource, next http.Handler) http.Handler {
	mux := http.NewServeMux()
	for _, pattern := range publicPatterns {
		mux.Handle(pattern, next)
	}
	for _, entry := range slices.Concat(clusterRoutes, teamRoutes) {
		for _, pattern := range entry.patterns {
			mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
				// Another site's page cannot load a response as a script or an image.
				writer.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
				writer.Header().Set("X-Content-Type-Options", "nosniff")
				principal, err := guard.AuthenticateRequest(request)
				var reader *teams.Reader
				if err == nil {
					reader, err = entry.policy(accessRequest{Request: request, Principal: principal, readTeams: readTeams})
				}
				if _, hasStatus := errors.AsType[*api.Error](err); err != nil && !hasStatus {
					err = &api.Error{StatusCode: security.PrepareRefusal(writer.Header(), err), Message: err.Error()}
				}
				if err != nil {
					writeError(writer, err)
					return
				}
				next.ServeHTTP(writer, request.WithContext(teams.WithReader(security.WithPrincipal(request.Context(), principal), reader)))
			})
		}
	}
	return http.NewCrossOriginProtection().Handler(mux)
}

// authorizeRuleChange returns the name of the request's token if it may make change.
func authorizeRuleChange(request *http.Request, change api.ApplyRequest) (string, error) {
	principal := security.GetPrincipal(request.Context())
	err := principal.RequireScope(security.ScopeAdmin)
	switch {
	case err == nil:
	case change.Team == "":
		err = fmt.Errorf("%w, or --team to change the rules of one team", err)
	default:
		err = principal.RequireScope(security.FormatTeamScope(change.Team))
	}
	if err != nil {
		return "", &api.Error{StatusCode: security.PrepareRefusal(http.Header{}, err), Message: err.Error()}
	}
	return principal.Name, nil
}
