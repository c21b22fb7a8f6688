package promapi

import (
	"context"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"
	"go.opentelemetry.io/otel/trace/noop"

	"github.com/spanfold/spanfold/internal/base/cpulimit"
)

// The engine checks its context at each step and series, but derives that with a timeout, which hides the checkpoint of
// cpulimit. Its only hook that can replace the context is the global tracer, which it calls for each node of the AST.
// The process records no spans of its own.
//
//nolint:gochecknoinits // The provider must be set before the first query of any handler.
func init() { otel.SetTracerProvider(pacingProvider{}) }

type pacingProvider struct{ noop.TracerProvider }

func (pacingProvider) Tracer(string, ...trace.TracerOption) trace.Tracer { return pacingTracer{} }

type pacingTracer struct{ noop.Tracer }

func (pacingTracer) Start(ctx context.Context, _ string, _ ...trace.SpanStartOption) (context.Context, trace.Span) {
	return cpulimit.RestoreCheckpoint(ctx), noop.Span{}
}
