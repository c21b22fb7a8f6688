package query

import (
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

func TestNoProblemCallsDataSafeWhileUploadsAreMissing(t *testing.T) {
	status := api.Status{Problems: []string{"a node is down"}}
	reports := map[string]*state.Report{"worker": {MissingUploadCount: 1}}
	addMissingUploads(&status, reports)
	addConsequences(&status, &state.Snapshot{}, reports, 0)
	if text := strings.Join(status.Problems, "\n"); strings.Count(text, "Some acknowledged data is lost") != 2 {
		t.Errorf("the problems are %q, expected two that report the loss", text)
	}
}
