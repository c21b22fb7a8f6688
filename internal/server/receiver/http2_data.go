package receiver

import (
	"io"
	"sync"

	"golang.org/x/net/http2"
)

// payloadBuffers holds *[maxFrameBytes]byte. The framer has its own buffer for each connection, which would take
// memory while the connection is idle, and has left the processor's cache by the next request.
var payloadBuffers = sync.Pool{New: func() any { return new([maxFrameBytes]byte) }}

// dataFrame is a DATA frame without padding.
type dataFrame struct {
	http2.FrameHeader
	payload *[maxFrameBytes]byte // From payloadBuffers, or nil.
}

func (frame *dataFrame) releasePayload() {
	if frame.payload != nil {
		payloadBuffers.Put(frame.payload)
		frame.payload = nil
	}
}

// readNextFrame returns an http2.Frame, or session.dataFrame, whose payload the caller must release even after an
// error. It must be called without the mutex.
func (session *http2Session) readNextFrame() (any, error) {
	header, err := session.framer.ReadFrameHeader()
	if err != nil {
		return nil, err
	}
	if header.Type != http2.FrameData || header.StreamID == 0 || header.Flags.Has(http2.FlagDataPadded) {
		return session.framer.ReadFrameForHeader(header)
	}
	frame := &session.dataFrame
	frame.FrameHeader = header
	frame.payload, _ = payloadBuffers.Get().(*[maxFrameBytes]byte)
	_, err = io.ReadFull(session.input, frame.payload[:header.Length])
	return frame, err
}
