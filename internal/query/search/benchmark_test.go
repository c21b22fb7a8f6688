package search

import (
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/traceblock"
)

const (
	flushSpanCount          = 34_000 // Of one collector in the fleet shape.
	benchmarkPartitionCount = 6
)

type benchmarkFlush struct {
	batch    *spanbatch.Batch
	keptRows []traceblock.KeptRow
}

// divideIntoFlushes keeps the error traces of requests, or all traces.
func divideIntoFlushes(tb testing.TB, requests [][]byte, keepsAll bool) (flushes []*benchmarkFlush) {
	isKept := map[otlp.TraceID]bool{}
	for _, request := range requests {
		otlptest.CheckNoError(tb, new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
			if len(flushes) == 0 || len(flushes[len(flushes)-1].batch.Rows) == flushSpanCount {
				flushes = append(flushes, &benchmarkFlush{batch: spanbatch.NewBatch()})
			}
			flushes[len(flushes)-1].batch.AppendSpan(span)
			isKept[span.TraceID] = isKept[span.TraceID] || keepsAll || span.StatusCode == otlp.StatusCodeError
			return nil
		}))
	}
	for _, flush := range flushes {
		for index, row := range flush.batch.Rows {
			if isKept[row.TraceID] {
				flush.keptRows = append(flush.keptRows, traceblock.KeptRow{
					RowIndex: uint32(index), Partition: uint16(row.TraceID[15] % benchmarkPartitionCount),
					Reason: traceblock.ReasonError, WindowStart: int64(row.EndUnixNanos/60e9) * 60,
				})
			}
		}
	}
	return flushes
}

// measureCPUTime reports the process's CPU time per unit in the fastest call of run, which has unitCount units.
func measureCPUTime(b *testing.B, name, unit string, unitCount int, run func() (outputs [][]byte)) {
	readCPUTime := func() int64 {
		var usage syscall.Rusage
		otlptest.CheckNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	b.Run(name, func(b *testing.B) {
		outputBytes, minNanos := len(slices.Concat(run()...)), int64(math.MaxInt64)
		for b.Loop() {
			start := readCPUTime()
			run()
			minNanos = min(minNanos, readCPUTime()-start)
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(minNanos)/float64(unitCount), "cpu-ns/"+unit)
		if outputBytes > 0 {
			b.ReportMetric(float64(outputBytes)/float64(unitCount), "B/"+unit)
		}
	})
}

// BenchmarkBlocks follows kept spans from reduce to their readers.
func BenchmarkBlocks(b *testing.B) {
	b.Run("generated", func(b *testing.B) {
		fleet, err := workload.NewFleet(workload.NewDefaultConfig(), time.Unix(1_800_000_000, 0))
		otlptest.CheckNoError(b, err)
		var requests [][]byte
		for traffic, index, spanCount := fleet.NewBlock(), 0, 0; spanCount < 12*flushSpanCount; index++ {
			traffic.Plan(index)
			for _, planned := range traffic.Requests {
				requests, spanCount = append(requests, traffic.AppendRequest(nil, planned.ID)), spanCount+planned.SpanCount
			}
		}
		measureWrites(b, divideIntoFlushes(b, requests, false))
	})
	b.Run("demo", func(b *testing.B) {
		var requests [][]byte
		path := otlptest.FindSample(b, "../../..", "otel-demo-2024-12.otlp.pb.zst")
		otlptest.CheckNoError(b, otlpfile.ReadFile(path, func(request []byte) error {
			requests = append(requests, slices.Clone(request))
			return nil
		}))
		measureWrites(b, divideIntoFlushes(b, requests, true))
	})
}

func openBlock(tb testing.TB, block []byte) *sortedtable.Reader {
	table, err := sortedtable.OpenBytes(block)
	otlptest.CheckNoError(tb, err)
	return table
}

func measureWrites(b *testing.B, flushes []*benchmarkFlush) {
	spanCount, builder := 0, traceblock.NewBuilder(benchmarkPartitionCount)
	for _, flush := range flushes {
		spanCount += len(flush.keptRows)
	}
	encodeItems := func() (items [][]byte) {
		for _, flush := range flushes {
			builder.AddRows(flush.batch, flush.keptRows)
			items = append(items, builder.Finish()...)
		}
		return items
	}
	measureCPUTime(b, "ship", "span", spanCount, encodeItems)
	items := encodeItems()
	buildBlocks := func() (blocks [][]byte) {
		for inputs := range slices.Chunk(items, benchmarkPartitionCount) {
			block, err := traceblock.BuildBlock(inputs, func(traceblock.Reason, int64) {})
			otlptest.CheckNoError(b, err)
			blocks = append(blocks, block)
		}
		return blocks
	}
	measureCPUTime(b, "store", "span", spanCount, buildBlocks)
	var stored []*sortedtable.Reader
	for _, block := range buildBlocks() {
		stored = append(stored, openBlock(b, block))
	}
	measureCPUTime(b, "restore", "span", spanCount, func() [][]byte {
		for _, table := range stored {
			err := traceblock.ScanTraces(table, func(otlp.TraceID, []traceblock.StoredSpan) error { return nil })
			otlptest.CheckNoError(b, err)
		}
		return nil
	})
	compactBlocks := func() [][]byte {
		block, err := traceblock.Merge(stored, nil)
		otlptest.CheckNoError(b, err)
		return [][]byte{block}
	}
	measureCPUTime(b, "compact", "span", spanCount, compactBlocks)
	measureReads(b, openBlock(b, compactBlocks()[0]), spanCount)
}

func measureReads(b *testing.B, table *sortedtable.Reader, spanCount int) {
	const lookupCount = 200
	var ids []otlp.TraceID
	otlptest.CheckNoError(b, traceblock.ScanTraces(table, func(id otlp.TraceID, _ []traceblock.StoredSpan) error {
		ids = append(ids, id)
		return nil
	}))
	measureCPUTime(b, "lookup", "trace", lookupCount, func() [][]byte {
		for index := range lookupCount {
			_, err := traceblock.FindTrace(table, ids[index*7919%len(ids)])
			otlptest.CheckNoError(b, err)
		}
		return nil
	})
	measureTeamReads(b, table, ids[0], spanCount)
	cache := traceblock.NewPageCache()
	measureCPUTime(b, "cached lookup", "trace", lookupCount, func() [][]byte {
		for index := range lookupCount {
			finder := traceblock.TraceFinder{Block: table, Cache: cache}
			_, err := NewTraceBudget().FindTrace(finder, ids[index*7919%len(ids)])
			otlptest.CheckNoError(b, err)
		}
		return nil
	})
	measureCPUTime(b, "ordered lookup", "trace", len(ids)/2, func() [][]byte { // As forwarding does in an adjacent block.
		finder := traceblock.TraceFinder{Block: table}
		defer finder.Release()
		for index := range len(ids) / 2 {
			otlptest.CheckNoError(b, finder.VisitTrace(ids[2*index], func([]traceblock.StoredSpan) error { return nil }))
		}
		return nil
	})
	for _, text := range []string{
		`{span.http.route = "/absent"}`, `{.http.status_code = 999}`, `{duration > 10h}`,
		`{span.http.url =~ ".*[0-9]{30}" || span.url.full =~ ".*[0-9]{30}"}`, `{event.exception.type =~ "[0-9]+"}`,
	} {
		measureCPUTime(b, "search "+text, "span", spanCount, func() [][]byte {
			findNewest(b, traceParameters{Filter: text, Limit: 20}, TimeRange{End: math.MaxInt64}, table)
			return nil
		})
	}
}
