package backup

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestUpdateIsRefusedAfterLostReservationResponse(t *testing.T) {
	directory := t.TempDir()
	otlptest.CheckNoError(t, saveFromServer(t, directory, Manifest{ClusterID: "a", Revision: 10}, oldObjectName))
	server := httptest.NewServer(http.HandlerFunc(func(output http.ResponseWriter, _ *http.Request) {
		_, _ = output.Write([]byte("{")) // The reservation succeeded, but its response is truncated.
	}))
	defer server.Close()
	if _, err := Restore(t.Context(), api.NewClient(server.URL), directory, time.Time{}, nil); err == nil {
		t.Fatal("Restore succeeded, expected an error for the truncated response")
	}
	var violation error
	if saveFromServer(t, directory, Manifest{ClusterID: "a", Revision: 11}, newObjectName) == nil {
		violation = errors.New("the reserved manifest was replaced, expected that Save refuses")
	}
	knownbug.ExpectFailure(t, violation)
}
