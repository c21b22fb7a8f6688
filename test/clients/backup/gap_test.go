package backup

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	promclient "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
)

// The numbers of the traces that have spans on both sides of the backup. Those below 1000 began in the fixture.
const (
	tracePendingInBackup        = 2001
	traceIdleThenPending        = 5
	traceWhollyPending          = 2002
	traceContinuedAfterBackup   = 2003
	traceBegunAfterBackup       = 2004
	traceKeptBeforeRestore      = 3
	traceUnkeptBeforeRestore    = 2005
	traceIdleThenLostWithSource = 15
	traceBegunBeforeRestore     = 1000
)

// expectedRestoredTraces holds the result of describeTrace in the restored cluster, by trace number.
var expectedRestoredTraces = map[uint64]string{
	tracePendingInBackup:        "incomplete [backup_gap] keep_reason=error folded=0 spans=[rule]",
	traceIdleThenPending:        "incomplete [backup_gap] keep_reason=error folded=0 spans=[rule]",
	traceWhollyPending:          "absent",
	traceContinuedAfterBackup:   "incomplete [backup_gap] keep_reason=rule folded=0 spans=[rule]",
	traceBegunAfterBackup:       "incomplete [backup_gap] keep_reason=error folded=0 spans=[error failure]",
	traceKeptBeforeRestore:      "incomplete [backup_gap] keep_reason=error folded=0 spans=[error failure failure]",
	traceUnkeptBeforeRestore:    "incomplete [backup_gap] keep_reason=rule folded=0 spans=[folded rule]",
	traceBegunBeforeRestore:     "incomplete [backup_gap] keep_reason=error folded=0 spans=[error failure]",
	traceIdleThenLostWithSource: expectedTraces[kindError],
}

func buildRootSpans(kind traceKind, traceNumbers ...uint64) (spans []sentSpan) {
	for _, traceNumber := range traceNumbers {
		spans = append(spans, sentSpan{TraceNumber: traceNumber, Kind: kind, EndTime: time.Now().Unix()})
	}
	return spans
}

func buildChildSpans(traceNumbers ...uint64) []sentSpan {
	spans := buildRootSpans(kindError, traceNumbers...)
	for index := range spans {
		spans[index].IsChild = true
	}
	return spans
}

// exportAndWaitForDecide returns once decide has committed spans, which is at least 15 s before their hold ends.
func exportAndWaitForDecide(t *testing.T, cluster *localcluster.Cluster, client *api.Client, spans []sentSpan) {
	exportSpans(t, cluster, spans)
	var coveringCut int64
	waitUntil(t, func() error {
		status, err := client.GetStatus(t.Context())
		if err == nil && coveringCut == 0 {
			coveringCut = status.Cuts["cut"] + 2 // The next cut's poll may have preceded the export.
		}
		if actual := status.Cuts["decided"]; err == nil && actual < coveringCut {
			return fmt.Errorf("the decided cut is %d, expected at least %d", actual, coveringCut)
		}
		return err
	})
}

func checkTempoWarningsOfGap(t *testing.T, cluster *localcluster.Cluster, saved savedCluster) {
	traceID, storedBefore := sentSpan{TraceNumber: traceIdleThenLostWithSource}.getTraceID(), saved.summary.StoredBefore
	for path, expected := range map[string]string{
		"/v2/traces/" + traceID.String():                            time.Unix(storedBefore, 0).UTC().Format(time.RFC3339) + " may be missing",
		fmt.Sprint("/search?limit=1000&start=1&end=", storedBefore): "some unmarked traces may lack spans",
	} {
		response, err := http.Get(cluster.Description.API + "/tempo/api" + path)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if actual := response.Header.Get("Warning"); !strings.Contains(actual, expected) {
			t.Errorf("%s has status %d and the warning %q, expected %q", path, response.StatusCode, actual, expected)
		}
	}
}

func checkTracesAcrossGap(t *testing.T, client *api.Client, saved savedCluster) {
	const traceMemorySeconds = 20
	storedBefore := saved.summary.StoredBefore
	idleTime := saved.continuedEndTime - saved.continuedEndTime%windowSeconds + windowSeconds + traceMemorySeconds
	for traceNumber, expected := range expectedRestoredTraces {
		actual, err := describeTrace(t.Context(), client, sentSpan{TraceNumber: traceNumber})
		if traceNumber == traceBegunAfterBackup {
			actual = strings.Replace(actual, api.ReasonOldRoot+" ", "", 1) // It applies if the cluster's start exceeded --trace-memory.
		}
		if traceNumber == traceContinuedAfterBackup && idleTime <= storedBefore { // The backup was slow to begin.
			expected = expectedTraces[kindRule]
		}
		if actual != expected {
			t.Errorf("trace %d is %q (%v), expected %q", traceNumber, actual, err, expected)
		}
	}
	getTrace := func(traceNumber uint64) (api.Trace, error) {
		return client.GetTrace(t.Context(), sentSpan{TraceNumber: traceNumber}.getTraceID().String())
	}
	if trace, err := getTrace(traceIdleThenLostWithSource); trace.AsOf != storedBefore {
		t.Errorf("a complete restored trace has as_of=%d (%v), expected %d", trace.AsOf, err, storedBefore)
	}
	if _, err := getTrace(traceWhollyPending); !strings.Contains(fmt.Sprint(err), "in the hold when the restored backup was taken") {
		t.Errorf("a trace without a span in the backup has the error %q, expected one that names the backup", err)
	}
}

// exportTraceAfterGap sends an error trace as soon as the current window is after the gap.
func exportTraceAfterGap(t *testing.T, cluster *localcluster.Cluster, client *api.Client) []sentSpan {
	var windowStart int64
	waitUntil(t, func() error {
		windows, err := client.ListWindows(t.Context(), new(time.Now().Unix()-windowSeconds), nil)
		for _, window := range windows {
			if !strings.Contains(fmt.Sprint(window.WaitingFor), "restored backup") {
				windowStart = window.WindowStart
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the windows are %+v, expected one after the gap", windows))
	})
	spans := []sentSpan{
		{TraceNumber: 1001, Kind: kindError, EndTime: windowStart + 1},
		{TraceNumber: 1001, IsChild: true, EndTime: windowStart + 1},
	}
	exportSpans(t, cluster, spans)
	return spans
}

// checkWindowsOfGap requires that neither the CLI nor PromQL calls a window in [start, end) sealed.
func checkWindowsOfGap(t *testing.T, cluster *localcluster.Cluster, start, end int64) {
	var partialCount int64
	arguments := []string{"query", "--windows", fmt.Sprint("--start=", start), fmt.Sprint("--end=", end)}
	for _, window := range decodeLines[api.Window](t, append(arguments, "--api="+cluster.Description.API)...) {
		if window.State == api.StatePartial && !window.Settled {
			partialCount++
		}
	}
	if expected := (end - start) / windowSeconds; partialCount != expected {
		t.Errorf("the gap has %d partial windows, expected %d", partialCount, expected)
	}
	client, err := promclient.NewClient(promclient.Config{Address: cluster.Description.API + "/prometheus"})
	requireNoError(t, err)
	query := fmt.Sprintf("group by (partial) (count_over_time(amount[%ds]))", end-start)
	actual, _, _, err := promv1.NewAPI(client).Query(t.Context(), query, time.Unix(end, 0))
	expected := fmt.Sprintf(`{partial="true"} => 1 @[%d]`, end)
	if fmt.Sprint(actual) != expected {
		t.Errorf("%s is %v (%v), expected %s", query, actual, err, expected)
	}
}

func checkDumpOfGap(t *testing.T, backupDirectory string, window int64) {
	var actual string
	for _, record := range decodeLines[dumpedRecord](t, "inspect", "--dump", backupDirectory) {
		if record.Value.Rule == "amount" && record.Value.WindowStart == window {
			actual += record.Value.State
		}
	}
	if actual != api.StatePartial {
		t.Errorf("the dumped result of window %d is %q, expected %q", window, actual, api.StatePartial)
	}
}
