package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/localcluster/clustertest"
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/state"
)

func beginClusterTest(t *testing.T) {
	if testing.Short() {
		t.Skip("this test starts a cluster")
	}
	t.Parallel()
}

// compareResponses requires the release's responses, after normalize has been applied to the lines of both sides.
// It ignores a line that becomes empty.
func (cluster environment) compareResponses(t *testing.T, normalize func(line string) string) {
	t.Helper()
	recorded, err := os.ReadFile(responsesPath)
	requireNoError(t, err)
	expected := strings.Split(strings.TrimSuffix(string(recorded), "\n"), "\n")
	var actual []string
	waitUntil(t, func() (err error) {
		actual, err = listResponses(t.Context(), cluster.client, readSpans(t))
		return err
	})
	surplusByLine := map[string]int{}
	for _, line := range actual {
		surplusByLine[normalize(line)]++
	}
	for _, line := range expected {
		surplusByLine[normalize(line)]--
	}
	for line, surplus := range surplusByLine {
		if surplus != 0 && line != "" {
			t.Errorf("the responses differ from %s by %+d of: %s", responsesPath, surplus, line)
		}
	}
}

// compareWithSpans derives some results from the spans, so it does not rely on the release's responses.
// The last window holds spans that the release had reduced and spans that it had not. All have its semantics.
func (cluster environment) compareWithSpans(t *testing.T) {
	t.Helper()
	spans, expected, actual := readSpans(t), map[string]uint64{}, map[string]uint64{}
	groupsBySpanName := map[string]string{
		"events": "timeouts map[event.exception.type:IOError]", "links": "retries map[link.relation:batch]",
		"one_line": "statements map[]",
	}
	for _, span := range spans {
		expected[fmt.Sprint(span.getWindow(), " spans map[]")]++
		if group := groupsBySpanName[span.Name]; group != "" {
			expected[fmt.Sprint(span.getWindow(), " ", group)]++
		}
	}
	for _, rule := range []string{"spans", "timeouts", "retries", "statements"} {
		query := api.ResultQuery{Rule: rule, End: new(findEnd(spans))}
		requireNoError(t, cluster.client.StreamResults(t.Context(), query, func(result api.Result) error {
			actual[fmt.Sprint(result.WindowStart, " ", rule, " ", result.Group)] += result.Count
			return nil
		}))
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("the counts are\n%v\nexpected\n%v", actual, expected)
	}
}

func TestInspectVerifiesEveryFixture(t *testing.T) {
	for _, archive := range []string{crashArchive, bucketArchive, backupArchive, restoredArchive} {
		directory := clustertest.ExtractArchive(t, archive)
		output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "inspect", directory).CombinedOutput()
		if err != nil {
			t.Errorf("inspect of %s ended with %v:\n%s", archive, err, output)
		}
	}
}

func TestCrashedClusterRecovers(t *testing.T) {
	beginClusterTest(t)
	cluster := startCluster(t, localcluster.Options{DataDirectory: clustertest.ExtractArchive(t, crashArchive)})
	end := findEnd(readSpans(t))
	cluster.waitForStatus(t, func(status api.Status) bool { return status.SealedBefore >= end && status.Redundant })
	cluster.compareResponses(t, strings.TrimSpace)
	cluster.compareWithSpans(t)
	checkRuleUpgrade(t, cluster)

	status := cluster.waitForStatus(t, func(api.Status) bool { return true })
	newSpan := sentSpan{TraceNumber: 500, Name: "selected", EndTime: status.ClusterTime}
	cluster.exportSpans(t, []sentSpan{newSpan})
	waitUntil(t, func() error {
		actual, err := describeTrace(t.Context(), cluster.client, newSpan)
		if err == nil && !strings.Contains(actual, "keep_reason=rule") {
			return fmt.Errorf("the new trace is %s, expected that the release's keep rule matches it", actual)
		}
		return err
	})
}

func TestBucketIsRead(t *testing.T) {
	beginClusterTest(t)
	_, config := clustertest.StartSeaweedFS(t)
	directory := clustertest.ExtractArchive(t, bucketArchive)
	uploadBucket(t, config, filepath.Join(directory, bucketDirectoryName))
	cluster := startCluster(t, localcluster.Options{DataDirectory: directory, NodeArguments: listBucketArguments(config)})
	cluster.compareResponses(t, strings.TrimSpace)
	// The release's backup has no history ID, and can still be updated.
	requireNoError(t, cluster.runCommand(t, "backup", clustertest.ExtractArchive(t, backupArchive)))
}

func TestBackupIsRestored(t *testing.T) {
	beginClusterTest(t)
	cluster := startCluster(t, localcluster.Options{WorkerCount: 2})
	requireNoError(t, cluster.runCommand(t, "restore", clustertest.ExtractArchive(t, backupArchive)))
	cluster.checkRestoredData(t)
	checkRuleUpgrade(t, cluster)
}

func TestRestoredClusterHasPartialGap(t *testing.T) {
	beginClusterTest(t)
	directory := clustertest.ExtractArchive(t, restoredArchive)
	startCluster(t, localcluster.Options{DataDirectory: directory, WorkerCount: 2}).checkRestoredData(t)
}

func TestRolledBackClusterCannotUpdateLaterBackup(t *testing.T) {
	beginClusterTest(t)
	backupDirectory, earlierArchive := t.TempDir(), filepath.Join(t.TempDir(), "earlier.tar.zst")
	saveBackup := func(dataDirectory string) error {
		cluster := startCluster(t, localcluster.Options{DataDirectory: dataDirectory, WorkerCount: 2})
		err := cluster.runCommand(t, "backup", backupDirectory)
		requireNoError(t, cluster.Stop())
		return err
	}
	dataDirectory := clustertest.ExtractArchive(t, restoredArchive)
	requireNoError(t, saveBackup(dataDirectory))
	clustertest.WriteArchive(t, earlierArchive, dataDirectory)
	requireNoError(t, saveBackup(dataDirectory))
	actual := saveBackup(clustertest.ExtractArchive(t, earlierArchive))
	if expected := "may be a copy or rolled back"; !strings.Contains(fmt.Sprint(actual), expected) {
		t.Errorf("the error is %v, expected %q", actual, expected)
	}
}

func TestOnlyExplicitFlagShortensRetention(t *testing.T) {
	beginClusterTest(t)
	cluster := clustertest.StartCluster(t, localcluster.Options{
		DataDirectory: clustertest.ExtractArchive(t, restoredArchive), CollectorCount: 1, WorkerCount: 2,
		NodeArguments: append(slices.Clip(nodeArguments), "--span-retention=24h"),
	})
	var snapshot state.Snapshot
	waitUntil(t, func() error {
		status, err := api.NewClient(cluster.Description.API).GetStatus(t.Context())
		if err != nil {
			return err
		}
		store, err := etcdstore.Open([]string{status.Nodes[len(status.Nodes)-1].MetaAddress}, nil)
		requireNoError(t, err)
		defer store.Close()
		snapshot.Nodes, err = state.ReadRecords[state.Node](store, state.KindNode.Range())
		return err
	})
	const previous = 876000 * time.Hour
	expected := state.Retention{TraceRetention: previous, SpanRetention: 24 * time.Hour, ResultRetention: previous}
	if actual := snapshot.FindRetention(); actual != expected {
		t.Errorf("the retention is %+v, expected %+v", actual, expected)
	}
}

// selectRestoredFields omits the rule windows that were open at the backup, and the status of a trace.
func selectRestoredFields(line string, end int64) string {
	lastMinute := fmt.Sprint("result minutely_amount ", (end-1)/60*60)
	if strings.HasPrefix(line, "result daily_") || strings.HasPrefix(line, lastMinute) {
		return ""
	}
	prefix, remainder, isStoredTrace := strings.Cut(line, " keep_reason=")
	if !isStoredTrace {
		return line
	}
	return fmt.Sprint(strings.Fields(prefix)[:2], remainder)
}

// checkRestoredData requires the release's data, and that the windows after the backup are partial.
func (cluster environment) checkRestoredData(t *testing.T) {
	end := findEnd(readSpans(t))
	cluster.compareResponses(t, func(line string) string { return selectRestoredFields(line, end) })
	// The backup followed the seal of the last window, which had lasted for the lateness of 100 s.
	windows, err := cluster.client.ListWindows(t.Context(), new(end+5*windowSeconds), new(end+10*windowSeconds))
	requireNoError(t, err)
	isOutsideGap := func(window api.Window) bool {
		return window.State != api.StatePartial || !strings.Contains(fmt.Sprint(window.WaitingFor), "restored backup")
	}
	if len(windows) != 5 || slices.ContainsFunc(windows, isOutsideGap) {
		t.Errorf("the windows after the backup are %+v, expected 5 partial ones that name it", windows)
	}
}
