package codec

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// Compression selects a compression algorithm. The values are stored.
type Compression uint8

// The supported codecs. CompressionZstd uses the fastest level.
const (
	CompressionNone Compression = iota
	CompressionS2
	CompressionZstd
	// CompressionHuffman searches for no repetitions, so it is the fastest for data that has few.
	CompressionHuffman
)

const (
	// MaxCompressibleBytes is the size above which data is stored uncompressed. It limits the memory that a corrupt
	// length can make a reader allocate.
	MaxCompressibleBytes = 128 << 20
	minCompressibleBytes = 128

	zstdWindowBytes = 256 << 10
	// The zstd decoder uses its fastest copy loop only if the output has this much spare capacity.
	zstdSpareCapacityBytes = 16
)

// With a concurrency of 1, EncodeAll and DecodeAll start no goroutines and need no Close.
var (
	zstdEncoderPool = sync.Pool{New: func() any {
		return requireCodec(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(zstdWindowBytes)))
	}}
	zstdDecoderPool = sync.Pool{New: func() any {
		return requireCodec(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)))
	}}
)

func requireCodec[Codec any](codec Codec, err error) Codec {
	if err != nil {
		panic(fmt.Sprintf("codec: invalid constant zstd options: %v", err))
	}
	return codec
}

// AppendCompressed appends the stored form of data to output. It returns the algorithm that it used, which is
// CompressionNone if compression does not make data smaller, and may be CompressionZstd for CompressionHuffman.
func AppendCompressed(output, data []byte, compression Compression) ([]byte, Compression) {
	if compression == CompressionNone || len(data) < minCompressibleBytes || len(data) > MaxCompressibleBytes {
		return append(output, data...), CompressionNone
	}
	start := len(output)
	if compression == CompressionHuffman {
		return appendHuffman(output, data)
	}
	if compression == CompressionS2 {
		output = slices.Grow(output, s2.MaxEncodedLen(len(data)))
		output = output[:start+len(s2.Encode(output[start:cap(output)], data))]
	} else {
		encoder := zstdEncoderPool.Get().(*zstd.Encoder)
		output = encoder.EncodeAll(data, output)
		zstdEncoderPool.Put(encoder)
	}
	if len(output)-start >= len(data) {
		return append(output[:start], data...), CompressionNone
	}
	return output, compression
}

// Decompress reverses AppendCompressed with an algorithm, for data of expectedBytes. It overwrites buffer, and the
// result aliases buffer if that has enough capacity.
func Decompress(buffer, stored []byte, compression Compression, expectedBytes int) ([]byte, error) {
	isSupported := compression > CompressionNone && compression <= CompressionHuffman
	if !isSupported || uint(expectedBytes) > MaxCompressibleBytes {
		return nil, fmt.Errorf("compression=%d or length=%d is invalid", compression, expectedBytes)
	}
	data := slices.Grow(buffer[:0], expectedBytes+zstdSpareCapacityBytes)
	var actualBytes int
	var err error
	switch compression {
	case CompressionHuffman:
		data, err = decodeHuffman(data[:0:expectedBytes], stored)
		actualBytes = len(data)
	case CompressionS2:
		// Decode allocates the length that the block declares, so check that length first.
		if actualBytes, err = s2.DecodedLen(stored); err == nil && actualBytes == expectedBytes {
			data, err = s2.Decode(data, stored)
		}
	default:
		decoder := zstdDecoderPool.Get().(*zstd.Decoder)
		data, err = decoder.DecodeAll(stored, data)
		zstdDecoderPool.Put(decoder)
		actualBytes = len(data)
	}
	if err == nil && actualBytes != expectedBytes {
		err = fmt.Errorf("the data decompresses to %d bytes, expected %d", actualBytes, expectedBytes)
	}
	return data, err
}

// sectionHeaderBytes holds a section's algorithm and its stored length.
const sectionHeaderBytes = 1 + 4

// AppendSection appends data, which must be under 4 GiB, in a self-delimiting compressed form.
func AppendSection(output, data []byte, compression Compression) []byte {
	output = append(binary.AppendUvarint(output, uint64(len(data))), make([]byte, sectionHeaderBytes)...)
	start := len(output)
	output, compression = AppendCompressed(output, data, compression)
	output[start-sectionHeaderBytes] = byte(compression)
	binary.LittleEndian.PutUint32(output[start-4:], uint32(len(output)-start))
	return output
}

func (decoder *Decoder) readStoredSection() (stored []byte, compression Compression, size uint64) {
	size, header := decoder.ReadUvarint(), decoder.ReadFixed(sectionHeaderBytes)
	if header == nil {
		return nil, CompressionNone, 0
	}
	return decoder.ReadFixed(uint64(binary.LittleEndian.Uint32(header[1:]))), Compression(header[0]), size
}

// SkipSection advances past a result of AppendSection, and returns its length and algorithm.
func (decoder *Decoder) SkipSection() (encodedBytes int, compression Compression) {
	previousBytes := len(decoder.data)
	_, compression, _ = decoder.readStoredSection()
	return previousBytes - len(decoder.data), compression
}

// ReadSection reads data written by AppendSection. The result aliases the input or *buffer, which it overwrites.
func (decoder *Decoder) ReadSection(buffer *[]byte) []byte {
	stored, compression, size := decoder.readStoredSection()
	if compression == CompressionNone || decoder.err != nil {
		return stored
	}
	data, err := Decompress(*buffer, stored, compression, int(size))
	if err != nil {
		decoder.data, decoder.err = nil, err
		return nil
	}
	*buffer = data
	return data
}
