package simulation_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/server/tempoapi"
	"github.com/spanfold/spanfold/internal/state"
)

// None of these traces is in the sample.
var (
	lateRootTraceID     = pcommon.TraceID{0x11}
	rejectedRootTraceID = pcommon.TraceID{0x12}
	wholeTraceID        = pcommon.TraceID{0x13}
	lateErrorTraceID    = pcommon.TraceID{0x14}
)

// sendUntilFinal repeats a request until it is acknowledged or rejected.
func (cluster *cluster) sendUntilFinal(spans ...testSpan) {
	for !cluster.exportSpans(drawElement(cluster, cluster.listMachines(state.RoleCollector)...), spans) {
		cluster.sleep(time.Second)
	}
}

// sendHealthyChildren sends 10 spans of each trace. Each span has a parent.
func (cluster *cluster) sendHealthyChildren(ids ...pcommon.TraceID) {
	var spans []testSpan
	for _, id := range ids {
		for index := 1; index <= 10; index++ {
			spans = append(spans, testSpan{traceID: id, index: index, endTime: cluster.Now()})
		}
	}
	cluster.sendUntilFinal(spans...)
}

func (cluster *cluster) sendErrorRoot(id pcommon.TraceID, clockError time.Duration) {
	cluster.sendUntilFinal(testSpan{traceID: id, endTime: cluster.Now().Add(clockError), isError: true})
}

func (cluster *cluster) fetchTempoDocument(path string, document any) {
	request := httptest.NewRequestWithContext(context.Background(), http.MethodGet, tempoapi.PathPrefix+path, nil)
	recorder := httptest.NewRecorder()
	tempoapi.NewHandler(cluster.getQueryService()).ServeHTTP(recorder, request)
	if err := json.Unmarshal(recorder.Body.Bytes(), document); err != nil {
		cluster.failures = append(cluster.failures, fmt.Errorf("GET %s returned %q: %w", path, recorder.Body, err))
	}
}

// describeInterfaces returns the native status of a trace, its Tempo status, and its name in a search.
func (cluster *cluster) describeInterfaces(id pcommon.TraceID) string {
	trace, err := cluster.getQueryService().GetTrace(context.Background(), id.String())
	if err != nil {
		return err.Error()
	}
	lookup := struct{ Status string }{Status: "COMPLETE"}
	cluster.fetchTempoDocument("api/v2/traces/"+id.String(), &lookup)
	var search struct {
		Traces []struct{ TraceID, RootTraceName string }
	}
	now := cluster.Now().Unix()
	cluster.fetchTempoDocument(fmt.Sprintf("api/search?limit=1000&start=%d&end=%d", now-7200, now), &search)
	name := "absent"
	for _, found := range search.Traces {
		if found.TraceID == id.String() {
			name = found.RootTraceName
		}
	}
	return fmt.Sprintf("%s%v %s %s", trace.Status, trace.Reasons, lookup.Status, name)
}

func (cluster *cluster) checkInterfaces(id pcommon.TraceID, expected string) {
	if actual := cluster.describeInterfaces(id); actual != expected {
		err := fmt.Errorf("at %s trace %s is %q, expected %q", cluster.Elapsed(), id, actual, expected)
		cluster.failures = append(cluster.failures, err)
	}
}

const (
	expectedComplete      = "complete[] COMPLETE operation"
	expectedFoldedEarlier = "incomplete[folded_earlier] PARTIAL <incomplete: folded_earlier> operation"
)

func TestErrorRootAfterTraceMemoryIsIncompleteUntilItExpires(t *testing.T) {
	t.Parallel()
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		backend := startExportRun(cluster).backend
		cluster.sleep(5 * time.Second)
		cluster.sendHealthyChildren(lateRootTraceID, rejectedRootTraceID)
		cluster.sleep(28 * time.Minute)
		cluster.sendErrorRoot(lateRootTraceID, 0)
		cluster.sendErrorRoot(rejectedRootTraceID, 24*time.Hour)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.checkPromises()
		cluster.checkInterfaces(lateRootTraceID, expectedFoldedEarlier)
		cluster.checkInterfaces(rejectedRootTraceID, "incomplete[folded_earlier] PARTIAL absent")
		cluster.checkInterfaces(wholeTraceID, expectedComplete)
		expected := []string{api.TraceComplete, api.TraceIncomplete, api.TraceIncomplete}
		if actual := slices.Sorted(slices.Values(backend.statuses)); !slices.Equal(actual, expected) {
			t.Errorf("the forwarded statuses are %q, expected %q", actual, expected)
		}

		// The folded spans reach the age of the retention 28 minutes before the error span does.
		var descriptions []string
		for end := cluster.Elapsed() + cluster.retention.TraceRetention*5/4; cluster.Elapsed() < end; {
			descriptions = slices.Compact(append(descriptions, cluster.describeTrace(lateRootTraceID)))
			cluster.sleep(20 * time.Second)
		}
		if expected := []string{"incomplete 1", "404"}; !slices.Equal(descriptions, expected) {
			t.Errorf("the trace was %q, expected %q", descriptions, expected)
		}
		for _, remaining := range cluster.readSnapshot().Objects {
			if !strings.HasPrefix(remaining.Name, "results.") {
				t.Errorf("object %s remains after the last trace has expired", remaining.Name)
			}
		}
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestSearchMarksPendingAndIncompleteTraces(t *testing.T) {
	t.Parallel()
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		startExportRun(cluster)
		cluster.sleep(5 * time.Second)
		cluster.sendHealthyChildren(lateErrorTraceID)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(time.Minute)
		cluster.sendErrorRoot(lateErrorTraceID, 0)
		cluster.sendHealthyChildren(wholeTraceID)
		cluster.sleep(15 * time.Second)
		cluster.checkInterfaces(wholeTraceID, "pending[] PARTIAL <pending> operation")
		cluster.sleep(time.Minute)
		cluster.checkInterfaces(wholeTraceID, expectedComplete)
		cluster.checkInterfaces(lateErrorTraceID, "incomplete[late_error] PARTIAL <incomplete: late_error> operation")
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

// TestReturningTracesUnderFaults sends the roots of traces around the time at which decide forgets their other spans.
func TestReturningTracesUnderFaults(t *testing.T) {
	t.Parallel()
	runSeedRange(t, max(*seedCount/16, 1), func(cluster *cluster) {
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
		settings := cluster.settings
		minReturnDelay := settings.TraceMemory + settings.MaxClockSkew
		var sent []testSpan
		for traceNumber := range 60 {
			id, start := pcommon.TraceID{1, byte(traceNumber)}, cluster.DrawDuration(2*time.Minute)
			cluster.startActivity(start, func() {
				cluster.sendSpan(testSpan{traceID: id, index: 1, endTime: cluster.Now()}, &sent)
			})
			cluster.startActivity(start+minReturnDelay+cluster.DrawDuration(3*time.Minute), func() {
				clockError := drawElement(cluster, 0, 0, 0, 24*time.Hour)
				cluster.sendSpan(testSpan{traceID: id, endTime: cluster.Now().Add(clockError), isError: true}, &sent)
			})
		}
		cluster.sleep(minReturnDelay)
		cluster.startFaults(4 * time.Minute)
		cluster.checkPromises()
	})
}

// editFoldedFiles restarts the workers, and calls edit with each one's files of the folded index while it is down.
func (cluster *cluster) editFoldedFiles(edit func(path string, file []byte)) {
	for _, target := range cluster.listMachines(state.RoleWorker) {
		target.killNode()
		image := target.disk.CaptureImage()
		for path, file := range image {
			if strings.HasPrefix(path, "objects/folded.") {
				edit(path, file)
			}
		}
		target.disk.Restore(image)
		cluster.startNode(target)
	}
}

func TestUnreadableFoldedIndexNeverYieldsComplete(t *testing.T) {
	t.Parallel()
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		backend := startExportRun(cluster).backend
		cluster.sleep(5 * time.Second)
		for traceNumber := range 20 { // Every partition gets an object.
			cluster.sendHealthyChildren(pcommon.TraceID{1, byte(traceNumber)})
		}
		cluster.sendHealthyChildren(lateRootTraceID)
		cluster.sleep(cluster.settings.TraceMemory + 5*time.Minute)
		backend.statuses = nil
		cluster.editFoldedFiles(func(_ string, file []byte) { file[0] ^= 1 })
		cluster.sendErrorRoot(lateRootTraceID, 0)
		cluster.sendErrorRoot(wholeTraceID, 0)
		cluster.sleep(2 * time.Minute)
		const expectedUnverified = "incomplete[unverified] PARTIAL <incomplete: unverified> operation"
		cluster.checkInterfaces(lateRootTraceID, expectedUnverified)
		cluster.checkInterfaces(wholeTraceID, expectedUnverified)
		if len(backend.statuses) > 0 {
			t.Errorf("the forwarded statuses are %q, expected none while the index is unreadable", backend.statuses)
		}

		// One intact copy of each object suffices, and the workers repair the other from it.
		isRepaired := map[string]bool{}
		cluster.editFoldedFiles(func(path string, file []byte) {
			if !isRepaired[path] {
				file[0] ^= 1
				isRepaired[path] = true
			}
		})
		cluster.sleep(time.Minute)
		cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
		cluster.checkInterfaces(lateRootTraceID, expectedFoldedEarlier)
		cluster.checkInterfaces(wholeTraceID, expectedComplete)
		expected := []string{api.TraceComplete, api.TraceIncomplete}
		if actual := slices.Sorted(slices.Values(backend.statuses)); !slices.Equal(actual, expected) {
			t.Errorf("the forwarded statuses are %q, expected %q", actual, expected)
		}
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}
