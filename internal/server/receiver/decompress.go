package receiver

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/compression"
)

// estimatedCompressionRatio sizes the first decompression buffer.
const estimatedCompressionRatio = 8

var errUnsupportedEncoding = fmt.Errorf("%w: unknown compression", errUnsupportedMedia)

// zstdSlots allows one zstd decompression per core. It bounds the windows, which the budget does not count.
// The input is already in memory, so a slow client cannot hold a slot.
var zstdSlots = make(chan struct{}, platform.CoreCount)

// findCodec returns the codec that the value of the header headerName selects, or nil for no compression.
func findCodec(headerName, value string) (*compression.Codec, error) {
	switch value {
	case "", "identity":
		return nil, nil
	case "gzip":
		return compression.Gzip, nil
	case "deflate", "zlib": // A Collector sends the same format under either name.
		return compression.Deflate, nil
	case "zstd":
		return compression.Zstd, nil
	case "snappy", "x-snappy-framed":
		return compression.Snappy, nil
	}
	return nil, fmt.Errorf("%w: %s is %q, expected gzip, deflate, zstd, snappy or identity",
		errUnsupportedEncoding, headerName, value)
}

// decompressBody replaces the contents of body with their decompressed form.
func decompressBody(body *buffer, codec *compression.Codec) (err error) {
	output := buffer{reservation: body.reservation}
	defer output.releaseMemory()
	// Depending on its version, a Collector sends either format as "snappy".
	if codec == compression.Snappy && len(body.data) > 0 && !codec.HasSignature(body.data) {
		err = decompressSnappyBlock(&output, body.data)
	} else {
		err = decompressStream(&output, body.data, codec)
	}
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return fmt.Errorf("the size or window of a zstd frame is too large: %w", errTooLarge)
	}
	if errors.Is(err, zstd.ErrWindowSizeExceeded) { // The library also returns it for some corrupt blocks.
		err = fmt.Errorf("%w (the limit of a window is %d bytes)", err, otlp.MaxRequestBytes)
	}
	if _, isCorrupt := errors.AsType[readError](err); isCorrupt {
		return fmt.Errorf("%w: decompress %s body: %w", otlp.ErrMalformed, codec.Name(), err)
	}
	*body, output = output, *body
	return err
}

func decompressStream(output *buffer, compressed []byte, codec *compression.Codec) error {
	if len(compressed) == 0 {
		return nil
	}
	if codec == compression.Zstd {
		zstdSlots <- struct{}{}
		defer func() { <-zstdSlots }()
	}
	if err := output.reserveInitialCapacity(estimatedCompressionRatio * int64(len(compressed))); err != nil {
		return err
	}
	source := bytes.NewReader(compressed)
	reader, err := codec.NewReader(source)
	if err != nil {
		return readError{err}
	}
	defer reader.Close()
	err = output.readAll(reader)
	if err == nil && source.Len() > 0 { // zlib stops after one stream, and a second would hold spans.
		return readError{fmt.Errorf("%d bytes follow the compressed stream", source.Len())}
	}
	return err
}

func decompressSnappyBlock(output *buffer, compressed []byte) error {
	length, err := snappy.DecodedLen(compressed)
	if err != nil {
		return readError{err}
	}
	if err := output.ensureCapacity(length); err != nil {
		return err
	}
	if output.data, err = snappy.Decode(output.data[:length], compressed); err != nil {
		return readError{err}
	}
	return nil
}
