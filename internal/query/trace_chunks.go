package query

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/decide"
	"github.com/spanfold/spanfold/internal/query/tracestatus"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	// The decoded and JSON forms of a trace take many times its size, so it is converted in chunks.
	// One conversion has no checkpoint of cpulimit, so it must also be short.
	chunkBytes = 128 << 10
	// Each chunk repeats an envelope, so it also holds minEnvelopeMultiple times that envelope's size.
	minEnvelopeMultiple = 8

	requestJSONPrefix, requestJSONSuffix = `{"resourceSpans":[`, `]}`
)

// Chunks is a sequence of nonempty OTLP protobuf requests. Their concatenation is one valid request.
type Chunks [][]byte

// chunkBuilder is an otlp.RequestBuilder whose result is Chunks.
type chunkBuilder struct {
	current otlp.RequestBuilder
	chunks  Chunks
}

func (builder *chunkBuilder) addSpan(span traceblock.StoredSpan) {
	builder.current.Add(span.Envelope, span.Encoded)
	if builder.current.Size() >= max(chunkBytes, minEnvelopeMultiple*traceblock.MeasureEnvelope(span.Envelope)) {
		builder.finishChunk()
	}
}

// finishChunk returns all chunks.
func (builder *chunkBuilder) finishChunk() Chunks {
	if builder.current.SpanCount() > 0 {
		builder.chunks = append(builder.chunks, builder.current.Finish())
	}
	return builder.chunks
}

// WriteJSON writes prefix, the result of convert for each chunk, separated by commas, and suffix.
func (chunks Chunks) WriteJSON(writer io.Writer, prefix, suffix string, convert func(chunk []byte) ([]byte, error)) error {
	pending := []byte(prefix)
	for index, chunk := range chunks {
		elements, err := convert(chunk)
		if err != nil {
			return err
		}
		if pending = append(pending, elements...); index < len(chunks)-1 {
			if _, err := writer.Write(append(pending, ',')); err != nil {
				return err
			}
			pending = pending[:0]
		}
	}
	_, err := writer.Write(append(pending, suffix...))
	return err
}

// convertToJSONElements returns the ResourceSpans of chunk as OTLP/JSON, separated by commas.
func convertToJSONElements(chunk []byte) ([]byte, error) {
	text, err := otlp.ConvertProtoToJSON(chunk)
	return bytes.TrimSuffix(bytes.TrimPrefix(text, []byte(requestJSONPrefix)), []byte(requestJSONSuffix)), err
}

// WriteJSON writes the trace as an api.Trace, one chunk at a time.
func (trace EncodedTrace) WriteJSON(writer io.Writer) error {
	description, err := json.Marshal(trace.Description)
	if err != nil {
		return err
	}
	prefix := bytes.TrimSuffix(description, []byte("null}")) // Trace is the last field.
	return trace.Chunks.WriteJSON(writer, string(prefix)+requestJSONPrefix, requestJSONSuffix+"}\n", convertToJSONElements)
}

// StreamSpans calls write with the stored spans of a trace of any size, as OTLP/JSON requests, and then with
// an api.Trace without spans. An OTLP receiver ignores unknown fields, so it reads that line as an empty request.
func (service *Service) StreamSpans(ctx context.Context, hexID string, write func(json.RawMessage) error) error {
	return service.runLookup(hexID, func(snapshot *state.Snapshot, id otlp.TraceID, summary decide.Summary) error {
		searcher := service.searcher.ForRequest(ctx)
		if teams.GetReader(ctx) != nil {
			if isVisible, err := searcher.HasVisibleSpan(snapshot, id, &summary); err != nil || !isVisible {
				return cmp.Or(err, newHiddenTraceError(snapshot, id))
			}
		}
		stored := storedTrace{evidence: tracestatus.NewEvidence(id, &summary)}
		var decoded otlp.Span
		var builder otlp.RequestBuilder
		err := searcher.StreamSpans(snapshot, id, &summary, func(spans []traceblock.StoredSpan) error {
			stored.spanCount += len(spans)
			for index, span := range spans {
				if err := stored.evidence.AddSpan(span, &decoded); err != nil {
					return err
				}
				if builder.Add(span.Envelope, span.Encoded); builder.Size() < chunkBytes && index < len(spans)-1 {
					continue
				}
				line, err := otlp.ConvertProtoToJSON(builder.Finish())
				if err == nil {
					err = write(line)
				}
				if err != nil {
					return err
				}
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		trace, err := service.describeTrace(snapshot, id, summary, stored)
		if err != nil {
			return err
		}
		line, err := json.Marshal(trace)
		if err != nil {
			return err
		}
		return write(line)
	})
}
