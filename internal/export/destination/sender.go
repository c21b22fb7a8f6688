package destination

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/security"
)

const (
	requestTimeout   = 30 * time.Second
	maxMessageLength = 600
)

// credentials are the secrets of one destination.
type credentials struct {
	// headersText replaces the contents of the file at headersPath if that is empty.
	headersPath, headersText string
	// hiddenPath is the path and query of a cluster-wide URL, which no token may read.
	hiddenPath string
}

// newSender reads the headers file for each request, so credentials can change without a restart.
// It returns only redacted text, because errors reach logs, status and the metadata store.
func newSender(secrets credentials, pool *clientPool) export.Sender {
	return func(request []byte) error {
		headers, err := readHeaders(secrets.headersPath, secrets.headersText)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		defer cancel()
		if err = pool.sendRequest(ctx, request, headers); err == nil {
			return nil
		}
		message := redactHeaders(fmt.Sprintf("%.*s", maxMessageLength, err), headers)
		message = redactHeaders(message, http.Header{"Path": {secrets.hiddenPath}})
		if rejection, isRejected := errors.AsType[*export.RejectedError](err); isRejected {
			rejection.Message = message
			return rejection
		}
		return &export.RetryError{Message: message, Delay: exporter.GetRetryDelay(err)}
	}
}

type forwarder struct{ *exporter.Client }

func newForwarder(endpoint string, dialer exporter.Dialer) (client, error) {
	otlpClient, err := exporter.DialWithDialer(endpoint, security.Credentials{}, dialer)
	return forwarder{otlpClient}, err
}

func (forwarder forwarder) sendRequest(ctx context.Context, request []byte, headers http.Header) error {
	// Generated protobuf decoders fail a whole request for invalid UTF-8.
	outcome, err := forwarder.Export(ctx, otlp.ReplaceInvalidUTF8(request), exporter.Options{Compression: "gzip", Headers: headers})
	if outcome.RejectedSpanCount > 0 {
		return &export.RejectedError{Message: outcome.Message, PartialCount: outcome.RejectedSpanCount}
	}
	if isThrottled(err, len(request)) {
		return err
	}
	return classifyOTLPError(err)
}

type remoteWriter struct {
	url    string
	client *http.Client
}

func newRemoteWriter(url string, dialer exporter.Dialer) (client, error) {
	return remoteWriter{url: url, client: exporter.NewHTTPClient(nil, dialer)}, nil
}

func (writer remoteWriter) Close() error {
	writer.client.CloseIdleConnections()
	return nil
}

func (writer remoteWriter) sendRequest(ctx context.Context, body []byte, headers http.Header) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, writer.url, bytes.NewReader(snappy.Encode(nil, body)))
	if err != nil {
		return err
	}
	request.Header = headers.Clone()
	request.Header.Set("Content-Type", otlp.ContentTypeProtobuf)
	request.Header.Set("Content-Encoding", "snappy")
	request.Header.Set("User-Agent", "spanfold")
	request.Header.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	_, _, err = exporter.SendHTTPRequest(writer.client, request)
	return classifyWriteError(err)
}
