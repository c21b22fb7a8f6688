package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/server/promapi"
	"github.com/spanfold/spanfold/internal/server/tempoapi"
)

// The first node is in the state of a meta node that has lost its disk, and that no other member reaches.
func TestNewClusterAnswersNoQueryBeforeItsSecondWorker(t *testing.T) {
	t.Parallel()
	first, _ := startNode(t, "--id=first")
	checkRefusals := func(isRefusalExpected bool) {
		t.Helper()
		traceID := strings.Repeat("1", 32)
		for path, method := range map[string]string{
			"/spanfold/v1/traces/" + traceID:              http.MethodGet,
			"/spanfold/v1/rules/history":                  http.MethodGet,
			"/spanfold/v1/rules":                          http.MethodPost,
			tempoapi.PathPrefix + "api/traces/" + traceID: http.MethodGet,
			promapi.PathPrefix + "api/v1/query?query=up":  http.MethodGet,
		} {
			if !isRefusalExpected && strings.Contains(path, traceID) { // The partition may be moving.
				continue
			}
			request, err := http.NewRequestWithContext(t.Context(), method, "http://"+first.APIListen+path, nil)
			requireNoError(t, err)
			response, err := http.DefaultClient.Do(request)
			requireNoError(t, err)
			requireNoError(t, response.Body.Close())
			if (response.StatusCode == http.StatusServiceUnavailable) != isRefusalExpected {
				t.Errorf("%s %s has status %d, expected is_refused=%v", method, path, response.StatusCode, isRefusalExpected)
			}
		}
	}
	checkRefusals(true)
	second := parseConfig(t, "--id=second")
	second.Roles, second.Join = []string{"query", "worker"}, first.Join
	startConfiguredNode(t, second)
	checkRefusals(false)
}
