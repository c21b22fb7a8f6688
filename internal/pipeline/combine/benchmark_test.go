package combine

import (
	"flag"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/traceblock"
)

var (
	cacheDirectory = flag.String("cache-directory", "", "Directory that retains the generated spans of BenchmarkKeptSpans.")
	capturePath    = flag.String("capture", "", "OTLP file for BenchmarkKeptSpans/capture.")
)

const flushSeconds = 10

// clusterShape describes the cluster of which BenchmarkKeptSpans runs combiner 0 and partition 0.
type clusterShape struct {
	name                                                            string
	rate, collectorCount, combinerCount, partitionCount, flushCount int
	uniqueTextBytes                                                 int
}

// BenchmarkKeptSpans measures each step from a collector to a compacted block, per kept span.
func BenchmarkKeptSpans(b *testing.B) {
	for _, shape := range []clusterShape{
		{name: "fleet", rate: 40_000, collectorCount: 12, combinerCount: 3, partitionCount: 6, flushCount: 30},
		{name: "capture", rate: 40_000, collectorCount: 12, combinerCount: 3, partitionCount: 6, flushCount: 30},
		{name: "text", rate: 2000, collectorCount: 3, combinerCount: 3, partitionCount: 6, flushCount: 30, uniqueTextBytes: 12_000},
		{name: "large", rate: 12_000_000, collectorCount: 3000, combinerCount: 120, partitionCount: 144, flushCount: 6},
	} {
		b.Run(shape.name, shape.measureSteps)
	}
}

// generateChunks returns the encoded kept spans of combiner 0 in the first flush, by member, followed by those of
// partition 0, by flush and combiner.
func (shape clusterShape) generateChunks(b *testing.B) (encoded []byte) {
	config := workload.NewDefaultConfig()
	config.Rate, config.UniqueTextBytes = shape.rate, shape.uniqueTextBytes
	config.Duration = time.Duration(shape.flushCount*flushSeconds) * time.Second
	if shape.name == "capture" {
		if config.Capture = *capturePath; config.Capture == "" {
			b.Skip("-capture is not set")
		}
	}
	fleet, err := workload.NewFleet(config, time.Unix(1_800_000_000, 0))
	otlptest.CheckNoError(b, err)
	memberCount := shape.collectorCount / shape.combinerCount
	batches := make([]*spanbatch.Batch, memberCount+shape.flushCount*shape.combinerCount)
	for index := range batches {
		batches[index] = spanbatch.NewBatch()
	}
	block, isKept, scanner := fleet.NewBlock(), map[uint64]bool{}, new(otlp.Scanner)
	var request []byte
	addSpans := func(batch *spanbatch.Batch, requestIndex, partitionCount int) {
		isSelected := func(_ int, span workload.SpanView) bool {
			key := span.GetTraceKey()
			return key%uint64(partitionCount) == 0 && (isKept[key] || key>>32%100 < 3)
		}
		request = block.AppendSelectedSpans(request[:0], requestIndex, isSelected)
		otlptest.CheckNoError(b, scanner.Scan(request, func(span *otlp.Span) error {
			batch.AppendSpan(span)
			return nil
		}))
	}
	for blockIndex := range fleet.CountBlocks() {
		block.Plan(blockIndex)
		clear(isKept)
		for index := range block.Requests {
			for _, span := range block.IterateSpans(index) {
				if span.IsError() {
					isKept[span.GetTraceKey()] = true
				}
			}
		}
		flush := blockIndex * shape.flushCount / fleet.CountBlocks()
		for index, planned := range block.Requests {
			collector := planned.Host % shape.collectorCount
			addSpans(batches[memberCount+flush*shape.combinerCount+collector/memberCount], index, shape.partitionCount)
			if flush == 0 && collector < memberCount {
				addSpans(batches[collector], index, 1)
			}
		}
	}
	for _, batch := range batches {
		indexes := make([]uint32, len(batch.Rows))
		for index := range indexes {
			indexes[index] = uint32(index)
		}
		encoded = codec.AppendBytes(encoded, new(spanbatch.Encoder).AppendRows(nil, batch, indexes, codec.CompressionZstd))
	}
	return encoded
}

func (shape clusterShape) loadChunks(b *testing.B) []byte {
	if *cacheDirectory == "" {
		return shape.generateChunks(b)
	}
	path := filepath.Join(*cacheDirectory, shape.name+".chunks")
	encoded, err := os.ReadFile(path)
	if err != nil {
		encoded = shape.generateChunks(b)
		otlptest.CheckNoError(b, os.WriteFile(path, encoded, 0o600))
	}
	return encoded
}

func decodeKeptRows(b *testing.B, chunks *codec.Decoder, partitionCount int) (batch *spanbatch.Batch, rows []traceblock.KeptRow) {
	batch = spanbatch.NewBatch()
	otlptest.CheckNoError(b, new(spanbatch.Decoder).DecodeRows(batch, chunks.ReadBytes()))
	for index, row := range batch.Rows {
		rows = append(rows, traceblock.KeptRow{
			RowIndex: uint32(index), Partition: uint16((int(row.TraceID[14])<<8 | int(row.TraceID[15])) % partitionCount),
			Reason: traceblock.ReasonError, WindowStart: int64(row.EndUnixNanos/60e9) * 60,
		})
	}
	return batch, rows
}

// measureStep reports the process's CPU time per span in the fastest call of run, which returns the size of its result.
// Each call follows two garbage collections, which empty every sync.Pool, as the 10 s between two flushes often do.
func measureStep(b *testing.B, name string, spanCount int, run func() (byteCount int)) {
	readCPUNanos := func() int64 {
		var usage syscall.Rusage
		otlptest.CheckNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	b.Run(name, func(b *testing.B) {
		byteCount, minNanos := 0, int64(math.MaxInt64)
		for b.Loop() {
			runtime.GC()
			runtime.GC()
			start := readCPUNanos()
			byteCount = run()
			minNanos = min(minNanos, readCPUNanos()-start)
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(minNanos)/float64(spanCount), "cpu-ns/span")
		b.ReportMetric(float64(byteCount)/float64(spanCount), "B/span")
		b.ReportMetric(float64(spanCount), "spans")
	})
}

func (shape clusterShape) measureSteps(b *testing.B) {
	chunks := codec.NewDecoder(shape.loadChunks(b))
	shape.measureCombiner(b, &chunks)
	itemsByFlush, spanCount := make([][][]byte, shape.flushCount), 0
	for index := range shape.flushCount * shape.combinerCount {
		builder := traceblock.NewBuilder(1)
		batch, rows := decodeKeptRows(b, &chunks, 1)
		builder.AddRows(batch, rows)
		items := &itemsByFlush[index/shape.combinerCount]
		*items, spanCount = append(*items, builder.Finish()...), spanCount+len(rows)
	}
	var blocks []*sortedtable.Reader
	buildBlocks := func() (byteCount int) {
		blocks = nil
		for _, items := range itemsByFlush {
			if byteCount > 0 && shape.flushCount < 10 {
				runtime.GC()
				runtime.GC()
			}
			for items = slices.Clone(items); len(items) > 0; {
				built, err := traceblock.BuildBlockOfPrefix(items, true, func(traceblock.Reason, int64) {})
				otlptest.CheckNoError(b, err)
				for skippedBytes := built.ItemBytes; len(items) > 0 && skippedBytes >= len(items[0]); items = items[1:] {
					skippedBytes -= len(items[0])
				}
				block, err := sortedtable.OpenBytes(built.Block)
				otlptest.CheckNoError(b, err)
				blocks, byteCount = append(blocks, block), byteCount+len(built.Block)
			}
		}
		return byteCount
	}
	measureStep(b, "store", spanCount, buildBlocks)
	if blocks == nil {
		buildBlocks()
	}
	measureStep(b, "compact", spanCount, func() int {
		block, err := traceblock.Merge(blocks, nil)
		otlptest.CheckNoError(b, err)
		return len(block)
	})
}

func (shape clusterShape) measureCombiner(b *testing.B, chunks *codec.Decoder) {
	var flushes []*Flush
	var encoders []func() int
	spanCount := 0
	for range shape.collectorCount / shape.combinerCount {
		flush, encoder := &Flush{}, new(KeptEncoder)
		batch, rows := decodeKeptRows(b, chunks, shape.partitionCount)
		encode := func() int {
			flush.Kept = encoder.AppendChunk(nil, batch, rows)
			return len(flush.Kept)
		}
		encode()
		flushes, encoders, spanCount = append(flushes, flush), append(encoders, encode), spanCount+len(rows)
	}
	measureStep(b, "member", spanCount, func() (byteCount int) {
		for _, encode := range encoders {
			byteCount += encode()
		}
		return byteCount
	})
	measureStep(b, "combiner", spanCount, func() (byteCount int) {
		items := make([][]task.Item, shape.partitionCount)
		otlptest.CheckNoError(b, divideKeptSpans(platform.NewSystemScheduler(), flushes, items))
		for _, item := range slices.Concat(items...) {
			byteCount += len(item.Data)
		}
		return byteCount
	})
}
