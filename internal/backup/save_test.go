package backup

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const (
	oldObjectName = "blocks.0.store-0.000000000001.a"
	newObjectName = "blocks.0.store-0.000000000002.b"
)

// saveFromServer runs Save against a server that sends the object name and then manifest.
func saveFromServer(t *testing.T, directory string, manifest Manifest, name string) error {
	server := httptest.NewServer(http.HandlerFunc(func(output http.ResponseWriter, received *http.Request) {
		var request api.BackupRequest
		err := json.NewDecoder(received.Body).Decode(&request)
		if err != nil || !slices.Contains([]string{"", manifest.ClusterID}, request.ClusterID) {
			output.WriteHeader(http.StatusConflict)
			return
		}
		manifest.Settings = testSettings
		writer := snapshotWriter{archive: tar.NewWriter(output), isPresent: newPresenceTest(api.BackupRequest{})}
		err = writer.addObject(Entry{Name: name}, func() ([]byte, error) { return []byte("data"), nil })
		manifest.Entries = append(manifest.Entries, Entry{Name: name})
		err = errors.Join(err, writer.writeFile(ManifestFileName, encodeManifest(&manifest), nil))
		if err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	_, err := Save(t.Context(), api.NewClient(server.URL), directory)
	return err
}

func hasFile(directory, path string) bool {
	_, err := os.Stat(filepath.Join(directory, path))
	return err == nil
}

func TestUpdateWithoutProofKeepsPreviousObjects(t *testing.T) {
	for name, testCase := range map[string]struct {
		next            Manifest
		deletesManifest bool
	}{
		"older revision":    {next: Manifest{ClusterID: "a", Revision: 9}},
		"object not sent":   {next: Manifest{ClusterID: "a", Revision: 11, Entries: []Entry{{Name: newObjectName + "c"}}}},
		"manifest was lost": {next: Manifest{ClusterID: "b", Revision: 11}, deletesManifest: true},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			otlptest.CheckNoError(t, saveFromServer(t, directory, Manifest{ClusterID: "a", Revision: 10}, oldObjectName))
			if testCase.deletesManifest {
				otlptest.CheckNoError(t, os.Remove(filepath.Join(directory, ManifestFileName)))
			}
			err := saveFromServer(t, directory, testCase.next, newObjectName)
			if isKept := hasFile(directory, Entry{Name: oldObjectName}.FormatPath()); err == nil || !isKept {
				t.Errorf("the error is %v and isKept=%t, expected a refusal that keeps the object", err, isKept)
			}
		})
	}
}

func TestUpdateDeletesOnlyObjectFiles(t *testing.T) {
	directory, oldPath := t.TempDir(), Entry{Name: oldObjectName}.FormatPath()
	otlptest.CheckNoError(t, saveFromServer(t, directory, Manifest{ClusterID: "a", Revision: 10}, oldObjectName))
	for _, path := range []string{"objects/notes.txt", oldPath + ".tmp"} {
		otlptest.CheckNoError(t, os.WriteFile(filepath.Join(directory, path), nil, 0o600))
	}
	otlptest.CheckNoError(t, saveFromServer(t, directory, Manifest{ClusterID: "a", Revision: 11}, newObjectName))
	for path, expected := range map[string]bool{"objects/notes.txt": true, oldPath + ".tmp": false, oldPath: false} {
		if actual := hasFile(directory, path); actual != expected {
			t.Errorf("%s exists: %t, expected %t", path, actual, expected)
		}
	}
}

func TestUpdateIsRefusedUntilRestoreEnds(t *testing.T) {
	directory := t.TempDir()
	otlptest.CheckNoError(t, saveFromServer(t, directory, Manifest{ClusterID: "a", Revision: 10}, oldObjectName))
	for _, isInterrupted := range []bool{true, false} {
		var progress api.RestoreProgress // Without RestoredCounts, Restore fails after the reservation.
		if !isInterrupted {
			progress.RestoredCounts = slices.Repeat([]int{1}, testSettings.PartitionCount)
		}
		server := httptest.NewServer(http.HandlerFunc(func(output http.ResponseWriter, _ *http.Request) {
			if err := json.NewEncoder(output).Encode(progress); err != nil {
				t.Error(err)
			}
		}))
		_, restoreErr := Restore(t.Context(), api.NewClient(server.URL), directory, time.Time{}, nil)
		server.Close()
		saveErr := saveFromServer(t, directory, Manifest{ClusterID: "a", Revision: 11}, newObjectName)
		if (restoreErr != nil) != isInterrupted || (saveErr != nil) != isInterrupted {
			t.Errorf("isInterrupted=%t: Restore returned %v, and Save %v", isInterrupted, restoreErr, saveErr)
		}
	}
}
