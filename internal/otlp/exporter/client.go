// Package exporter sends encoded OTLP trace requests over gRPC or HTTP.
package exporter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/security"
)

// Options selects the encoding of one request.
type Options struct {
	// Compression is "gzip", "zstd", "snappy", or "none" or empty.
	Compression string
	// JSON selects OTLP/JSON. It requires an HTTP endpoint.
	JSON bool
	// Headers become HTTP headers or gRPC metadata.
	Headers http.Header
}

// transport sends one request. Compression is valid, and empty for none.
type transport interface {
	sendRequest(ctx context.Context, request []byte, options Options) (response []byte, contentType string, err error)
	Close() error
}

// Client exports to one endpoint. It is safe for concurrent use.
type Client struct {
	endpoint  string
	transport transport
	// authorization, unless empty, is the Authorization header of every request.
	authorization string
}

// Dial returns a client for grpc://HOST:PORT or http://HOST:PORT. The schemes grpcs and https use TLS.
// An HTTP URL without a path gets /v1/traces. The first Export connects.
func Dial(endpoint string) (*Client, error) {
	return DialWithCredentials(endpoint, security.Credentials{})
}

// DialWithCredentials is Dial for a cluster that has its own CA or needs a token.
func DialWithCredentials(endpoint string, credentials security.Credentials) (*Client, error) {
	return DialWithDialer(endpoint, credentials, nil)
}

// Dialer opens a TCP connection to HOST:PORT. It replaces the resolution of HOST.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// DialWithDialer is DialWithCredentials for a caller that selects the address. dialer may be nil.
func DialWithDialer(endpoint string, credentials security.Credentials, dialer Dialer) (*Client, error) {
	parsed, err := url.Parse(endpoint)
	isHTTP := err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Host != ""
	isGRPC := err == nil && (parsed.Scheme == "grpc" || parsed.Scheme == "grpcs") && parsed.Port() != ""
	if !isHTTP && !isGRPC {
		return nil, fmt.Errorf("endpoint is %q, expected grpc://HOST:PORT or http://HOST:PORT, or grpcs or https for TLS", endpoint)
	}
	client := &Client{endpoint: redactURL(parsed)}
	if client.authorization, err = credentials.GetAuthorization(parsed); err != nil {
		return nil, err
	}
	if isHTTP {
		client.transport = newHTTPTransport(*parsed, credentials.NewTLSConfig(), dialer)
	} else if client.transport, err = newGRPCTransport(parsed, credentials.NewTLSConfig(), dialer); err != nil {
		return nil, fmt.Errorf("endpoint %q: %w", client.endpoint, err)
	}
	return client, nil
}

// redactURL omits the user information and the query, which may hold credentials.
func redactURL(address *url.URL) string {
	return (&url.URL{Scheme: address.Scheme, Host: address.Host, Path: address.Path}).String()
}

// Export makes one attempt to send a protobuf ExportTraceServiceRequest. After an
// error the transport may still be reading request, so it must not be modified.
func (c *Client) Export(ctx context.Context, request []byte, options Options) (otlp.Outcome, error) {
	switch options.Compression {
	case "none":
		options.Compression = ""
	case "", "gzip", "zstd", "snappy":
	default:
		return otlp.Outcome{}, fmt.Errorf("compression is %q, expected none, gzip, zstd or snappy", options.Compression)
	}
	if c.authorization != "" {
		headers := http.Header{"Authorization": {c.authorization}}
		maps.Copy(headers, options.Headers)
		options.Headers = headers
	}
	var outcome otlp.Outcome
	response, contentType, err := c.transport.sendRequest(ctx, request, options)
	if err == nil {
		outcome, err = otlp.DecodeResponse(response, contentType, otlp.CountSpans(request))
	}
	if err != nil {
		return otlp.Outcome{}, fmt.Errorf("export to %s: %w", c.endpoint, err)
	}
	return outcome, nil
}

// Close releases the connections of the client.
func (c *Client) Close() error { return c.transport.Close() }

// attemptError classifies a failed attempt.
type attemptError struct {
	error
	isRetryable    bool
	isRejected     bool // The status was 400 or INVALID_ARGUMENT.
	isTooLarge     bool
	retryDelay     time.Duration
	httpStatusCode int
	grpcCode       codes.Code
}

func (e *attemptError) Unwrap() error { return e.error }

// Is matches otlp.ErrRejected if the server refused the data itself.
func (e *attemptError) Is(target error) bool { return e.isRejected && target == otlp.ErrRejected }

// IsRetryable reports whether OTLP allows a retry after an error from Export. The
// failed attempt may nevertheless have been accepted.
func IsRetryable(err error) bool {
	attempt, ok := errors.AsType[*attemptError](err)
	return ok && attempt.isRetryable
}

// IsTooLarge reports whether the server refused a request for its size.
func IsTooLarge(err error) bool {
	attempt, ok := errors.AsType[*attemptError](err)
	return ok && attempt.isTooLarge
}

// GetHTTPStatusCode returns the status of the HTTP response that caused err, or zero.
func GetHTTPStatusCode(err error) int {
	if attempt, ok := errors.AsType[*attemptError](err); ok {
		return attempt.httpStatusCode
	}
	return 0
}

// GetGRPCCode returns the status code of the gRPC call that caused err, or codes.OK.
func GetGRPCCode(err error) codes.Code {
	if attempt, ok := errors.AsType[*attemptError](err); ok {
		return attempt.grpcCode
	}
	return codes.OK
}

// GetRetryDelay returns the delay that the server requested with err, or zero.
func GetRetryDelay(err error) time.Duration {
	if attempt, ok := errors.AsType[*attemptError](err); ok {
		return max(attempt.retryDelay, 0)
	}
	return 0
}
