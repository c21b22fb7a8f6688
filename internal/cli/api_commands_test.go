package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/spanfold/spanfold/internal/api"
)

// runAPICommand parses and runs a command against handler, and returns its standard output.
func runAPICommand(t *testing.T, handler http.HandlerFunc, arguments ...string) (string, error) {
	t.Helper()
	server := httptest.NewServer(handler)
	defer server.Close()
	var commands struct {
		Query  QueryCommand      `cmd:""`
		Search SearchCommand     `cmd:""`
		Trace  TraceCommand      `cmd:""`
		Status StatusCommand     `cmd:""`
		Usage  UsageCommand      `cmd:""`
		Rules  RulesCommand      `cmd:""`
		Remove NodeRemoveCommand `cmd:""`
	}
	parsed, err := kong.Must(&commands, kong.BindFor[context.Context](t.Context())).Parse(append(arguments, "--api", server.URL))
	if err != nil {
		return "", err
	}
	var stdout strings.Builder
	for _, flags := range []*APIFlags{
		&commands.Query.APIFlags, &commands.Trace.APIFlags, &commands.Status.APIFlags, &commands.Usage.APIFlags,
		&commands.Rules.Apply.APIFlags, &commands.Rules.Status.APIFlags, &commands.Rules.Preview.APIFlags, &commands.Search.APIFlags,
	} {
		flags.stdout = &stdout
	}
	err = parsed.Run()
	return stdout.String(), err
}

// TestAPICommandTranscripts runs each transcript of testdata/api_commands.txt, which describes its syntax.
func TestAPICommandTranscripts(t *testing.T) {
	script, err := os.ReadFile("testdata/api_commands.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, transcript := range strings.Split(string(script), "\n$ spanfold ")[1:] {
		commandLine, expected, _ := strings.Cut(transcript, "\n")
		t.Run(commandLine, func(t *testing.T) {
			var actual strings.Builder
			stdout, err := runAPICommand(t, func(writer http.ResponseWriter, request *http.Request) {
				fmt.Fprintf(&actual, "> %s %s\n", request.Method, request.RequestURI)
				for line := range strings.Lines(expected) {
					if body, found := strings.CutPrefix(line, "< "); found {
						if strings.HasPrefix(body, `{"error"`) {
							writer.WriteHeader(http.StatusBadRequest)
						}
						actual.WriteString(line)
						fmt.Fprint(writer, body)
					}
				}
			}, strings.Fields(commandLine)...)
			actual.WriteString(stdout)
			if err != nil {
				fmt.Fprintf(&actual, "error: %v\n", err)
			}
			if actual.String() != expected {
				t.Errorf("transcript is\n%s\nexpected\n%s", &actual, expected)
			}
		})
	}
}

func TestRulesApplySendsFilesAndFlags(t *testing.T) {
	file := api.RuleFile{Name: filepath.Join(t.TempDir(), "rules.yaml"), Content: "groups: []\n"}
	if err := os.WriteFile(file.Name, []byte(file.Content), 0o600); err != nil {
		t.Fatal(err)
	}
	for flags, expected := range map[string]api.ApplyRequest{
		"": {RolloutSeconds: 40},
		"--rollout 5s --overlap 2m --activate-after 0s --prune": {RolloutSeconds: 5, OverlapSeconds: 120, ActivateAfterSeconds: new(int64(0)), Prune: true},
	} {
		expected.Files = []api.RuleFile{file}
		var actual api.ApplyRequest
		_, err := runAPICommand(t, func(writer http.ResponseWriter, request *http.Request) {
			if json.NewDecoder(request.Body).Decode(&actual) == nil {
				fmt.Fprint(writer, "{}")
			}
		}, append([]string{"rules", "apply", file.Name}, strings.Fields(flags)...)...)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("flags %q: request is %+v with error %v, expected %+v", flags, actual, err, expected)
		}
	}
}

func TestQueryOfRuleWithoutResultsSucceeds(t *testing.T) {
	stdout, err := runAPICommand(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/history") {
			fmt.Fprintln(writer, `{"number":1}`)
		}
	}, "query", "errors")
	if err != nil || !strings.HasPrefix(stdout, "No results") {
		t.Errorf("the output is %q with the error %v, expected no results and no error", stdout, err)
	}
}

func TestQueryFailsOnTruncatedResponse(t *testing.T) {
	for _, format := range []string{"table", "json"} {
		stdout, actual := runAPICommand(t, func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, `{"rule":"first"}`+"\n"+`{"rule":"sec`)
		}, "query", "--output", format)
		if !errors.Is(actual, io.ErrUnexpectedEOF) || !strings.Contains(stdout, "first") {
			t.Errorf("%s: error is %v after %q, expected io.ErrUnexpectedEOF after the first row", format, actual, stdout)
		}
	}
}

func TestDeepTraceHasBoundedIndentation(t *testing.T) {
	spans := make([]string, 1000)
	for index := range spans {
		spans[index] = fmt.Sprintf(`{"spanId":"%016x","parentSpanId":"%016x","name":"call"}`, index+1, index)
	}
	actual, err := runAPICommand(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"trace":{"resourceSpans":[{"scopeSpans":[{"spans":[%s]}]}]}}`, strings.Join(spans, ","))
	}, "trace", strings.Repeat("a", 32))
	if err != nil || len(actual) > 150*len(spans) || !strings.HasSuffix(actual, "[depth 999] call\n") {
		t.Errorf("output has %d bytes with error %v, expected at most 150 per span and a last span of depth 999", len(actual), err)
	}
}

func TestTimeBoundAcceptsDurationBeforeNow(t *testing.T) {
	earliest := time.Now().Unix() - 900
	var bound timeBound
	if err := bound.UnmarshalText([]byte("15m")); err != nil {
		t.Fatal(err)
	}
	if actual, latest := *bound.unixSeconds, time.Now().Unix()-900; actual < earliest || actual > latest {
		t.Errorf("time is %d, expected a value in [%d, %d]", actual, earliest, latest)
	}
}

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		`GET "/a\b" 注文 é`:   `GET "/a\b" 注文 é`,
		"a\tb\r\n\x00":      `a\tb\r\n\x00`,
		"\x1b[2J\x7f\u009b": `\x1b[2J\x7f\u009b`,
		"\u202e\u2028":      `\u202e\u2028`,
		"\xff\ufffd":        `\xff` + "\ufffd",
	} {
		if actual := escapeText(text); actual != expected {
			t.Errorf("escapeText(%q) is %q, expected %q", text, actual, expected)
		}
	}
}

func TestRemovalOfAbsentNodeSucceeds(t *testing.T) {
	for statusCode, expectsError := range map[int]bool{http.StatusNotFound: false, http.StatusBadRequest: true} {
		_, err := runAPICommand(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				writer.WriteHeader(statusCode)
			}
			_, _ = writer.Write([]byte("{}"))
		}, "remove", "collector-0")
		if (err != nil) != expectsError {
			t.Errorf("status=%d: the error is %v, expected has_error=%t", statusCode, err, expectsError)
		}
	}
}
