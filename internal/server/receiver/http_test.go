package receiver_test

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/compression"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func compressText(t *testing.T, codec *compression.Codec, text string) string {
	t.Helper()
	var compressed strings.Builder
	writer, err := codec.Compress(&compressed)
	otlptest.CheckNoError(t, err)
	_, err = io.WriteString(writer, text)
	otlptest.CheckNoError(t, err)
	otlptest.CheckNoError(t, writer.Close())
	return compressed.String()
}

type httpCase struct {
	method, path, contentType, contentEncoding, body string

	expectedStatus int
	expectedBody   string // The whole body on success, otherwise a substring.
}

func checkHTTPCase(t *testing.T, client *http.Client, baseURL string, test httpCase) {
	t.Helper()
	// MultiReader hides the length, so the request has no Content-Length.
	request, err := http.NewRequestWithContext(t.Context(), cmp.Or(test.method, http.MethodPost),
		baseURL+cmp.Or(test.path, "/v1/traces"), io.MultiReader(strings.NewReader(test.body)))
	otlptest.CheckNoError(t, err)
	request.Header.Set("Content-Type", cmp.Or(test.contentType, "Application/JSON; charset=utf-8"))
	request.Header.Set("Content-Encoding", test.contentEncoding)
	response, err := client.Do(request)
	otlptest.CheckNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	otlptest.CheckNoError(t, err)
	if response.StatusCode != test.expectedStatus || !strings.Contains(string(body), test.expectedBody) ||
		(response.StatusCode == http.StatusOK && string(body) != test.expectedBody) {
		t.Errorf("response is %d %q, expected %d %q", response.StatusCode, body, test.expectedStatus, test.expectedBody)
	}
	expectedType := otlp.ContentTypeJSON
	if test.contentType == otlp.ContentTypeProtobuf {
		expectedType = test.contentType
	}
	if actual := response.Header.Get("Content-Type"); actual != expectedType {
		t.Errorf("Content-Type is %q, expected %q", actual, expectedType)
	}
}

func TestHTTPResponses(t *testing.T) {
	// With this limit, a reservation leaked by one case makes the later ones fail.
	server := otlptest.StartServer(t, receiver.Options{MaxInFlightBytes: 1}, func(request []byte) (otlp.Outcome, error) {
		return otlp.Outcome{}, new(otlp.Scanner).Validate(request, func(*otlp.Span) error { return nil })
	})
	gzipBody := compressText(t, compression.Gzip, "{}")
	tests := map[string]httpCase{
		"empty protobuf":     {contentType: otlp.ContentTypeProtobuf, expectedStatus: 200},
		"empty JSON body":    {expectedStatus: 200, expectedBody: "{}"},
		"empty gzip body":    {contentEncoding: "gzip", expectedStatus: 200, expectedBody: "{}"},
		"gzip":               {contentEncoding: "GZIP", body: gzipBody, expectedStatus: 200, expectedBody: "{}"},
		"framed snappy":      {contentEncoding: "snappy", body: compressText(t, compression.Snappy, "{}"), expectedStatus: 200, expectedBody: "{}"},
		"malformed protobuf": {contentType: otlp.ContentTypeProtobuf, body: "\x0a\x05", expectedStatus: 400, expectedBody: "resource_spans[0]"},
		"malformed JSON":     {body: `{"resourceSpans":[1]}`, expectedStatus: 400, expectedBody: "resource_spans[0]"},
		"truncated gzip":     {contentEncoding: "gzip", body: gzipBody[:len(gzipBody)-1], expectedStatus: 400, expectedBody: "decompress gzip"},
		"corrupt zstd":       {contentEncoding: "zstd", body: "not zstd", expectedStatus: 400, expectedBody: "decompress zstd"},
		"corrupt snappy":     {contentEncoding: "snappy", body: "not snappy", expectedStatus: 400, expectedBody: "decompress snappy"},
		"unknown encoding":   {contentEncoding: "br", expectedStatus: 415, expectedBody: "Content-Encoding"},
		"unknown type":       {contentType: "text/plain", expectedStatus: 415, expectedBody: "text/plain"},
		"wrong method":       {method: http.MethodPut, expectedStatus: 405, expectedBody: "expected POST"},
		"wrong path":         {path: "/v1/metrics", expectedStatus: 404, expectedBody: "/v1/traces"},
	}
	for _, version := range []int{1, 2} {
		var protocols http.Protocols
		protocols.SetHTTP1(version == 1)
		protocols.SetUnencryptedHTTP2(version == 2)
		client := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
		for name, test := range tests {
			t.Run(fmt.Sprintf("HTTP%d/%s", version, name), func(t *testing.T) { checkHTTPCase(t, client, server.HTTPURL, test) })
		}
		client.CloseIdleConnections()
	}
}

// sendHeadersOnly declares contentLength, sends no body and returns the status code.
func sendHeadersOnly(t *testing.T, contentLength int) int {
	t.Helper()
	server := otlptest.StartServer(t, receiver.Options{}, acceptRequest)
	address, err := net.ResolveTCPAddr("tcp", strings.TrimPrefix(server.HTTPURL, "http://"))
	otlptest.CheckNoError(t, err)
	connection, err := net.DialTCP("tcp", nil, address)
	otlptest.CheckNoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v1/traces HTTP/1.1\r\nHost: test\r\nContent-Type: application/x-protobuf\r\nContent-Length: %d\r\n\r\n", contentLength)
	otlptest.CheckNoError(t, err)
	otlptest.CheckNoError(t, connection.CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	otlptest.CheckNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestDeclaredLengthOverLimit(t *testing.T) {
	if actual, expected := sendHeadersOnly(t, otlp.MaxRequestBytes+1), http.StatusRequestEntityTooLarge; actual != expected {
		t.Fatalf("status is %d, expected %d", actual, expected)
	}
}

func TestInterruptedUploadIsRetryable(t *testing.T) {
	if actual, expected := sendHeadersOnly(t, 100), http.StatusServiceUnavailable; actual != expected {
		t.Fatalf("status is %d, expected %d", actual, expected)
	}
}
