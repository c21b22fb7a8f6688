package codec

import (
	"errors"
	"sync"

	"github.com/klauspost/compress/huff0"
)

var huffmanPool = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone} }}

// appendHuffman is AppendCompressed for CompressionHuffman: a table and four streams, as in zstd's literals.
func appendHuffman(output, data []byte) ([]byte, Compression) {
	scratch := huffmanPool.Get().(*huff0.Scratch)
	defer huffmanPool.Put(scratch)
	scratch.MaxSymbolValue, scratch.TableLog = 0, 0 // A call leaves its own values.
	stored, _, err := huff0.Compress4X(data, scratch)
	switch {
	case err == nil:
		return append(output, stored...), CompressionHuffman
	case errors.Is(err, huff0.ErrIncompressible):
		return append(output, data...), CompressionNone
	default: // The data exceeds one block, or repeats one byte.
		return AppendCompressed(output, data, CompressionZstd)
	}
}

// decodeHuffman fills the capacity of buffer.
func decodeHuffman(buffer, stored []byte) ([]byte, error) {
	scratch := huffmanPool.Get().(*huff0.Scratch)
	defer huffmanPool.Put(scratch)
	_, streams, err := huff0.ReadTable(stored, scratch)
	if err != nil {
		return nil, err
	}
	return scratch.Decoder().Decompress4X(buffer, streams)
}
