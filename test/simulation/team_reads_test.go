package simulation_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/server/httpapi"
	"github.com/spanfold/spanfold/internal/server/promapi"
	"github.com/spanfold/spanfold/internal/server/tempoapi"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/reference"
	"github.com/spanfold/spanfold/internal/testkit/searchtest"
)

// Before the teams are listed, the rules of shop count the spans of backend too.
const (
	shopRules = `groups:
- name: shop
  rules:
  - {record: tiers, expr: '{} | count_over_time() by (.tier as tier, statusMessage as message)'}
  - {record: sizes, expr: '{ span.size > 2 } | histogram_over_time(span.size)'}
  - {record: callers, expr: '{} | count_over_time() by (parent.span.tier as tier, root.resource.tier as root, parent:name as caller)', join_windows: 1}`
	backendRules = `groups:
- {name: backend, rules: [{record: marker_rule, expr: '{ span.tier != "marker-9" } | count_over_time() by (resource.tier as tier)'}]}`
	absentTraceID = "0123456789abcdef0123456789abcdef"
)

// progressPattern matches the times of the pipeline's progress, which depend on the sizes of the spans.
var progressPattern = regexp.MustCompile(`"(as_of|cluster_time|admission_floor|\w+_before|unsealed_start|applied_at|period_seconds)":\d+`)

// teamRequest is a request of the acceptance test. Its expectedText must be in the response of the team shop.
type teamRequest struct{ route, body, accept, expectedText string }

// teamRun is one cluster, with the tokens "read", "shop" and "backend".
type teamRun struct {
	*cluster
	t       *testing.T
	handler http.Handler
	tokens  map[string]string
	// responses has those of each token, in the order of requests.
	requests  []teamRequest
	responses map[string][]string
}

func newTeamRun(t *testing.T, cluster *cluster) *teamRun {
	run := &teamRun{cluster: cluster, t: t, tokens: map[string]string{}, responses: map[string][]string{}}
	directory := t.TempDir()
	for name, scopes := range map[string][]security.Scope{"read": {"read"}, "shop": {"read:shop", "rules:shop"}, "backend": {"read:backend"}} {
		createErr := security.CreateToken(filepath.Join(directory, "auth"), filepath.Join(directory, name), security.Principal{Name: name, Scopes: scopes})
		token, readErr := os.ReadFile(filepath.Join(directory, name))
		run.tokens[name], cluster.failures = strings.TrimSpace(string(token)), append(cluster.failures, createErr, readErr)
	}
	tokens, err := security.LoadTokens(filepath.Join(directory, "auth"), slog.Default())
	var limits promapi.Limits
	cluster.failures = append(cluster.failures, err, kong.ApplyDefaults(&limits))
	service, mux := cluster.getQueryService(), http.NewServeMux()
	mux.Handle("/", httpapi.NewHandler(service, nil))
	mux.Handle(tempoapi.PathPrefix, tempoapi.NewHandler(service))
	mux.Handle(promapi.PathPrefix, promapi.NewHandler(service, limits))
	run.handler = httpapi.RestrictAccess(security.Guard{Tokens: tokens}, service.ReadTeams, mux)
	return run
}

func (request teamRequest) build() *http.Request {
	method, target, _ := strings.Cut(request.route, " ")
	built := httptest.NewRequest(method, target, strings.NewReader(request.body))
	built.Header.Set("Accept", request.accept)
	return built
}

// sendRequest returns the status, the headers and the body.
func (run *teamRun) sendRequest(tokenName string, request teamRequest) string {
	built, response := request.build(), httptest.NewRecorder()
	built.Header.Set("Authorization", "Bearer "+run.tokens[tokenName])
	run.handler.ServeHTTP(response, built)
	return progressPattern.ReplaceAllString(fmt.Sprint(response.Code, " ", response.Header(), " ", response.Body), `"$1":0`)
}

// recordResponses sends each request with the read scope first, which fills the caches, and then as the team shop.
func (run *teamRun) recordResponses(requests ...teamRequest) {
	for _, request := range requests {
		run.requests = append(run.requests, request)
		for _, name := range []string{"read", "shop"} {
			run.responses[name] = append(run.responses[name], run.sendRequest(name, request))
		}
	}
}

func (run *teamRun) applyChange(request api.ApplyRequest) {
	run.waitUntil(recoveryTimeout, func() error {
		_, err := run.getQueryService().ApplyRules(context.Background(), request)
		return err
	})
}

// sendParts sends the parts of the traces 20 s apart from start on, so that they are in different blocks.
func (run *teamRun) sendParts(start time.Time, parts []ptrace.Traces) {
	for index, part := range parts {
		run.sleep(start.Add(time.Duration(index) * 20 * time.Second).Sub(run.Now()))
		collector, answered, request := run.listMachines(state.RoleCollector)[0], run.driver.NewEvent(), otlptest.EncodeTraces(run.t, part)
		collector.process.Go(func() {
			collector.node.Sink().Submit(request, func(_ otlp.Outcome, err error) {
				run.failures = append(run.failures, err)
				answered.Set()
			})
			collector.node.Sink().Flush()
		})
		answered.Wait(clientTimeout)
	}
}

func generateMarkedTraces(seed, markerSeed uint64, end time.Time) []ptrace.Traces {
	parts := searchtest.GenerateTraces(rand.New(rand.NewPCG(seed, 0)), 40, 3, end)
	searchtest.PlantMarkers(rand.New(rand.NewPCG(markerSeed, seed)), parts)
	return parts
}

// listLookups returns the lookups of each trace of parts. The team must find those that have a span in visible.
func listLookups(parts, visible []ptrace.Traces) (requests []teamRequest) {
	visibleTraces, isListed := searchtest.GroupTraces(visible), map[pcommon.TraceID]bool{}
	for _, part := range parts {
		for span := range reference.IterateSpans(part) {
			if isListed[span.TraceID()] {
				continue
			}
			isListed[span.TraceID()] = true
			id, status := span.TraceID().String(), "404 map"
			if visibleTraces[span.TraceID()] != nil {
				status = "200 map"
			}
			requests = append(requests, teamRequest{route: "GET /spanfold/v1/traces/" + id, expectedText: status},
				teamRequest{route: "GET /spanfold/v1/traces/" + id + "/spans"}, teamRequest{route: "GET /tempo/api/traces/" + id},
				teamRequest{route: "GET /tempo/api/v2/traces/" + id, accept: "application/protobuf", expectedText: status},
				teamRequest{route: "GET /tempo/api/v2/traces/" + id + "?q=" + url.QueryEscape(`{ span.tier = "gold" }`)})
		}
	}
	return requests
}

func listScanRequests(times string) (requests []teamRequest) {
	addRequest := func(path, query, expectedText string) {
		route := fmt.Sprintf("GET /tempo/api/%s%s&q=%s", path, times, url.QueryEscape(query))
		requests = append(requests, teamRequest{route: route, expectedText: expectedText})
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		addRequest("search?limit=10&", searchtest.GenerateQuery(random, random.IntN(3)).Text, "200 map")
		addRequest("metrics/query_range?step=10s&", searchtest.GenerateMetricsQuery(random).Text, "200 map")
	}
	for _, field := range []string{
		"span.tier", "resource.tier", ".tier", ".service.name", "statusMessage", "event:name", "event.tier", "link.tier", "link:traceID",
		"instrumentation:name", "instrumentation:version", "instrumentation.tier",
	} {
		for _, condition := range []string{` = "marker-1"`, ` != "marker-1"`, ` =~ ".*r-[12]"`, ` !~ ".*r-[12]"`, ` = nil`, ` != nil`} {
			addRequest("search?", "{"+field+condition+"} | select("+field+")", "")
			addRequest("metrics/query?", "{"+field+condition+"} | count_over_time() by ("+field+")", "")
			addRequest("v2/search/tags?", "{"+field+condition+"}", "200 map")
		}
		addRequest("v2/search/tag/"+field+"/values?", "", "200 map")
		addRequest("search/tag/"+field+"/values?", `{ resource.service.name = "db" }`, "200 map")
	}
	addRequest("search?", `{ resource.service.name = "db" && span.size = nil }`, `"traceID"`)
	addRequest("search?tags=tier%3Dmarker&", "", `"traces":[]`)
	addRequest("metrics/query_range?step=10s&", `{} | max_over_time(childCount) by (resource.service.name)`, "trace:id")
	addRequest("search/tags?", "", `"tier"`)
	addRequest("search/tag/resource.service.name/values?", "", `["cart","db","shop"]`)
	addRequest("metrics/query?", `{} | compare({ status = error }, 100)`, `"span.tier"`)
	addRequest("metrics/query?team=shop&", `{ parent:name != "" } | count_over_time() by (resource.service.name)`,
		`"series":[{"labels":[{"key":"resource.service.name","value":{"stringValue":"shop"}}]`)
	return append(requests, teamRequest{route: "GET /tempo/api/echo", expectedText: "echo"})
}

func listResultRequests(times string, end int64) (requests []teamRequest) {
	encodeFiles := func(content string) string {
		body, _ := json.Marshal(api.PreviewRequest{Files: []api.RuleFile{{Name: "rules.yaml", Content: content}}})
		return string(body)
	}
	const allSeries = "%7B__name__%3D~%22.%2B%22%7D"
	for _, method := range []string{"GET", "POST"} {
		for _, pair := range [][2]string{
			{"query_range?step=10&query=" + allSeries, `"gold"`}, {fmt.Sprintf("query?time=%d&query=sum_over_time(tiers[1h])", end), `"gold"`},
			{"query_range?step=10&query=tiers_total", `"gold"`}, {"query_range?step=10&query=marker_rule", `"result":[]`},
			{"query_exemplars?query=" + allSeries, "trace_id"}, {"series?match[]=" + allSeries, `"callers"`}, {"labels?", `"tier"`},
			{"label/tier/values?", `"gold"`}, {"label/__name__/values?", `"tiers"`}, {"label/rule_version/values?", "200 map"}, {"metadata?", `"tiers"`},
			{"format_query?query=1", "200 map"}, {"status/buildinfo?", "200 map"}, {"rules?", "200 map"}, {"alerts?", "200 map"},
		} {
			requests = append(requests, teamRequest{route: method + " /prometheus/api/v1/" + pair[0] + "&" + times, expectedText: pair[1]})
		}
	}
	for _, pair := range [][2]string{
		{"results?" + times, `"gold"`}, {"results?rule=tiers&top=3&" + times, `"tiers"`}, {"results?rule=callers&newest=100", `"caller"`},
		{"results?rule=marker_rule&group.tier=x", "200 map"}, {"results?rule=marker_rule&group.other=x", "200 map"}, {"status", `"teams":["shop"]`},
		{"usage", "200 map"}, {"rules?rule=marker_rule", "rule_sets"}, {"rules/1", `"tiers"`}, {"rules/2", `"tiers"`}, {"rules/history", `"tiers"`},
		{"rules/history?team=backend", "200 map"}, {"windows", "403 map"},
	} {
		requests = append(requests, teamRequest{route: "GET /spanfold/v1/" + pair[0], expectedText: pair[1]})
	}
	return append(requests,
		teamRequest{route: "POST /spanfold/v1/rules/preview", body: encodeFiles(shopRules), expectedText: `"groups":{"observed"`},
		teamRequest{route: "POST /spanfold/v1/rules/preview", body: encodeFiles(strings.ReplaceAll(shopRules, "shop", "backend")), expectedText: "403 map"},
		teamRequest{route: "POST /spanfold/v1/rules/diff", body: `{"rollback_to": 1, "prune": true}`, expectedText: "200 map"},
		teamRequest{route: "POST /spanfold/v1/rules/diff", body: `{"rollback_to": 1, "team": "backend"}`, expectedText: "403 map"})
}

// runMarkedCluster returns a run in which only the values that shop cannot see depend on markerSeed.
func runMarkedCluster(t *testing.T, markerSeed uint64) (run *teamRun) {
	storeAllTraces := func(settings *state.Settings) {
		settings.Window, settings.Lateness, settings.FlushInterval = 10*time.Second, time.Minute, 10*time.Second
		settings.SampleRatio, settings.TraceMemory, settings.PartitionCount = 1, 15*time.Minute, 2
	}
	failures := newClusterWithHold(1, state.DefaultHold, storeAllTraces).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		run = newTeamRun(t, cluster)
		run.applyChange(api.ApplyRequest{Files: []api.RuleFile{{Name: "shop.yaml", Content: shopRules}, {Name: "backend.yaml", Content: backendRules}}})
		start := cluster.Now().Truncate(time.Minute).Add(3*time.Minute + 5*time.Second)
		earlier, later := generateMarkedTraces(1, markerSeed, start), generateMarkedTraces(2, markerSeed, start.Add(4*time.Minute))
		run.recordResponses(teamRequest{route: "GET /tempo/api/search", expectedText: "has listed none of the teams"})
		run.sendParts(start, earlier)
		cluster.sleep(start.Add(time.Minute).Sub(cluster.Now()))
		run.applyChange(api.ApplyRequest{Teams: &api.RuleFile{Name: "teams.yaml", Content: searchtest.TeamsFile}})
		run.sendParts(start.Add(4*time.Minute), later[:1])
		cluster.sleep(15 * time.Second)
		run.recordResponses(listLookups(later[:1], searchtest.MaskTraces(later[:1]))...) // Their spans are pending.
		// The unsealed windows also have the rows of backend.
		run.recordResponses(teamRequest{route: "GET /spanfold/v1/results", expectedText: `"state":"partial"`})
		run.sendParts(start.Add(4*time.Minute+30*time.Second), later[1:])
		end := start.Add(5 * time.Minute)
		cluster.sleep(end.Add(3 * time.Minute).Sub(cluster.Now()))
		times, parts := fmt.Sprintf("start=%d&end=%d", start.Unix()-65, end.Unix()-5), slices.Concat(earlier, later)
		run.recordResponses(listResultRequests(times, end.Unix())...)
		run.recordResponses(slices.Concat(listLookups(parts, searchtest.MaskTraces(parts)), listScanRequests(times))...)
		run.checkHiddenTracesLookAbsent()
		if response := run.sendRequest("backend", teamRequest{route: "GET /spanfold/v1/results"}); !strings.Contains(response, searchtest.Marker+"-1") {
			t.Errorf("the results of backend are %.1000s, expected its own markers", response)
		}
	})
	otlptest.CheckNoError(t, errors.Join(failures...))
	return run
}

func (run *teamRun) checkHiddenTracesLookAbsent() {
	idPattern, hiddenCount := regexp.MustCompile(`[0-9a-f]{32}`), 0
	for index, request := range run.requests {
		if response := run.responses["shop"][index]; strings.HasPrefix(response, "404") {
			hiddenCount, request.route = hiddenCount+1, idPattern.ReplaceAllString(request.route, absentTraceID)
			if expected := run.sendRequest("shop", request); idPattern.ReplaceAllString(response, absentTraceID) != expected {
				run.t.Errorf("%s returns %s for a hidden trace, expected %s", request.route, response, expected)
			}
		}
	}
	if hiddenCount < 50 {
		run.t.Errorf("%d lookups have the status 404, expected at least 50", hiddenCount)
	}
}

func TestNoResponseToTeamDependsOnHiddenValues(t *testing.T) {
	t.Parallel()
	first, second := runMarkedCluster(t, 1), runMarkedCluster(t, 2)
	patterns, isCovered, differenceCount := http.NewServeMux(), map[string]bool{}, 0
	for _, pattern := range httpapi.ListTeamPatterns() {
		patterns.Handle(pattern, http.NotFoundHandler())
	}
	for index, request := range first.requests {
		response, other := first.responses["shop"][index], second.responses["shop"][index]
		switch {
		case response != other:
			t.Errorf("%s depends on hidden values:\n%.3000s\n%.3000s", request.route, response, other)
		case strings.Contains(response, searchtest.Marker) && !strings.HasPrefix(response, "400"): // An error quotes the request.
			t.Errorf("%s returns a marker: %.3000s", request.route, response)
		case !strings.Contains(response, request.expectedText):
			t.Errorf("%s returns %.3000s, expected it to contain %s", request.route, response, request.expectedText)
		}
		if _, pattern := patterns.Handler(request.build()); strings.HasPrefix(response, "200") {
			isCovered[pattern] = true
		}
		if first.responses["read"][index] != second.responses["read"][index] {
			differenceCount++
		}
	}
	for _, pattern := range httpapi.ListTeamPatterns() {
		if !isCovered[pattern] {
			t.Errorf("a team's token reaches %s, expected a successful request for it in this test", pattern)
		}
	}
	if differenceCount < len(first.requests)/2 {
		t.Errorf("with the read scope %d of %d responses differ, expected at least half", differenceCount, len(first.requests))
	}
}
