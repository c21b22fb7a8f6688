package platform

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAvailableBytesIgnoreTheTransferSize(t *testing.T) {
	if actual := countAvailableBytes(&unix.Statfs_t{Bavail: 3, Frsize: 4096, Bsize: 1 << 20}); actual != 3*4096 {
		t.Errorf("%d bytes are available, expected %d", actual, 3*4096)
	}
}
