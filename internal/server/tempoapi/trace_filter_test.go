package tempoapi

import (
	"context"
	"errors"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/query/search"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestFilterEndsWithItsRequest(t *testing.T) {
	traces := ptrace.NewTraces()
	span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID([16]byte{1})
	span.SetSpanID([8]byte{1})
	chunk, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	otlptest.CheckNoError(t, err)
	evaluator, err := search.NewFilterEvaluator(`{ name =~ ".*" }`)
	otlptest.CheckNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err = spanFilter{evaluator: evaluator}.selectSpans(ctx, query.Chunks{chunk})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
}
