package cli

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The rule's windows together exceed a limit, so the preview shows only the last.
func TestPreviewValuesQueriesWindowsOfEachRecordingRule(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rules.yaml")
	content := "groups: [{name: g, interval: 2m, rules: [{record: calls, expr: '{} | rate() by (name as n)'}, {keep: slow, expr: '{ duration > 1s }'}]}]"
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	var queries []string
	stdout, err := runAPICommand(t, func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/spanfold/v1/rules/preview":
			fmt.Fprint(writer, `{"start":960,"end":1260,"window_seconds":60,"spans":{"estimated":1}}`)
		default:
			queries = append(queries, fmt.Sprintln(request.FormValue("q"), request.FormValue("start"), request.FormValue("end"), request.FormValue("step"), request.FormValue("team")))
			if len(queries) == 1 {
				http.Error(writer, "too many groups", http.StatusUnprocessableEntity)
				return
			}
			fmt.Fprint(writer, `{"accuracy":"exact","series":[{"labels":[{"key":"n","value":{"stringValue":"get"}}],"samples":[{"timestampMs":"1200000","value":2.5}]}]}`)
		}
	}, "rules", "preview", path, "--values")
	if actual, expected := strings.Join(queries, ""), "{} | rate() by (name as n) 960 1200 120 g\n{} | rate() by (name as n) 1080 1200 120 g\n"; actual != expected {
		t.Errorf("the queries are %q, expected %q", actual, expected)
	}
	if expected := "calls per 2m0s, exact: 1 of 1 series\nGROUP    TO 00:20:00\n{n=get}  2.5\n"; err != nil || !strings.HasSuffix(stdout, expected) {
		t.Errorf("the output is %q with the error %v, expected it to end with %q", stdout, err, expected)
	}
}
