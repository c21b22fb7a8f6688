package transport

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
)

func encodeLegacyHeader(clusterID uint64, nodeID string) []byte {
	header := binary.LittleEndian.AppendUint64([]byte{legacyWireVersion, 9: 0}, clusterID)
	return binary.LittleEndian.AppendUint64(header, hashNodeID(nodeID))
}

// startLegacyServer behaves like release 0.4.0 for a request that names another cluster or has another version.
func startLegacyServer(t *testing.T, response []byte) string {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			header := make([]byte, legacyHeaderBytes)
			if _, err := io.ReadFull(socket, header); err == nil && header[0] == legacyWireVersion {
				_, _ = socket.Write(response)
			}
			_ = socket.Close()
		}
	}()
	return listener.Addr().String()
}

func TestCallReportsOnlyTheIntendedLegacyNode(t *testing.T) {
	for name, test := range map[string]struct {
		response []byte
		isLegacy bool
	}{
		"the intended node":       {encodeLegacyHeader(1, "worker-0"), true},
		"another node":            {encodeLegacyHeader(1, "worker-1"), false},
		"another cluster":         {encodeLegacyHeader(2, "worker-0"), false},
		"a proxy without backend": {nil, false},
	} {
		_, err := newClient(t).Call(FormatTarget("worker-0", startLegacyServer(t, test.response)), MethodHeartbeat, time.Minute)
		if err == nil || errors.Is(err, ErrLegacyPeer) != test.isLegacy {
			t.Errorf("%s: the call returned %v, expected an error with is_legacy=%t", name, err, test.isLegacy)
		}
	}
}

func TestLegacyCallerGetsTheReasonInItsOwnFrame(t *testing.T) {
	_, address := startServer(t, "127.0.0.1:0", echoRequest)
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	request := encodeLegacyHeader(1, "worker-0")
	if _, err := socket.Write(request); err != nil {
		t.Fatal(err)
	}
	response, err := io.ReadAll(socket)
	if err != nil || len(response) <= legacyHeaderBytes {
		t.Fatalf("read %q with error %v, expected a frame with a body", response, err)
	}
	body, expected := response[legacyHeaderBytes:], []byte{legacyWireVersion, statusFailure}
	expected = binary.LittleEndian.AppendUint32(expected, uint32(len(body)))
	expected = append(binary.LittleEndian.AppendUint32(expected, crc32.Checksum(body, codec.CRCTable)), request[10:]...)
	if !strings.HasPrefix(string(response), string(expected)+"the call has wire version 7") {
		t.Errorf("the response is %q, expected the header %q and the wire version", response, expected)
	}
}
