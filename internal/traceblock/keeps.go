package traceblock

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// A keep is the reason, the window and the sample ratio of one span. Its encoding is the reason, with newWindowFlag if
// the difference from the previous span's window follows as a varint, and with newRatioFlag if the reason has a ratio and
// that follows, because it differs from the previous one.
const newWindowFlag, newRatioFlag = 0x80, 0x40

// keepEncoder holds what the next keep is compared with.
type keepEncoder struct {
	windowStart int64
	sampleRatio float32
}

func (encoder *keepEncoder) appendKeep(buffer []byte, reason Reason, windowStart int64, sampleRatio float32) []byte {
	tagIndex := len(buffer)
	buffer = append(buffer, byte(reason))
	if windowStart != encoder.windowStart {
		buffer[tagIndex] |= newWindowFlag
		buffer, encoder.windowStart = binary.AppendVarint(buffer, windowStart-encoder.windowStart), windowStart
	}
	if reason.HasSampleRatio() && sampleRatio != encoder.sampleRatio {
		buffer[tagIndex] |= newRatioFlag
		buffer, encoder.sampleRatio = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(sampleRatio)), sampleRatio
	}
	return buffer
}

type keepDecoder struct {
	encoded     []byte
	offset      int
	windowStart int64
	sampleRatio float32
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
	if tag&newRatioFlag != 0 {
		if len(decoder.encoded)-decoder.offset < 4 {
			return codec.ErrTruncated
		}
		decoder.sampleRatio = math.Float32frombits(binary.LittleEndian.Uint32(decoder.encoded[decoder.offset:]))
		if decoder.offset += 4; !(decoder.sampleRatio >= 0 && decoder.sampleRatio <= 1) {
			return fmt.Errorf("the sample ratio is %v, expected 0 to 1", decoder.sampleRatio)
		}
	}
	target.reason, target.windowStart, target.sampleRatio = Reason(tag&^(newWindowFlag|newRatioFlag)), decoder.windowStart, 0
	if target.reason.HasSampleRatio() {
		target.sampleRatio = decoder.sampleRatio
	}
	if target.reason >= ReasonCount {
		return fmt.Errorf("unknown reason %d", target.reason)
	}
	return nil
}
