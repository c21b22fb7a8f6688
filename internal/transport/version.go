package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/meta/clusterid"
)

// Releases after 0.4.0 share one frame, and select the bodies of their calls by state.ClusterVersion. Release 0.4.0 has
// a shorter header, and closes the connection after any other. This file gives both ends a reason in place of that EOF.
const (
	legacyWireVersion = 7
	// legacyHeaderBytes is the frame header without the checksum of the zone.
	legacyHeaderBytes = 26
	legacyTimeout     = time.Second
)

// ErrLegacyPeer reports that the callee is a running node of this cluster with release 0.4.0.
var ErrLegacyPeer = errors.New("the node runs release 0.4.0, whose wire version is incompatible with later releases")

// refuseWireVersion answers a request of another wire version, and returns the error that ends its connection.
func (connection *connection) refuseWireVersion(version uint8) error {
	refusal := fmt.Errorf("the call has wire version %d, expected %d: the callee runs a release after 0.4.0, "+
		"so stop the caller and upgrade it", version, wireVersion)
	message, header := []byte(refusal.Error()), connection.header[:legacyHeaderBytes]
	err := connection.SetDeadline(time.Now().Add(legacyTimeout))
	if version != legacyWireVersion {
		err = errors.Join(err, connection.writeFrame(statusFailure, message))
	} else if _, err = io.ReadFull(connection.reader, header); err == nil {
		// The caller accepts only a response that repeats its cluster ID and callee.
		header[1] = statusFailure
		binary.LittleEndian.PutUint32(header[2:], uint32(len(message)))
		binary.LittleEndian.PutUint32(header[6:], crc32.Checksum(message, codec.CRCTable))
		err = connection.writeBuffers([][]byte{header, message})
	}
	_, _ = io.Copy(io.Discard, connection.reader) // Closing with unread data could reset the connection before the response.
	return errors.Join(refusal, err)
}

// explainClosedConnection returns ErrLegacyPeer if that is why a new connection has ended with cause, and otherwise cause.
func (network *TCP) explainClosedConnection(cancellation *Cancellation, pool poolKey, deadline time.Time, cause error) error {
	if !errors.Is(cause, io.EOF) && !errors.Is(cause, syscall.ECONNRESET) && !errors.Is(cause, syscall.EPIPE) {
		return cause
	}
	if limit := time.Now().Add(legacyTimeout); limit.Before(deadline) {
		deadline = limit
	}
	connection, err := network.dialConnection(cancellation, pool, deadline)
	if err != nil {
		return cause
	}
	defer network.closeConnection(connection)
	// The request names no cluster and no node, so release 0.4.0 runs no handler, and responds with its own.
	header := [legacyHeaderBytes]byte{legacyWireVersion}
	if errors.Join(connection.SetDeadline(deadline), connection.writeBuffers([][]byte{header[:]})) != nil {
		return cause
	}
	if _, err := io.ReadFull(connection.reader, header[:]); err != nil || header[0] != legacyWireVersion {
		return cause
	}
	isSameCluster := clusterid.ID(binary.LittleEndian.Uint64(header[10:])) == network.GetClusterID()
	if !isSameCluster || binary.LittleEndian.Uint64(header[18:]) != connection.calleeHash {
		return cause
	}
	return ErrLegacyPeer
}
