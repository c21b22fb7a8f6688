package receiver

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
)

// smallRequestSink admits only requests of up to prefixBytes.
type smallRequestSink struct{ mockSink }

func (smallRequestSink) AdmitRequest(offer otlp.Offer) bool { return offer.ByteCount <= prefixBytes }

func TestGRPCRefusalPrecedesTheBodyAndKeepsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := dialRaw(t, (*Receiver).ServeGRPC, smallRequestSink{})
		script := newFrameScript()
		script.beginRequest(1, otlpgrpc.FullMethodName, "application/grpc")
		_ = script.WriteData(1, false, encodeGRPCMessage(make([]byte, 1<<20))[:messagePrefixBytes+prefixBytes])
		checkFrames(t, client, script, time.Millisecond, "HEADERS", "RST_STREAM NO_ERROR")
		_ = script.WriteData(1, true, make([]byte, 100))
		script.addExport(3)
		checkFrames(t, client, script, time.Millisecond, "HEADERS", "DATA 5", "HEADERS")
	})
}

func TestHTTP1RefusalPrecedesTheBodyAndKeepsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := dialRaw(t, (*Receiver).ServeOTLPHTTP, smallRequestSink{})
		half := strings.Repeat(" ", prefixBytes)
		_, _ = fmt.Fprintf(client, "%sContent-Length: %d\r\n\r\n%s", jsonRequestHead, 2*len(half), half)
		_ = client.SetReadDeadline(time.Now().Add(time.Millisecond))
		reply, err := http.ReadResponse(bufio.NewReader(client), nil)
		if err != nil || reply.Body.Close() != nil || reply.Header.Get("Retry-After") != "2" {
			t.Fatalf("response is %+v with the error %v, expected a retryable refusal", reply, err)
		}
		_, _ = io.WriteString(client, half)
		checkHTTP1Success(t, client)
	})
}
