package platform

import "golang.org/x/sys/unix"

func adviseHugePages(data []byte) {
	_ = unix.Madvise(data, unix.MADV_HUGEPAGE) // After a failure, data has ordinary pages.
}
