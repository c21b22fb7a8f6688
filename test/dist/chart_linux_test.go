//go:build longtests

package dist

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// checkProbesDuringBackpressure makes the pods refuse spans one after the other, by a disk that fails its write probe.
func checkProbesDuringBackpressure(t *testing.T, cluster *podCluster) {
	for index, pod := range cluster.pods {
		path := filepath.Join(pod.directory, "node/objects")
		requireNoError(t, os.Rename(path, path+".moved"))
		baseURL, _, _ := strings.Cut(pod.readinessURL, "?")
		cluster.waitForStatusCode(t, http.StatusServiceUnavailable, baseURL+"?role=collector")
		if index == 0 { // The other pods take its spans and queries.
			cluster.waitForStatusCode(t, http.StatusServiceUnavailable, pod.readinessURL)
		}
	}
	cluster.waitForAllProbes(t)
}

func TestCorePodsFormCluster(t *testing.T) {
	cluster := startPods(t, "--set=restartLockTimeoutSeconds=5")
	statusArguments := []string{"status", "--api=" + cluster.pods[0].apiURL, "--ca-file=" + filepath.Join(cluster.directory, "certs/ca.crt")}
	if exec.CommandContext(t.Context(), cluster.executable, statusArguments...).Run() == nil {
		t.Error("status succeeded without a token, expected a refusal")
	}
	statusArguments = append(statusArguments, "--token-file=operator.token")
	if actual := runProgram(t, cluster.directory, cluster.executable, statusArguments...); !bytes.Contains(actual, []byte("spanfold-core-2")) {
		t.Errorf("status is %s, expected it to list spanfold-core-2", actual)
	}
	checkProbesDuringBackpressure(t, cluster)
	runProgram(t, cluster.directory, cluster.executable, statusArguments...)
	requireNoError(t, cluster.pods[2].command.Process.Signal(syscall.SIGTERM))
	requireNoError(t, cluster.pods[2].command.Wait())
}
