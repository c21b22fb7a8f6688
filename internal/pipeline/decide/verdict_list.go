package decide

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	verdictBits = 4
	// VerdictDuplicate is the verdict of every copy of a span but the first. Any other verdict is a
	// traceblock.Reason: the reason to keep the span's trace, or else the result of withholdOpenSample or findDefaultReason.
	VerdictDuplicate = 1<<verdictBits - 1
	traceTagBits     = 24
)

var errVerdictMismatch = errors.New("decide's verdicts do not match the record's spans; another node may have reduced the record")

// VerdictList holds one verdict for each of a partition's spans in a range, in stream order.
//
// A verdict names no span, so a running checksum covers each span's record position and trace. Reduce may use only a
// prefix of the list. Each byte therefore has four bits of the checksum up to its span, and the list has the final value.
type VerdictList struct {
	encoded []byte
	// checksum covers the spans that were appended or read, and finalChecksum is its value after the last read.
	checksum, finalChecksum uint64
	// details is empty in an evaluation. In a release, each verdict with a detail has its XOR with the previous detail.
	details []byte
	detail  VerdictDetail
}

// VerdictDetail supplements a verdict. If the reason has a sample ratio, it holds its bits. With ReasonRule it is the
// RuleTag of the trace bound that keeps the trace, or 0.
type VerdictDetail uint32

// GetSampleRatio returns the ratio of a span that is stored for reason, or 0.
func (detail VerdictDetail) GetSampleRatio(reason traceblock.Reason) float32 {
	if !reason.HasSampleRatio() {
		return 0
	}
	return math.Float32frombits(uint32(detail))
}

func hasDetail(verdict byte) bool {
	return traceblock.Reason(verdict).HasSampleRatio() || verdict == byte(traceblock.ReasonRule)
}

func (list *VerdictList) appendDetail(detail VerdictDetail) {
	list.details, list.detail = binary.AppendUvarint(list.details, uint64(detail^list.detail)), detail
}

// Detail returns that of the latest verdict that was read and has one.
func (list *VerdictList) Detail() VerdictDetail { return list.detail }

func computeTraceTag(hash digest.TraceHash) uint32 { return uint32(hash.Lo) & (1<<traceTagBits - 1) }

// updateChecksum adds a span to the checksum, and returns the high bits of the span's byte.
func (list *VerdictList) updateChecksum(position int64, traceTag uint32) byte {
	mixed := (list.checksum + 1 ^ (uint64(position)<<traceTagBits | uint64(traceTag))) * 0x9e3779b97f4a7c15
	list.checksum = mixed ^ mixed>>32
	return byte(mixed>>56) &^ VerdictDuplicate
}

func (list *VerdictList) appendVerdict(position int64, traceTag uint32, verdict byte) {
	list.encoded = append(list.encoded, list.updateChecksum(position, traceTag)|verdict)
}

// ReadVerdict consumes the verdict of the next span, which is of the trace with hash, in the record at position.
func (list *VerdictList) ReadVerdict(position int64, hash digest.TraceHash) (byte, error) {
	if len(list.encoded) == 0 {
		return 0, errVerdictMismatch
	}
	verdict := list.encoded[0] ^ list.updateChecksum(position, computeTraceTag(hash))
	list.encoded = list.encoded[1:]
	if verdict > VerdictDuplicate || len(list.encoded) == 0 && list.checksum != list.finalChecksum {
		return 0, errVerdictMismatch
	}
	if hasDetail(verdict) && len(list.details) > 0 {
		difference, width := binary.Uvarint(list.details)
		if width <= 0 {
			return 0, errVerdictMismatch
		}
		list.detail, list.details = list.detail^VerdictDetail(difference), list.details[width:]
	}
	return verdict, nil
}

func (list *VerdictList) appendEncoded(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(codec.AppendBytes(codec.AppendBytes(buffer, list.encoded), list.details), list.checksum)
}

func decodeVerdictList(decoder *codec.Decoder) VerdictList {
	return VerdictList{encoded: decoder.ReadBytes(), details: decoder.ReadBytes(), finalChecksum: decoder.ReadUint64()}
}
