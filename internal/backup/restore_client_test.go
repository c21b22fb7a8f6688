package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestRestoreSendsArchiveOfAllPartitionsFirst(t *testing.T) {
	directory, manifest := t.TempDir(), &Manifest{Settings: testSettings}
	manifest.Settings.PartitionCount = 2 * partitionConcurrency
	otlptest.CheckNoError(t, prepareDirectory(directory))
	for partition := range manifest.Settings.PartitionCount {
		for index, collection := range []string{"archive", "folded", "archive", "blocks"} {
			entry, data := Entry{Name: fmt.Sprintf("%s.%d.log.000000000000.%d", collection, partition, index)}, []byte("data")
			file := slices.Concat(data, object.EncodeChecksums(entry.Name, data))
			otlptest.CheckNoError(t, os.WriteFile(filepath.Join(directory, entry.FormatPath()), file, 0o600))
			manifest.Entries = append(manifest.Entries, entry)
		}
	}
	var mutex sync.Mutex
	var names []string
	server := httptest.NewServer(http.HandlerFunc(func(output http.ResponseWriter, request *http.Request) {
		var entry Entry
		otlptest.CheckNoError(t, json.Unmarshal([]byte(request.URL.Query().Get("entry")), &entry))
		mutex.Lock()
		defer mutex.Unlock()
		names = append(names, entry.Name)
		_, _ = output.Write([]byte("{}"))
	}))
	progress := api.RestoreProgress{RestoredCounts: make([]int, manifest.Settings.PartitionCount)}
	_, err := sendObjects(t.Context(), api.NewClient(server.URL), directory, manifest, progress)
	server.Close()
	firstBlock := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "blocks") })
	if err != nil || len(names) != len(manifest.Entries) || firstBlock != 3*manifest.Settings.PartitionCount {
		t.Errorf("the objects are %v with error %v, expected each once, and the blocks last", names, err)
	}
}
