package tempoapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/server/httpapi"
)

const (
	protobufContentType = "application/protobuf"
	// unknownService is OpenTelemetry's default service.name.
	unknownService = "unknown_service"

	// Field numbers and the status value of the v2 response.
	traceField    = 1
	statusField   = 3
	messageField  = 4
	statusPartial = 1
)

var reasonDescriptions = map[string]string{
	api.ReasonLateError:   "spans were folded before the error span arrived",
	api.ReasonLateKeep:    "spans were folded before a span matched a keep rule",
	api.ReasonNotKept:     "only single spans were kept",
	api.ReasonRootMissing: "no root span is stored",
	api.ReasonOldRoot:     "the root began so long ago that early spans may have been folded",
	api.ReasonExpired:     "retention has deleted spans",
	api.ReasonDataLoss:    "spans may have been lost with a discarded stream",
	api.ReasonBackupGap:   "spans may have been acknowledged too late for a restored backup",

	api.ReasonFoldedEarlier: "the trace was not kept when it had spans more than --trace-memory earlier",
	api.ReasonUnverified:    "the cluster cannot check whether spans were folded or lost",
}

// describePartial returns the reason why a trace is partial, or "" if it is complete.
func describePartial(trace api.Trace) string {
	switch trace.Status {
	case api.TraceComplete:
		return ""
	case api.TracePending:
		return "pending: acknowledged spans are not stored yet; retry in a minute"
	}
	var causes []string
	for _, reason := range trace.Reasons {
		causes = append(causes, fmt.Sprintf("%s (%s)", cmp.Or(reasonDescriptions[reason], "spans are missing"), reason))
	}
	if trace.FoldedSpanCount > 0 {
		causes = append(causes, fmt.Sprintf("folded spans: %d", trace.FoldedSpanCount))
	}
	return "incomplete: " + strings.Join(causes, "; ")
}

// describeUnverifiedPast returns the warning for a trace with a VerifiedSince, and otherwise "".
func describeUnverifiedPast(trace api.Trace) string {
	if trace.VerifiedSince == 0 {
		return ""
	}
	return "complete for the spans acknowledged since " + time.Unix(trace.VerifiedSince, 0).UTC().Format(time.RFC3339)
}

// describeLaterGap returns the warning for a complete trace that may have continued in a restore's gap, and otherwise "".
func describeLaterGap(trace api.Trace) string {
	if trace.Status != api.TraceComplete || !trace.PrecedesGap {
		return ""
	}
	return "spans acknowledged since " + time.Unix(trace.AsOf, 0).UTC().Format(time.RFC3339) + " may be missing, because a backup was restored"
}

// normalizeChunk returns OTLP protobuf that Grafana can display.
// Grafana dereferences each resource, scope and status, which pdata always encodes, and skips the
// spans of a resource that has no attributes.
func normalizeChunk(chunk []byte, shared sharedIDs) ([]byte, error) {
	decoded, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(chunk)
	if err != nil {
		return nil, err
	}
	for _, resourceSpans := range decoded.ResourceSpans().All() {
		if len(shared) > 0 {
			shared.separateSpans(resourceSpans)
		}
		if attributes := resourceSpans.Resource().Attributes(); attributes.Len() == 0 {
			attributes.PutStr("service.name", unknownService)
		}
	}
	return new(ptrace.ProtoMarshaler).MarshalTraces(decoded)
}

// traceFormatter returns the response of one API version. partialReason is the result of describePartial.
type traceFormatter func(chunks query.Chunks, partialReason string, acceptsProtobuf bool) (response, error)

func serveTrace(service *query.Service, formatTrace traceFormatter) http.HandlerFunc {
	return httpapi.LimitSlowReaders(func(writer http.ResponseWriter, request *http.Request) {
		filter, err := parseSpanFilter(request)
		if err != nil {
			writeError(writer, err)
			return
		}
		err = service.LoadTrace(request.Context(), request.PathValue("id"), func(ctx context.Context, trace query.EncodedTrace) error {
			chunks, omission, err := filter.selectSpans(ctx, trace.Chunks)
			if err != nil {
				return err
			}
			shared, err := findSharedIDs(chunks)
			if err != nil {
				return err
			}
			for index, chunk := range chunks {
				if chunks[index], err = normalizeChunk(chunk, shared); err != nil || ctx.Err() != nil {
					return cmp.Or(err, ctx.Err())
				}
			}
			partialReason, stallWarning := joinWarnings(describePartial(trace.Description), omission), trace.StallWarning
			if trace.IsActive { // Tempo's schema has no as_of.
				partialReason, stallWarning = joinWarnings(partialReason, stallWarning), ""
			}
			acceptsProtobuf := strings.Contains(request.Header.Get("Accept"), protobufContentType)
			result, err := formatTrace(chunks, partialReason, acceptsProtobuf)
			if err == nil {
				result.warning = cmp.Or(result.warning, describeUnverifiedPast(trace.Description))
				result.warning = joinWarnings(result.warning, describeLaterGap(trace.Description), stallWarning)
				writeResponse(httpapi.PaceWriter(ctx, writer), result)
			}
			return err
		})
		if err != nil {
			writeError(writer, err)
		}
	})
}

func newJSONTraceResponse(chunks query.Chunks, prefix, suffix, warning string) response {
	return response{contentType: "application/json", warning: warning, writeBody: func(writer io.Writer) error {
		return chunks.WriteJSON(writer, prefix, suffix, convertToProtobufJSON)
	}}
}

func formatTraceV1(chunks query.Chunks, partialReason string, acceptsProtobuf bool) (response, error) {
	switch {
	case len(chunks) == 0: // Version 1 has no status, so an empty trace would look complete.
		return response{}, api.NewNotFoundError(errors.New(partialReason))
	case acceptsProtobuf:
		return response{contentType: protobufContentType, writeBody: newBodyWriter(chunks...), warning: partialReason}, nil
	}
	return newJSONTraceResponse(chunks, `{"batches":[`, "]}", partialReason), nil
}

func formatTraceV2(chunks query.Chunks, partialReason string, acceptsProtobuf bool) (response, error) {
	var suffix []byte
	if acceptsProtobuf {
		traceBytes := 0
		for _, chunk := range chunks {
			traceBytes += len(chunk)
		}
		prefix := protowire.AppendVarint(protowire.AppendTag(nil, traceField, protowire.BytesType), uint64(traceBytes))
		if partialReason != "" {
			suffix = protowire.AppendVarint(protowire.AppendTag(suffix, statusField, protowire.VarintType), statusPartial)
			suffix = protowire.AppendString(protowire.AppendTag(suffix, messageField, protowire.BytesType), partialReason)
		}
		parts := slices.Concat(query.Chunks{prefix}, chunks, query.Chunks{suffix})
		return response{contentType: protobufContentType, writeBody: newBodyWriter(parts...), warning: partialReason}, nil
	}
	message, err := json.Marshal(partialReason)
	if partialReason != "" {
		suffix = append([]byte(`,"status":"PARTIAL","message":`), message...)
	}
	return newJSONTraceResponse(chunks, `{"trace":{"resourceSpans":[`, "]}"+string(suffix)+"}", partialReason), err
}

// convertToProtobufJSON returns each ResourceSpans, separated by commas, in protobuf's standard JSON
// mapping, which Tempo uses. Unlike OTLP/JSON, it has base64 IDs and enumeration names.
func convertToProtobufJSON(encoded []byte) ([]byte, error) {
	// The round trip replaces invalid UTF-8, which ingest accepts and proto.Unmarshal does not.
	text, err := otlp.ConvertProtoToJSON(encoded)
	if err != nil {
		return nil, err
	}
	if encoded, err = otlp.ConvertJSONToProto(text); err != nil {
		return nil, err
	}
	var trace tracepb.TracesData
	err = proto.Unmarshal(encoded, &trace)
	converted := make([][]byte, len(trace.ResourceSpans))
	for index := 0; err == nil && index < len(converted); index++ {
		converted[index], err = protojson.Marshal(trace.ResourceSpans[index])
	}
	return bytes.Join(converted, []byte(",")), err
}
