package verify

import (
	"bytes"
	"fmt"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/testkit/reference"
)

// contentHasher hashes every field of a span, its scope and its resource. The zero value is usable.
type contentHasher struct {
	scopeSpans   ptrace.ScopeSpans
	envelopeHash uint64 // Of scopeSpans and its resource, without spans.
}

func (hasher *contentHasher) hashSpan(span reference.Span) (hash uint64, err error) {
	if span.ScopeSpans != hasher.scopeSpans {
		envelope := ptrace.NewTraces()
		resourceSpans := envelope.ResourceSpans().AppendEmpty()
		span.ResourceSpans.Resource().CopyTo(resourceSpans.Resource())
		resourceSpans.SetSchemaUrl(span.ResourceSpans.SchemaUrl())
		scopeSpans := resourceSpans.ScopeSpans().AppendEmpty()
		span.ScopeSpans.Scope().CopyTo(scopeSpans.Scope())
		scopeSpans.SetSchemaUrl(span.ScopeSpans.SchemaUrl())
		if hasher.envelopeHash, err = hashTraces(envelope, 0); err != nil {
			return 0, err
		}
		hasher.scopeSpans = span.ScopeSpans
	}
	single := ptrace.NewTraces()
	span.CopyTo(single.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty())
	return hashTraces(single, hasher.envelopeHash)
}

// hashTraces ignores invalid UTF-8 and U+FFFD, because a JSON reply must replace the one with the other.
func hashTraces(traces ptrace.Traces, seed uint64) (uint64, error) {
	encoded, err := new(ptrace.JSONMarshaler).MarshalTraces(traces)
	if err != nil {
		return 0, fmt.Errorf("encode span as JSON: %w", err)
	}
	return xxh3.HashSeed(bytes.ReplaceAll(bytes.ToValidUTF8(encoded, nil), []byte("\uFFFD"), nil), seed), nil
}

// storedSpan is a span of a trace reply.
type storedSpan struct {
	identity    spanIdentity
	spanID      [8]byte
	contentHash uint64
}

func decodeStoredSpans(reply api.Trace) ([]storedSpan, error) {
	if len(reply.Trace) == 0 {
		return nil, nil
	}
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(reply.Trace)
	if err != nil {
		return nil, fmt.Errorf("decode OTLP/JSON: %w", err)
	}
	var hasher contentHasher
	spans := make([]storedSpan, 0, traces.SpanCount())
	for span := range reference.IterateSpans(traces) {
		contentHash, err := hasher.hashSpan(span)
		if err != nil {
			return nil, err
		}
		spans = append(spans, storedSpan{computeIdentity(span), span.SpanID(), contentHash})
	}
	return spans, nil
}
