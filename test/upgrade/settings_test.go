package upgrade

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

func TestSettingsChangeWithoutRestartAndOutlastOne(t *testing.T) {
	if testing.Short() {
		t.Skip("this test starts a cluster")
	}
	t.Parallel()
	var authorization atomic.Value
	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		authorization.Store(request.Header.Get("Authorization"))
	}))
	defer backend.Close()
	cluster := startCluster(t, clustertest.ShortenHold(t, localcluster.Options{WorkerCount: 3}))
	directory := t.TempDir()
	headersPath, configPath := filepath.Join(directory, "headers"), filepath.Join(directory, "node.yaml")
	requireNoError(t, os.WriteFile(headersPath, []byte("Authorization: Bearer secret"), 0o600))
	requireNoError(t, os.WriteFile(configPath, []byte("lateness: 5s"), 0o600)) // A node's file does not apply to the command.
	waitUntil(t, func() error {
		return cluster.runCommand(t, "settings", "set", "--config="+configPath, "--sample-ratio=1", "--hold=3s",
			"--forward-endpoint="+backend.URL+"/secret", "--forward-headers-file="+headersPath)
	})

	// One node keeps its initial flags, and another has none.
	collector := cluster.FindNode("collector-0")
	collector.Command = slices.DeleteFunc(collector.Command, func(argument string) bool {
		name, _, _ := strings.Cut(strings.TrimPrefix(argument, "--"), "=")
		return state.Settings{}.ListFlags()[name] != ""
	})
	for _, id := range []string{"collector-0", "worker-1"} {
		cluster.restartNode(t, id)
	}
	status := cluster.waitForStatus(t, func(api.Status) bool { return true })
	if actual := fmt.Sprint(status.SampleRatio, status.HoldSeconds, status.LatenessSeconds, status.PartitionCount); actual != "1 3 100 2" {
		t.Errorf("the ratio, hold, lateness and partition count are %s, expected 1 3 100 2", actual)
	}
	span := sentSpan{TraceNumber: 1, Name: "folded", EndTime: time.Now().Unix()}
	cluster.exportSpans(t, []sentSpan{span})
	waitUntil(t, func() error {
		trace, err := cluster.client.GetTrace(t.Context(), span.getTraceID().String())
		if actual := authorization.Load(); actual != "Bearer secret" || trace.Status != api.TraceComplete || trace.KeepReason != "sample" {
			return fmt.Errorf("the trace is %+v and the backend got the header %v, expected a forwarded sample: %w", trace, actual, err)
		}
		settings, err := cluster.client.GetSettings(t.Context())
		if encoded := string(state.Encode(settings)); strings.Contains(encoded, "secret") {
			t.Fatalf("the settings are %s, expected no credential", encoded)
		}
		return err
	})
}
