package query

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func TestStoredHeadersNeverFollowAnotherURL(t *testing.T) {
	var stored state.WorkerSettings
	stored.ForwardEndpoint, stored.ForwardHeaders = new("https://first/secret-path?secret-key"), new("Authorization: secret")
	stored.TeamRawBudgets = map[string]int64{"sales": 5}
	for encoded, expected := range map[string]string{
		`{"raw_budget":1,"team_raw_budgets":{"audit":2}}`:            `{"forward_endpoint":"https://first","forward_headers":"(set)","raw_budget":1,"team_raw_budgets":{"audit":2,"sales":5}}`,
		`{"forward_endpoint":"https://second"}`:                      "give its headers again",
		`{"forward_endpoint":"https://second","forward_headers":""}`: `{"forward_endpoint":"https://second","forward_headers":"","team_raw_budgets":{"sales":5}}`,
		`{"forward_endpoint":"https://second","reset":["forward"]}`:  `{"forward_endpoint":"https://second","team_raw_budgets":{"sales":5}}`,
		`{"forward_endpoint":"","reset":["raw-budgets"]}`:            `{"forward_endpoint":""}`,
		`{"remote_write_headers":"A: b"}`:                            "need a cluster-wide URL",
		`{"reset":["all"]}`:                                          "expected forward",
	} {
		var request api.SettingsRequest
		if err := json.Unmarshal([]byte(encoded), &request); err != nil {
			t.Fatal(err)
		}
		merged, err := mergeWorkerSettings(stored, request)
		actual := string(state.Encode(redactWorkerSettings(merged.WorkerSettings)))
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, expected) || strings.Contains(actual, "secret") || len(stored.TeamRawBudgets) != 1 {
			t.Errorf("%s gives %s, expected %s", encoded, actual, expected)
		}
	}
}
