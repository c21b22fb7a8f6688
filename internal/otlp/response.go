package otlp

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// The path and media types of OTLP/HTTP.
const (
	HTTPTracesPath      = "/v1/traces"
	ContentTypeProtobuf = "application/x-protobuf"
	ContentTypeJSON     = "application/json"
)

var responseSchema = defineMessage([]fieldSchema{
	{number: 1, name: "partial_success", message: defineMessage([]fieldSchema{
		{number: 1, name: "rejected_spans", kind: kindInt64},
		{number: 2, name: "error_message", kind: kindString},
	})},
})

// EncodeResponse returns the ExportTraceServiceResponse for outcome in the
// encoding contentType. On full success, partial_success is unset.
func EncodeResponse(outcome Outcome, contentType string) []byte {
	var partialSuccess []byte
	if outcome.RejectedSpanCount != 0 {
		partialSuccess = binary.AppendUvarint([]byte{1<<3 | wireVarint}, uint64(outcome.RejectedSpanCount))
	}
	// The message may quote the request, and clients fail on invalid UTF-8.
	partialSuccess = appendNonemptyField(partialSuccess, 2, []byte(strings.ToValidUTF8(outcome.Message, "\uFFFD")))
	response := appendNonemptyField(nil, 1, partialSuccess)
	switch {
	case contentType != ContentTypeJSON:
		return response
	case response == nil:
		return []byte("{}")
	default:
		return appendJSONMessage(nil, responseSchema, response)
	}
}

// DecodeResponse decodes the ExportTraceServiceResponse to a request with
// spanCount spans. The response itself has no count of accepted spans.
func DecodeResponse(response []byte, contentType string, spanCount int64) (Outcome, error) {
	var err *fieldError
	if contentType == ContentTypeJSON && len(response) > 0 {
		transcoder := newJSONTranscoder(response)
		err = transcoder.transcodeDocument(responseSchema)
		response = transcoder.output
	}
	if err == nil {
		err = responseSchema.checkMessage(response, 0)
	}
	if err != nil {
		return Outcome{}, fmt.Errorf("malformed OTLP response: %s", err.cause)
	}
	var outcome Outcome
	for partialSuccess := range IterateField(response, 1) {
		for tag, payload := range iterateFields(partialSuccess) {
			switch tag {
			case 1<<3 | wireVarint:
				outcome.RejectedSpanCount = int64(decodeVarint(payload))
			case 2<<3 | wireBytes:
				outcome.Message = string(payload)
			}
		}
	}
	outcome.AcceptedSpanCount = spanCount - outcome.RejectedSpanCount
	return outcome, nil
}
