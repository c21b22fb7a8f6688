// Package rowblock stores kept spans as protobuf rows, in pages that zstd compresses with one dictionary per block.
// journal/column-blocks.md has the results.
package rowblock

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/spanfold/spanfold/experiments/fixture"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
)

const dictionaryBytes = 110 << 10

// dataset holds rows in trace ID order. A row is an envelope's index and a span.
type dataset struct{ rows, envelopes [][]byte }

// buildDataset keeps all traces if keptTraces is nil.
func buildDataset(b *testing.B, requests [][]byte, keptTraces map[otlp.TraceID]bool) (data dataset) {
	const traceIDBytes = len(otlp.TraceID{})
	envelopeIndexes := map[string]int{}
	fixture.VisitSpans(b, requests, func(span *otlp.Span) {
		if keptTraces != nil && !keptTraces[span.TraceID] {
			return
		}
		envelope := span.Envelope.AppendEncoded(nil)
		index, isKnown := envelopeIndexes[string(envelope)]
		if !isKnown {
			index = len(data.envelopes)
			envelopeIndexes[string(envelope)], data.envelopes = index, append(data.envelopes, envelope)
		}
		row := binary.AppendUvarint(slices.Clone(span.TraceID[:]), uint64(index))
		data.rows = append(data.rows, codec.AppendBytes(row, span.Encoded))
	})
	slices.SortFunc(data.rows, bytes.Compare)
	for index, row := range data.rows {
		data.rows[index] = row[traceIDBytes:]
	}
	return data
}

func joinPages(rows [][]byte, pageBytes int) [][]byte {
	pages := [][]byte{nil}
	for _, row := range rows {
		if len(pages[len(pages)-1]) >= pageBytes {
			pages = append(pages, nil)
		}
		pages[len(pages)-1] = append(pages[len(pages)-1], row...)
	}
	return pages
}

func readCPUNanos(b *testing.B) float64 {
	var usage syscall.Rusage
	fixture.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureBlock times only compression and decompression, and counts no index, both of which favor rows.
func measureBlock(b *testing.B, data dataset, pageBytes int) {
	var dictionary []byte // A sample of the rows.
	for index := 0; len(dictionary) < dictionaryBytes; index += 7919 {
		dictionary = append(dictionary, data.rows[index%len(data.rows)]...)
	}
	encoder, encoderErr := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithEncoderDictRaw(1, dictionary))
	decoder, decoderErr := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderDictRaw(1, dictionary))
	fixture.RequireNoError(b, cmp.Or(encoderErr, decoderErr))
	pages := slices.Concat(joinPages(data.rows, pageBytes), joinPages(data.envelopes, pageBytes))
	stored, spanCount := make([][]byte, len(pages)), float64(len(data.rows))
	var decoded []byte
	for b.Loop() {
		start, storedBytes := readCPUNanos(b), len(codec.AppendSection(nil, dictionary, codec.CompressionZstd))
		for index, page := range pages {
			stored[index] = encoder.EncodeAll(page, stored[index][:0])
			storedBytes += len(stored[index])
		}
		middle := readCPUNanos(b)
		for index, expected := range pages {
			decoded, decoderErr = decoder.DecodeAll(stored[index], decoded[:0])
			if !bytes.Equal(decoded, expected) {
				b.Fatalf("the round trip changed page %d: %v", index, decoderErr)
			}
		}
		b.ReportMetric(float64(storedBytes)/spanCount, "B/span")
		b.ReportMetric((middle-start)/spanCount, "write-cpu-ns/span")
		b.ReportMetric((readCPUNanos(b)-middle)/spanCount, "scan-cpu-ns/span")
	}
}

// BenchmarkRows has the spans of BenchmarkBlocks in internal/query/search.
func BenchmarkRows(b *testing.B) {
	measurePageSizes := func(b *testing.B, data dataset) {
		for _, pageKiB := range []int{16, 96} {
			b.Run(fmt.Sprint(pageKiB, "KiB"), func(b *testing.B) { measureBlock(b, data, pageKiB<<10) })
		}
	}
	b.Run("generated", func(b *testing.B) {
		requests := fixture.GenerateRequests(b, workload.NewDefaultConfig(), 12*34_000)
		measurePageSizes(b, buildDataset(b, requests, fixture.FindErrorTraces(b, requests)))
	})
	b.Run("demo", func(b *testing.B) {
		var requests [][]byte
		path := otlptest.FindSample(b, "../..", "otel-demo-2024-12.otlp.pb.zst")
		fixture.RequireNoError(b, otlpfile.ReadFile(path, func(request []byte) error {
			requests = append(requests, slices.Clone(request))
			return nil
		}))
		measurePageSizes(b, buildDataset(b, requests, nil))
	})
}
