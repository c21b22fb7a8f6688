package receiver

import (
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
)

// The reader of a connection decodes up to about maxInlineBytes per inlinePeriod itself, which takes a few
// milliseconds. A decoder is a goroutine for one further request. So a large request does not delay the others of its
// connection, and the one connection of a proxy or gateway can use all cores.
const (
	maxInlineBytes = 512 << 10
	inlinePeriod   = 10 * time.Millisecond
)

// startDecoder reports whether a request of decodedBytes gets a decoder, which must then call finishDecoder.
// Only the reader may call it.
func (c *connection) startDecoder(decodedBytes int) bool {
	if c.lastUseTime.Sub(c.inlineStart) >= inlinePeriod {
		c.inlineStart, c.inlineBytes = c.lastUseTime, 0
	}
	decoderCount := &c.receiver.decoderCount
	hasFreeCore := platform.CoreCount > 1 && decoderCount.Load() < int64(2*platform.CoreCount)
	if decodedBytes > maxInlineBytes || c.inlineBytes+decodedBytes > maxInlineBytes && hasFreeCore {
		decoderCount.Add(1)
		return true
	}
	c.inlineBytes += decodedBytes
	return false
}

// finishDecoder lets the requests of concurrent decoders share a commit.
func (r *Receiver) finishDecoder() {
	if r.decoderCount.Add(-1) == 0 {
		r.sink.Flush()
	}
}
