package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"slices"

	"github.com/spanfold/spanfold/internal/codec"
	"time"
)

const (
	wireVersion = 1
	// A frame header is: version, method or status, body length, CRC-32C of the body.
	frameHeaderBytes = 1 + 1 + 4 + 4
	maxFrameBytes    = 1 << 30

	statusSuccess = 0
	statusFailure = 1
)

// connection carries one call at a time, so a call needs no goroutine handoff and a large object
// never delays an append.
type connection struct {
	net.Conn
	reader *bufio.Reader
	header [frameHeaderBytes]byte
	// idleSince is when the last outgoing call ended.
	idleSince time.Time
}

func newConnection(socket net.Conn) *connection {
	return &connection{Conn: socket, reader: bufio.NewReaderSize(socket, 2048)}
}

func (connection *connection) writeFrame(code uint8, parts ...[]byte) error {
	var size int
	var checksum uint32
	for _, part := range parts {
		size += len(part)
		checksum = crc32.Update(checksum, codec.CRCTable, part)
	}
	if size > maxFrameBytes {
		return fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, maxFrameBytes)
	}
	header := append(connection.header[:0], wireVersion, code)
	header = binary.LittleEndian.AppendUint32(header, uint32(size))
	header = binary.LittleEndian.AppendUint32(header, checksum)
	buffers := append(net.Buffers{header}, parts...)
	_, err := buffers.WriteTo(connection.Conn)
	return err
}

// readFrame returns the next frame's code and body. The body uses buffer if it fits.
func (connection *connection) readFrame(buffer []byte) (code uint8, body []byte, err error) {
	header := connection.header[:]
	if _, err := io.ReadFull(connection.reader, header); err != nil {
		return 0, nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[2:]))
	if header[0] != wireVersion || size > maxFrameBytes {
		return 0, nil, fmt.Errorf("frame has version=%d size=%d, expected version=%d size<=%d", header[0], size, wireVersion, maxFrameBytes)
	}
	body = slices.Grow(buffer[:0], size)[:size]
	if _, err := io.ReadFull(connection.reader, body); err != nil {
		return 0, nil, err
	}
	if crc32.Checksum(body, codec.CRCTable) != binary.LittleEndian.Uint32(header[6:]) {
		return 0, nil, fmt.Errorf("frame of %d bytes fails its checksum", size)
	}
	return header[1], body, nil
}
