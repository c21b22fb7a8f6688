// Package compression provides the pooled stream codecs of OTLP transports and files.
package compression

import (
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"

	"github.com/spanfold/spanfold/internal/otlp"
)

// The supported stream formats.
var (
	Gzip = &Codec{
		name:      "gzip",
		signature: "\x1f\x8b",
		newDecoder: func() (*decoder, error) {
			reader := new(gzip.Reader)
			return &decoder{Reader: reader, reset: reader.Reset}, nil
		},
		newWriter: func() (resettableWriter, error) { return gzip.NewWriter(nil), nil },
	}
	// Deflate is the zlib format, which is what HTTP and gRPC mean by that name.
	Deflate = &Codec{
		name:      "deflate",
		signature: "\x78",
		newDecoder: func() (*decoder, error) {
			instance := new(decoder)
			instance.reset = func(source io.Reader) (err error) {
				if reader, ok := instance.Reader.(zlib.Resetter); ok {
					return reader.Reset(source, nil)
				}
				instance.Reader, err = zlib.NewReader(source)
				return err
			}
			return instance, nil
		},
		newWriter: func() (resettableWriter, error) { return zlib.NewWriter(nil), nil },
	}
	Zstd = &Codec{
		name:      "zstd",
		signature: "\x28\xb5\x2f\xfd",
		// With a concurrency of 1 the library starts no goroutines, so the pool
		// can discard an instance without closing it.
		newDecoder: func() (*decoder, error) {
			reader, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
				zstd.WithDecoderMaxWindow(otlp.MaxRequestBytes), zstd.WithDecodeBuffersBelow(0))
			return &decoder{Reader: reader, reset: reader.Reset}, err
		},
		newWriter: func() (resettableWriter, error) {
			return zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(512<<10))
		},
	}
	// Snappy is the framing format, not the block format.
	Snappy = &Codec{
		name:      "snappy",
		signature: "\xff\x06\x00\x00sNaPpY",
		newDecoder: func() (*decoder, error) {
			reader := snappy.NewReader(nil)
			return &decoder{Reader: reader, reset: func(source io.Reader) error {
				reader.Reset(source)
				return nil
			}}, nil
		},
		newWriter: func() (resettableWriter, error) { return snappy.NewBufferedWriter(nil), nil },
	}
)

// Codec is a stream compression format. It is safe for concurrent use.
type Codec struct {
	name, signature    string
	newDecoder         func() (*decoder, error)
	newWriter          func() (resettableWriter, error)
	decoders, encoders sync.Pool
}

// Name returns the name of the format in the grpc-encoding header.
func (c *Codec) Name() string { return c.name }

// HasSignature reports whether data begins with the magic number of the format.
func (c *Codec) HasSignature(data []byte) bool {
	return len(data) >= len(c.signature) && string(data[:len(c.signature)]) == c.signature
}

// NewReader returns a reader that decompresses source. The caller limits the
// output size, and must call Close exactly once.
func (c *Codec) NewReader(source io.Reader) (io.ReadCloser, error) {
	instance, ok := c.decoders.Get().(*decoder)
	if !ok {
		var err error
		if instance, err = c.newDecoder(); err != nil {
			return nil, err
		}
		instance.pool = &c.decoders
	}
	if err := instance.reset(source); err != nil {
		return nil, err
	}
	return instance, nil
}

// Compress returns a writer that compresses to destination. The caller must
// call Close exactly once, which flushes the stream.
func (c *Codec) Compress(destination io.Writer) (io.WriteCloser, error) {
	instance, ok := c.encoders.Get().(*encoder)
	if !ok {
		writer, err := c.newWriter()
		if err != nil {
			return nil, err
		}
		instance = &encoder{resettableWriter: writer, pool: &c.encoders}
	}
	instance.Reset(destination)
	return instance, nil
}

type decoder struct {
	io.Reader
	reset func(source io.Reader) error
	pool  *sync.Pool
}

func (d *decoder) Close() error {
	d.pool.Put(d)
	return nil
}

type resettableWriter interface {
	io.WriteCloser
	Reset(destination io.Writer)
}

type encoder struct {
	resettableWriter
	pool *sync.Pool
}

func (e *encoder) Close() error {
	defer e.pool.Put(e)
	return e.resettableWriter.Close()
}
