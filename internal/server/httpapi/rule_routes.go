package httpapi

import (
	"cmp"
	"net/http"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/teams"
)

func addRuleRoutes(mux *http.ServeMux, service *query.Service) {
	mux.Handle("GET /spanfold/v1/rules", serveJSON(func(request *http.Request) (any, error) {
		status, err := service.GetRulesStatus(request.Context())
		if name := request.URL.Query().Get("rule"); err == nil && name != "" {
			status.UnsealedStart, err = service.FindUnsealedStart(request.Context(), name)
		}
		return status, err
	}))
	mux.Handle("GET /spanfold/v1/rules/{number}", serveJSON(func(request *http.Request) (any, error) {
		number, err := parseInteger("number", request.PathValue("number"))
		if err != nil {
			return nil, err
		}
		return service.GetRuleSet(request.Context(), *number)
	}))
	mux.Handle("GET /spanfold/v1/rules/history", serveLines(func(request *http.Request, visit func(api.RuleHistoryEntry) error) error {
		parameters, err := parseParameters(request, "rule", "team", "limit")
		if err != nil {
			return err
		}
		limit, err := parseInteger("limit", cmp.Or(parameters.Get("limit"), "0"))
		if err != nil {
			return err
		}
		return service.StreamRuleHistory(request.Context(), api.RuleHistoryQuery{Rule: parameters.Get("rule"), Team: parameters.Get("team"), Limit: *limit}, visit)
	}))
	mux.Handle("POST /spanfold/v1/rules/diff", serveJSON(func(request *http.Request) (any, error) {
		body, err := decodeBody[api.ApplyRequest](request)
		if err != nil {
			return nil, err
		}
		if err := restrictDiff(teams.GetReader(request.Context()), &body); err != nil {
			return nil, err
		}
		return service.DiffRules(request.Context(), body)
	}))
	mux.Handle("POST /spanfold/v1/rules", serveJSON(func(request *http.Request) (any, error) {
		body, err := decodeBody[api.ApplyRequest](request)
		if err != nil {
			return nil, err
		}
		if body.AppliedBy, err = authorizeRuleChange(request, body); err != nil {
			return nil, err
		}
		principal := security.GetPrincipal(request.Context())
		if err := checkRuleTeam(principal, service.ReadTeams, body); err != nil {
			return nil, err
		}
		body.IsTeamScoped = principal.RequireScope(security.ScopeAdmin) != nil
		return service.ApplyRules(request.Context(), body)
	}))
}
