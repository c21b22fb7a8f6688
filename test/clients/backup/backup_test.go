package backup

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/cli/inspect"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// upgradedRuleSet follows the fixture's two sets, because the sum of an attribute gets a new version.
const upgradedRuleSet = 3

// savedCluster is what the source cluster leaves for the restore.
type savedCluster struct {
	continuedEndTime            int64 // Of the root of traceContinuedAfterBackup.
	directory, earlierDirectory string
	summary                     backup.Summary
	spans                       []sentSpan // Those of the fixture.
	recentSpans                 []sentSpan // The others in the backup's sealed windows.
	responses                   []string
}

func TestReopenBackUpAndRestore(t *testing.T) {
	if testing.Short() {
		t.Skip("this test waits for the 30 s hold")
	}
	checkRestore(t, reopenAndSaveFixture(t))
}

// startProxy returns an --api flag for a proxy that passes each response to modifyResponse.
func startProxy(t *testing.T, apiURL string, modifyResponse func(*http.Response) error) string {
	target, err := url.Parse(apiURL)
	requireNoError(t, err)
	server := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }, ModifyResponse: modifyResponse, FlushInterval: -1})
	t.Cleanup(server.Close)
	return "--api=" + server.URL
}

// listResponses returns the fixture's sealed results, its windows and its rule changes as sorted JSON lines.
func listResponses(t *testing.T, client *api.Client, spans []sentSpan) (lines []string) {
	addLine := func(document any) error {
		encoded, err := json.Marshal(document)
		lines = append(lines, string(encoded))
		return err
	}
	end := findQueryEnd(spans)
	for _, rule := range []string{"amount", "amounts", "latency"} {
		requireNoError(t, client.StreamResults(t.Context(), api.ResultQuery{Rule: rule, End: &end}, func(result api.Result) error { return addLine(result) }))
	}
	windows, err := client.ListWindows(t.Context(), nil, &end)
	requireNoError(t, errors.Join(err, addLine(windows)))
	requireNoError(t, client.StreamRuleHistory(t.Context(), api.RuleHistoryQuery{Team: "sales"}, func(entry api.RuleHistoryEntry) error {
		if entry.Number == upgradedRuleSet {
			entry.ActiveUntil = 0 // A restore ends the newest rule set.
		}
		return addLine(entry)
	}))
	slices.Sort(lines)
	return lines
}

func reopenAndSaveFixture(t *testing.T) savedCluster {
	dataDirectory, spans := extractFixture(t)
	storageServer, config := clustertest.StartSeaweedFS(t)
	cluster, client := startCluster(t, dataDirectory, "--s3-url="+config.URL, "--s3-credentials-file="+config.CredentialsFile, "--s3-upload-age=2s")
	recentSpans := buildRootSpans(kindRule, tracePendingInBackup, traceContinuedAfterBackup, traceUnkeptBeforeRestore)
	waitForRuleSet(t, client, upgradedRuleSet)
	exportSpans(t, cluster, recentSpans)
	saved := savedCluster{directory: filepath.Join(t.TempDir(), "backup"), earlierDirectory: t.TempDir(), spans: spans}
	saved.continuedEndTime = recentSpans[1].EndTime
	apiFlag := "--api=" + cluster.Description.API
	expectFailure(t, "belongs to a running node", "inspect", cluster.FindNode("worker-0").DataDirectory)
	expectFailure(t, "is neither empty nor a backup", "backup", cluster.FindNode("worker-0").DataDirectory, apiFlag)

	expectFailure(t, "repeating the command continues it", "backup", saved.directory, startProxy(t, cluster.Description.API, func(response *http.Response) error {
		// The first objects are built from the logs, and each commit of decide renames them. The limit must reach later objects.
		response.Body = http.MaxBytesReader(nil, response.Body, 60_000)
		return nil
	}))
	expectFailure(t, "is not a complete backup", "restore", saved.directory, apiFlag)
	expectFailure(t, "backup.json: the file is missing", "inspect", saved.directory)
	saveIncrementally := func() {
		if saved.summary = decodeLines[backup.Summary](t, "backup", saved.directory, apiFlag)[0]; saved.summary.TransferredCount == 0 || saved.summary.TransferredCount >= saved.summary.ObjectCount {
			t.Errorf("the backup's summary is %+v, expected a transfer of some objects only", saved.summary)
		}
	}
	saveIncrementally()
	requireNoError(t, os.CopyFS(saved.earlierDirectory, os.DirFS(saved.directory)))
	triggerEtcdSnapshot(t, client, dataDirectory)

	// The spans in the fixture's unconsumed streams are counted and stored once.
	waitUntil(t, func() error { return checkResults(t.Context(), client, spans) })
	waitUntil(t, func() error { return checkTraces(t.Context(), client, slices.Concat(recentSpans, spans)) })
	saved.responses = listResponses(t, client, spans)

	decodeLines[backup.Summary](t, "backup", saved.directory, apiFlag)
	corruptPath := findLargestFile(t, saved.directory, "objects/archive.*.decide-*")
	invertByte(t, corruptPath, 0)
	expectFailure(t, filepath.Base(corruptPath)+": offset 0", "inspect", saved.directory)
	expectFailure(t, filepath.Base(corruptPath)+": offset 0", "restore", saved.directory, apiFlag)
	deletedPaths := deleteUploadedObjects(t, config, dataDirectory, saved.directory)
	exportAndWaitForDecide(t, cluster, client, buildChildSpans(tracePendingInBackup, traceIdleThenPending, traceWhollyPending))
	saveIncrementally()
	exportSpans(t, cluster, buildChildSpans(traceContinuedAfterBackup, traceBegunAfterBackup, traceIdleThenLostWithSource))
	saved.recentSpans = slices.DeleteFunc(recentSpans, func(span sentSpan) bool { return span.EndTime >= saved.summary.SealedBefore })
	for _, path := range deletedPaths {
		_, err := os.Stat(path)
		requireNoError(t, err)
	}
	checkBackupFiles(t, saved)
	expectFailure(t, "overlap this cluster's own windows", "restore", saved.directory, apiFlag)
	requireNoError(t, storageServer.Kill())
	expectFailure(t, "from object storage", "backup", t.TempDir(), apiFlag)
	requireNoError(t, cluster.Stop())
	checkEtcdSnapshot(t, dataDirectory)
	return saved
}

func checkBackupFiles(t *testing.T, saved savedCluster) {
	if actual, expected := len(decodeLines[inspect.Report](t, "inspect", saved.directory)), saved.summary.ObjectCount+1; actual != expected {
		t.Errorf("the backup has %d files, expected %d", actual, expected)
	}
	requireNoError(t, filepath.Walk(saved.directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has the mode %s, expected access by its owner only", path, info.Mode())
		}
		return err
	}))
}

// checkRestore restores into a cluster without object storage.
func checkRestore(t *testing.T, saved savedCluster) {
	creationTime := time.Now().Unix()
	cluster, client := startCluster(t, t.TempDir())
	apiFlag := "--api=" + cluster.Description.API
	expectFailure(t, "use another directory", "backup", saved.directory, apiFlag)
	now := time.Now().Unix()
	// These spans arrive before the rules. Trace 1000 begins after the cluster was created, but within the gap.
	newSpans := []sentSpan{{TraceNumber: 1000, Kind: kindError, EndTime: now + windowSeconds + 1}, {TraceNumber: 1000, IsChild: true, EndTime: now + windowSeconds + 1}}
	continuingSpans := slices.Concat(buildChildSpans(traceKeptBeforeRestore, traceBegunAfterBackup), buildRootSpans(kindFolded, traceUnkeptBeforeRestore),
		[]sentSpan{{TraceNumber: traceBegunAfterBackup, Kind: kindError, EndTime: now, startTime: creationTime}})
	exportAndWaitForDecide(t, cluster, client, slices.Concat(newSpans, continuingSpans))

	// The proxy drops the responses to objects that the cluster has committed.
	var objectCount atomic.Int64
	expectFailure(t, "repeating the command continues it", "restore", saved.directory, startProxy(t, cluster.Description.API, func(response *http.Response) error {
		if strings.HasSuffix(response.Request.URL.Path, "/objects") && int(objectCount.Add(1)) >= saved.summary.ObjectCount-2 {
			return errors.New("injected failure")
		}
		return nil
	}))
	interrupted := strings.Join(listResponses(t, client, saved.spans), "\n")
	if strings.Contains(interrupted, `"state":"sealed"`) {
		t.Errorf("an interrupted restore has sealed results, expected partial ones only:\n%s", interrupted)
	}
	expectFailure(t, "has not finished", "backup", t.TempDir(), apiFlag)
	if actual := decodeLines[backup.Summary](t, "restore", saved.directory, apiFlag)[0]; actual.TransferredCount < 1 || actual.TransferredCount > 2 {
		t.Errorf("the continued restore transferred %d objects, expected 1 or 2", actual.TransferredCount)
	}
	isAcrossGap := func(span sentSpan) bool { return expectedRestoredTraces[span.TraceNumber] != "" }
	requireNoError(t, checkTraces(t.Context(), client, slices.DeleteFunc(slices.Clone(saved.spans), isAcrossGap)))
	if actual := decodeLines[backup.Summary](t, "restore", saved.directory, apiFlag)[0]; actual.TransferredCount != 0 {
		t.Errorf("the repeated restore transferred %d objects, expected 0", actual.TransferredCount)
	}
	expectFailure(t, "would duplicate its data", "restore", saved.earlierDirectory, apiFlag)
	if actual := listResponses(t, client, saved.spans); !slices.Equal(actual, saved.responses) {
		t.Errorf("the restored cluster returns\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(saved.responses, "\n"))
	}
	waitForRuleSet(t, client, upgradedRuleSet+1)
	gapSpans, laterSpans := slices.Concat(newSpans, continuingSpans), exportTraceAfterGap(t, cluster, client)
	allSpans := slices.Concat(saved.spans, saved.recentSpans, gapSpans, laterSpans)
	waitUntil(t, func() error { return checkResults(t.Context(), client, allSpans, gapSpans...) })
	requireNoError(t, checkTraces(t.Context(), client, laterSpans))
	const maxClockSkewSeconds = 60
	checkWindowsOfGap(t, cluster, saved.summary.SealedBefore, now-now%windowSeconds+maxClockSkewSeconds)
	checkTracesAcrossGap(t, client, saved)
	checkTempoWarningsOfGap(t, cluster, saved)
	applyRules(t, client, 0.9)
	secondDirectory := t.TempDir()
	if actual := decodeLines[backup.Summary](t, "backup", secondDirectory, apiFlag)[0]; actual.RuleSetCount != 5 {
		t.Errorf("a backup of the restored cluster has %d rule sets, expected 5", actual.RuleSetCount)
	}
	checkDumpOfGap(t, secondDirectory, now-now%windowSeconds)
}
