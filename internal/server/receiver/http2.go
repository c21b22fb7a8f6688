package receiver

import (
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// What a client can consume on one HTTP/2 connection is bounded as follows. A frame has at most maxFrameBytes, a
// header list maxHeaderBytes, and the HPACK table headerTableBytes. There are at most maxStreamsPerConnection streams,
// and one that the client resets counts until the sink has finished with it. DATA frames go straight to buffers that
// the memory budget counts. An upload, and a response that flow control blocks, end after transferTimeout. A client
// that causes output without reading it, as by a flood of PING or SETTINGS frames, is disconnected at maxOutputBytes.
const (
	maxStreamsPerConnection = 1024

	// The windows are static, because estimating the bandwidth costs a PING round trip per request.
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20

	// These are the initial values of RFC 9113.
	maxFrameBytes      = 16 << 10
	headerTableBytes   = 4096
	initialWindowBytes = 1<<16 - 1

	// http2Method begins http2.ClientPreface.
	http2Method = "PRI"
	// goAwayTimeout is the time from a GOAWAY until the server closes a connection that the client has kept.
	// It exceeds the duration of any call that began before the GOAWAY.
	goAwayTimeout = transferTimeout + 30*time.Second
)

var (
	shutdownPing = [8]byte([]byte("shutdown"))
	// reconnectPing precedes a GOAWAY to grpc-js, which loses a large call that it starts while a GOAWAY is
	// unread. The acknowledgment shows that its event loop is reading, and has sent the calls that it had queued.
	reconnectPing = [8]byte([]byte("draining"))
	// preShutdownPing does the same for the GOAWAY of beginShutdown.
	preShutdownPing = [8]byte([]byte("stopping"))
	// bandwidthPings are the payloads with which grpc-go and grpc-java estimate the bandwidth after each response.
	// They have no timeout and our responses need no larger window, so the acknowledgment waits for the next response.
	bandwidthPings = [][8]byte{{2, 4, 16, 16, 9, 14, 7, 7}, {6: 1234 >> 8, 7: 1234 & 0xff}}
)

// http2Session is the state of an HTTP/2 connection. Its methods require connection.mutex, unless they say otherwise.
type http2Session struct {
	*connection
	// framer writes valid frames to connection.output, so its writes cannot fail.
	framer       *http2.Framer
	dataFrame    dataFrame // Only the reader uses it.
	streams      map[uint32]*http2Stream
	lastStreamID uint32
	uploadCount  int // Streams with a call.
	// blockedStreams have response data that exceeds a send window.
	blockedStreams []*http2Stream
	// sendWindowBytes is the connection's window, and streamSendWindowBytes the initial one of a stream.
	sendWindowBytes, streamSendWindowBytes int64
	// consumedBytes were received since the last WINDOW_UPDATE.
	consumedBytes uint32
	deferredPing  *[8]byte
	// isFinal is set once a GOAWAY has named the last stream. Later streams are ignored, and the client retries them.
	isFinal bool
}

// serveHTTP2 reads the frames of c until an error or the end of the connection. It takes the mutex.
func serveHTTP2(c *connection) {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.input, preface); err != nil || string(preface) != http2.ClientPreface {
		return
	}
	session := &http2Session{
		connection: c, framer: http2.NewFramer(&c.output, c.input), streams: map[uint32]*http2Stream{},
		sendWindowBytes: initialWindowBytes, streamSendWindowBytes: initialWindowBytes,
	}
	session.framer.SetReuseFrames()
	session.framer.SetMaxReadFrameSize(maxFrameBytes)
	session.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	session.framer.MaxHeaderListSize = maxHeaderBytes

	c.mutex.Lock()
	c.session = session
	_ = session.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamsPerConnection},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	_ = session.framer.WriteWindowUpdate(0, connectionWindowBytes-initialWindowBytes)
	c.readDeadline = time.Now().Add(idleTimeout)
	if c.isEnding { // closeWhenIdle preceded the preface, so no GOAWAY has been sent.
		c.isEnding = false
		c.cancelFirstRequestTimeout()
		session.beginShutdown()
	}
	c.unlockAndFlush()

	for isOpen := true; isOpen; {
		isOpen = session.readFrame()
	}
}

// readFrame handles the next frame, and reports whether the connection is still open. It takes the mutex.
func (session *http2Session) readFrame() (isOpen bool) {
	frame, err := session.readNextFrame()
	session.mutex.Lock()
	var uploaded *http2Stream
	if err == nil && !session.isClosing {
		uploaded, err = session.handleFrame(frame)
	}
	session.dataFrame.releasePayload()
	if streamErr, isStreamErr := errors.AsType[http2.StreamError](err); isStreamErr {
		session.lastStreamID = max(session.lastStreamID, streamErr.StreamID)
		session.resetStream(streamErr.StreamID, streamErr.Code)
		err = nil
	}
	if session.output.Len() > maxOutputBytes {
		err = http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	isOpen = err == nil && !session.isClosing
	var uploadedCall call
	if !isOpen {
		session.closeSession(err)
	} else if uploaded != nil {
		uploadedCall, uploaded.isInSink = session.detachCall(uploaded), true
	}
	session.source.expectsInput = session.uploadCount > 0 || session.lastStreamID == 0
	session.unlockAndFlush()
	if uploadedCall != nil {
		uploadedCall.finish(func(reply response) { session.completeCall(uploaded, reply) })
	}
	return isOpen
}

// handleFrame returns the stream whose upload frame completes, if there is one.
func (session *http2Session) handleFrame(frame any) (*http2Stream, error) {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return session.handleHeaders(frame)
	case *dataFrame:
		return session.handleData(frame.FrameHeader, frame.payload[:frame.Length])
	case *http2.DataFrame:
		return session.handleData(frame.FrameHeader, frame.Data())
	case *http2.WindowUpdateFrame:
		return nil, session.handleWindowUpdate(frame)
	case *http2.SettingsFrame:
		return nil, session.handleSettings(frame)
	case *http2.PingFrame:
		session.handlePing(frame)
	case *http2.RSTStreamFrame:
		session.cancelStream(frame.StreamID)
	case *http2.PushPromiseFrame:
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil, nil
}

func (session *http2Session) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	// No other setting matters, because responses use the smallest frame size and no HPACK table.
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			session.streamSendWindowBytes = int64(setting.Val)
		}
		return setting.Valid()
	})
	if err == nil {
		_ = session.framer.WriteSettingsAck()
		session.resumeStreams()
	}
	return err
}

func (session *http2Session) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		session.sendWindowBytes += int64(frame.Increment)
		if session.sendWindowBytes > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if stream := session.streams[frame.StreamID]; stream != nil {
		stream.sendCreditBytes += int64(frame.Increment)
		if session.streamSendWindowBytes+stream.sendCreditBytes > math.MaxInt32 {
			return http2.StreamError{StreamID: stream.id, Code: http2.ErrCodeFlowControl}
		}
	}
	session.resumeStreams()
	return nil
}

func (session *http2Session) handlePing(frame *http2.PingFrame) {
	switch {
	case !frame.IsAck():
		session.sendDeferredPing()
		if index := slices.Index(bandwidthPings, frame.Data); index >= 0 {
			session.deferredPing = &bandwidthPings[index]
		} else {
			_ = session.framer.WritePing(true, frame.Data)
		}
	case frame.Data == reconnectPing:
		session.sendGoAway()
	case frame.Data == preShutdownPing:
		session.sendGoAway()
		session.beginShutdown()
	case frame.Data == shutdownPing:
		session.sendFinalGoAway(http2.ErrCodeNo)
		session.isClosing = len(session.streams) == 0
	}
}

func (session *http2Session) sendDeferredPing() {
	if session.deferredPing != nil {
		_ = session.framer.WritePing(true, *session.deferredPing)
		session.deferredPing = nil
	}
}

// returnWindow counts byteCount received bytes, and returns them to the client once they are a quarter of windowBytes.
func (session *http2Session) returnWindow(streamID uint32, consumedBytes *uint32, byteCount, windowBytes uint32) {
	*consumedBytes += byteCount
	if *consumedBytes >= windowBytes/4 {
		_ = session.framer.WriteWindowUpdate(streamID, *consumedBytes)
		*consumedBytes = 0
	}
}

// sendGoAway names the highest possible stream (RFC 9113, section 6.8), so it refuses no call: the client
// finishes its calls, and makes the next on a new connection. It is idempotent.
func (session *http2Session) sendGoAway() {
	if session.isEnding {
		return
	}
	session.isEnding, session.readDeadline = true, time.Now().Add(goAwayTimeout)
	_ = session.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	session.endWatches()
}

// mayBeGRPCJS is also true before the first call of a gRPC connection, because only a call has a user agent.
func (session *http2Session) mayBeGRPCJS() bool {
	return session.isGRPCJS || (session.isGRPC && session.lastStreamID == 0)
}

// beginShutdown sends a GOAWAY and a PING. Its acknowledgment shows that the client will begin no further stream.
func (session *http2Session) beginShutdown() {
	if session.mayBeGRPCJS() && !session.isEnding {
		_ = session.framer.WritePing(false, preShutdownPing)
		return
	}
	session.sendGoAway()
	_ = session.framer.WritePing(false, shutdownPing)
}

func (session *http2Session) sendFinalGoAway(code http2.ErrCode) {
	if !session.isFinal {
		session.isEnding, session.isFinal = true, true
		_ = session.framer.WriteGoAway(session.lastStreamID, code, nil)
	}
}

// closeSession cancels all streams, after err or after the last response.
func (session *http2Session) closeSession(err error) {
	code, _ := errors.AsType[http2.ConnectionError](err)
	if errors.Is(err, http2.ErrFrameTooLarge) {
		code = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	session.sendFinalGoAway(http2.ErrCode(code))
	for id := range session.streams {
		session.cancelStream(id)
	}
}
