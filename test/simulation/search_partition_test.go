package simulation_test

import (
	"errors"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
)

func TestSearchDuringPartitionIsRetryable(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(time.Minute)
		cluster.checkInterfaces(wholeTraceID, expectedComplete)
		for _, worker := range cluster.listMachines(state.RoleWorker) {
			cluster.network.Cuts[simulation.Link{From: cluster.queryMachine.id, To: worker.id}]++
		}
		query := search.TraceQuery{Filter: "{}", Times: search.TimeRange{Start: 1, End: cluster.Now().Unix()}, Limit: 1}
		searcher, err := cluster.getQueryService().GetSearcher()
		cluster.failures = append(cluster.failures, err)
		_, err = searcher.SearchTraces(t.Context(), query)
		if _, isPermanent := errors.AsType[*api.Error](err); err == nil || isPermanent {
			t.Errorf("the search returned the error %v, expected a retryable one", err)
		}
	}, setShortTimeouts)
}
