package exporter

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/compression"
)

const (
	maxResponseBytes   = 4 << 20
	maxIdleConnections = 1024
	// maxErrorBodyLength includes the error ID with which Mimir ends a description.
	maxErrorBodyLength = 1000
	// A request's timeout resets only its HTTP/2 stream. So a connection that has been silent for pingInterval is pinged,
	// and closed unless it answers within pingTimeout. A gRPC server allows only two pings between two responses.
	pingInterval, pingTimeout = 20 * time.Second, 20 * time.Second
)

type httpTransport struct {
	url    string
	client *http.Client
}

func newHTTPTransport(endpoint url.URL, tlsConfig *tls.Config, dialer Dialer) httpTransport {
	if endpoint.Path == "" || endpoint.Path == "/" {
		endpoint.Path = otlp.HTTPTracesPath
	}
	return httpTransport{url: endpoint.String(), client: NewHTTPClient(tlsConfig, dialer)}
}

// NewHTTPClient returns a client for SendHTTPRequest. A nil tlsConfig trusts the system's CAs. dialer may be nil.
func NewHTTPClient(tlsConfig *tls.Config, dialer Dialer) *http.Client {
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: time.Minute,
		TLSClientConfig: tlsConfig, TLSHandshakeTimeout: time.Minute, ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
	}
	if dialer != nil {
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return dialer(ctx, address) }
	}
	return &http.Client{
		Transport: transport,
		// Following a redirect can turn POST into GET, whose 200 would be
		// mistaken for an acknowledgment.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

func (t httpTransport) Close() error {
	t.client.CloseIdleConnections()
	return nil
}

func (t httpTransport) sendRequest(ctx context.Context, request []byte, options Options) (body []byte, contentType string, err error) {
	httpRequest, err := t.buildRequest(ctx, request, options)
	if err != nil {
		return nil, "", err
	}
	return SendHTTPRequest(t.client, httpRequest)
}

// SendHTTPRequest returns the response to request, or an error that is classified like those of Export.
func SendHTTPRequest(client *http.Client, request *http.Request) (body []byte, contentType string, err error) {
	response, err := client.Do(request)
	if err != nil {
		if urlError, ok := errors.AsType[*url.Error](err); ok {
			urlError.URL = redactURL(request.URL)
		}
		return nil, "", &attemptError{error: err, isRetryable: true}
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes)); err != nil {
		return nil, "", &attemptError{error: fmt.Errorf("read response: %w", err), isRetryable: true}
	}
	contentType, _, _ = strings.Cut(response.Header.Get("Content-Type"), ";")
	if response.StatusCode/100 != 2 {
		return nil, "", ClassifyHTTPError(response, decodeErrorMessage(body, contentType))
	}
	return body, contentType, nil
}

func (t httpTransport) buildRequest(ctx context.Context, body []byte, options Options) (*http.Request, error) {
	var err error
	contentType := otlp.ContentTypeProtobuf
	if options.JSON {
		contentType = otlp.ContentTypeJSON
		if body, err = otlp.ConvertProtoToJSON(body); err != nil {
			return nil, err
		}
	}
	if body, err = compressBody(body, options.Compression); err != nil {
		return nil, fmt.Errorf("compress request with %s: %w", options.Compression, err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, options.Headers)
	request.Header.Set("Content-Type", contentType)
	if options.Compression != "" {
		request.Header.Set("Content-Encoding", options.Compression)
	}
	return request, nil
}

func compressBody(body []byte, contentEncoding string) ([]byte, error) {
	codec := compression.Gzip
	switch contentEncoding {
	case "":
		return body, nil
	case "snappy":
		// Unlike gRPC, HTTP uses the block format.
		return snappy.Encode(nil, body), nil
	case "zstd":
		codec = compression.Zstd
	}
	var compressed bytes.Buffer
	writer, err := codec.Compress(&compressed)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(body)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

// decodeErrorMessage returns the message of a google.rpc.Status, or the start of
// any other body, such as the error page of a proxy.
func decodeErrorMessage(body []byte, contentType string) string {
	unmarshal := proto.Unmarshal
	if contentType == otlp.ContentTypeJSON {
		unmarshal = protojson.Unmarshal
	}
	var rpcStatus status.Status
	if unmarshal(body, &rpcStatus) == nil && rpcStatus.GetMessage() != "" {
		return rpcStatus.GetMessage()
	}
	return fmt.Sprintf("%.*q", maxErrorBodyLength, bytes.TrimSpace(body))
}

// ClassifyHTTPError converts a response with a failure status to an error like those of Export.
func ClassifyHTTPError(response *http.Response, message string) error {
	attempt := &attemptError{error: fmt.Errorf("HTTP %s: %s", response.Status, message), httpStatusCode: response.StatusCode}
	switch response.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		attempt.isRetryable = true
	case http.StatusBadRequest:
		attempt.isRejected = true
	case http.StatusRequestEntityTooLarge:
		attempt.isTooLarge = true
	}
	retryAfter := response.Header.Get("Retry-After")
	if seconds, err := strconv.ParseInt(retryAfter, 10, 32); err == nil {
		attempt.retryDelay = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(retryAfter); err == nil {
		attempt.retryDelay = time.Until(date)
	}
	return attempt
}
