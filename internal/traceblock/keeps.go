package traceblock

import (
	"encoding/binary"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// A keep is the reason and the window of one span. Its encoding is the reason, with newWindowFlag if the difference
// from the previous span's window follows as a varint.
const newWindowFlag = 0x80

// appendKeep also updates previousWindow.
func appendKeep(buffer []byte, reason Reason, windowStart int64, previousWindow *int64) []byte {
	difference := windowStart - *previousWindow
	if difference == 0 {
		return append(buffer, byte(reason))
	}
	*previousWindow = windowStart
	return binary.AppendVarint(append(buffer, byte(reason)|newWindowFlag), difference)
}

type keepDecoder struct {
	encoded     []byte
	offset      int
	windowStart int64
}

func (decoder *keepDecoder) readKeep(target *annotation) error {
	if decoder.offset >= len(decoder.encoded) {
		return codec.ErrTruncated
	}
	tag := decoder.encoded[decoder.offset]
	decoder.offset++
	if tag&newWindowFlag != 0 {
		difference, width := binary.Varint(decoder.encoded[decoder.offset:])
		if width <= 0 {
			return codec.ErrTruncated
		}
		decoder.windowStart, decoder.offset = decoder.windowStart+difference, decoder.offset+width
	}
	target.reason, target.windowStart = Reason(tag&^newWindowFlag), decoder.windowStart
	if target.reason >= ReasonCount {
		return fmt.Errorf("unknown reason %d", target.reason)
	}
	return nil
}
