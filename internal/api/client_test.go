package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
)

func startServer(t *testing.T, handler http.HandlerFunc) *Client {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return NewClient(server.URL + "/")
}

func TestClientRequestsAndResponses(t *testing.T) {
	ctx := t.Context()
	for _, testCase := range []struct {
		call            func(*Client) (any, error)
		expectedRequest string
		responseBody    string
		expected        any
	}{
		{
			func(client *Client) (any, error) {
				var results []Result
				err := client.StreamResults(ctx, ResultQuery{Rule: "a:b&c", Start: new(int64(0))}, func(result Result) error {
					results = append(results, result)
					return nil
				})
				return results, err
			},
			"GET /spanfold/v1/results?rule=a%3Ab%26c&start=0", `{"group":{"a":"1"}}` + "\n" + `{"group":{"b":"2"}}` + "\n",
			[]Result{{Group: map[string]string{"a": "1"}}, {Group: map[string]string{"b": "2"}}},
		},
		{
			func(client *Client) (any, error) { return client.ListWindows(ctx, nil, new(int64(120))) },
			"GET /spanfold/v1/windows?end=120", `{"window_start":60}` + "\n", []Window{{WindowStart: 60}},
		},
		{
			func(client *Client) (any, error) { return client.GetTrace(ctx, "0af7") },
			"GET /spanfold/v1/traces/0af7", `{"status":"pending"}`, Trace{Status: TracePending},
		},
		{
			func(client *Client) (any, error) { return client.GetStatus(ctx) },
			"GET /spanfold/v1/status", `{"coordinator":"worker-0"}`, Status{Coordinator: "worker-0"},
		},
		{
			func(client *Client) (any, error) { return client.GetRulesStatus(ctx) },
			"GET /spanfold/v1/rules", `{"rule_sets":[{"number":1}]}`, RulesStatus{RuleSets: []RuleSet{{Number: 1}}},
		},
		{
			func(client *Client) (any, error) { return client.GetRuleSet(ctx, 7) },
			"GET /spanfold/v1/rules/7", `{"number":7}`, RuleSet{Number: 7},
		},
		{
			func(client *Client) (any, error) { return client.ApplyRules(ctx, ApplyRequest{RolloutSeconds: 40}) },
			`POST /spanfold/v1/rules {"files":null,"rollout_seconds":40,"overlap_seconds":0,"prune":false}`,
			`{"rule_set":2}`, ApplyResponse{RuleSet: 2},
		},
		{
			func(client *Client) (any, error) { return client.DrainNode(ctx, "a/b") },
			"POST /spanfold/v1/nodes/a%2Fb/drain", `{"remaining":["1 stream"]}`, DrainResponse{Remaining: []string{"1 stream"}},
		},
		{
			func(client *Client) (any, error) {
				return nil, client.RemoveNode(ctx, "a", RemoveRequest{DiskLost: true})
			},
			`POST /spanfold/v1/nodes/a/remove {"disk_lost":true,"accept_data_loss":false}`, "", nil,
		},
	} {
		client := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			if actual := strings.TrimSpace(fmt.Sprintf("%s %s %s", request.Method, request.RequestURI, body)); actual != testCase.expectedRequest {
				t.Errorf("request is %s, expected %s", actual, testCase.expectedRequest)
			}
			fmt.Fprint(writer, testCase.responseBody)
		})
		if actual, err := testCase.call(client); err != nil || !reflect.DeepEqual(actual, testCase.expected) {
			t.Errorf("%s: response is %+v with error %v, expected %+v", testCase.expectedRequest, actual, err, testCase.expected)
		}
	}
}

func TestTruncatedStreamIsAnError(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"inside a line": func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "{}\n{\"count\":1") },
		"between lines": func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, "{}\n")
			_ = http.NewResponseController(writer).Flush()
			panic(http.ErrAbortHandler)
		},
	} {
		actual := startServer(t, handler).StreamResults(t.Context(), ResultQuery{}, func(Result) error { return nil })
		if !errors.Is(actual, io.ErrUnexpectedEOF) || !strings.Contains(actual.Error(), "line 2") {
			t.Errorf("%s: error is %v, expected io.ErrUnexpectedEOF at line 2", name, actual)
		}
	}
}

func TestVisitErrorEndsStream(t *testing.T) {
	client := startServer(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "{}\n{}\n") })
	visitCount := 0
	actual := client.StreamResults(t.Context(), ResultQuery{}, func(Result) error {
		visitCount++
		return io.ErrClosedPipe
	})
	if !errors.Is(actual, io.ErrClosedPipe) || visitCount != 1 {
		t.Errorf("error is %v after %d results, expected io.ErrClosedPipe after 1", actual, visitCount)
	}
}

func TestErrorResponses(t *testing.T) {
	for body, expected := range map[string]string{
		`{"error":"no coordinator"}`: "no coordinator",
		"<h1>proxy error</h1>\n":     `HTTP status 503: "<h1>proxy error</h1>"`,
	} {
		client := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, body, http.StatusServiceUnavailable)
		})
		_, err := client.GetStatus(t.Context())
		actual, ok := errors.AsType[*Error](err)
		if !ok || actual.StatusCode != http.StatusServiceUnavailable || !strings.HasSuffix(actual.Message, expected) {
			t.Errorf("error is %#v, expected status 503 and message %q", err, expected)
		}
	}
}

func TestURLWithoutSchemeIsAnError(t *testing.T) {
	client := NewClient(strings.TrimPrefix(startServer(t, http.NotFound).baseURL, "http://"))
	if _, actual := client.GetStatus(t.Context()); actual == nil || !strings.Contains(actual.Error(), "expected http://HOST:PORT") {
		t.Errorf("error is %v, expected one that shows the URL format", actual)
	}
}
