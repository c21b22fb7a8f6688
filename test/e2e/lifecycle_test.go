package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
)

// tracesPerCategory is large enough for most traces of a category to be outside the 3% sample.
const tracesPerCategory = 20

// TestSpanLifecycle covers many behaviors on one cluster, because each needs over a minute of real time.
func TestSpanLifecycle(t *testing.T) {
	t.Parallel()
	options := makeSmallClusterOptions(t)
	// A window is visibly settled only if lateness exceeds the settle delay plus the flush interval, 10 s each.
	options.NodeArguments = []string{"--window=5s", "--lateness=30s"}
	test := startEnvironment(t, options)
	start := time.Now()
	sendKeepExceptions(t, test, start)
	sendRejectedSpans(t, test)
	waitUntil(t, "an error trace was pending", func() bool {
		reply, err := test.client.GetTrace(t.Context(), makeTraceID("error", 0).String())
		return err == nil && reply.Status == api.TracePending
	})
	activeFrom := applyRuleChange(t, test)

	// Healthy traffic continues until the first window is sealed and the overlap is over.
	var states []string
	requestCount := 0
	waitUntil(t, "the first window was sealed", func() bool {
		requestCount++
		sendHealthyTraces(t, test, requestCount)
		requireNoError(t, test.history.Observe(t.Context(), test.client))
		state := getWindowState(t, test, start)
		states = slices.Compact(append(states, state))
		return state == api.StateSealed && time.Now().Unix() > activeFrom+2*overlapSeconds
	})
	checkEqual(t, "sequence of states of the first window", fmt.Sprint(states), "[partial settled sealed]")
	sendLateSpans(t, test)
	waitUntil(t, "the last window was sealed", func() bool {
		requireNoError(t, test.history.Observe(t.Context(), test.client))
		isSealed, err := test.history.IsSealed(t.Context(), test.client)
		requireNoError(t, err)
		return isSealed
	})

	report := test.checkPromises(t)
	for _, reason := range []string{"error", "rule", "sample", "rules_unavailable", "cardinality"} {
		checkAtLeast(t, "raw span count with reason "+reason, report.RawSpanCountByReason[reason], 1)
	}
	checkEqual(t, "out-of-window span count", report.OutOfWindowSpanCount, 3*tracesPerCategory)
	checkTraceCategories(t, test)
	checkOverlap(t, test, activeFrom)
	checkCommands(t, test)
}

// sendKeepExceptions sends the roots to one collector, and then the children to the other.
func sendKeepExceptions(t *testing.T, test *environment, now time.Time) {
	t.Helper()
	roots, children := newBatch(), newBatch()
	for index := range tracesPerCategory {
		for _, category := range []string{"error", "slow", "cardinality", "late error", "late keep", "old error"} {
			roots.addSpan(makeTraceID(category, index), rootSpan, now)
		}
		// This span is reduced before its window begins, and therefore before its rules are fixed.
		roots.addSpan(makeTraceID("fast clock", index), rootSpan, now.Add(90*time.Second))
		children.addErrorSpan(makeTraceID("error", index), childSpan, now)
		children.addErrorSpan(makeTraceID("no root", index), childSpan, now)
		children.addSpan(makeTraceID("slow", index), childSpan, now).SetStartTimestamp(pcommon.NewTimestampFromTime(now.Add(-3 * time.Second)))
		children.addSpan(makeTraceID("cardinality", index), childSpan, now).Attributes().PutInt("customer", int64(index))
	}
	test.sendBatch(t, 0, roots)
	test.sendBatch(t, 1, children)
}

func sendRejectedSpans(t *testing.T, test *environment) {
	t.Helper()
	old, mixed, now := newBatch(), newBatch(), time.Now()
	for index := range tracesPerCategory {
		old.addSpan(makeTraceID("too old", index), rootSpan, now.Add(-5*time.Minute))
		old.addErrorSpan(makeTraceID("old error", index), childSpan, now.Add(-5*time.Minute))
		mixed.addSpan(makeTraceID("too new", index), rootSpan, now.Add(time.Hour))
		mixed.addSpan(makeTraceID("admissible", index), rootSpan, now)
	}
	for collectorIndex := range test.collectors { // A trace reply must have each of these spans once.
		checkContains(t, "rejection", test.sendRequest(t, collectorIndex, old.encodeProto(t), http.StatusBadRequest), "admissible end times are [")
	}
	checkContains(t, "partial success", test.sendBatch(t, 0, mixed), "admissible end times are [")

	invalid := newBatch()
	invalid.addErrorSpan(makeTraceID("valid", 0), rootSpan, now)
	invalid.addSpan(pcommon.TraceID{}, rootSpan, now)
	checkContains(t, "partial success", test.sendBatch(t, 0, invalid), "trace_id")

	// A valid span precedes the truncated field. The audit check fails if that span is counted.
	malformed := newBatch()
	malformed.addErrorSpan(makeTraceID("malformed", 0), rootSpan, now)
	checkContains(t, "rejection", test.sendRequest(t, 0, append(malformed.encodeProto(t), 0x0a, 0x02, 0x12, 0x7f), http.StatusBadRequest), "resource_spans")
}

func sendHealthyTraces(t *testing.T, test *environment, requestIndex int) {
	t.Helper()
	request := newBatch()
	for index := range tracesPerCategory {
		request.addSpan(makeTraceID("healthy", requestIndex*tracesPerCategory+index), rootSpan, time.Now())
	}
	test.sendBatch(t, requestIndex, request)
}

// sendLateSpans keeps traces whose roots are already folded.
func sendLateSpans(t *testing.T, test *environment) {
	t.Helper()
	request, now := newBatch(), time.Now()
	for index := range tracesPerCategory {
		request.addErrorSpan(makeTraceID("late error", index), childSpan, now)
		request.addSpan(makeTraceID("late keep", index), childSpan, now).SetStartTimestamp(pcommon.NewTimestampFromTime(now.Add(-3 * time.Second)))
		request.addSpan(makeTraceID("error", index), childSpan+1, now) // P2 also covers spans that follow the hold.
	}
	test.sendBatch(t, 0, request)
}

// getWindowState returns "partial", "settled" or "sealed" for the window that holds instant.
func getWindowState(t *testing.T, test *environment, instant time.Time) string {
	t.Helper()
	windows, err := test.client.ListWindows(t.Context(), nil, new(instant.Unix()+1))
	if err != nil || len(windows) == 0 {
		t.Fatalf("windows up to %v are %v with error %v, expected at least one", instant, windows, err)
	}
	window := windows[len(windows)-1]
	if window.State == api.StatePartial && len(window.WaitingFor) == 0 {
		t.Errorf("partial window %d does not say what it waits for", window.WindowStart)
	}
	if window.State == api.StatePartial && window.Settled {
		return "settled"
	}
	return window.State
}

const rolloutSeconds, overlapSeconds = 10, 10

// applyRuleChange changes the rule "latency", and returns the start of the new version's first window.
func applyRuleChange(t *testing.T, test *environment) int64 {
	t.Helper()
	content, err := os.ReadFile(rulesPath)
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "rules.yaml")
	requireNoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), "0.5, 0.99", "0.25, 0.9", 1)), 0o600))
	runCommand(t, "rules", "check", path)
	appliedAt := time.Now().Unix()
	var response api.ApplyResponse
	requireNoError(t, json.Unmarshal([]byte(test.runAPICommand(t, "rules", "apply", path, "--output=json",
		fmt.Sprintf("--rollout=%ds", rolloutSeconds), fmt.Sprintf("--overlap=%ds", overlapSeconds))), &response))
	checkEqual(t, "list of changed rules", fmt.Sprint(response.Changed), "[latency]")
	checkAtLeast(t, "active_from", response.ActiveFrom, appliedAt+rolloutSeconds)
	return response.ActiveFrom
}

// checkOverlap checks which windows have each version. verify.Check has compared their values.
func checkOverlap(t *testing.T, test *environment, activeFrom int64) {
	t.Helper()
	var oldWindowStarts, newWindowStarts []int64
	for line := range strings.Lines(test.runAPICommand(t, "query", "latency", "--output=json")) {
		var result api.Result
		requireNoError(t, json.Unmarshal([]byte(line), &result))
		if result.Quantiles["0.5"] != "" {
			oldWindowStarts = append(oldWindowStarts, result.WindowStart)
		} else {
			newWindowStarts = append(newWindowStarts, result.WindowStart)
		}
	}
	if len(oldWindowStarts) == 0 || len(newWindowStarts) == 0 {
		t.Fatalf("the old version has windows %v and the new one %v, expected some of each", oldWindowStarts, newWindowStarts)
	}
	checkEqual(t, "start of the new version's first window", slices.Min(newWindowStarts), activeFrom)
	checkEqual(t, "end of the old version's last window", slices.Max(oldWindowStarts)+5, activeFrom+overlapSeconds)
}

func checkTraceCategories(t *testing.T, test *environment) {
	t.Helper()
	for category, expected := range map[string]string{
		"error":       "error complete [] 0",
		"old error":   "error complete [] 0",
		"slow":        "rule complete [] 0",
		"fast clock":  "rules_unavailable complete [] 0",
		"too old":     "out_of_window complete [] 0",
		"too new":     "out_of_window complete [] 0",
		"cardinality": "cardinality incomplete [not_kept] 1",
		"late error":  "error incomplete [late_error] 1",
		"late keep":   "rule incomplete [late_keep] 1",
		"no root":     "error incomplete [root_missing] 0",
	} {
		actual := map[string]int{}
		for index := range tracesPerCategory {
			reply, err := test.client.GetTrace(t.Context(), makeTraceID(category, index).String())
			if err != nil {
				actual[err.Error()]++
				continue
			}
			actual[fmt.Sprintf("%s %s %v %d", reply.KeepReason, reply.Status, reply.Reasons, reply.FoldedSpanCount)]++
		}
		// Sampled traces and those within the cardinality budget differ. verify.Check has checked every one.
		if actual[expected] < tracesPerCategory*3/4 {
			t.Errorf("%q traces are %v, expected most to be %q", category, actual, expected)
		}
	}
}

func checkCommands(t *testing.T, test *environment) {
	t.Helper()
	traceID := makeTraceID("error", 0).String()
	for command, expected := range map[string]string{
		"query spans":                    `status="error"`,
		"query --windows":                "cardinality=",
		"trace " + traceID:               "3 stored, 0 folded",
		"trace --output=json " + traceID: "resourceSpans",
		"status":                         "collector-1",
		"rules status":                   "2 of 2 live collectors hold rule set 2",
	} {
		checkContains(t, "output of "+command, test.runAPICommand(t, strings.Fields(command)...), expected)
	}
	var status api.Status
	requireNoError(t, json.Unmarshal([]byte(test.runAPICommand(t, "status", "--output=json")), &status))
	checkAtLeast(t, "rejected span count of service quote", status.RejectedSpansByService["quote"], 3*tracesPerCategory)
}
