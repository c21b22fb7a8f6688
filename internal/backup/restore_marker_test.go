package backup

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

type restoreOutcome int

const (
	restoreFinishes restoreOutcome = iota
	restoreLosesResponse
	restoreIsRefused
)

// restoreAttempt is one command. A cluster with an empty clusterID runs an earlier release.
type restoreAttempt struct {
	clusterID string
	outcome   restoreOutcome
}

func (attempt restoreAttempt) ServeHTTP(output http.ResponseWriter, request *http.Request) {
	var document any = api.RestoreProgress{RestoredCounts: slices.Repeat([]int{1}, testSettings.PartitionCount)}
	switch isTarget := strings.HasSuffix(request.URL.Path, "/target"); {
	case isTarget && attempt.clusterID == "":
		output.WriteHeader(http.StatusNotFound)
	case isTarget:
		document = api.RestoreTarget{ClusterID: attempt.clusterID}
	case attempt.outcome == restoreLosesResponse:
		_, _ = output.Write([]byte("{")) // The reservation succeeded, but its response is truncated.
		return
	case attempt.outcome == restoreIsRefused:
		output.WriteHeader(http.StatusConflict)
	}
	_ = json.NewEncoder(output).Encode(document)
}

func (attempt restoreAttempt) runRestore(t *testing.T, directory string) {
	server := httptest.NewServer(attempt)
	defer server.Close()
	_, err := Restore(t.Context(), api.NewClient(server.URL), directory, time.Time{}, nil)
	if (err == nil) != (attempt.outcome == restoreFinishes) {
		t.Fatalf("%+v: Restore returned %v", attempt, err)
	}
}

func createTestBackup(t *testing.T) (directory string) {
	directory = t.TempDir()
	otlptest.CheckNoError(t, saveFromServer(t, directory, Manifest{ClusterID: "a", Revision: 10}, oldObjectName))
	return directory
}

func TestUpdateIsRefusedWhileAnyRestoreMayBeUnfinished(t *testing.T) {
	for name, testCase := range map[string]struct {
		attempts  []restoreAttempt
		isRefused bool
	}{
		"lost response":              {[]restoreAttempt{{"b", restoreLosesResponse}}, true},
		"repeated":                   {[]restoreAttempt{{"b", restoreLosesResponse}, {"b", restoreFinishes}}, false},
		"another cluster finishes":   {[]restoreAttempt{{"b", restoreLosesResponse}, {"c", restoreFinishes}}, true},
		"refused":                    {[]restoreAttempt{{"b", restoreIsRefused}}, false},
		"refused repetition":         {[]restoreAttempt{{"b", restoreLosesResponse}, {"b", restoreIsRefused}}, true},
		"earlier release":            {[]restoreAttempt{{"", restoreLosesResponse}}, true},
		"repeated after its upgrade": {[]restoreAttempt{{"", restoreLosesResponse}, {"b", restoreFinishes}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			directory := createTestBackup(t)
			for _, attempt := range testCase.attempts {
				attempt.runRestore(t, directory)
			}
			err := saveFromServer(t, directory, Manifest{ClusterID: "a", Revision: 11}, newObjectName)
			if (err != nil) != testCase.isRefused {
				t.Errorf("Save returned %v, expected isRefused=%t", err, testCase.isRefused)
			}
		})
	}
}

// See journal/bug-backup-update-strands-restore.md.
func TestUpdateIsRefusedAfterRestoreThatCannotWrite(t *testing.T) {
	directory := createTestBackup(t)
	// Unlike a file mode, a directory in the way of the temporary file also stops root.
	temporaryPath := filepath.Join(directory, restoreMarkerPrefix+"-b.tmp")
	otlptest.CheckNoError(t, os.MkdirAll(filepath.Join(temporaryPath, "child"), 0o700))
	restoreAttempt{"b", restoreLosesResponse}.runRestore(t, directory)
	otlptest.CheckNoError(t, os.RemoveAll(temporaryPath))
	var violation error
	if saveFromServer(t, directory, Manifest{ClusterID: "a", Revision: 11}, newObjectName) == nil {
		violation = errors.New("the reserved manifest was replaced, expected that Save refuses")
	}
	knownbug.ExpectFailure(t, violation)
}
