package traceblock

import (
	"encoding/binary"

	"github.com/spanfold/spanfold/internal/base/codec"
)

// A row group is a list of streams, which are byte strings. Most have a few hundred bytes, and one zstd call costs as
// much as compressing several kilobytes, so consecutive streams are compressed together, as a frame.

// frameBytes is the size at which a frame ends. A stream of that size has its own frame.
const frameBytes = 8 << 10

// frameWriter appends frames to output.
type frameWriter struct {
	output []byte
	// lengths and data describe the streams of the unfinished frame.
	lengths, data, stored []byte
}

func (writer *frameWriter) addStream(stream []byte, compression codec.Compression) {
	if len(writer.data) >= frameBytes || len(stream) >= frameBytes {
		writer.finishFrame(compression)
	}
	writer.lengths, writer.data = binary.AppendUvarint(writer.lengths, uint64(len(stream))), append(writer.data, stream...)
}

func (writer *frameWriter) finishFrame(compression codec.Compression) {
	if len(writer.lengths) == 0 {
		return
	}
	writer.stored, compression = codec.AppendCompressed(writer.stored, writer.data, compression)
	writer.output = append(codec.AppendBytes(writer.output, writer.lengths), byte(compression))
	writer.output = codec.AppendBytes(writer.output, writer.stored)
	writer.lengths, writer.data = writer.lengths[:0], truncateBuffer(writer.data)
	writer.stored = truncateBuffer(writer.stored)
}

// frameReader decompresses a frame when one of its streams is first read.
type frameReader struct {
	frames  []frame
	streams []streamRange
	err     error // The first failure.
}

type frame struct {
	// data is decompressed once compression is CompressionNone.
	data, buffer      []byte
	compression       codec.Compression
	uncompressedBytes int
}

type streamRange struct{ frameIndex, start, end int }

// reset parses the frames in input, which the reader then aliases.
func (reader *frameReader) reset(input *codec.Decoder) error {
	reader.frames, reader.streams, reader.err = reader.frames[:0], reader.streams[:0], nil
	for input.HasMore() {
		lengths, end := codec.NewDecoder(input.ReadBytes()), 0
		for lengths.HasMore() {
			start := end
			end += int(uint32(lengths.ReadUvarint()))
			reader.streams = append(reader.streams, streamRange{frameIndex: len(reader.frames), start: start, end: end})
		}
		added := extendSlice(&reader.frames)
		added.compression, added.data = codec.Compression(input.ReadUint8()), input.ReadBytes()
		added.uncompressedBytes, added.buffer = end, truncateBuffer(added.buffer)
		if lengths.Err() != nil || added.compression == codec.CompressionNone && len(added.data) != end {
			return codec.ErrTruncated
		}
	}
	return input.Err()
}

func (reader *frameReader) getLength(streamIndex int) int {
	return reader.streams[streamIndex].end - reader.streams[streamIndex].start
}

// readStream returns nil after a failure.
func (reader *frameReader) readStream(streamIndex int) []byte {
	stream := &reader.streams[streamIndex]
	source := &reader.frames[stream.frameIndex]
	if stream.start == stream.end || reader.err != nil {
		return nil
	}
	if source.compression != codec.CompressionNone {
		source.buffer, reader.err = codec.Decompress(
			source.buffer, source.data, source.compression, source.uncompressedBytes)
		if reader.err != nil {
			return nil
		}
		source.data, source.compression = source.buffer, codec.CompressionNone
	}
	return source.data[stream.start:stream.end]
}
