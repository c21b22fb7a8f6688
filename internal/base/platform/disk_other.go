//go:build !linux

package platform

import "golang.org/x/sys/unix"

func countAvailableBytes(statistics *unix.Statfs_t) int64 {
	return int64(statistics.Bavail * uint64(statistics.Bsize))
}
