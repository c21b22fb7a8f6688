// Package otlpgrpc holds what the OTLP gRPC client and server share: the method
// name, a codec that passes bytes through, and the compressors.
package otlpgrpc

import (
	"fmt"
	"io"

	"google.golang.org/grpc/encoding"
	// etcd links this package too. Importing it orders its registration of
	// "gzip" before the one below, which replaces it.
	_ "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"

	"github.com/spanfold/spanfold/internal/otlp/compression"
)

// The names of the unary export method.
const (
	ServiceName    = "opentelemetry.proto.collector.trace.v1.TraceService"
	MethodName     = "Export"
	FullMethodName = "/" + ServiceName + "/" + MethodName
)

// RawCodec passes messages of type *mem.BufferSlice through without decoding.
// It must be set per server or per call and never registered, because embedded
// etcd needs the process-wide "proto" codec.
type RawCodec struct{}

// Name returns the content subtype.
func (RawCodec) Name() string { return "proto" }

// Marshal transfers ownership of the buffers in message to gRPC.
func (RawCodec) Marshal(message any) (mem.BufferSlice, error) {
	buffers, ok := message.(*mem.BufferSlice)
	if !ok {
		return nil, fmt.Errorf("marshal: message has type %T, expected *mem.BufferSlice", message)
	}
	return *buffers, nil
}

// Unmarshal stores a reference to data in message. The caller must free it.
func (RawCodec) Unmarshal(data mem.BufferSlice, message any) error {
	buffers, ok := message.(*mem.BufferSlice)
	if !ok {
		return fmt.Errorf("unmarshal: message has type %T, expected *mem.BufferSlice", message)
	}
	data.Ref()
	*buffers = data
	return nil
}

// gRPC has no per-server compressor registry. The registration does not affect
// etcd, because a compressor is used only by calls that name it.
func init() {
	codecs := []*compression.Codec{compression.Gzip, compression.Deflate, compression.Zstd, compression.Snappy}
	for _, codec := range codecs {
		encoding.RegisterCompressor(compressor{codec})
	}
}

type compressor struct{ *compression.Codec }

// Decompress returns a reader that gRPC closes exactly once.
func (c compressor) Decompress(source io.Reader) (io.Reader, error) { return c.NewReader(source) }
