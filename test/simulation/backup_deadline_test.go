package simulation_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/server/httpapi"
)

// stalledResponse is the response to a client that does not read. A write without a deadline would never return.
type stalledResponse struct {
	*httptest.ResponseRecorder
	deadline                   time.Time
	writeCount, unboundedCount int
}

func (response *stalledResponse) SetWriteDeadline(deadline time.Time) error {
	response.deadline = deadline
	return nil
}

func (response *stalledResponse) Write([]byte) (int, error) {
	response.writeCount++
	if response.deadline.IsZero() {
		response.unboundedCount++
	}
	return 0, os.ErrDeadlineExceeded
}

func TestBackupToStalledClientTimesOut(t *testing.T) {
	t.Parallel()
	response := &stalledResponse{ResponseRecorder: httptest.NewRecorder()}
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.applyCountingRules)
		const path = "/spanfold/v1/backup/snapshot"
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader("{}"))
		httpapi.NewHandler(cluster.getQueryService(), nil).ServeHTTP(response, request)
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
	if response.Code != http.StatusOK || response.writeCount == 0 || response.unboundedCount > 0 {
		t.Errorf("status=%d, and %d of %d writes had no deadline, expected 200 and a deadline for each write",
			response.Code, response.unboundedCount, response.writeCount)
	}
}
