package receiver

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/test/bufconn"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// checkBlockedClient models a grpc-js client of a draining node. It acknowledges pingCount PINGs, and then blocks its
// event loop. It fails if a GOAWAY arrives meanwhile, because the client's next large call would be lost.
func checkBlockedClient(t *testing.T, pingCount int) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		sink := mockSink{availability: otlp.Draining, startTime: time.Now().Add(time.Second), duration: time.Hour}
		server, listener := New(sink, Options{}), bufconn.Listen(1<<16)
		go func() { _ = server.ServeGRPC(listener) }()
		socket, err := listener.Dial()
		if err != nil {
			t.Fatal(err)
		}
		framer := http2.NewFramer(socket, socket)
		header := encodeFields(hpack.HeaderField{Name: "user-agent", Value: grpcJSProduct})
		_, err = io.WriteString(socket, http2.ClientPreface)
		err = errors.Join(err, socket.SetReadDeadline(time.Now().Add(10*time.Second)),
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: header, EndHeaders: true}))
		for frame, readErr := framer.ReadFrame(); readErr == nil; frame, readErr = framer.ReadFrame() {
			switch frame := frame.(type) {
			case *http2.PingFrame:
				if pingCount--; pingCount >= 0 {
					err = errors.Join(err, framer.WritePing(true, frame.Data))
				}
			case *http2.GoAwayFrame:
				violation = errors.New("a GOAWAY arrived while the client's event loop was blocked")
			}
		}
		if err := errors.Join(err, socket.Close(), server.Shutdown(t.Context())); err != nil {
			t.Fatal(err)
		}
	})
	return violation
}

func TestDrainWaitsUntilGRPCJSReads(t *testing.T) {
	if err := checkBlockedClient(t, 0); err != nil {
		t.Error(err)
	}
}

func TestKnownBugGRPCJSBlocksRightAfterItsAcknowledgment(t *testing.T) {
	knownbug.ExpectFailure(t, checkBlockedClient(t, 1))
}
