package receiver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/spanfold/spanfold/internal/otlp"
)

// messageHeaderBytes is the size of a gRPC message's compressed flag and big-endian length.
const messageHeaderBytes = 1 + 4

// transportStream is the HTTP/2 stream of a call, which grpc.ServerTransportStreamFromContext returns.
// The public API of gRPC buffers and decompresses a whole message before a handler can count its bytes.
// These methods are not part of that API, so every gRPC test fails if an upgrade changes them.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	// Read blocks until byteCount bytes have arrived.
	Read(byteCount int) (mem.BufferSlice, error)
	RecvCompress() string
	// WriteStatus ends the call, and interrupts a read. It is safe for concurrent use, and only its first call has an effect.
	WriteStatus(*status.Status) error
}

// messageReader reads the body of one gRPC message.
type messageReader struct {
	stream         transportStream
	header         [messageHeaderBytes]byte
	remainingBytes int
}

func (reader *messageReader) Read(destination []byte) (int, error) {
	if reader.remainingBytes == 0 {
		return 0, io.EOF
	}
	frames, err := reader.stream.Read(min(len(destination), reader.remainingBytes, connectionWindowBytes))
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	byteCount := frames.CopyTo(destination)
	frames.Free()
	reader.remainingBytes -= byteCount
	return byteCount, err
}

// readMessage reads the only message of stream into body, which charges the budget as the bytes arrive.
func readMessage(stream transportStream, body *buffer, timeout time.Duration) (isCompressed bool, err error) {
	timer := time.AfterFunc(timeout, func() {
		rpcStatus, _ := classifyError(fmt.Errorf("the upload exceeded the timeout of %s", timeout))
		_ = stream.WriteStatus(rpcStatus) // It fails only if the call has ended.
	})
	defer timer.Stop()
	reader := &messageReader{stream: stream}
	if err := stream.ReadMessageHeader(reader.header[:]); err != nil {
		return false, readError{err}
	}
	flag, length := reader.header[0], binary.BigEndian.Uint32(reader.header[1:])
	if flag > 1 {
		return false, fmt.Errorf("%w: the compressed flag is %d, expected 0 or 1", otlp.ErrMalformed, flag)
	}
	if length > otlp.MaxRequestBytes {
		return false, errTooLarge
	}
	reader.remainingBytes = int(length)
	if err := body.readAll(reader, reader.remainingBytes); err != nil {
		return false, err
	}
	if err := stream.ReadMessageHeader(reader.header[:]); err == nil {
		return false, fmt.Errorf("%w: the call has a second message, expected one", otlp.ErrMalformed)
	} else if !errors.Is(err, io.EOF) {
		return false, readError{err}
	}
	return flag == 1, nil
}

// exportMessage passes the message of stream to the sink.
func (r *Receiver) exportMessage(stream transportStream) (otlp.Outcome, error) {
	body := buffer{reservation: &reservation{budget: &r.budget}}
	defer body.releaseMemory()
	isCompressed, err := readMessage(stream, &body, readTimeout)
	if err == nil && isCompressed {
		err = decompressBody(&body, stream.RecvCompress())
	}
	if err != nil {
		return otlp.Outcome{}, fmt.Errorf("read request message: %w", err)
	}
	return r.exportRequest(&body)
}
