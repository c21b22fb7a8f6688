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
	"github.com/spanfold/spanfold/internal/meta/etcdstore"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// compareResponses requires the release's responses, after normalize has been applied to the lines of both sides.
// It ignores a line that becomes empty.
func (cluster environment) compareResponses(t *testing.T, version release, normalize func(line string) string) {
	t.Helper()
	recorded, err := os.ReadFile(version.formatPath(responsesFile))
	requireNoError(t, err)
	expected := strings.Split(strings.TrimSuffix(string(recorded), "\n"), "\n")
	var actual []string
	waitUntil(t, func() (err error) {
		actual, err = listResponses(t.Context(), cluster.client, version.readSpans(t, spansFile))
		return err
	})
	surplusByLine := map[string]int{}
	for line := range strings.SplitSeq(strings.Join(actual, "\n"), "\n") { // An attribute can have a line break.
		surplusByLine[normalize(line)]++
	}
	for _, line := range expected {
		surplusByLine[normalize(line)]--
	}
	for line, surplus := range surplusByLine {
		if surplus != 0 && line != "" {
			t.Errorf("the responses differ from %s by %+d of: %s", version.formatPath(responsesFile), surplus, line)
		}
	}
}

// compareWithSpans derives some results from the spans, so it does not rely on the release's responses.
// The last window holds spans that the release had reduced and spans that it had not. All have its semantics.
func (cluster environment) compareWithSpans(t *testing.T, version release) {
	t.Helper()
	spans, expected, actual := version.readSpans(t, spansFile), map[string]uint64{}, map[string]uint64{}
	groupsBySpanName := map[string]string{
		"events": "timeouts map[event.exception.type:TimeoutError]", "links": "retries map[link.relation:retry]",
		"one_line": "statements map[]", "two_lines": "statements map[]", "deletion": "statements map[]",
	}
	if version == legacyRelease {
		groupsBySpanName = map[string]string{
			"events": "timeouts map[event.exception.type:IOError]", "links": "retries map[link.relation:batch]",
			"one_line": "statements map[]",
		}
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

// checkHistogramSums requires each window to have the sum of all its spans or none, which the release's windows have.
func (cluster environment) checkHistogramSums(t *testing.T, version release) {
	t.Helper()
	spans, sumsByWindow, missingCount := version.readSpans(t, spansFile), map[int64]int64{}, 0
	for _, span := range spans {
		sumsByWindow[span.getWindow()] += span.TraceNumber * int64(time.Millisecond)
	}
	for _, rule := range []string{"native_latency", "bounded_latency"} {
		query := api.ResultQuery{Rule: rule, End: new(findEnd(spans))}
		requireNoError(t, cluster.client.StreamResults(t.Context(), query, func(result api.Result) error {
			if expected := fmt.Sprint(sumsByWindow[result.WindowStart]); result.Sum == "" {
				missingCount++
			} else if result.Sum != expected {
				t.Errorf("rule %s, window %d: sum is %s, expected %s or none", rule, result.WindowStart, result.Sum, expected)
			}
			return nil
		}))
	}
	if missingCount == 0 {
		t.Error("every histogram has a sum, expected none in the windows that the release sealed")
	}
}

func TestInspectVerifiesEveryFixture(t *testing.T) {
	archives, err := filepath.Glob("testdata/*/*.tar.zst")
	if len(archives) == 0 {
		t.Fatalf("testdata has no archive: %v", err)
	}
	for _, archive := range archives {
		directory := clustertest.ExtractArchive(t, archive)
		output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "inspect", directory).CombinedOutput()
		if err != nil {
			t.Errorf("inspect of %s ended with %v:\n%s", archive, err, output)
		}
	}
}

func TestCrashedClusterRecovers(t *testing.T) {
	runForReleases(t, releases, checkCrashedClusterRecovers)
}

func checkCrashedClusterRecovers(t *testing.T, version release) {
	cluster := startCluster(t, localcluster.Options{DataDirectory: version.extractArchive(t, crashArchive)})
	end := findEnd(version.readSpans(t, spansFile))
	cluster.waitForStatus(t, func(status api.Status) bool { return status.SealedBefore >= end && status.Redundant })
	cluster.compareResponses(t, version, strings.TrimSpace)
	cluster.compareWithSpans(t, version)
	cluster.checkHistogramSums(t, version)
	checkRuleUpgrade(t, version, cluster)

	status := cluster.waitForStatus(t, func(api.Status) bool { return true })
	newSpan := sentSpan{TraceNumber: 500, Name: "selected", EndTime: status.ClusterTime}
	cluster.exportSpans(t, []sentSpan{newSpan})
	if version != legacyRelease {
		cluster.checkFoldedIndex(t, status.ClusterTime)
	}
	waitUntil(t, func() error {
		actual, err := describeTrace(t.Context(), cluster.client, newSpan)
		if err == nil && !strings.Contains(actual, "keep_reason=rule") {
			return fmt.Errorf("the new trace is %s, expected that the release's keep rule matches it", actual)
		}
		return err
	})
}

// checkFoldedIndex sends an error and a new root of a trace that only the release's folded index remembers.
func (cluster environment) checkFoldedIndex(t *testing.T, endTime int64) {
	span := sentSpan{TraceNumber: 22, Name: "failure", EndTime: endTime}
	cluster.exportSpans(t, []sentSpan{span, {TraceNumber: span.TraceNumber, Name: "error", EndTime: endTime}})
	waitUntil(t, func() error {
		actual, err := describeTrace(t.Context(), cluster.client, span)
		if expected := "incomplete [folded_earlier"; err == nil && !strings.HasPrefix(actual, expected) {
			return fmt.Errorf("the returning trace is %s, expected %s", actual, expected)
		}
		return err
	})
}

func TestFutureSpansCountOnce(t *testing.T) {
	runForReleases(t, listReleasesFrom("0.2.0"), checkFutureSpansCountOnce)
}

func checkFutureSpansCountOnce(t *testing.T, version release) {
	cluster := startCluster(t, localcluster.Options{DataDirectory: version.extractArchive(t, futureArchive)})
	spans := version.readSpans(t, futureSpansFile)
	window := spans[0].getWindow()
	cluster.exportSpans(t, spans)
	cluster.waitForStage(t, "merged")
	waitUntil(t, func() error {
		actual, err := cluster.countSpansFrom(t, window)
		if err == nil && actual != len(spans) {
			return fmt.Errorf("window %d has %d spans, expected %d", window, actual, len(spans))
		}
		return err
	})
}

func (cluster environment) countSpansFrom(t *testing.T, window int64) (spanCount int, err error) {
	query := api.ResultQuery{Rule: "spans", Start: &window}
	err = cluster.client.StreamResults(t.Context(), query, func(result api.Result) error {
		spanCount += int(result.Count)
		return nil
	})
	return spanCount, err
}

func TestBucketIsRead(t *testing.T) {
	runForReleases(t, releases, checkBucketIsRead)
}

func checkBucketIsRead(t *testing.T, version release) {
	_, config := clustertest.StartSeaweedFS(t)
	directory := version.extractArchive(t, bucketArchive)
	uploadBucket(t, config, filepath.Join(directory, bucketDirectoryName))
	cluster := startCluster(t, localcluster.Options{DataDirectory: directory, NodeArguments: listBucketArguments(config)})
	cluster.compareResponses(t, version, strings.TrimSpace)
	// The release's backup can be updated, although that of legacyRelease has no history ID.
	requireNoError(t, cluster.runCommand(t, "backup", version.extractArchive(t, backupArchive)))
}

func TestBackupIsRestored(t *testing.T) {
	runForReleases(t, releases, checkBackupIsRestored)
}

func checkBackupIsRestored(t *testing.T, version release) {
	cluster := startCluster(t, localcluster.Options{WorkerCount: 2})
	requireNoError(t, cluster.runCommand(t, "restore", version.extractArchive(t, backupArchive)))
	cluster.checkRestoredData(t, version)
	checkRuleUpgrade(t, version, cluster)
}

func TestRestoredClusterHasPartialGap(t *testing.T) {
	runForReleases(t, releases, checkRestoredClusterHasPartialGap)
}

func checkRestoredClusterHasPartialGap(t *testing.T, version release) {
	directory := version.extractArchive(t, restoredArchive)
	startCluster(t, localcluster.Options{DataDirectory: directory, WorkerCount: 2}).checkRestoredData(t, version)
}

func TestRolledBackClusterCannotUpdateLaterBackup(t *testing.T) {
	runForReleases(t, releases, checkRolledBackClusterCannotUpdateLaterBackup)
}

func checkRolledBackClusterCannotUpdateLaterBackup(t *testing.T, version release) {
	backupDirectory, earlierArchive := t.TempDir(), filepath.Join(t.TempDir(), "earlier.tar.zst")
	saveBackup := func(dataDirectory string) error {
		cluster := startCluster(t, localcluster.Options{DataDirectory: dataDirectory, WorkerCount: 2})
		err := cluster.runCommand(t, "backup", backupDirectory)
		requireNoError(t, cluster.Stop())
		return err
	}
	dataDirectory := version.extractArchive(t, restoredArchive)
	requireNoError(t, saveBackup(dataDirectory))
	clustertest.WriteArchive(t, earlierArchive, dataDirectory)
	requireNoError(t, saveBackup(dataDirectory))
	actual := saveBackup(clustertest.ExtractArchive(t, earlierArchive))
	if expected := "may be a copy or rolled back"; !strings.Contains(fmt.Sprint(actual), expected) {
		t.Errorf("the error is %v, expected %q", actual, expected)
	}
}

func TestOnlyExplicitFlagShortensRetention(t *testing.T) {
	runForReleases(t, releases, checkOnlyExplicitFlagShortensRetention)
}

func checkOnlyExplicitFlagShortensRetention(t *testing.T, version release) {
	cluster := clustertest.StartCluster(t, localcluster.Options{
		DataDirectory: version.extractArchive(t, restoredArchive), CollectorCount: 1, WorkerCount: 2,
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
func (cluster environment) checkRestoredData(t *testing.T, version release) {
	end := findEnd(version.readSpans(t, spansFile))
	cluster.compareResponses(t, version, func(line string) string { return selectRestoredFields(line, end) })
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
