package search

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// The span matches only if the regular expression reads its attribute to the end.
func TestDeadlineInterruptsOneCostlyMatch(t *testing.T) {
	text, random, traces := make([]byte, 20_000), rand.New(rand.NewPCG(1, 1)), ptrace.NewTraces()
	for index := range text {
		text[index] = "ab"[random.IntN(2)]
	}
	span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID([16]byte{1})
	span.SetSpanID([8]byte{1})
	span.Attributes().PutStr("stack", string(text)+"x")
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	otlptest.CheckNoError(t, err)
	filter, err := ParseFilter(`{ span.stack =~ "(?:.*a.{200}|.*b.{200})[xy]" }`)
	otlptest.CheckNoError(t, err)
	for _, expected := range []error{nil, context.DeadlineExceeded} {
		scan, hasMatch := blockScan{table: storeRequest(t, request), times: TimeRange{End: math.MaxInt64}}, false
		scan.checkDeadline = func() error { return expected }
		err := scan.visitMatches(filter, func(*traceblock.Cursor) error { hasMatch = true; return nil })
		if !errors.Is(err, expected) || hasMatch != (expected == nil) {
			t.Errorf("error=%v hasMatch=%t, expected error=%v and a match only without one", err, hasMatch, expected)
		}
	}
}
