package stream

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
)

// Records are self-contained, so consecutive ones repeat their resources, names and values. The appends of a stream
// therefore form one zstd stream on the wire, whose window is their history. Only the memory of both ends holds it:
// the peer restores and verifies the owner's bytes before it stores them. See journal/bytes-between-zones.md.
//
// A compressed append has the length of the history that it continues, which is 0 for a new one, and the zstd blocks.
// Then pairs follow: literal bytes, and the number of bytes to take from the blocks.
const (
	historyWindowBytes = 1 << 20
	// minCompressedBytes of a payload justify the headers of its blocks.
	minCompressedBytes = 128
	// maxCompressedAppendBytes bounds what a peer allocates. Larger appends consist of records that are compressed.
	maxCompressedAppendBytes = 16 << 20
)

// PayloadSplitter returns the ascending offsets of the parts of payload that are worth compressing. Each part ends
// where the next one starts, or with payload, and gets its own entropy tables.
type PayloadSplitter func(payload []byte) (offsets []int)

// appendCompressor is the owner's end of a history. The zero value is usable, and it is not safe for concurrent use.
type appendCompressor struct {
	encoder      *zstd.Encoder
	historyBytes int64
	blocks       bytes.Buffer
	pairs        []byte
	compressed   []byte
}

func (compressor *appendCompressor) resetHistory() { compressor.historyBytes = 0 }

// compressRecords returns nil if records have no compressible part. The result is valid until the next call.
// Unless the peer decodes it, resetHistory must precede that call.
func (compressor *appendCompressor) compressRecords(records Records, splitPayload PayloadSplitter) []byte {
	if splitPayload == nil || len(records.data) > maxCompressedAppendBytes {
		return nil
	}
	previousBytes, literalStart := compressor.historyBytes, 0
	compressor.blocks.Reset()
	compressor.pairs = compressor.pairs[:0]
	for position, payload := range records.All() {
		offsets := splitPayload(payload)
		if len(offsets) == 0 || len(payload)-offsets[0] < minCompressedBytes {
			continue
		}
		for index, end := range append(offsets[1:], len(payload)) {
			if err := compressor.addBlock(payload[offsets[index]:end]); err != nil {
				compressor.resetHistory()
				return nil
			}
		}
		payloadStart := int(position-records.start) + recordHeaderBytes
		compressor.pairs = codec.AppendBytes(compressor.pairs, records.data[literalStart:payloadStart+offsets[0]])
		compressor.pairs = binary.AppendUvarint(compressor.pairs, uint64(len(payload)-offsets[0]))
		literalStart = payloadStart + len(payload)
	}
	if literalStart == 0 {
		return nil
	}
	compressed := codec.AppendBytes(codec.AppendVarints(compressor.compressed[:0], previousBytes), compressor.blocks.Bytes())
	compressed = codec.AppendBytes(append(compressed, compressor.pairs...), records.data[literalStart:])
	compressor.compressed = binary.AppendUvarint(compressed, 0)
	return compressor.compressed
}

func (compressor *appendCompressor) addBlock(part []byte) (err error) {
	if compressor.encoder == nil { // With a concurrency of 1, it starts no goroutine and needs no Close.
		compressor.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(historyWindowBytes), zstd.WithAllLitEntropyCompression(true))
		if err != nil {
			return err
		}
	}
	if compressor.historyBytes == 0 {
		compressor.encoder.Reset(&compressor.blocks)
	}
	compressor.historyBytes += int64(len(part))
	_, err = compressor.encoder.Write(part)
	return cmp.Or(err, compressor.encoder.Flush())
}

// appendDecompressor is the peer's end of a history. The zero value is usable.
type appendDecompressor struct {
	mutex   sync.Mutex
	decoder *zstd.Decoder
	// historyBytes is 0 unless decoder can continue a history.
	historyBytes int64
	blocks       bytes.Reader
}

// decompressRecords appends the records of a compressed append to buffer. It fails unless their checksums are those of
// the stream id from position on, so a repeated, lost or reordered append can cause no more than a failure.
func (decompressor *appendDecompressor) decompressRecords(buffer, compressed []byte, id state.StreamID, position int64) ([]byte, error) {
	decompressor.mutex.Lock()
	defer decompressor.mutex.Unlock()
	input := codec.NewDecoder(compressed)
	historyBytes, blocks := input.ReadVarint(), input.ReadBytes()
	if historyBytes != 0 && historyBytes != decompressor.historyBytes {
		return nil, fmt.Errorf("the append continues a history of %d bytes, expected %d", historyBytes, decompressor.historyBytes)
	}
	decompressor.historyBytes = 0
	decompressor.blocks.Reset(blocks)
	defer decompressor.blocks.Reset(nil)
	if historyBytes == 0 {
		if err := decompressor.resetDecoder(); err != nil {
			return nil, err
		}
	}
	for input.HasMore() {
		buffer = append(buffer, input.ReadBytes()...)
		size := input.ReadUvarint()
		if size > maxCompressedAppendBytes || len(buffer)+int(size) > maxCompressedAppendBytes {
			return nil, fmt.Errorf("the append exceeds %d bytes", maxCompressedAppendBytes)
		}
		start := len(buffer)
		buffer = slices.Grow(buffer, int(size))[:start+int(size)]
		if _, err := io.ReadFull(decompressor.decoder, buffer[start:]); err != nil {
			return nil, err
		}
		historyBytes += int64(size)
	}
	if input.Err() != nil || len(buffer) == 0 || measureValidRecords(buffer, id, position) != len(buffer) {
		return nil, errors.New("the decompressed records fail their checksums")
	}
	decompressor.historyBytes = historyBytes
	return buffer, nil
}

func (decompressor *appendDecompressor) resetDecoder() (err error) {
	if decompressor.decoder == nil {
		decompressor.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(historyWindowBytes))
		if err != nil {
			return err
		}
	}
	// Given a reader that exposes its bytes, the decoder would expect a complete frame.
	return decompressor.decoder.Reset(struct{ io.Reader }{&decompressor.blocks})
}
