package receiver

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http2"
)

var (
	errUploadTimeout  = readError{fmt.Errorf("the upload exceeded the timeout of %s", transferTimeout)}
	errUploadCanceled = readError{errors.New("the upload was canceled")}
)

// http2Stream is one request of an http2Session. It is uploading while it has a call, then in the sink, and then
// responding. A refusal skips the sink.
type http2Stream struct {
	id       uint32
	call     call
	isInSink bool
	// deadline ends the upload, or a response that flow control blocks.
	deadline time.Time

	isHead, hasEndedInput, isCanceled, isBlocked bool
	// consumedBytes were received since the last WINDOW_UPDATE.
	consumedBytes uint32
	// sendCreditBytes is the send window minus http2Session.streamSendWindowBytes.
	sendCreditBytes int64
	// reply.body holds what has not been sent yet.
	reply response
}

func (session *http2Session) handleHeaders(frame *http2.MetaHeadersFrame) (*http2Stream, error) {
	id := frame.StreamID
	switch {
	case id%2 == 0:
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	case id <= session.lastStreamID && !frame.StreamEnded():
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case id <= session.lastStreamID:
		return session.addInput(session.streams[id], nil, true), nil // The fields of trailers are ignored.
	case session.isFinal || len(session.streams) >= maxStreamsPerConnection:
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	now := time.Now()
	session.lastUseTime = now
	if !session.isEnding {
		session.readDeadline = now.Add(idleTimeout)
	}
	stream := &http2Stream{id: id, deadline: now.Add(transferTimeout), hasEndedInput: frame.StreamEnded()}
	session.lastStreamID, session.streams[id] = id, stream
	var refusal response
	switch {
	case frame.Truncated:
		refusal = newHeaderRefusal()
	case session.isGRPC:
		stream.call, refusal = session.startGRPCCall(frame.Fields)
	default:
		request, err := convertHeaders(frame)
		if err != nil {
			return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
		}
		stream.call, refusal = session.startHTTPStream(stream, request)
	}
	if stream.call == nil {
		session.sendResponse(stream, refusal)
		return nil, nil
	}
	session.uploadCount++
	return session.addInput(stream, nil, frame.StreamEnded()), nil
}

func (session *http2Session) startHTTPStream(stream *http2Stream, request *http.Request) (call, response) {
	stream.isHead = request.Method == http.MethodHead
	started, refusal := session.startHTTPCall(request)
	if started == nil {
		return nil, refusal
	}
	if expectsContinue(request.Header) {
		session.sendHeaders(stream, encodeResponseHeader(http.StatusContinue), false)
	}
	return started, response{}
}

// convertHeaders returns a request without a body.
func convertHeaders(frame *http2.MetaHeadersFrame) (request *http.Request, err error) {
	request = &http.Request{Method: frame.PseudoValue("method"), Header: http.Header{}}
	for _, field := range frame.RegularFields() {
		request.Header.Add(field.Name, field.Value)
	}
	request.Host = cmp.Or(frame.PseudoValue("authority"), request.Header.Get("Host"))
	if request.URL, err = url.ParseRequestURI(frame.PseudoValue("path")); err != nil {
		return nil, err
	}
	request.ContentLength, err = strconv.ParseInt(cmp.Or(request.Header.Get("Content-Length"), "-1"), 10, 64)
	return request, err
}

func (session *http2Session) handleData(frame http2.FrameHeader, data []byte) (*http2Stream, error) {
	if frame.StreamID > session.lastStreamID {
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	session.returnWindow(0, &session.consumedBytes, frame.Length, connectionWindowBytes)
	stream, isLast := session.streams[frame.StreamID], frame.Flags.Has(http2.FlagDataEndStream)
	if stream != nil && stream.call != nil && !isLast {
		session.returnWindow(stream.id, &stream.consumedBytes, frame.Length, streamWindowBytes)
	}
	return session.addInput(stream, data, isLast), nil
}

// addInput returns stream if data completes its upload. It ignores a stream that is nil or not uploading, because
// the client may have sent data before it saw a refusal.
func (session *http2Session) addInput(stream *http2Stream, data []byte, isLast bool) *http2Stream {
	if stream == nil || stream.call == nil {
		return nil
	}
	stream.hasEndedInput = isLast
	if err := stream.call.addData(data); err != nil {
		session.sendResponse(stream, session.detachCall(stream).fail(err))
		return nil
	}
	if !isLast {
		return nil
	}
	return stream
}

// detachCall ends the upload of stream. The caller must finish or fail the call.
func (session *http2Session) detachCall(stream *http2Stream) call {
	detached := stream.call
	stream.call = nil
	session.uploadCount--
	return detached
}

// completeCall sends the response of a stream that is in the sink. It takes the mutex.
func (session *http2Session) completeCall(stream *http2Stream, reply response) {
	session.mutex.Lock()
	defer session.unlockAndFlush()
	stream.isInSink = false
	if stream.isCanceled {
		session.removeStream(stream)
	} else {
		session.sendResponse(stream, reply)
	}
}

func (session *http2Session) sendResponse(stream *http2Stream, reply response) {
	switch {
	case !session.shouldEnd(&reply):
	case session.receiver.isDraining.Load(): // The next call on this connection would succeed too.
		session.requestReconnect()
	default:
		session.sendGoAway() // It precedes the response, so that even an immediate retry reconnects.
	}
	if reply.headerBlock == nil {
		reply.headerBlock = encodeResponseHeader(reply.statusCode, reply.fields...)
	}
	if stream.isHead {
		reply.body = nil
	}
	reply.isWatch = reply.isWatch && !session.isEnding
	stream.reply, stream.deadline = reply, time.Now().Add(transferTimeout)
	session.sendHeaders(stream, reply.headerBlock, len(reply.body) == 0)
	if len(reply.body) == 0 {
		session.finishStream(stream)
	} else {
		session.sendBody(stream)
	}
	// After the body, so that the client's estimate is still in progress when it reads that, and it starts no other.
	session.sendDeferredPing()
}

func (session *http2Session) sendHeaders(stream *http2Stream, block []byte, endsStream bool) {
	_ = session.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: stream.id, BlockFragment: block, EndHeaders: true, EndStream: endsStream,
	})
}

// sendBody sends as much of the response as the windows allow. The stream must not be in blockedStreams.
func (session *http2Session) sendBody(stream *http2Stream) {
	reply := &stream.reply
	for len(reply.body) > 0 {
		windowBytes := min(session.sendWindowBytes, session.streamSendWindowBytes+stream.sendCreditBytes)
		if windowBytes <= 0 {
			stream.isBlocked, session.blockedStreams = true, append(session.blockedStreams, stream)
			return
		}
		data := reply.body[:min(len(reply.body), int(windowBytes), maxFrameBytes)]
		reply.body = reply.body[len(data):]
		session.sendWindowBytes -= int64(len(data))
		stream.sendCreditBytes -= int64(len(data))
		_ = session.framer.WriteData(stream.id, len(reply.body) == 0 && reply.trailerBlock == nil, data)
	}
	if reply.isWatch {
		return
	}
	if reply.trailerBlock != nil {
		session.sendHeaders(stream, reply.trailerBlock, true)
	}
	session.finishStream(stream)
}

// resumeStreams continues the blocked responses after a window has grown.
func (session *http2Session) resumeStreams() {
	blockedStreams := session.blockedStreams
	session.blockedStreams = blockedStreams[:0] // sendBody appends at most the stream that was just read.
	for _, stream := range blockedStreams {
		stream.isBlocked = false
		session.sendBody(stream)
	}
}

// finishStream follows the last frame of a response.
func (session *http2Session) finishStream(stream *http2Stream) {
	if !stream.hasEndedInput {
		_ = session.framer.WriteRSTStream(stream.id, http2.ErrCodeNo) // It stops the upload (RFC 9113, section 8.1).
	}
	session.removeStream(stream)
}

func (session *http2Session) removeStream(stream *http2Stream) {
	delete(session.streams, stream.id)
	if stream.isBlocked {
		index := slices.Index(session.blockedStreams, stream)
		session.blockedStreams = slices.Delete(session.blockedStreams, index, index+1)
	}
	if session.isFinal && len(session.streams) == 0 {
		session.isClosing = true
	}
}

func (session *http2Session) resetStream(id uint32, code http2.ErrCode) {
	_ = session.framer.WriteRSTStream(id, code)
	session.cancelStream(id)
}

// cancelStream ends a stream, if it exists, without a response.
func (session *http2Session) cancelStream(id uint32) {
	stream := session.streams[id]
	if stream == nil {
		return
	}
	stream.isCanceled = true
	if stream.call != nil {
		session.detachCall(stream).fail(errUploadCanceled)
	}
	if !stream.isInSink {
		session.removeStream(stream)
	}
}

func (session *http2Session) expireStreams(now time.Time) {
	for id, stream := range session.streams {
		isExpired := now.After(stream.deadline)
		if isExpired && stream.call != nil {
			session.sendResponse(stream, session.detachCall(stream).fail(errUploadTimeout))
		} else if isExpired && stream.isBlocked {
			session.resetStream(id, http2.ErrCodeCancel)
		}
	}
}
