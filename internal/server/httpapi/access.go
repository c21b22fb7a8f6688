package httpapi

import (
	"fmt"
	"net/http"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/security"
)

// These http.ServeMux patterns are the access policy of a node's HTTP ports, except OTLP's.
// A route that none of them matches needs the admin scope.
var (
	publicPatterns = []string{"GET /{$}", "GET /static/{name}", "GET /healthz", "GET /readyz"}
	readPatterns   = []string{
		"GET /spanfold/v1/results", "GET /spanfold/v1/windows", "GET /spanfold/v1/traces/{id}", "GET /spanfold/v1/status",
		"GET /spanfold/v1/traces/{id}/spans", "GET /spanfold/v1/usage", "POST /spanfold/v1/rules/preview", "/prometheus/", "/tempo/", "GET /metrics",
		"GET /spanfold/v1/upgrade", "GET /spanfold/v1/settings", "GET /spanfold/v1/pipeline",
	}
	// rulePatterns need the read scope or the scope of any team. A handler that changes rules also calls authorizeRuleChange.
	rulePatterns = []string{
		"GET /spanfold/v1/rules", "GET /spanfold/v1/rules/{number}", "GET /spanfold/v1/rules/history",
		"POST /spanfold/v1/rules/diff", "POST /spanfold/v1/rules",
	}
)

// RestrictAccess passes only the permitted requests to next, with their security.Principal in the context.
func RestrictAccess(guard security.Guard, next http.Handler) http.Handler {
	mux := http.NewServeMux()
	addPolicy := func(patterns []string, authorize func(security.Principal) error) {
		for _, pattern := range patterns {
			mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
				// Another site's page cannot load a response as a script or an image.
				writer.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
				writer.Header().Set("X-Content-Type-Options", "nosniff")
				principal, err := guard.AuthenticateRequest(request)
				if err == nil {
					err = authorize(principal)
				}
				if err != nil {
					writeError(writer, &api.Error{StatusCode: security.PrepareRefusal(writer.Header(), err), Message: err.Error()})
					return
				}
				next.ServeHTTP(writer, request.WithContext(security.WithPrincipal(request.Context(), principal)))
			})
		}
	}
	for _, pattern := range publicPatterns {
		mux.Handle(pattern, next)
	}
	requireRead := func(principal security.Principal) error { return principal.RequireScope(security.ScopeRead) }
	addPolicy(readPatterns, requireRead)
	addPolicy(rulePatterns, func(principal security.Principal) error {
		if principal.HasTeamScope() {
			return nil
		}
		return requireRead(principal)
	})
	addPolicy([]string{"/"}, func(principal security.Principal) error { return principal.RequireScope(security.ScopeAdmin) })
	return http.NewCrossOriginProtection().Handler(mux)
}

// authorizeRuleChange returns the name of the request's token if it may make change.
func authorizeRuleChange(request *http.Request, change api.ApplyRequest) (string, error) {
	principal := security.GetPrincipal(request.Context())
	err := principal.RequireScope(security.ScopeAdmin)
	switch {
	case err == nil || change.Suspension != nil: // A team must not resume a rule that an operator has suspended.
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
