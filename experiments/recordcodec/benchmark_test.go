// Package recordcodec compares block codecs for stream records. journal/log-cost.md has the results.
package recordcodec

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/minio/minlz"
	"github.com/pierrec/lz4/v4"

	"github.com/spanfold/spanfold/experiments/fixture"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const spanCount = 20_000

type codec struct {
	name           string
	encode, decode func(output, input []byte) ([]byte, error)
}

var codecs = []codec{
	{"s2", func(output, input []byte) ([]byte, error) { return s2.Encode(output, input), nil }, s2.Decode},
	{"snappy", func(output, input []byte) ([]byte, error) { return s2.EncodeSnappy(output, input), nil }, s2.Decode},
	{"minlz", func(output, input []byte) ([]byte, error) { return minlz.Encode(output, input, minlz.LevelFastest) }, minlz.Decode},
	{"minlz-superfast", func(output, input []byte) ([]byte, error) { return minlz.Encode(output, input, minlz.LevelSuperFast) }, minlz.Decode},
	{"lz4", func(output, input []byte) ([]byte, error) {
		size, err := lz4.CompressBlock(input, output, nil)
		return output[:size], err
	}, func(output, input []byte) ([]byte, error) {
		size, err := lz4.UncompressBlock(input, output)
		return output[:size], err
	}},
}

func BenchmarkRoundTrip(b *testing.B) {
	requests := fixture.GenerateRequests(b, workload.NewDefaultConfig(), spanCount)
	encodeBuffer, decodeBuffer := make([]byte, 1<<20), make([]byte, 1<<20)
	for _, current := range codecs {
		b.Run(current.name, func(b *testing.B) {
			encodedBytes := 0
			for b.Loop() {
				for _, request := range requests {
					encoded, err := current.encode(encodeBuffer, request)
					fixture.RequireNoError(b, err)
					if decoded, err := current.decode(decodeBuffer, encoded); !bytes.Equal(decoded, request) {
						b.Fatalf("the round trip changed a request: %v", err)
					}
					encodedBytes += len(encoded)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*spanCount), "ns/span")
			b.ReportMetric(float64(encodedBytes)/float64(b.N*spanCount), "B/span")
		})
	}
}
