package simulation_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/server/httpapi"
	"github.com/spanfold/spanfold/internal/server/tempoapi"
	"github.com/spanfold/spanfold/internal/state"
)

func TestTraceLookupsWaitWhileReadsExceedTheirCPUShare(t *testing.T) {
	const taskCount, taskDuration = 100, 20 * time.Millisecond
	runWithRetention(t, buildRetention(time.Hour, time.Hour), func(cluster *cluster, _ func(...testSpan)) {
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(time.Minute)
		service, id := cluster.listMachines(state.RoleWorker)[0].node.Query(), wholeTraceID.String()
		service.LimitCPU(1)
		mux := http.NewServeMux()
		mux.Handle("/", httpapi.NewHandler(service, nil))
		mux.Handle(tempoapi.PathPrefix, tempoapi.NewHandler(service))
		for _, path := range []string{"/spanfold/v1/traces/" + id, "/spanfold/v1/traces/" + id + "/spans", "/tempo/api/v2/traces/" + id} {
			var finishes []func()
			for range taskCount {
				_, finish := service.Limiter().StartTask(t.Context())
				finishes = append(finishes, finish)
			}
			cluster.sleep(taskDuration)
			for _, finish := range finishes {
				finish()
			}
			response, startTime := httptest.NewRecorder(), cluster.Elapsed()
			mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
			elapsed := cluster.Elapsed() - startTime
			if response.Code != http.StatusOK || !strings.Contains(response.Body.String(), "spanId") || elapsed < taskCount*taskDuration {
				t.Errorf("%s got %d %q after %s, expected the span after at least %s", path, response.Code, response.Body, elapsed, taskCount*taskDuration)
			}
			cluster.sleep(time.Minute)
		}
	})
}
