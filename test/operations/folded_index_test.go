//go:build longtests

package operations_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// traceClient sends traces to a cluster with a short --trace-memory, and reads their status from each interface.
type traceClient struct {
	*localcluster.Cluster
	clustertest.Waiter
	// forwardedStatuses maps a trace ID to the status and reasons of its last forwarded span.
	forwardedStatuses sync.Map
}

func startTraceClient(t *testing.T) *traceClient {
	t.Helper()
	client := &traceClient{Waiter: clustertest.Waiter{Timeout: 5 * time.Minute}}
	backend := otlptest.StartServer(t, receiver.Options{}, func(request []byte) (otlp.Outcome, error) {
		return otlp.Outcome{}, new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
			readText := func(key string) []byte { return otlp.DecodeValue(otlp.FindAttribute(span.Attributes, key)).Bytes }
			status := fmt.Sprintf("%s[%s]", readText("spanfold.trace_status"), readText("spanfold.incomplete_reasons"))
			client.forwardedStatuses.Store(pcommon.TraceID(span.TraceID), status)
			return nil
		})
	})
	arguments := strings.Fields(`--window=2s --lateness=20s --max-clock-skew=2s --flush-interval=2s --trace-memory=20s
		--sample-ratio=0 --partitions=2 --forward-endpoint=` + backend.HTTPURL)
	options := localcluster.Options{CollectorCount: 1, WorkerCount: 2, NodeArguments: arguments}
	client.Cluster = clustertest.StartCluster(t, options)
	return client
}

// sendSpans sends 10 healthy spans that have a parent or, if isErrorRoot, one error span that has none.
func (client *traceClient) sendSpans(t *testing.T, id pcommon.TraceID, isErrorRoot bool, clockError time.Duration) {
	t.Helper()
	sender, err := exporter.Dial(client.FindNode("collector-0").OTLPHTTP)
	clustertest.RequireNoError(t, err)
	defer sender.Close()
	traces, endTime := ptrace.NewTraces(), pcommon.NewTimestampFromTime(time.Now().Add(clockError))
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for index := range byte(11) {
		if isErrorRoot != (index == 0) {
			continue
		}
		span := spans.AppendEmpty()
		span.SetTraceID(id)
		span.SetSpanID(pcommon.SpanID{index + 1})
		span.SetParentSpanID(pcommon.SpanID{index})
		span.SetName("job")
		span.SetStartTimestamp(endTime)
		span.SetEndTimestamp(endTime)
		if isErrorRoot {
			span.Status().SetCode(ptrace.StatusCodeError)
		}
	}
	client.WaitUntil(t, func() error {
		_, err := sender.Export(t.Context(), otlptest.EncodeTraces(t, traces), exporter.Options{})
		if clockError != 0 && strings.Contains(fmt.Sprint(err), "out of window") {
			return nil
		}
		return err
	})
}

func (client *traceClient) runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	if arguments[0] != "inspect" {
		arguments = append(arguments, "--api="+client.Description.API)
	}
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("spanfold %q: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func (client *traceClient) fetchTempoDocument(t *testing.T, path string, document any) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, client.Description.API+"/tempo/api"+path, nil)
	clustertest.RequireNoError(t, err)
	client.WaitUntil(t, func() error {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(document)
	})
}

func (client *traceClient) waitForAbsence(t *testing.T, id pcommon.TraceID, explanation string) {
	t.Helper()
	client.WaitUntilTrue(t, "a 404 with "+explanation, func() bool {
		_, err := api.NewClient(client.Description.API).GetTrace(t.Context(), id.String())
		return strings.Contains(fmt.Sprint(err), explanation)
	})
}

// checkStatuses compares the native, forwarded and Tempo status of a trace, and its name in a search, with expected.
func (client *traceClient) checkStatuses(t *testing.T, id pcommon.TraceID, expected string) (trace api.Trace) {
	t.Helper()
	var forwarded any
	client.WaitUntil(t, func() (err error) {
		forwarded, _ = client.forwardedStatuses.Load(id)
		if forwarded == nil {
			return fmt.Errorf("trace %s has not been forwarded", id)
		}
		trace, err = api.NewClient(client.Description.API).GetTrace(t.Context(), id.String())
		return err
	})
	lookup := struct{ Status string }{Status: "COMPLETE"}
	client.fetchTempoDocument(t, "/v2/traces/"+id.String(), &lookup)
	var search struct {
		Traces []struct{ TraceID, RootTraceName string }
	}
	client.fetchTempoDocument(t, "/search", &search)
	actual := fmt.Sprintf("%s%v %s %s", trace.Status, trace.Reasons, forwarded, lookup.Status)
	for _, found := range search.Traces {
		if found.TraceID == id.String() {
			actual += " " + found.RootTraceName
		}
	}
	if actual != expected {
		t.Errorf("trace %s is %q, expected %q", id, actual, expected)
	}
	return trace
}

func TestLongFoldedTracesAreRememberedAcrossARestore(t *testing.T) {
	t.Parallel()
	const (
		expectedComplete = "complete[] complete[] COMPLETE job"
		expectedRejected = "incomplete[folded_earlier] incomplete[folded_earlier] PARTIAL"
		expectedFolded   = expectedRejected + " <incomplete: folded_earlier> job"
	)
	late, rejected, whole := pcommon.TraceID{0x11}, pcommon.TraceID{0x12}, pcommon.TraceID{0x13}
	indexedAtBackup, loggedAtBackup, afterRestore := pcommon.TraceID{0x14}, pcommon.TraceID{0x15}, pcommon.TraceID{0x16}
	checkOutput := func(actual, expected string) {
		t.Helper()
		if !strings.Contains(actual, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, actual)
		}
	}
	source := startTraceClient(t)
	rulesPath, backupDirectory := filepath.Join(t.TempDir(), "rules.yaml"), t.TempDir()
	rules := "groups: [{name: all, rules: [{record: spans, expr: '{} | count_over_time()'}]}]"
	clustertest.RequireNoError(t, os.WriteFile(rulesPath, []byte(rules), 0o600))
	source.runCommand(t, "rules", "apply", rulesPath)
	source.WaitUntilTrue(t, "the collector had the rules", func() bool {
		status, _ := api.NewClient(source.Description.API).GetStatus(t.Context())
		return slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Accepting && node.RuleSet > 0 })
	})
	for _, id := range []pcommon.TraceID{late, rejected, indexedAtBackup} {
		source.sendSpans(t, id, false, 0)
	}
	source.waitForAbsence(t, late, "its 10 spans were folded")
	for _, id := range []pcommon.TraceID{late, rejected, indexedAtBackup} {
		source.waitForAbsence(t, id, "more than --trace-memory ago")
	}
	source.sendSpans(t, loggedAtBackup, false, 0)
	source.sendSpans(t, late, true, 0)
	source.sendSpans(t, rejected, true, 24*time.Hour)
	source.sendSpans(t, whole, true, 0)
	source.checkStatuses(t, late, expectedFolded)
	source.checkStatuses(t, rejected, expectedRejected)
	if actual := source.checkStatuses(t, whole, expectedComplete).VerifiedSince; actual != 0 {
		t.Errorf("verified_since is %d in a new cluster, expected 0", actual)
	}
	checkOutput(source.runCommand(t, "trace", late.String()), "1 stored, an unknown number folded")
	source.runCommand(t, "backup", backupDirectory)
	clustertest.RequireNoError(t, source.Stop())
	checkOutput(source.runCommand(t, "inspect", backupDirectory), "folded object")

	target := startTraceClient(t)
	target.runCommand(t, "restore", backupDirectory)
	time.Sleep(10 * time.Second) // The windows of the restore's gap end within two windows and the clock skew.
	for _, id := range []pcommon.TraceID{indexedAtBackup, loggedAtBackup, afterRestore} {
		target.sendSpans(t, id, true, 0)
	}
	target.checkStatuses(t, indexedAtBackup, expectedFolded)
	// The rejected span's block makes the backup keep this trace's span count, and not only its fingerprints.
	const expectedCounted = "incomplete[late_error backup_gap] incomplete[late_error,backup_gap] PARTIAL <incomplete: late_error, backup_gap> job"
	if actual := target.checkStatuses(t, loggedAtBackup, expectedCounted).FoldedSpanCount; actual != 10 {
		t.Errorf("folded_span_count is %d, expected 10", actual)
	}
	target.checkStatuses(t, afterRestore, expectedComplete)
	checkOutput(target.runCommand(t, "trace", afterRestore.String()), "Verified since:")
}
