package sortedtable

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// Compression selects the codec of a table's pages. The values are stored in the page index.
type Compression uint8

// The supported codecs. CompressionZstd uses the fastest level.
const (
	CompressionNone Compression = iota
	CompressionS2
	CompressionZstd
)

const (
	// Pages outside these bounds are stored uncompressed. The upper bound also limits the memory
	// that a corrupt index entry can make a reader allocate.
	minCompressiblePageBytes = 128
	maxCompressiblePageBytes = 128 << 20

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
		panic(fmt.Sprintf("sortedtable: invalid constant zstd options: %v", err))
	}
	return codec
}

// appendPage appends the stored form of page to output. It returns the codec that it used, which is
// CompressionNone if compression does not make the page smaller.
func appendPage(output, page []byte, compression Compression) ([]byte, Compression) {
	if compression == CompressionNone || len(page) < minCompressiblePageBytes || len(page) > maxCompressiblePageBytes {
		return append(output, page...), CompressionNone
	}
	start := len(output)
	if compression == CompressionS2 {
		output = slices.Grow(output, s2.MaxEncodedLen(len(page)))
		output = output[:start+len(s2.Encode(output[start:cap(output)], page))]
	} else {
		encoder := zstdEncoderPool.Get().(*zstd.Encoder)
		output = encoder.EncodeAll(page, output)
		zstdEncoderPool.Put(encoder)
	}
	if len(output)-start >= len(page) {
		return append(output[:start], page...), CompressionNone
	}
	return output, compression
}

// decompressPage returns the rows of the compressed page stored. It overwrites buffer, and the
// result aliases buffer if that has enough capacity.
func decompressPage(buffer, stored []byte, entry *indexEntry) ([]byte, error) {
	page := slices.Grow(buffer[:0], entry.uncompressedBytes+zstdSpareCapacityBytes)
	var pageBytes int
	var err error
	if entry.compression == CompressionS2 {
		// Decode allocates the length that the block declares, so check that length first.
		if pageBytes, err = s2.DecodedLen(stored); err == nil && pageBytes == entry.uncompressedBytes {
			page, err = s2.Decode(page, stored)
		}
	} else {
		decoder := zstdDecoderPool.Get().(*zstd.Decoder)
		page, err = decoder.DecodeAll(stored, page)
		zstdDecoderPool.Put(decoder)
		pageBytes = len(page)
	}
	if err != nil {
		return nil, newCorruptionError("decompress page at offset=%d: %v", entry.offset, err)
	}
	if pageBytes != entry.uncompressedBytes {
		return nil, newCorruptionError("page at offset=%d decompresses to %d bytes, expected %d",
			entry.offset, pageBytes, entry.uncompressedBytes)
	}
	return page, nil
}
