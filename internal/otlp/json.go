package otlp

import (
	"fmt"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

// ConvertJSONToProto converts an OTLP/JSON request to protobuf.
func ConvertJSONToProto(json []byte) ([]byte, error) {
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(json)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return new(ptrace.ProtoMarshaler).MarshalTraces(traces)
}

// ConvertProtoToJSON converts a protobuf request to OTLP/JSON.
func ConvertProtoToJSON(request []byte) ([]byte, error) {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return new(ptrace.JSONMarshaler).MarshalTraces(traces)
}
