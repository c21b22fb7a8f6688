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
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

var releasedExecutable = flag.String("released-executable", "",
	"Replace the fixtures of the last entry of releases with data of this binary.")

// TestGenerateFixtures runs the released binary. Each step starts from the files of an earlier one.
func TestGenerateFixtures(t *testing.T) {
	if *releasedExecutable == "" {
		t.Skip("it needs -released-executable")
	}
	version := releases[len(releases)-1]
	requireNoError(t, os.MkdirAll(version.formatPath(""), 0o750))
	runStep := func(name string, generate func(*testing.T, release)) bool {
		return t.Run(name, func(t *testing.T) { generate(t, version) })
	}
	_ = runStep("crash", generateCrash) && runStep("bucket", generateBucketAndBackup) &&
		runStep("restored", generateRestored) && runStep("future", generateFuture)
}

func (version release) readSpans(t *testing.T, name string) (spans []sentSpan) {
	encoded, err := os.ReadFile(version.formatPath(name))
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(encoded, &spans))
	return spans
}

func (version release) writeSpans(t *testing.T, name string, spans []sentSpan) {
	encoded, err := json.Marshal(spans)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(version.formatPath(name), append(encoded, '\n'), 0o600))
}

func (cluster environment) killNodes(t *testing.T) {
	for _, node := range cluster.Description.Nodes {
		requireNoError(t, cluster.SignalNode(node.ID, syscall.SIGKILL))
	}
	requireNoError(t, cluster.Stop())
}

// generateCrash kills a cluster whose last window has merged residuals, a closed stream and an open stream.
func generateCrash(t *testing.T, version release) {
	directory := t.TempDir()
	// Remote write stops after the first window with spans, so its cursors have a backlog.
	sentWindowEnd := time.Now().Unix()/windowSeconds*windowSeconds - windowSeconds
	receiver, arguments := startRemoteWriteReceiver(t, sentWindowEnd)
	cluster := startCluster(t, localcluster.Options{
		Executable: *releasedExecutable, DataDirectory: directory, RulesPath: "testdata/rules.yaml", NodeArguments: arguments,
	})
	var spans []sentSpan
	sendSpans := func(batch ...sentSpan) {
		cluster.exportSpans(t, batch)
		spans = append(spans, batch...)
	}
	startTime := time.Now().Unix()
	sendSpans(buildBatch(20, startTime)...)
	firstWindowSpans := buildBatch(40, sentWindowEnd-1)
	sendSpans(firstWindowSpans...)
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
	waitUntil(t, func() error { return receiver.checkCounts(countSpansByWindowEnd(firstWindowSpans)) })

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
	batchLength := len(buildBatch(60, openTime))
	requireMergedCount(t, cluster, openTime, batchLength, 3*batchLength) // The fourth batch must not be merged.
	cluster.killNodes(t)
	requireNoError(t, checkFileExists(directory, "*/node-id-v1"))
	for _, collection := range strings.Fields("streams log archive folded counts outputs blocks runs results") {
		requireNoError(t, checkFileExists(directory, "*/objects/"+collection+".*"))
	}
	clustertest.WriteArchive(t, version.formatPath(crashArchive), directory)
	version.writeSpans(t, spansFile, spans)
}

// generateFuture kills the cluster again while its downtime is an unconfirmed clock step.
// The windows of current spans are then beyond the clock skew.
func generateFuture(t *testing.T, version release) {
	directory := version.extractArchive(t, crashArchive)
	// The crash was within the lateness of 100 s after the last window, and a clock step has at least 60 s.
	time.Sleep(time.Until(time.Unix(findEnd(version.readSpans(t, spansFile)), 0).Add(160 * time.Second)))
	cluster := startCluster(t, localcluster.Options{Executable: *releasedExecutable, DataDirectory: directory})
	cluster.waitForStage(t, "cut")
	spans := buildBatch(140, time.Now().Unix())
	cluster.exportSpans(t, spans)
	cluster.waitForStage(t, "decided")
	cluster.killNodes(t)
	requireNoError(t, checkFileExists(directory, "*/objects/future.*"))
	clustertest.WriteArchive(t, version.formatPath(futureArchive), directory)
	version.writeSpans(t, futureSpansFile, spans)
}

// requireMergedCount checks that the window of endTime is open, and how many spans its residuals hold.
// From release 0.3.0 on, they also hold spans that are still in their hold.
func requireMergedCount(t *testing.T, cluster environment, endTime int64, minCount, maxCount int) {
	actual, err := cluster.countSpansFrom(t, endTime-endTime%windowSeconds)
	requireNoError(t, err)
	status, err := cluster.client.GetStatus(t.Context())
	requireNoError(t, err)
	if actual < minCount || actual > maxCount || status.AdmissionFloor > endTime {
		t.Fatalf("the merged count is %d and the floor %d, expected %d to %d and at most %d",
			actual, status.AdmissionFloor, minCount, maxCount, endTime)
	}
}

// generateBucketAndBackup recovers from the crash with object storage, and records the responses.
func generateBucketAndBackup(t *testing.T, version release) {
	_, config := clustertest.StartSeaweedFS(t)
	directory, spans := version.extractArchive(t, crashArchive), version.readSpans(t, spansFile)
	// As at any later date, the roots that decide has not seen are older than --trace-memory.
	time.Sleep(time.Until(time.Unix(findEnd(spans), 0).Add(65 * time.Second)))
	cluster := startCluster(t, localcluster.Options{
		Executable: *releasedExecutable, DataDirectory: directory, NodeArguments: listBucketArguments(config),
	})
	cluster.waitForStatus(t, func(status api.Status) bool { return status.SealedBefore >= findEnd(spans) })
	lines, err := listResponses(t.Context(), cluster.client, spans)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(version.formatPath(responsesFile), []byte(strings.Join(lines, "\n")+"\n"), 0o600))

	backupDirectory := t.TempDir()
	requireNoError(t, cluster.runCommand(t, "backup", backupDirectory))
	clustertest.WriteArchive(t, version.formatPath(backupArchive), backupDirectory)
	requireNoError(t, cluster.Stop())
	downloadBucket(t, config, filepath.Join(directory, bucketDirectoryName))
	for _, collection := range []string{"blocks", "results"} {
		requireNoError(t, checkFileExists(directory, bucketDirectoryName+"/*/"+collection+".*"))
	}
	clustertest.WriteArchive(t, version.formatPath(bucketArchive), directory)
}

// generateRestored saves a new cluster that has received the backup.
func generateRestored(t *testing.T, version release) {
	directory := t.TempDir()
	options := localcluster.Options{Executable: *releasedExecutable, DataDirectory: directory, WorkerCount: 2}
	cluster := startCluster(t, options)
	requireNoError(t, cluster.runCommand(t, "restore", version.extractArchive(t, backupArchive)))
	requireNoError(t, cluster.Stop())
	clustertest.WriteArchive(t, version.formatPath(restoredArchive), directory)
}
