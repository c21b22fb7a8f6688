package stream

import "time"

// The fixed timeouts cover fixedTimeoutBytes on a link of minBytesPerSecond, which transfers of objects need too.
const (
	fixedTimeoutBytes = 4 << 20
	minBytesPerSecond = 4 << 20
)

// computeTimeoutExtension returns what a transfer of byteCount bytes adds to each timeout that includes it.
func computeTimeoutExtension(byteCount int) time.Duration {
	return time.Duration(max(byteCount-fixedTimeoutBytes, 0)) * (time.Second / minBytesPerSecond)
}
