package transport

import (
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestIdleConnectionsCloseWithoutFurtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t)
		var remoteEnds []net.Conn
		for range 2 { // The second connection outlasts the first sweep.
			local, remote := net.Pipe()
			remoteEnds = append(remoteEnds, remote)
			client.storeIdleConnection(poolKey{target: "worker"}, client.trackConnection(local, nil))
			time.Sleep(time.Second)
		}
		for index, remote := range remoteEnds {
			_ = remote.SetReadDeadline(time.Now().Add(2 * idleTimeout))
			if _, err := remote.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Errorf("reading connection %d returned %v, expected EOF", index, err)
			}
		}
	})
}
