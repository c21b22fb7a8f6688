package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

const (
	wireVersion = 8
	// A frame header is: version, method or status, body length, CRC-32C of the body, the sender's cluster ID,
	// the hash of the callee's node ID, the checksum of the sender's zone.
	frameHeaderBytes = 1 + 1 + 4 + 4 + 8 + 8 + 4
	maxFrameBytes    = 1 << 30
	tlsRecordBytes   = 16 << 10
	// progressBytes must be transferred within each timeout.
	progressBytes = 256 << 10

	statusSuccess = 0
	statusFailure = 1
)

// connection carries one call at a time, so a call needs no goroutine handoff and a large object
// never delays an append.
type connection struct {
	net.Conn
	// socket is Conn, or the connection below its TLS layer.
	socket net.Conn
	reader *bufio.Reader
	header [frameHeaderBytes]byte
	// getClusterID returns the ID of this end, and peerClusterID is that of the last frame read.
	getClusterID  func() clusterid.ID
	peerClusterID clusterid.ID
	// calleeHash is the hash of the callee's node ID according to this end, and peerCalleeHash is that of the last frame read.
	calleeHash, peerCalleeHash uint64
	// zoneHash is the checksum of the zone of this end, and peerZoneHash is that of the last frame read.
	zoneHash, peerZoneHash uint32
	// progressTimeout, unless 0, is the time from each progress of an outgoing call to its next deadline.
	progressTimeout time.Duration
	// idleSince is when the last outgoing call ended.
	idleSince time.Time
}

// recordWriters join the parts of a frame into full TLS records. A tls.Conn has no writev, so each part
// would otherwise cost a record and a system call.
var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordBytes) }}

// Close sends no TLS alert, which could block. The reader detects a truncated frame by its length.
func (connection *connection) Close() error { return connection.socket.Close() }

func (connection *connection) extendDeadline() {
	if connection.progressTimeout > 0 {
		_ = connection.SetDeadline(time.Now().Add(connection.progressTimeout)) // The next read or write reports the error.
	}
}

// splitBuffers returns the first size bytes of buffers, and the rest.
func splitBuffers(buffers net.Buffers, size int) (head, tail net.Buffers) {
	for index, buffer := range buffers {
		if len(buffer) > size {
			head = append(slices.Clip(buffers[:index]), buffer[:size])
			buffers[index] = buffer[size:]
			return head, buffers[index:]
		}
		size -= len(buffer)
	}
	return buffers, nil
}

func (connection *connection) writeBuffers(buffers net.Buffers) error {
	for len(buffers) > 0 {
		var chunk net.Buffers
		chunk, buffers = splitBuffers(buffers, progressBytes)
		if err := connection.writeChunk(chunk); err != nil {
			return err
		}
		connection.extendDeadline()
	}
	return nil
}

func (connection *connection) writeChunk(buffers net.Buffers) error {
	if connection.Conn == connection.socket {
		_, err := buffers.WriteTo(connection.socket)
		return err
	}
	writer, _ := recordWriters.Get().(*bufio.Writer)
	defer recordWriters.Put(writer)
	writer.Reset(connection.Conn)
	_, _ = buffers.WriteTo(writer) // Flush returns the error.
	return writer.Flush()
}

func sumLengths(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

func (connection *connection) writeFrame(code uint8, parts ...[]byte) error {
	size := sumLengths(parts)
	var checksum uint32
	for _, part := range parts {
		checksum = crc32.Update(checksum, codec.CRCTable, part)
	}
	if size > maxFrameBytes {
		return fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, maxFrameBytes)
	}
	header := append(connection.header[:0], wireVersion, code)
	header = binary.LittleEndian.AppendUint32(header, uint32(size))
	header = binary.LittleEndian.AppendUint32(header, checksum)
	header = binary.LittleEndian.AppendUint64(header, uint64(connection.getClusterID()))
	header = binary.LittleEndian.AppendUint64(header, connection.calleeHash)
	header = binary.LittleEndian.AppendUint32(header, connection.zoneHash)
	return connection.writeBuffers(append(net.Buffers{header}, parts...))
}

// readFrame returns the next frame's code, and its body in the result of allocateBytes.
func (connection *connection) readFrame(allocateBytes func(size int) []byte) (code uint8, body []byte, err error) {
	header := connection.header[:]
	if _, err := io.ReadFull(connection.reader, header); err != nil {
		return 0, nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[2:]))
	if header[0] != wireVersion || size > maxFrameBytes {
		return 0, nil, fmt.Errorf("frame has version=%d size=%d, expected version=%d size<=%d", header[0], size, wireVersion, maxFrameBytes)
	}
	body = allocateBytes(size)
	for chunk := range slices.Chunk(body, progressBytes) {
		connection.extendDeadline()
		if _, err := io.ReadFull(connection.reader, chunk); err != nil {
			return 0, nil, err
		}
	}
	if crc32.Checksum(body, codec.CRCTable) != binary.LittleEndian.Uint32(header[6:]) {
		return 0, nil, fmt.Errorf("frame of %d bytes fails its checksum", size)
	}
	connection.peerClusterID = clusterid.ID(binary.LittleEndian.Uint64(header[10:]))
	connection.peerCalleeHash = binary.LittleEndian.Uint64(header[18:])
	connection.peerZoneHash = binary.LittleEndian.Uint32(header[26:])
	return header[1], body, nil
}
