package receiver

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/test/bufconn"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpgrpc"
)

const jsonRequestHead = "POST /v1/traces HTTP/1.1\r\nHost: test\r\nContent-Type: application/json\r\n"

// frameScript builds the input of an HTTP/2 connection.
type frameScript struct {
	bytes.Buffer
	*http2.Framer
}

func newFrameScript(settings ...http2.Setting) *frameScript {
	script := &frameScript{}
	script.WriteString(http2.ClientPreface)
	script.Framer = http2.NewFramer(&script.Buffer, nil)
	_ = script.WriteSettings(settings...)
	return script
}

func (script *frameScript) beginRequest(id uint32, path, contentType string, fields ...hpack.HeaderField) {
	block := encodeFields(append([]hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":path", Value: path}, {Name: "content-type", Value: contentType},
	}, fields...)...)
	_ = script.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true})
}

func (script *frameScript) addExport(id uint32) {
	script.beginRequest(id, otlpgrpc.FullMethodName, "application/grpc")
	_ = script.WriteData(id, true, encodeGRPCMessage(nil))
}

// heldSink completes no request until the test does.
type heldSink chan otlp.Completion

func (sink heldSink) Submit(_ []byte, complete otlp.Completion) { sink <- complete }

func (heldSink) Flush() {}

func dialRaw(t *testing.T, serve func(*Receiver, net.Listener) error, sink otlp.Sink) (*Receiver, net.Conn) {
	t.Helper()
	server, listener := New(sink, Options{}), bufconn.Listen(1<<20)
	go func() { _ = serve(server, listener) }()
	client, err := listener.Dial()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_, _ = client.Close(), server.Shutdown(context.Background())
		if server.budget.usedBytes != 0 {
			t.Errorf("the budget has %d bytes in use, expected 0", server.budget.usedBytes)
		}
	})
	return server, client
}

// checkFrames sends script, and compares the frames that arrive within duration, except for those about settings.
func checkFrames(t *testing.T, client net.Conn, script *frameScript, duration time.Duration, expected ...string) {
	t.Helper()
	if _, err := script.WriteTo(client); err != nil {
		t.Fatal(err)
	}
	_ = client.SetReadDeadline(time.Now().Add(duration))
	var actual []string
	framer := http2.NewFramer(nil, client)
	for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
		switch frame := frame.(type) {
		case *http2.SettingsFrame, *http2.WindowUpdateFrame:
		case *http2.RSTStreamFrame:
			actual = append(actual, fmt.Sprint("RST_STREAM ", frame.ErrCode))
		case *http2.GoAwayFrame:
			actual = append(actual, fmt.Sprint("GOAWAY ", frame.ErrCode))
		case *http2.DataFrame:
			actual = append(actual, fmt.Sprint("DATA ", frame.Length))
		default:
			actual = append(actual, frame.Header().Type.String())
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("frames are %q, expected %q", actual, expected)
	}
}

func TestResetStreamsCountUntilTheSinkHasFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink, script := make(heldSink, 2*maxStreamsPerConnection), newFrameScript()
		_, client := dialRaw(t, (*Receiver).ServeGRPC, sink)
		for index := range uint32(maxStreamsPerConnection + 1) {
			script.addExport(2*index + 1)
			_ = script.WriteRSTStream(2*index+1, http2.ErrCodeCancel)
		}
		checkFrames(t, client, script, time.Second, "RST_STREAM REFUSED_STREAM")
		for range maxStreamsPerConnection {
			(<-sink)(otlp.Outcome{}, nil)
		}
		go func() { (<-sink)(otlp.Outcome{}, nil) }()
		script.addExport(9999)
		checkFrames(t, client, script, time.Second, "HEADERS", "DATA 5", "HEADERS")
	})
}

func TestResponseObeysFlowControlUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := dialRaw(t, (*Receiver).ServeGRPC, mockSink{})
		script := newFrameScript(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
		script.addExport(1)
		script.addExport(3)
		checkFrames(t, client, script, time.Second, "HEADERS", "DATA 2", "HEADERS", "DATA 2")
		_ = script.WriteWindowUpdate(3, 100)
		checkFrames(t, client, script, time.Second, "DATA 3", "HEADERS")
		checkFrames(t, client, script, transferTimeout, "RST_STREAM CANCEL")
	})
}

func TestOnlyBandwidthPingWaitsForAResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := dialRaw(t, (*Receiver).ServeGRPC, mockSink{})
		script := newFrameScript()
		_ = script.WritePing(false, [8]byte{})
		checkFrames(t, client, script, time.Millisecond, "PING")
		_ = script.WritePing(false, bandwidthPings[0])
		checkFrames(t, client, script, time.Minute)
		script.addExport(1)
		checkFrames(t, client, script, time.Second, "HEADERS", "DATA 5", "HEADERS", "PING")
	})
}

func TestProtocolViolationEndsTheConnection(t *testing.T) {
	for expected, addFrame := range map[string]func(*frameScript) error{
		"FRAME_SIZE_ERROR":   func(s *frameScript) error { return s.WriteData(1, false, make([]byte, maxFrameBytes+1)) },
		"PROTOCOL_ERROR":     func(s *frameScript) error { return s.WriteData(3, false, nil) },
		"FLOW_CONTROL_ERROR": func(s *frameScript) error { return s.WriteWindowUpdate(0, 1<<31-1) },
	} {
		synctest.Test(t, func(t *testing.T) {
			_, client := dialRaw(t, (*Receiver).ServeOTLPHTTP, mockSink{})
			script := newFrameScript()
			script.beginRequest(1, otlp.HTTPTracesPath, otlp.ContentTypeJSON)
			_ = addFrame(script)
			checkFrames(t, client, script, time.Second, "GOAWAY "+expected)
		})
	}
}

func TestClientThatDoesNotReadIsDisconnected(t *testing.T) {
	script := newFrameScript()
	for script.Len() < 3*maxOutputBytes {
		_ = script.WritePing(false, [8]byte{})
	}
	request := "GET /" + strings.Repeat("a", 1000) + " HTTP/1.1\r\n\r\n" // Its response quotes the path.
	for protocol, input := range map[string]string{
		"HTTP/2": script.String(), "HTTP/1": strings.Repeat(request, 3*maxOutputBytes/len(request)),
	} {
		synctest.Test(t, func(t *testing.T) {
			server, client := dialRaw(t, (*Receiver).ServeOTLPHTTP, mockSink{})
			go func() { _, _ = io.WriteString(client, input) }()
			synctest.Wait()
			server.visitConnections(func(visited *connection) {
				if actual := visited.output.Len(); actual > maxOutputBytes+maxFrameBytes {
					t.Errorf("%s: the output has %d bytes, expected about %d at most", protocol, actual, maxOutputBytes)
				}
			})
			time.Sleep(transferTimeout + 2*time.Second)
			server.visitConnections(func(*connection) { t.Errorf("%s: the connection is open", protocol) })
		})
	}
}

func TestHTTP1Exchanges(t *testing.T) {
	const request, rest = jsonRequestHead + "Content-Length: 2\r\n\r\n{}", "Content-Length: 2\r\n\r\n{}"
	padHeader := func(byteCount int) string {
		return jsonRequestHead + "A: " + strings.Repeat("a", byteCount-len(jsonRequestHead)-7) + "\r\n\r\n"
	}
	for name, test := range map[string]struct{ input, expected string }{
		"pipelined":        {request + "\r\n" + request, "200 200 open"},
		"refused body":     {"PUT /v1/traces HTTP/1.1\r\n" + rest + request, "405 200 open"},
		"continue":         {jsonRequestHead + "Expect: 100-continue\r\n" + rest, "100 200 open"},
		"refused continue": {"POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n", "404 closed"},
		"close":            {jsonRequestHead + "Connection: close\r\n" + rest + request, "200 closed"},
		"HTTP/1.0":         {strings.Replace(request, "1.1", "1.0", 1), "200 closed"},
		"malformed":        {"not HTTP\r\n\r\n", "400 closed"},
		"largest header":   {padHeader(maxHeaderBytes), "200 open"},
		"oversized header": {padHeader(maxHeaderBytes + 1), "431 closed"},
		"silent":           {"", "closed"},
		"stalled header":   {jsonRequestHead + "Conte", "closed"},
		"stalled body":     {request[:len(request)-1], "503 closed"},
	} {
		synctest.Test(t, func(t *testing.T) {
			server, client := dialRaw(t, (*Receiver).ServeOTLPHTTP, mockSink{})
			_, _ = io.WriteString(client, test.input)
			_ = client.SetReadDeadline(time.Now().Add(2 * transferTimeout))
			output, _ := io.ReadAll(client)
			var actual []string
			for reader := bufio.NewReader(bytes.NewReader(output)); ; {
				reply, err := http.ReadResponse(reader, nil)
				if err != nil || reply.Body.Close() != nil {
					break
				}
				actual = append(actual, fmt.Sprint(reply.StatusCode))
			}
			synctest.Wait()
			state := "closed"
			server.visitConnections(func(*connection) { state = "open" })
			if actual := strings.Join(append(actual, state), " "); actual != test.expected {
				t.Errorf("%s: result is %q, expected %q", name, actual, test.expected)
			}
		})
	}
}

// scriptedSocket returns its input in reads of at most readBytes, and records its output.
type scriptedSocket struct {
	net.Conn
	input, output bytes.Buffer
	readBytes     int
}

func (socket *scriptedSocket) Read(destination []byte) (int, error) {
	return socket.input.Read(destination[:min(len(destination), socket.readBytes)])
}

func (socket *scriptedSocket) Write(data []byte) (int, error) { return socket.output.Write(data) }
func (*scriptedSocket) SetReadDeadline(time.Time) error       { return nil }
func (*scriptedSocket) Close() error                          { return nil }

// FuzzConnection checks that any input ends without a panic or a leak, and gets only well-formed HTTP/2 frames.
func FuzzConnection(f *testing.F) {
	script := newFrameScript(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
	script.addExport(1)
	_ = script.WriteWindowUpdate(1, 10)
	script.beginRequest(3, "/grpc.health.v1.Health/Watch", "application/grpc")
	_ = script.WriteDataPadded(3, true, encodeGRPCMessage(nil), []byte{0})
	script.beginRequest(5, otlp.HTTPTracesPath, otlp.ContentTypeJSON,
		hpack.HeaderField{Name: "content-length", Value: "2"})
	_ = script.WriteData(5, true, []byte("{}"))
	script.beginRequest(7, otlpgrpc.FullMethodName, "application/grpc",
		hpack.HeaderField{Name: "grpc-encoding", Value: "gzip"})
	_ = script.WriteData(7, false, []byte{1, 0, 0, 0, 1})
	_, _ = script.WriteRSTStream(3, http2.ErrCodeCancel), script.WritePing(false, bandwidthPings[0])
	_ = script.WritePing(true, shutdownPing)
	f.Add(script.Bytes(), true, uint8(200))
	f.Add(script.Bytes(), false, uint8(0))
	f.Add([]byte(jsonRequestHead+"Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\nA: b\r\n\r\n"+
		jsonRequestHead+"Expect: 100-continue\r\nContent-Encoding: snappy\r\nContent-Length: 4\r\n\r\n\x02\x04{}"),
		false, uint8(9))
	f.Fuzz(func(t *testing.T, input []byte, isGRPC bool, readBytes uint8) {
		server, socket := New(mockSink{}, Options{}), &scriptedSocket{readBytes: int(readBytes) + 1}
		socket.input.Write(input[:min(len(input), maxInlineBytes/estimatedCompressionRatio)])
		served := newConnection(server, socket, isGRPC)
		served.serve()
		if server.budget.usedBytes != 0 || server.submittedBytes.Load() != 0 {
			t.Fatalf("%d bytes are reserved, and %d are in the sink", server.budget.usedBytes, server.submittedBytes.Load())
		}
		session := served.session
		if session == nil {
			return
		}
		if len(session.streams) != 0 || len(session.blockedStreams) != 0 || session.uploadCount != 0 {
			t.Fatalf("the closed session is %+v, expected no streams", session)
		}
		framer := http2.NewFramer(nil, &socket.output)
		framer.SetMaxReadFrameSize(maxFrameBytes)
		framer.ReadMetaHeaders = hpack.NewDecoder(0, nil)
		for socket.output.Len() > 0 {
			if _, err := framer.ReadFrame(); err != nil {
				t.Fatalf("the output is malformed: %v", err)
			}
		}
	})
}
