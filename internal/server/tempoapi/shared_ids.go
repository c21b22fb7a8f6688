package tempoapi

import (
	"encoding/binary"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query"
)

// sharedIDs maps each ID that a client span and a server span share, as in Zipkin, to an unused ID for the client span.
// Grafana builds its tree from IDs, so it then shows the server span below the client span.
type sharedIDs map[pcommon.SpanID]pcommon.SpanID

func findSharedIDs(chunks query.Chunks) (sharedIDs, error) {
	const clientBit, serverBit, otherBit = 1, 2, 4
	var scanner otlp.Scanner
	var ids []otlp.SpanID
	kindsByID := map[otlp.SpanID]uint8{}
	for _, chunk := range chunks {
		err := scanner.Scan(chunk, func(span *otlp.Span) error {
			previous, kind := kindsByID[span.SpanID], uint8(otherBit)
			switch ptrace.SpanKind(span.Kind) {
			case ptrace.SpanKindClient:
				kind = clientBit
			case ptrace.SpanKindServer:
				kind = serverBit
			default:
			}
			if kindsByID[span.SpanID] = previous | kind; previous&^otherBit|kind == clientBit|serverBit && previous&kind == 0 {
				ids = append(ids, span.SpanID)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	shared := sharedIDs{}
	for _, id := range ids {
		unused := id
		for attempt := uint64(0); kindsByID[unused] != 0 || unused == (otlp.SpanID{}); attempt++ {
			binary.BigEndian.PutUint64(unused[:], (binary.BigEndian.Uint64(id[:])+attempt<<32)*0x9e3779b97f4a7c15)
		}
		shared[pcommon.SpanID(id)], kindsByID[unused] = pcommon.SpanID(unused), otherBit
	}
	return shared, nil
}

func (shared sharedIDs) separateSpans(resourceSpans ptrace.ResourceSpans) {
	for _, scopeSpans := range resourceSpans.ScopeSpans().All() {
		for _, span := range scopeSpans.Spans().All() {
			if clientID, isShared := shared[span.SpanID()]; isShared && span.Kind() == ptrace.SpanKindClient {
				span.SetSpanID(clientID)
			} else if isShared && span.Kind() == ptrace.SpanKindServer {
				span.SetParentSpanID(clientID)
			}
		}
	}
}
