package platform

import "golang.org/x/sys/unix"

// countAvailableBytes uses Frsize, the unit of Bavail. Bsize is the preferred transfer size, 1 MiB on virtiofs.
func countAvailableBytes(statistics *unix.Statfs_t) int64 {
	return int64(statistics.Bavail * uint64(statistics.Frsize))
}
