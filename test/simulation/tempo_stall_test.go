package simulation_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/server/tempoapi"
	"github.com/spanfold/spanfold/internal/state"
)

func TestTempoAPIReportsAStall(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.separateRoles()
		span := testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now(), isError: true}
		cluster.exportSpans(cluster.machines[0], []testSpan{span})
		cluster.sleep(time.Minute)
		// Each expected value has the status, and whether there is a stall's warning and a trace's mark.
		checkResponses := func(expectedLookup, expectedSearch, expectedEmptySearch, expectedTags string) {
			start, end := span.endTime.Unix(), cluster.Now().Unix()
			for _, test := range []struct{ path, expected string }{
				{"v2/traces/" + span.traceID.String(), expectedLookup},
				{fmt.Sprintf("search?start=%d&end=%d", start-10, end), expectedSearch},
				{fmt.Sprintf("search?start=%d&end=%d", start+10, end), expectedEmptySearch},
				{fmt.Sprintf("search?start=%d&end=%d", start-3000, start-2000), "200 false false"},
				{fmt.Sprintf("v2/search/tags?start=%d&end=%d", start-10, end), expectedTags},
			} {
				response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/tempo/api/"+test.path, nil)
				tempoapi.NewHandler(cluster.getQueryService()).ServeHTTP(response, request)
				body, warning := response.Body.String(), response.Header().Get("Warning")
				isMarked := strings.Contains(body, "PARTIAL") || strings.Contains(body, "pending")
				actual := fmt.Sprint(response.Code, strings.Contains(warning, "stalled"), isMarked)
				if actual != test.expected {
					t.Errorf("%s: actual=%q expected=%q warning=%q body=%q", test.path, actual, test.expected, warning, body)
				}
			}
		}
		const unmarked = "200 false false"
		checkResponses(unmarked, unmarked, unmarked, unmarked)
		for _, target := range cluster.listMachines(state.RoleCollector) {
			cluster.startIsolation(target, 80*time.Second)
		}
		cluster.sleep(75 * time.Second)
		checkResponses("200 true true", "200 true true", "503 false false", "200 true false")
		cluster.sleep(2 * time.Minute)
		checkResponses(unmarked, unmarked, unmarked, unmarked)
	}, func(settings *state.Settings) { settings.TraceMemory = 15 * time.Minute })
}

func TestTempoAPIReportsNoStallWithoutRuleSet(t *testing.T) {
	t.Parallel()
	failures := newClusterWithHold(1, state.DefaultHold).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		span := testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now(), isError: true}
		for !cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{span}) {
			cluster.sleep(time.Second)
		}
		cluster.sleep(150 * time.Second)
		path := fmt.Sprintf("/tempo/api/search?start=%d&end=%d", span.endTime.Unix()-10, cluster.Now().Unix())
		response := httptest.NewRecorder()
		tempoapi.NewHandler(cluster.getQueryService()).ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		body, warning := response.Body.String(), response.Header().Get("Warning")
		if warning != "" || strings.Contains(body, "pending") || !strings.Contains(body, "traceID") {
			t.Errorf("warning=%q body=%q, expected one unmarked trace and no warning", warning, body)
		}
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}
