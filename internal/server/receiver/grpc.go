package receiver

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
)

// messagePrefixBytes is the size of a gRPC message's compressed flag and big-endian length.
const messagePrefixBytes = 1 + 4

// grpcJSProduct is in the user agent of grpc-js, whose connections have no age limit. At any GOAWAY it fails the calls
// above 1 MiB that it has started but not yet sent. A server cannot see those, and the Node.js exporter never retries.
const grpcJSProduct = "grpc-node-js/"

var (
	grpcContentType     = hpack.HeaderField{Name: "content-type", Value: "application/grpc"}
	grpcHeaderBlock     = encodeResponseHeader(http.StatusOK, grpcContentType)
	successTrailerBlock = encodeFields(listStatusFields(status.New(codes.OK, ""))...)
)

// grpcLoadShedResponse is encoded once, because an overloaded node has no CPU time to spare.
var grpcLoadShedResponse = sync.OnceValue(func() response {
	rpcStatus, _ := classifyError(errLoadShed)
	return encodeGRPCFailure(rpcStatus, http.StatusOK)
})

// grpcCall is a gRPC export call. Its body receives the only message, and so charges the budget as the bytes arrive.
type grpcCall struct {
	export
	prefix          [messagePrefixBytes]byte
	prefixLength    int
	remainingBytes  int // Of the message, once prefix is complete.
	maxMessageBytes uint32
}

// grpcHeader holds the fields of a request that the server uses.
type grpcHeader struct{ method, path, authority, contentType, encoding, authorization, userAgent string }

func parseGRPCHeader(fields []hpack.HeaderField) (header grpcHeader) {
	var authorizations []string
	for _, field := range fields {
		switch field.Name {
		case ":method":
			header.method = field.Value
		case ":path":
			header.path = field.Value
		case ":authority", "host": // Pseudo-headers come first.
			header.authority = cmp.Or(header.authority, field.Value)
		case "user-agent":
			header.userAgent = field.Value
		case "content-type":
			header.contentType = field.Value
		case "grpc-encoding":
			header.encoding = field.Value
		case "authorization":
			authorizations = append(authorizations, field.Value)
		}
	}
	header.authorization = strings.Join(authorizations, ",")
	return header
}

// startGRPCCall checks the fields of a request's header. It returns a call, or nil and the refusal.
func (c *connection) startGRPCCall(fields []hpack.HeaderField) (call, response) {
	header := parseGRPCHeader(fields)
	if strings.Contains(header.userAgent, grpcJSProduct) {
		c.isGRPCJS, c.expiryTime = true, time.Time{}
	}
	if header.method != http.MethodPost || !strings.HasPrefix(header.contentType, grpcContentType.Value) {
		message := fmt.Sprintf("request is %s with Content-Type %q, expected POST with %s",
			header.method, header.contentType, grpcContentType.Value)
		return nil, encodeGRPCFailure(newStatus(codes.Unimplemented, message), http.StatusUnsupportedMediaType)
	}
	isWatch := header.path == grpc_health_v1.Health_Watch_FullMethodName
	if isWatch || header.path == grpc_health_v1.Health_Check_FullMethodName {
		return c.startHealthCall(isWatch), response{}
	}
	started := &grpcCall{maxMessageBytes: otlp.MaxRequestBytes}
	started.initialize(c, encodeGRPCResult)
	err := requireIngestScope(c.receiver.options.GRPCGuard.AuthenticateHeaders(header.authority, header.authorization))
	if err != nil {
		return nil, started.fail(err)
	}
	if header.path != otlpgrpc.FullMethodName {
		message := fmt.Sprintf("method is %q, expected %q", header.path, otlpgrpc.FullMethodName)
		return nil, encodeGRPCFailure(newStatus(codes.Unimplemented, message), http.StatusOK)
	}
	if started.codec, err = findCodec("grpc-encoding", header.encoding); err != nil {
		return nil, started.fail(err)
	}
	return started, response{}
}

func (call *grpcCall) addData(data []byte) error {
	if call.prefixLength < messagePrefixBytes {
		copiedBytes := copy(call.prefix[call.prefixLength:], data)
		call.prefixLength += copiedBytes
		if call.prefixLength < messagePrefixBytes {
			return nil
		}
		if err := call.beginMessage(); err != nil {
			return err
		}
		data = data[copiedBytes:]
	}
	if len(data) > call.remainingBytes {
		return fmt.Errorf("%w: the call has a second message, expected one", otlp.ErrMalformed)
	}
	call.remainingBytes -= len(data)
	return call.appendBody(data)
}

func (call *grpcCall) beginMessage() error {
	flag, length := call.prefix[0], binary.BigEndian.Uint32(call.prefix[1:])
	switch {
	case flag > 1:
		return fmt.Errorf("%w: the compressed flag is %d, expected 0 or 1", otlp.ErrMalformed, flag)
	case length > call.maxMessageBytes:
		return errTooLarge
	case flag == 0:
		call.codec = nil
	}
	call.remainingBytes, call.declaredBytes = int(length), int64(length)
	return call.body.reserveInitialCapacity(int64(length))
}

func (call *grpcCall) checkComplete() error {
	if call.prefixLength < messagePrefixBytes || call.remainingBytes > 0 {
		return fmt.Errorf("%w: the call ended without a complete message, expected one", otlp.ErrMalformed)
	}
	return nil
}

func (call *grpcCall) finish(respond func(response)) {
	if err := call.checkComplete(); err != nil {
		respond(call.fail(err))
		return
	}
	call.submitBody(respond)
}

func encodeGRPCResult(outcome otlp.Outcome, err error) response {
	if err == nil {
		return encodeGRPCSuccess(otlp.EncodeResponse(outcome, otlp.ContentTypeProtobuf))
	}
	if errors.Is(err, errLoadShed) {
		return grpcLoadShedResponse()
	}
	var fields []hpack.HeaderField
	if errors.Is(err, errUnsupportedEncoding) {
		fields = append(fields, hpack.HeaderField{Name: "grpc-accept-encoding", Value: "gzip,deflate,zstd,snappy"})
	}
	rpcStatus, _ := classifyError(err)
	return encodeGRPCFailure(rpcStatus, http.StatusOK, fields...)
}

func encodeGRPCMessage(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func encodeGRPCSuccess(message []byte) response {
	body := encodeGRPCMessage(message)
	return response{headerBlock: grpcHeaderBlock, body: body, trailerBlock: successTrailerBlock}
}

// encodeGRPCFailure returns what the gRPC protocol calls a Trailers-Only response.
func encodeGRPCFailure(rpcStatus *status.Status, httpStatusCode int, fields ...hpack.HeaderField) response {
	fields = append(append(fields, grpcContentType), listStatusFields(rpcStatus)...)
	return response{headerBlock: encodeResponseHeader(httpStatusCode, fields...)}
}

func listStatusFields(rpcStatus *status.Status) []hpack.HeaderField {
	fields := []hpack.HeaderField{{Name: "grpc-status", Value: strconv.Itoa(int(rpcStatus.Code()))}}
	if message := rpcStatus.Message(); message != "" {
		fields = append(fields, hpack.HeaderField{Name: "grpc-message", Value: escapeGRPCMessage(message)})
	}
	if details := rpcStatus.Proto(); len(details.GetDetails()) > 0 {
		encoded, _ := proto.Marshal(details) // It fails only for invalid UTF-8, which newStatus has replaced.
		value := base64.RawStdEncoding.EncodeToString(encoded)
		fields = append(fields, hpack.HeaderField{Name: "grpc-status-details-bin", Value: value})
	}
	return fields
}

// escapeGRPCMessage escapes only the bytes that the protocol requires. url.PathEscape would also escape reserved
// characters, which grpc-js does not decode.
func escapeGRPCMessage(message string) string {
	var escaped []byte
	for _, character := range []byte(message) {
		if character < ' ' || character > '~' || character == '%' {
			escaped = fmt.Appendf(escaped, "%%%02X", character)
		} else {
			escaped = append(escaped, character)
		}
	}
	return strings.TrimSpace(string(escaped))
}
