package workload

import (
	"os"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/reference"
)

const demoCapturePath = "../../../../shared/samples/otel-demo-2024-12.otlp.pb.zst"

func TestCaptureIsMultipliedWithNewValues(t *testing.T) {
	if _, err := os.Stat(demoCapturePath); err != nil {
		t.Skipf("the capture is unavailable: %v", err)
	}
	// 130,000 spans are two passes over the capture.
	fleet := newTestFleet(t, 13*time.Second, func(config *Config) { config.Capture = demoCapturePath })
	evaluator := match.NewEvaluator(match.Compile(parseRules(t, fleet.Config())))
	var spanCount, errorCount, evaluatedCount, matchCount int
	spanIDs, requestIDs, hosts := map[pcommon.SpanID]bool{}, map[string]int{}, map[int]bool{}
	var parentIDs []pcommon.SpanID
	visitRequests(fleet, func(request Request, encoded []byte) {
		traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(encoded)
		if err != nil || traces.SpanCount() != request.SpanCount {
			t.Fatalf("request has %d spans and error %v, expected %d spans", traces.SpanCount(), err, request.SpanCount)
		}
		hosts[request.Host] = true
		for span := range reference.IterateSpans(traces) {
			end := span.EndTimestamp().AsTime()
			if end.Before(fleet.ComputeBlockStart(request.ID.BlockIndex)) ||
				!end.Before(fleet.ComputeFirstDueTime(request.ID.BlockIndex)) {
				t.Fatalf("a span ends at %v, outside the export period of block %d", end, request.ID.BlockIndex)
			}
			spanCount, errorCount = spanCount+1, errorCount+countIf(span.Status().Code() == ptrace.StatusCodeError)
			spanIDs[span.SpanID()] = true
			if !span.ParentSpanID().IsEmpty() {
				parentIDs = append(parentIDs, span.ParentSpanID())
			}
			if value, isPresent := span.Attributes().Get("guid:x-request-id"); isPresent {
				requestIDs[value.Str()]++
			}
		}
		if request.ID.BlockIndex == 0 {
			otlptest.CheckNoError(t, new(otlp.Scanner).Validate(encoded, func(span *otlp.Span) error {
				evaluatedCount, matchCount = evaluatedCount+1, matchCount+len(evaluator.Evaluate(span))
				return nil
			}))
		}
	})
	missingParents := slices.DeleteFunc(parentIDs, func(id pcommon.SpanID) bool { return spanIDs[id] })
	checkRatio(t, "distinct span IDs per span", len(spanIDs), spanCount, 1, 1)
	checkRatio(t, "host count", len(hosts), 1, 200, 200)
	checkRatio(t, "matches per span", matchCount, evaluatedCount, 6, 8)
	// Of the capture's 64,151 spans, 3,869 are errors, 5,154 lack their parent and 12,914 have a request ID.
	checkRatio(t, "share of error spans", errorCount, spanCount, 0.059, 0.062)
	checkRatio(t, "share of spans without their parent", len(missingParents), spanCount, 0.079, 0.082)
	checkRatio(t, "distinct request IDs per span", len(requestIDs), spanCount, 0.2, 0.203)
}
