package httpapi

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// describeAccess returns the status of a refusal, "all", or the reader that a token with scopes gets. The teams a and b are listed.
func describeAccess(t *testing.T, scopes, route string, teamsErr error) (description string) {
	authPath, tokenPath := filepath.Join(t.TempDir(), "auth.yaml"), filepath.Join(t.TempDir(), "token")
	principal := security.Principal{Name: "test"}
	for scope := range strings.FieldsSeq(scopes) {
		principal.Scopes = append(principal.Scopes, security.Scope(scope))
	}
	createErr := security.CreateToken(authPath, tokenPath, principal)
	tokens, loadErr := security.LoadTokens(authPath, slog.Default())
	token, readErr := os.ReadFile(tokenPath)
	set, setErr := teams.NewSet([]api.Team{{Name: "a", Selector: `{ resource.team = "a" }`}, {Name: "b", Selector: `{}`}})
	otlptest.CheckNoError(t, errors.Join(createErr, loadErr, readErr, setErr))
	handler := RestrictAccess(security.Guard{Tokens: tokens}, func() (*teams.Set, error) { return set, teamsErr },
		http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			reader := teams.GetReader(request.Context())
			if description = strings.Join(reader.ListTeams(), " "); reader == nil {
				description = "all"
			} else if reader.SelectsOwnSpans() {
				description += " only"
			}
		}))
	method, target, _ := strings.Cut(route, " ")
	request, response := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	if handler.ServeHTTP(response, request); response.Code != http.StatusOK {
		return fmt.Sprint(response.Code)
	}
	return description
}

func TestScopesSelectReader(t *testing.T) {
	routes := []string{
		"GET /tempo/api/search", "GET /spanfold/v1/rules/1", "POST /spanfold/v1/rules/preview", "GET /tempo/api/metrics/query",
		"GET /tempo/api/metrics/query?team=a", "GET /tempo/api/metrics/query?team=unlisted", "GET /spanfold/v1/windows",
	}
	for scopes, expected := range map[string]string{
		"admin":                        "all, all, all, all, a only, all, all",
		"read rules:a":                 "all, all, all, all, a only, all, all",
		"read:a":                       "a, a, a, a, a only, 403, 403",
		"read:b read:a read:unlisted":  "a b, a b, a b, a b, a only, 403, 403",
		"read:b":                       "b, b, b, b, 403, 403, 403",
		"rules:a":                      "403, a, a, 403, a only, 403, 403",
		"read:b rules:a":               "b, a b, a b, b, a only, 403, 403",
		"read:a rules:unlisted":        "a, a unlisted, a, a, a only, 403, 403",
		"rules:unlisted":               "403, all, 403, 403, 403, 403, 403",
		"read:unlisted rules:unlisted": "403, all, 403, 403, 403, 403, 403",
		"read:unlisted":                "403, 403, 403, 403, 403, 403, 403",
		"ingest":                       "403, 403, 403, 403, 403, 403, 403",
	} {
		var actual []string
		for _, route := range routes {
			actual = append(actual, describeAccess(t, scopes, route, nil))
		}
		if strings.Join(actual, ", ") != expected {
			t.Errorf("the scopes %q get %q for %q, expected %q", scopes, actual, routes, expected)
		}
	}
	for _, route := range routes[:5] {
		if actual := describeAccess(t, "read:a rules:a", route, errors.New("no leader")); actual != "503" {
			t.Errorf("%s gets %s while the teams are unreadable, expected 503", route, actual)
		}
	}
}

func TestTeamReaderDefinesNoRuleOverAllSpans(t *testing.T) {
	set, err := teams.NewSet([]api.Team{{Name: "a", Selector: `{ resource.team = "a" }`}, {Name: "b", Selector: `{}`}})
	otlptest.CheckNoError(t, err)
	for _, test := range []struct {
		scopes      []security.Scope
		change      api.ApplyRequest
		isPermitted bool
	}{
		{[]security.Scope{"read:a", "rules:unlisted"}, api.ApplyRequest{Team: "unlisted"}, false},
		{[]security.Scope{"read:a", "rules:unlisted"}, api.ApplyRequest{Team: "unlisted", Suspension: new(api.Suspension)}, true},
		{[]security.Scope{"read:a", "rules:b"}, api.ApplyRequest{Team: "b"}, true},
		{[]security.Scope{"read:unlisted", "rules:unlisted"}, api.ApplyRequest{Team: "unlisted"}, true},
		{[]security.Scope{"read", "read:a", "rules:unlisted"}, api.ApplyRequest{Team: "unlisted"}, true},
		{[]security.Scope{"rules:a", "rules:unlisted"}, api.ApplyRequest{Team: "unlisted"}, true},
		{[]security.Scope{"admin", "read:a"}, api.ApplyRequest{}, true},
	} {
		err := checkRuleTeam(security.Principal{Scopes: test.scopes}, func() (*teams.Set, error) { return set, nil }, test.change)
		if (err == nil) != test.isPermitted {
			t.Errorf("the scopes %q get the error %v for %+v, expected isPermitted=%t", test.scopes, err, test.change, test.isPermitted)
		}
	}
}

// A wildcard of the policy must not admit a later route, so this takes the native routes from the source files.
func TestTeamTokenReachesOnlyTeamRoutes(t *testing.T) {
	routes := []string{"GET /metrics", "GET /debug/pprof/", "GET /tempo/api/future", "GET /prometheus/api/v1/future", "GET /spanfold/v1/future"}
	paths, err := filepath.Glob("*.go")
	otlptest.CheckNoError(t, err)
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(path, "access") }) {
		source, err := os.ReadFile(path)
		otlptest.CheckNoError(t, err)
		for _, match := range regexp.MustCompile(`"([A-Z]+ /spanfold/[^"]+)"`).FindAllSubmatch(source, -1) {
			routes = append(routes, string(match[1]))
		}
	}
	if len(routes) < 25 {
		t.Fatalf("found the routes %q, expected at least 25", routes)
	}
	for _, route := range slices.Concat(routes, ListTeamPatterns()) {
		expected := "403"
		if slices.Contains(ListTeamPatterns(), route) {
			expected = "a"
		}
		if actual := describeAccess(t, "read:a", strings.NewReplacer("{", "", "}", "").Replace(route), nil); actual != expected {
			t.Errorf("%s gets %s, expected %s", route, actual, expected)
		}
	}
}
