package upgrade

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/localcluster/clustertest"
)

var releasedExecutable = flag.String("released-executable", "", "Replace the fixtures with data of this binary.")

// TestGenerateFixtures runs the released binary. Each step starts from the files of the previous one.
func TestGenerateFixtures(t *testing.T) {
	if *releasedExecutable == "" {
		t.Skip("it needs -released-executable")
	}
	requireNoError(t, os.MkdirAll(filepath.Dir(crashArchive), 0o750))
	_ = t.Run("crash", generateCrash) && t.Run("bucket", generateBucketAndBackup) && t.Run("restored", generateRestored)
}

func readSpans(t *testing.T) (spans []sentSpan) {
	encoded, err := os.ReadFile(spansPath)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(encoded, &spans))
	return spans
}

// generateCrash kills a cluster whose last window has merged residuals, a closed stream and an open stream.
func generateCrash(t *testing.T) {
	directory := t.TempDir()
	cluster := startCluster(t, localcluster.Options{
		Executable: *releasedExecutable, DataDirectory: directory, RulesPath: "testdata/rules.yaml",
	})
	var spans []sentSpan
	sendSpans := func(batch ...sentSpan) {
		cluster.exportSpans(t, batch)
		spans = append(spans, batch...)
	}
	startTime := time.Now().Unix()
	sendSpans(buildBatch(20, startTime)...)
	sendSpans(buildBatch(40, startTime-2*windowSeconds)...)
	sendSpans(sentSpan{TraceNumber: 1, Name: "late_error", EndTime: startTime})
	cluster.waitForStage(t, "merged")
	sendSpans(sentSpan{TraceNumber: 1, Name: "failure", EndTime: startTime})
	const addedRules = `groups: [{name: added, rules: [{record: added, expr: '{} | count_over_time() by (status)'}]}]`
	request := api.ApplyRequest{Files: []api.RuleFile{{Name: "added.yaml", Content: addedRules}}}
	_, err := cluster.client.ApplyRules(t.Context(), request)
	requireNoError(t, err)
	cluster.waitForStatus(t, func(status api.Status) bool { return status.ClosedBefore > startTime })

	openTime := time.Now().Unix()
	sendSpans(buildBatch(60, openTime)...)
	outOfWindow := sentSpan{TraceNumber: 2, Name: "folded", EndTime: startTime}
	cluster.exportSpans(t, append(buildBatch(60, openTime), outOfWindow))
	cluster.waitForStage(t, "merged")
	cluster.waitForStatus(t, func(status api.Status) bool { return status.SealedBefore > startTime })
	waitUntil(t, func() error { return checkFileExists(directory, "*/objects/archive.*") })

	// The clean stop leaves unreduced records in objects, and the kill leaves them in segments.
	sendSpans(buildBatch(80, openTime)...)
	requireNoError(t, cluster.StopNode("collector-0", syscall.SIGTERM))
	requireNoError(t, cluster.RestartNode("collector-0"))
	cluster.waitForStatus(t, func(status api.Status) bool {
		collector := status.Nodes[0]
		return collector.PID == cluster.FindProcess("collector-0") && collector.Accepting && collector.RuleSet == 2
	})
	sendSpans(buildBatch(100, openTime)...)
	cluster.exportSpans(t, buildBatch(60, openTime))
	cluster.waitForStage(t, "decided")
	sendSpans(buildBatch(120, openTime)...)
	requireMergedCount(t, cluster, openTime, len(buildBatch(60, openTime)))
	for _, node := range cluster.Description.Nodes {
		requireNoError(t, cluster.SignalNode(node.ID, syscall.SIGKILL))
	}
	requireNoError(t, cluster.Stop())
	for _, collection := range []string{"streams", "log", "archive", "blocks", "runs", "results"} {
		requireNoError(t, checkFileExists(directory, "*/objects/"+collection+".*"))
	}
	clustertest.WriteArchive(t, crashArchive, directory)
	encoded, err := json.Marshal(spans)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(spansPath, append(encoded, '\n'), 0o600))
}

// requireMergedCount checks that the window of endTime is open, and that its residuals hold expected spans.
func requireMergedCount(t *testing.T, cluster environment, endTime int64, expected int) {
	var actual int
	query := api.ResultQuery{Rule: "spans", Start: new(endTime - endTime%windowSeconds)}
	requireNoError(t, cluster.client.StreamResults(t.Context(), query, func(result api.Result) error {
		actual += int(result.Count)
		return nil
	}))
	status, err := cluster.client.GetStatus(t.Context())
	requireNoError(t, err)
	if actual != expected || status.AdmissionFloor > endTime {
		t.Fatalf("the merged count is %d and the floor %d, expected %d and at most %d",
			actual, status.AdmissionFloor, expected, endTime)
	}
}

// generateBucketAndBackup recovers from the crash with object storage, and records the responses.
func generateBucketAndBackup(t *testing.T) {
	_, config := clustertest.StartSeaweedFS(t)
	directory, spans := clustertest.ExtractArchive(t, crashArchive), readSpans(t)
	// As at any later date, the roots that decide has not seen are older than --trace-memory.
	time.Sleep(time.Until(time.Unix(findEnd(spans), 0).Add(65 * time.Second)))
	cluster := startCluster(t, localcluster.Options{
		Executable: *releasedExecutable, DataDirectory: directory, NodeArguments: listBucketArguments(config),
	})
	cluster.waitForStatus(t, func(status api.Status) bool { return status.SealedBefore >= findEnd(spans) })
	lines, err := listResponses(t.Context(), cluster.client, spans)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(responsesPath, []byte(strings.Join(lines, "\n")+"\n"), 0o600))

	backupDirectory := t.TempDir()
	requireNoError(t, cluster.runCommand(t, "backup", backupDirectory))
	clustertest.WriteArchive(t, backupArchive, backupDirectory)
	requireNoError(t, cluster.Stop())
	downloadBucket(t, config, filepath.Join(directory, bucketDirectoryName))
	for _, collection := range []string{"blocks", "results"} {
		requireNoError(t, checkFileExists(directory, bucketDirectoryName+"/*/"+collection+".*"))
	}
	clustertest.WriteArchive(t, bucketArchive, directory)
}

// generateRestored saves a new cluster that has received the backup.
func generateRestored(t *testing.T) {
	directory := t.TempDir()
	options := localcluster.Options{Executable: *releasedExecutable, DataDirectory: directory, WorkerCount: 2}
	cluster := startCluster(t, options)
	requireNoError(t, cluster.runCommand(t, "restore", clustertest.ExtractArchive(t, backupArchive)))
	requireNoError(t, cluster.Stop())
	clustertest.WriteArchive(t, restoredArchive, directory)
}
