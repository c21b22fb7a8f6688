package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/compression"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/security"
)

const (
	replyBufferBytes = 512
	userAgent        = "spanfold-generate"
)

var scratchBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// minimalClient sends what a stock exporter sends, over HTTP/1.1 or gRPC, with less CPU time and memory: the calling
// goroutine writes the request and reads the reply, and an idle connection has no goroutine or write buffer. Like an
// SDK's, a connection carries one request at a time, so the client opens another if all are in use.
type minimalClient struct {
	endpoint      *url.URL
	tlsConfig     *tls.Config // Nil without TLS.
	authorization string

	mutex sync.Mutex
	idle  []exchanger
}

// exchanger is a connection that is not safe for concurrent use.
type exchanger interface {
	net.Conn
	// exchangeRequest returns an error only if it got no reply. output is an empty buffer for its use.
	exchangeRequest(output *bytes.Buffer, body []byte, isGzip bool, deadline time.Time) (reply, error)
}

type reply struct {
	body           []byte
	failure        error // Classified like an error of exporter.Client.Export.
	endsConnection bool
}

func newMinimalClient(endpoint string, credentials security.Credentials) (exportClient, error) {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Port() == "" ||
		!slices.Contains([]string{"grpc", "grpcs", "http", "https"}, parsed.Scheme) {
		return nil, fmt.Errorf("endpoint is %q, expected grpc, grpcs, http or https, and HOST:PORT", endpoint)
	}
	client := &minimalClient{endpoint: parsed}
	if protocol := map[string]string{"grpcs": "h2", "https": "http/1.1"}[parsed.Scheme]; protocol != "" {
		client.tlsConfig = credentials.NewTLSConfig()
		client.tlsConfig.ServerName, client.tlsConfig.NextProtos = parsed.Hostname(), []string{protocol}
	}
	client.authorization, err = credentials.GetAuthorization(parsed)
	return client, err
}

// Export supports only protobuf, with gzip or no compression. ctx must have a deadline.
func (client *minimalClient) Export(
	ctx context.Context, request []byte, options exporter.Options,
) (otlp.Outcome, error) {
	body, isGzip := request, options.Compression != ""
	if isGzip {
		compressed := scratchBuffers.Get().(*bytes.Buffer)
		defer scratchBuffers.Put(compressed)
		compressed.Reset()
		writer, err := compression.Gzip.Compress(compressed)
		if err != nil {
			return otlp.Outcome{}, err
		}
		_, err = writer.Write(request)
		if err = errors.Join(err, writer.Close()); err != nil {
			return otlp.Outcome{}, err
		}
		body = compressed.Bytes()
	}
	idle := client.takeIdleConnection()
	received, err := client.sendBody(ctx, idle, body, isGzip)
	if err != nil && idle != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		// A stock client would have noticed that the server ended the connection while it was idle.
		received, err = client.sendBody(ctx, nil, body, isGzip)
	}
	if err != nil {
		received.failure = exporter.ClassifyGRPCError(status.Error(codes.Unavailable, err.Error()))
	}
	if received.failure != nil {
		return otlp.Outcome{}, fmt.Errorf("export to %s: %w", client.endpoint.Host, received.failure)
	}
	if len(received.body) == 0 {
		return otlp.Outcome{}, nil
	}
	return otlp.DecodeResponse(received.body, otlp.ContentTypeProtobuf, otlp.CountSpans(request))
}

// sendBody opens a connection if connection is nil.
func (client *minimalClient) sendBody(
	ctx context.Context, connection exchanger, body []byte, isGzip bool,
) (received reply, err error) {
	if connection == nil {
		if connection, err = client.openConnection(ctx); err != nil {
			return received, err
		}
	}
	output := scratchBuffers.Get().(*bytes.Buffer)
	defer scratchBuffers.Put(output)
	output.Reset()
	deadline, _ := ctx.Deadline()
	if err = connection.SetDeadline(deadline); err == nil {
		received, err = connection.exchangeRequest(output, body, isGzip, deadline)
	}
	if err != nil || received.endsConnection {
		_ = connection.Close() // The outcome is known.
		return received, err
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.idle = append(client.idle, connection)
	return received, nil
}

func (client *minimalClient) takeIdleConnection() (connection exchanger) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if last := len(client.idle) - 1; last >= 0 {
		connection, client.idle = client.idle[last], client.idle[:last]
	}
	return connection
}

func (client *minimalClient) openConnection(ctx context.Context) (exchanger, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", client.endpoint.Host)
	if err != nil {
		return nil, err
	}
	if client.tlsConfig != nil {
		socket = tls.Client(socket, client.tlsConfig)
	}
	input := bufio.NewReaderSize(socket, replyBufferBytes)
	if isHTTP(client.endpoint.Scheme) {
		return &httpExchanger{Conn: socket, client: client, input: input}, nil
	}
	return newGRPCExchanger(socket, client, input), nil
}

// Close must follow the last Export.
func (client *minimalClient) Close() error {
	for _, connection := range client.idle {
		_ = connection.Close() // The server may be gone.
	}
	return nil
}

type httpExchanger struct {
	net.Conn
	client *minimalClient
	input  *bufio.Reader
}

func (connection *httpExchanger) exchangeRequest(
	output *bytes.Buffer, body []byte, isGzip bool, _ time.Time,
) (reply, error) {
	fmt.Fprintf(output, "POST %s HTTP/1.1\r\nHost: %s\r\nUser-Agent: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n",
		otlp.HTTPTracesPath, connection.client.endpoint.Host, userAgent, otlp.ContentTypeProtobuf, len(body))
	if connection.client.authorization != "" {
		output.WriteString("Authorization: " + connection.client.authorization + "\r\n")
	}
	if isGzip {
		output.WriteString("Content-Encoding: gzip\r\n")
	}
	output.WriteString("\r\n")
	output.Write(body)
	if _, err := output.WriteTo(connection.Conn); err != nil {
		return reply{}, err
	}
	response, err := http.ReadResponse(connection.input, nil)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	received := reply{endsConnection: response.Close}
	received.body, err = io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		received.failure = exporter.ClassifyHTTPError(response, fmt.Sprintf("%q", received.body))
	}
	return received, err
}
