package receiver

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/compression"
	"github.com/spanfold/spanfold/internal/security"
)

const (
	// readTimeout bounds how long a stalled upload holds its reservation. It is
	// twice the OpenTelemetry Collector's timeout per attempt.
	readTimeout = time.Minute
	idleTimeout = 5 * time.Minute
	// estimatedCompressionRatio sizes the first decompression buffer.
	estimatedCompressionRatio = 8
)

var errUnsupportedMedia = errors.New("unsupported media type")

func (r *Receiver) newHTTPServer() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler:     http.HandlerFunc(r.handleHTTPRequest),
		Protocols:   &protocols,
		ReadTimeout: readTimeout,
		IdleTimeout: idleTimeout,
		ConnState:   r.countConnection,
	}
}

func (r *Receiver) countConnection(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		r.httpConnectionCount.Add(1)
	case http.StateClosed, http.StateHijacked:
		r.httpConnectionCount.Add(-1)
	}
}

func (r *Receiver) handleHTTPRequest(writer http.ResponseWriter, request *http.Request) {
	mediaType, _, _ := strings.Cut(request.Header.Get("Content-Type"), ";")
	mediaType = strings.ToLower(strings.TrimSpace(mediaType))
	responseType := otlp.ContentTypeJSON
	if mediaType == otlp.ContentTypeProtobuf {
		responseType = otlp.ContentTypeProtobuf
	}
	writer.Header().Set("Content-Type", responseType)
	if r.httpConnectionCount.Load() > r.maxKeepAliveConnections {
		writer.Header().Set("Connection", "close")
	}

	if err := requireIngestScope(r.guard.AuthenticateRequest(request)); err != nil {
		writeStatus(writer, responseType, newRefusalStatus(r.failures.countError(err)), security.PrepareRefusal(writer.Header(), err))
		return
	}
	if request.URL.Path != otlp.HTTPTracesPath || request.Method != http.MethodPost {
		statusCode := http.StatusNotFound
		if request.URL.Path == otlp.HTTPTracesPath {
			statusCode = http.StatusMethodNotAllowed
			writer.Header().Set("Allow", http.MethodPost)
		}
		message := fmt.Sprintf("request is %s %q, expected POST %q", request.Method, request.URL.Path, otlp.HTTPTracesPath)
		writeStatus(writer, responseType, newStatus(codes.Unimplemented, message), statusCode)
		return
	}
	outcome, err := r.exportBody(request, mediaType)
	if r.finishRequest(err) {
		writer.Header().Set("Connection", "close") // Over HTTP/2, net/http sends a GOAWAY instead.
	}
	if err != nil {
		rpcStatus, statusCode := classifyError(err)
		writeStatus(writer, responseType, rpcStatus, statusCode)
		return
	}
	_, _ = writer.Write(otlp.EncodeResponse(outcome, responseType)) // A disconnected client retries.
}

// writeStatus sends a failure with a google.rpc.Status body.
func writeStatus(writer http.ResponseWriter, contentType string, rpcStatus *status.Status, statusCode int) {
	if statusCode == http.StatusServiceUnavailable {
		writer.Header().Set("Retry-After", strconv.Itoa(retryDelaySeconds))
	}
	writer.WriteHeader(statusCode)
	marshal := proto.Marshal
	if contentType == otlp.ContentTypeJSON {
		marshal = protojson.Marshal
	}
	if body, err := marshal(rpcStatus.Proto()); err == nil {
		_, _ = writer.Write(body) // A disconnected client retries.
	}
}

func (r *Receiver) exportBody(request *http.Request, mediaType string) (otlp.Outcome, error) {
	if mediaType != otlp.ContentTypeProtobuf && mediaType != otlp.ContentTypeJSON {
		return otlp.Outcome{}, fmt.Errorf("%w: Content-Type is %q, expected %s or %s",
			errUnsupportedMedia, mediaType, otlp.ContentTypeProtobuf, otlp.ContentTypeJSON)
	}
	if request.ContentLength > otlp.MaxRequestBytes {
		return otlp.Outcome{}, errTooLarge
	}
	body := buffer{reservation: &reservation{budget: &r.budget}}
	defer body.releaseMemory()
	// The body is read before it is decompressed, which separates network
	// failures (retryable) from corrupt data (not retryable).
	if err := body.readAll(request.Body, int(request.ContentLength)); err != nil {
		return otlp.Outcome{}, fmt.Errorf("read request body: %w", err)
	}
	if err := decompressBody(&body, strings.ToLower(request.Header.Get("Content-Encoding"))); err != nil {
		return otlp.Outcome{}, err
	}
	if mediaType == otlp.ContentTypeJSON && len(body.data) > 0 {
		if err := body.convertData(otlp.ConvertJSONToProto); err != nil {
			return otlp.Outcome{}, err
		}
	}
	return r.exportRequest(&body)
}

// decompressBody replaces the contents of body with their decompressed form.
func decompressBody(body *buffer, contentEncoding string) error {
	output := buffer{reservation: body.reservation}
	defer output.releaseMemory()
	var err error
	switch contentEncoding {
	case "", "identity":
		return nil
	case "gzip":
		err = decompressStream(&output, body.data, compression.Gzip)
	case "deflate", "zlib": // A Collector sends the same format under either name.
		err = decompressStream(&output, body.data, compression.Deflate)
	case "zstd":
		err = decompressStream(&output, body.data, compression.Zstd)
	case "snappy", "x-snappy-framed":
		// Depending on its version, a Collector sends either format as "snappy".
		if compression.Snappy.HasSignature(body.data) || len(body.data) == 0 {
			err = decompressStream(&output, body.data, compression.Snappy)
		} else {
			err = decompressSnappyBlock(&output, body.data)
		}
	default:
		return fmt.Errorf("%w: Content-Encoding is %q, expected gzip, deflate, zstd, snappy or identity",
			errUnsupportedMedia, contentEncoding)
	}
	if errors.As(err, new(readError)) {
		return fmt.Errorf("%w: decompress %s body: %w", otlp.ErrMalformed, contentEncoding, err)
	}
	*body, output = output, *body
	return err
}

func decompressStream(output *buffer, compressed []byte, codec *compression.Codec) error {
	if len(compressed) == 0 {
		return nil
	}
	defer acquireDecompressorSlot()()
	source := bytes.NewReader(compressed)
	reader, err := codec.NewReader(source)
	if err != nil {
		return readError{err}
	}
	defer reader.Close()
	err = output.readAll(reader, estimatedCompressionRatio*len(compressed))
	if err == nil && source.Len() > 0 { // zlib stops after one stream, and a second would hold spans.
		return readError{fmt.Errorf("%d bytes follow the compressed stream", source.Len())}
	}
	return err
}

func decompressSnappyBlock(output *buffer, compressed []byte) error {
	length, err := snappy.DecodedLen(compressed)
	if err != nil {
		return readError{err}
	}
	if err := output.ensureCapacity(length); err != nil {
		return err
	}
	if output.data, err = snappy.Decode(output.data[:length], compressed); err != nil {
		return readError{err}
	}
	return nil
}
