package simulation_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/server/httpapi"
)

// checkServedRedundancy fails unless the status endpoint serves expected as the field redundant.
func (cluster *cluster) checkServedRedundancy(expected bool) error {
	response := httptest.NewRecorder()
	httpapi.NewHandler(cluster.getQueryService(), nil).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/spanfold/v1/status", nil))
	var status api.Status
	if err := json.Unmarshal(response.Body.Bytes(), &status); err != nil || response.Code != http.StatusOK || status.Redundant != expected {
		return fmt.Errorf("the response is %d %s, expected redundant=%t", response.Code, response.Body, expected)
	}
	return nil
}

func TestStatusIsNotRedundantImmediatelyAfterNodeFailure(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		waitUntilRedundant := func() {
			cluster.waitUntil(recoveryTimeout, func() error { return cluster.checkServedRedundancy(true) })
		}
		expectNotRedundant := func() { cluster.failures = append(cluster.failures, cluster.checkServedRedundancy(false)) }
		for _, target := range cluster.machines {
			waitUntilRedundant()
			target.process.SetPaused(true)
			expectNotRedundant()
			target.process.SetPaused(false)

			waitUntilRedundant()
			target.killNode()
			expectNotRedundant()
			cluster.startNode(target)
		}
		waitUntilRedundant()
	})
}
