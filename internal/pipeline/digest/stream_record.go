package digest

import (
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// maxUncompressedBytes is the size of a stream record's codes and values up to which they are stored uncompressed. The
// append then compresses them against the preceding records, and reduce need not decompress them. A larger record
// gains little from that history, and is compressed by itself, outside the stream's sequence of commits.
const maxUncompressedBytes = 256 << 10

// AppendStreamRecord is AppendRecord for a record that will be appended to a stream.
func (writer *RecordWriter) AppendStreamRecord(buffer []byte, spans *Spans, indexes []uint32, windowSeconds int64) []byte {
	writer.encoder.MaxUncompressedBytes = maxUncompressedBytes
	buffer = writer.AppendRecord(buffer, spans, indexes, windowSeconds)
	writer.encoder.MaxUncompressedBytes = 0
	return buffer
}

// SplitRecord is the stream.PayloadSplitter of records. It omits the identities, which are mostly random.
func SplitRecord(payload []byte) (offsets []int) {
	decoder := codec.NewDecoder(payload)
	decoder.ExpectVersion(recordVersion)
	decoder.ReadVarint()
	decoder.SkipSection()
	codeBytes, valueBytes := spanbatch.FindUncompressedSections(decoder.ReadRemaining())
	if codeBytes == 0 || codeBytes+valueBytes > 2*maxUncompressedBytes { // The latter has proved incompressible.
		return nil
	}
	return []int{len(payload) - codeBytes - valueBytes, len(payload) - valueBytes}
}
