package receiver

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
)

// readResponseField sends script, and returns the first value of the field name in the response.
func readResponseField(t *testing.T, client io.ReadWriter, script *frameScript, name string) string {
	t.Helper()
	_, err := script.WriteTo(client)
	framer := http2.NewFramer(nil, client)
	framer.ReadMetaHeaders = hpack.NewDecoder(0, nil)
	for err == nil {
		var frame http2.Frame
		frame, err = framer.ReadFrame()
		if headers, isHeaders := frame.(*http2.MetaHeadersFrame); isHeaders {
			for _, field := range headers.Fields {
				if field.Name == name {
					return field.Value
				}
			}
		}
	}
	t.Fatalf("read the field %s: %v", name, err)
	return ""
}

func TestHTTP1RequestThatCannotSucceedGetsFinalStatus(t *testing.T) {
	const zstdFrame = "\x28\xb5\x2f\xfd\xa0\x00\x00\x10\x04\x02\x00\x10\x00" // It declares one segment of 65 MiB.
	zstdRequest := fmt.Sprintf("Content-Encoding: zstd\r\nContent-Length: %d\r\n\r\n%s", len(zstdFrame), zstdFrame)
	for input, expected := range map[string]int{
		"Transfer-Encoding: chunked\r\n\r\n0x2\r\n{}\r\n0\r\n\r\n": http.StatusBadRequest,
		"Transfer-Encoding: chunked\r\n\r\n2\r\n{":                 http.StatusServiceUnavailable,
		zstdRequest: http.StatusRequestEntityTooLarge,
	} {
		synctest.Test(t, func(t *testing.T) {
			_, client := dialRaw(t, (*Receiver).ServeOTLPHTTP, mockSink{})
			_, _ = io.WriteString(client, jsonRequestHead+input)
			reply, err := http.ReadResponse(bufio.NewReader(client), nil)
			if err != nil {
				t.Fatal(err)
			}
			defer reply.Body.Close()
			if reply.StatusCode != expected {
				t.Errorf("%q: the status is %d, expected %d", input, reply.StatusCode, expected)
			}
		})
	}
}

func TestStreamThatEndsEarlyIsMalformed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, body := range []string{"", "\x00\x00\x00\x00\x09\x0a"} {
			_, client := dialRaw(t, (*Receiver).ServeGRPC, mockSink{})
			script := newFrameScript()
			script.beginRequest(1, otlpgrpc.FullMethodName, "application/grpc")
			_ = script.WriteData(1, true, []byte(body))
			if actual := readResponseField(t, client, script, "grpc-status"); actual != "3" {
				t.Errorf("body=%q: grpc-status is %s, expected 3", body, actual)
			}
		}
		_, client := dialRaw(t, (*Receiver).ServeOTLPHTTP, mockSink{})
		script := newFrameScript()
		script.beginRequest(1, otlp.HTTPTracesPath, otlp.ContentTypeJSON,
			hpack.HeaderField{Name: "content-length", Value: "3"})
		_ = script.WriteData(1, true, []byte("{}"))
		if actual := readResponseField(t, client, script, ":status"); actual != "400" {
			t.Errorf("the status for a wrong Content-Length is %s, expected 400", actual)
		}
	})
}

func TestUnknownContentTypeIsUnimplemented(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := dialRaw(t, (*Receiver).ServeGRPC, mockSink{})
		script := newFrameScript()
		script.beginRequest(1, otlpgrpc.FullMethodName, "text/plain")
		if actual := readResponseField(t, client, script, "grpc-status"); actual != "12" {
			t.Errorf("grpc-status is %s, expected 12", actual)
		}
	})
}
