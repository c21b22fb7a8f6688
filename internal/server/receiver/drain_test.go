package receiver

import (
	"errors"
	"io"
	"math"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/test/bufconn"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// goAwayCause is an event that makes a node end its connections.
type goAwayCause struct {
	sink    mockSink
	isStop  bool
	hasCall bool // The client begins a call, and so identifies itself.
}

var goAwayCauses = map[string]goAwayCause{
	"drain":                  {sink: mockSink{availability: otlp.Draining}, hasCall: true},
	"lasting refusal":        {sink: mockSink{availability: otlp.NodeRefusing}, hasCall: true},
	"stop":                   {isStop: true, hasCall: true},
	"stop before first call": {isStop: true},
}

// countGoAways models a grpc-js client. It acknowledges pingCount PINGs, and then blocks its event loop.
// A GOAWAY that arrives meanwhile would fail the client's next large call.
func countGoAways(t *testing.T, cause goAwayCause, pingCount int) (goAwayCount int) {
	synctest.Test(t, func(t *testing.T) {
		cause.sink.startTime, cause.sink.duration = time.Now().Add(time.Second), time.Hour
		server, listener := New(cause.sink, Options{}), bufconn.Listen(1<<16)
		go func() { _ = server.ServeGRPC(listener) }()
		if cause.isStop {
			time.AfterFunc(time.Second, func() { _ = server.Shutdown(t.Context()) })
		}
		socket, err := listener.Dial()
		if err != nil {
			t.Fatal(err)
		}
		framer := http2.NewFramer(socket, socket)
		_, err = io.WriteString(socket, http2.ClientPreface)
		err = errors.Join(err, socket.SetReadDeadline(time.Now().Add(10*time.Second)))
		if cause.hasCall {
			header := encodeFields(hpack.HeaderField{Name: ":method", Value: http.MethodPost},
				hpack.HeaderField{Name: ":path", Value: otlpgrpc.FullMethodName}, grpcContentType,
				hpack.HeaderField{Name: "user-agent", Value: grpcJSProduct})
			err = errors.Join(err, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: header, EndHeaders: true}),
				framer.WriteData(1, true, encodeGRPCMessage(nil)))
		}
		for frame, readErr := framer.ReadFrame(); readErr == nil; frame, readErr = framer.ReadFrame() {
			switch frame := frame.(type) {
			case *http2.PingFrame:
				if pingCount--; pingCount >= 0 {
					err = errors.Join(err, framer.WritePing(true, frame.Data))
				}
			case *http2.GoAwayFrame:
				goAwayCount++
			}
		}
		if err := errors.Join(err, socket.Close(), server.Shutdown(t.Context())); err != nil {
			t.Fatal(err)
		}
	})
	return goAwayCount
}

func TestGoAwayWaitsUntilGRPCJSReads(t *testing.T) {
	for name, cause := range goAwayCauses {
		if actual := countGoAways(t, cause, 0); actual != 0 {
			t.Errorf("%s: a blocked client received %d GOAWAY frames, expected 0", name, actual)
		}
		expected := 1
		if cause.isStop {
			expected = 2 // The second names the last stream.
		}
		if actual := countGoAways(t, cause, math.MaxInt); actual != expected {
			t.Errorf("%s: a reading client received %d GOAWAY frames, expected %d", name, actual, expected)
		}
	}
}

// grpc-js starts its next call when it reads the response, before it acknowledges a PING, and never retries it.
func TestRefusedCallEndsGRPCJSConnectionAtOnce(t *testing.T) {
	cause := goAwayCause{sink: mockSink{err: errors.New("the disk is full")}, hasCall: true}
	if actual := countGoAways(t, cause, 0); actual != 1 {
		t.Errorf("the client received %d GOAWAY frames before it acknowledged a PING, expected 1", actual)
	}
}

func TestKnownBugGRPCJSBlocksRightAfterItsAcknowledgment(t *testing.T) {
	var violation error
	if countGoAways(t, goAwayCauses["drain"], 1) > 0 {
		violation = errors.New("a GOAWAY arrived while the client's event loop was blocked")
	}
	knownbug.ExpectFailure(t, violation)
}
