package httpapi

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/teams"
)

// teamParameter makes a metrics query count the spans that a rule of that team would.
const teamParameter = "team"

// TeamSource returns the cluster's current teams.
type TeamSource func() (*teams.Set, error)

// accessRequest is an authenticated request.
type accessRequest struct {
	*http.Request
	security.Principal
	readTeams TeamSource // Nil on a port without team routes.
}

// accessPolicy returns the restriction of a permitted request, which may be nil.
type accessPolicy func(accessRequest) (*teams.Reader, error)

func requireScope(scope security.Scope) accessPolicy {
	return func(request accessRequest) (*teams.Reader, error) { return nil, request.RequireScope(scope) }
}

// findListedTeams returns those of names that the cluster lists.
func (request accessRequest) findListedTeams(names []string) (set *teams.Set, listed []string, err error) {
	if len(names) == 0 || request.readTeams == nil {
		return nil, nil, nil
	}
	if set, err = request.readTeams(); err != nil {
		return nil, nil, &api.Error{StatusCode: http.StatusServiceUnavailable, Message: fmt.Sprint("read the teams: ", err)}
	}
	return set, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return set.GetOwnership(name) == nil }), nil
}

// restrictToTeams permits a request with the read scope, or else restricts it to the listed teams among names.
func (request accessRequest) restrictToTeams(names []string) (*teams.Reader, error) {
	refusal := request.RequireScope(security.ScopeRead)
	if refusal == nil {
		return nil, nil
	}
	set, listed, err := request.findListedTeams(names)
	switch {
	case err != nil:
		return nil, err
	case len(listed) > 0:
		return set.NewReader(listed...), nil
	case len(names) > 0:
		return nil, fmt.Errorf("%w, because `spanfold teams apply` has listed none of the teams %q", refusal, names)
	}
	return nil, refusal
}

func (request accessRequest) listAllTeams() []string {
	return slices.Concat(request.ListReadTeams(), request.ListRuleTeams())
}

func permitTeamRead(request accessRequest) (*teams.Reader, error) {
	return request.restrictToTeams(request.ListReadTeams())
}

func permitPreview(request accessRequest) (*teams.Reader, error) {
	return request.restrictToTeams(request.listAllTeams())
}

// permitMetrics treats a query with teamParameter as a preview of that team's rule.
func permitMetrics(request accessRequest) (*teams.Reader, error) {
	name := request.URL.Query().Get(teamParameter)
	if name == "" {
		return permitTeamRead(request)
	}
	refusal := request.RequireScope(security.ScopeRead)
	if refusal != nil && !slices.Contains(request.listAllTeams(), name) {
		return nil, fmt.Errorf("%w, or a scope of team %.100q", refusal, name)
	}
	set, listed, err := request.findListedTeams([]string{name})
	switch {
	case err != nil:
		return nil, err
	case len(listed) == 0: // The rules of an unlisted team count all spans.
		return nil, refusal
	}
	return set.NewReader(name).WithOwnSpansOnly(), nil
}

// permitRuleRead shows all rules to the rule scope of unlisted teams, as the releases without teams did.
func permitRuleRead(request accessRequest) (*teams.Reader, error) {
	ruleTeams := request.ListRuleTeams()
	if len(ruleTeams) == 0 || request.RequireScope(security.ScopeRead) == nil {
		return permitTeamRead(request)
	}
	set, listed, err := request.findListedTeams(request.listAllTeams())
	if len(listed) == 0 {
		return nil, err
	}
	return set.NewReader(slices.Concat(listed, ruleTeams)...), nil
}

// permitRuleChange leaves the decision to authorizeRuleChange, which needs the body.
func permitRuleChange(request accessRequest) (*teams.Reader, error) {
	if len(request.ListRuleTeams()) > 0 {
		return nil, nil
	}
	return nil, request.RequireScope(security.ScopeRead)
}

// checkRuleTeam fails if a token that reads only listed teams would define the rules of an unlisted one. Those match all
// spans, so the traces that they keep would show it whether another team has a value.
func checkRuleTeam(principal security.Principal, readTeams TeamSource, change api.ApplyRequest) error {
	if change.Suspension != nil || principal.RequireScope(security.ScopeRead) == nil {
		return nil
	}
	set, listed, err := accessRequest{readTeams: readTeams}.findListedTeams(principal.ListReadTeams())
	if len(listed) == 0 || set.GetOwnership(change.Team) != nil {
		return err
	}
	return &api.Error{StatusCode: http.StatusForbidden, Message: fmt.Sprintf(
		"%s: the token reads only the teams %q, and the rules of team %q would match all spans; list that team with `spanfold teams apply`",
		security.ErrPermissionDenied, listed, change.Team)}
}

// restrictDiff limits change to one team of reader, which may be nil.
func restrictDiff(reader *teams.Reader, change *api.ApplyRequest) error {
	names := reader.ListTeams()
	if len(names) == 1 && change.Team == "" {
		change.Team = names[0]
	}
	if reader == nil || reader.HasTeam(change.Team) && change.Teams == nil {
		return nil
	}
	return &api.Error{StatusCode: http.StatusForbidden, Message: fmt.Sprintf(
		"%s: the token can compare only the rules of one of the teams %q, which --team selects", security.ErrPermissionDenied, names)}
}
