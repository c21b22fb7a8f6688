package receiver

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/security"
)

var errUnsupportedMedia = errors.New("unsupported media type")

// httpCall is an OTLP/HTTP request, over either version of HTTP.
type httpCall struct {
	export
	allowedOrigin string // Empty unless the request is from a page of Options.AllowedOrigins.
}

// startHTTPCall checks the header of request. It returns a call, or nil and the refusal.
func (c *connection) startHTTPCall(request *http.Request) (*httpCall, response) {
	mediaType, _, _ := strings.Cut(request.Header.Get("Content-Type"), ";")
	mediaType = strings.ToLower(strings.TrimSpace(mediaType))
	started := &httpCall{
		export:        export{declaredBytes: request.ContentLength},
		allowedOrigin: c.receiver.options.AllowedOrigins.findAllowedOrigin(request),
	}
	started.initialize(c, started.encodeHTTPResult)
	started.isJSON = mediaType != otlp.ContentTypeProtobuf

	if isPreflight(request) {
		return nil, started.answerPreflight(request)
	}
	if err := requireIngestScope(c.receiver.options.Guard.AuthenticateRequest(request)); err != nil {
		return nil, started.fail(err)
	}
	if request.URL.Path != otlp.HTTPTracesPath || request.Method != http.MethodPost {
		return nil, started.refuseRoute(request)
	}
	if err := started.prepareBody(mediaType, request.Header.Get("Content-Encoding")); err != nil {
		return nil, started.fail(err)
	}
	return started, response{}
}

func requireIngestScope(principal security.Principal, authenticationErr error) error {
	if authenticationErr != nil {
		return authenticationErr
	}
	return principal.RequireScope(security.ScopeIngest)
}

func (call *httpCall) refuseRoute(request *http.Request) response {
	message := fmt.Sprintf("request is %s %q, expected POST %q", request.Method, request.URL.Path, otlp.HTTPTracesPath)
	reply := call.encodeStatus(newStatus(codes.Unimplemented, message), http.StatusNotFound)
	if request.URL.Path == otlp.HTTPTracesPath {
		reply.statusCode = http.StatusMethodNotAllowed
		reply.fields = append(reply.fields, hpack.HeaderField{Name: "Allow", Value: http.MethodPost})
	}
	return reply
}

func (call *httpCall) prepareBody(mediaType, contentEncoding string) (err error) {
	if mediaType != otlp.ContentTypeProtobuf && mediaType != otlp.ContentTypeJSON {
		return fmt.Errorf("%w: Content-Type is %q, expected %s or %s",
			errUnsupportedMedia, mediaType, otlp.ContentTypeProtobuf, otlp.ContentTypeJSON)
	}
	if call.declaredBytes > otlp.MaxRequestBytes {
		return errTooLarge
	}
	if call.codec, err = findCodec("Content-Encoding", strings.ToLower(contentEncoding)); err != nil {
		return err
	}
	return call.body.reserveInitialCapacity(call.declaredBytes)
}

func (call *httpCall) addData(data []byte) error { return call.appendBody(data) }

func (call *httpCall) finish(respond func(response)) {
	if byteCount := int64(len(call.body.data)); call.declaredBytes >= 0 && byteCount != call.declaredBytes {
		respond(call.fail(fmt.Errorf("%w: the body has %d bytes, expected the Content-Length of %d",
			otlp.ErrMalformed, byteCount, call.declaredBytes)))
		return
	}
	call.submitBody(respond)
}

// getContentType returns the encoding of the response, which is that of the request.
func (call *httpCall) getContentType() string {
	if call.isJSON {
		return otlp.ContentTypeJSON
	}
	return otlp.ContentTypeProtobuf
}

func (call *httpCall) newResponse(statusCode int, body []byte) response {
	fields := []hpack.HeaderField{{Name: "Content-Type", Value: call.getContentType()}}
	return response{statusCode: statusCode, fields: fields, body: body}
}

func (call *httpCall) encodeHTTPResult(outcome otlp.Outcome, err error) response {
	switch {
	case err == nil:
		return call.addCORSFields(call.newResponse(http.StatusOK, otlp.EncodeResponse(outcome, call.getContentType())))
	case errors.Is(err, errLoadShed):
		return call.addCORSFields(httpLoadShedResponses()[call.isJSON])
	}
	return call.addCORSFields(call.encodeFailure(err))
}

// httpLoadShedResponses is grpcLoadShedResponse for HTTP. Its key is export.isJSON.
var httpLoadShedResponses = sync.OnceValue(func() map[bool]response {
	responses := map[bool]response{}
	for _, isJSON := range []bool{false, true} {
		reply := (&httpCall{export: export{isJSON: isJSON}}).encodeFailure(errLoadShed)
		reply.headerBlock = encodeResponseHeader(reply.statusCode, reply.fields...)
		responses[isJSON] = reply
	}
	return responses
})

func (call *httpCall) encodeFailure(err error) response {
	reply := call.encodeStatus(classifyError(err))
	switch reply.statusCode {
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		retryAfter := hpack.HeaderField{Name: "Retry-After", Value: strconv.Itoa(retryDelaySeconds)}
		reply.fields = append(reply.fields, retryAfter)
	case http.StatusUnauthorized:
		reply.fields = append(reply.fields, hpack.HeaderField{Name: "WWW-Authenticate", Value: "Bearer"})
		reply.endsConnection = true // A client without a token must not keep one of the listener's connections.
	}
	return reply
}

// encodeStatus returns a failure with a google.rpc.Status body.
func (call *httpCall) encodeStatus(rpcStatus *status.Status, statusCode int) response {
	marshal := proto.Marshal
	if call.isJSON {
		marshal = protojson.Marshal
	}
	body, _ := marshal(rpcStatus.Proto()) // It fails only for invalid UTF-8, which newStatus has replaced.
	return call.newResponse(statusCode, body)
}
