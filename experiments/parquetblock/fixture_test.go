package parquetblock

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/experiments/fixture"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/otlpfile"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/workload"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// dataset is an S2 block, as reduce writes it, and queries that match some of its spans.
type dataset struct {
	input                         *sortedtable.Reader
	spanCount, spanBytes, s2Bytes int
	traceIDs                      []otlp.TraceID
	filters                       [2]Filter // By service, and by attribute.
}

// buildDataset stores the first maxSpanCount spans of keptTraces. A nil keptTraces keeps every trace.
func buildDataset(tb testing.TB, requests [][]byte, keptTraces map[otlp.TraceID]bool, maxSpanCount int, filterKey string) *dataset {
	data, builder, isSeen := &dataset{}, traceblock.NewBuilder(1), map[otlp.TraceID]bool{}
	fixture.VisitSpans(tb, requests, func(span *otlp.Span) {
		if span.Defect != "" || data.spanCount == maxSpanCount || keptTraces != nil && !keptTraces[span.TraceID] {
			return
		}
		builder.Add(0, span, traceblock.ReasonError, int64(span.EndUnixNanos/60e9)*60)
		data.spanCount, data.spanBytes = data.spanCount+1, data.spanBytes+len(span.Encoded)
		if !isSeen[span.TraceID] {
			isSeen[span.TraceID], data.traceIDs = true, append(data.traceIDs, span.TraceID)
		}
		if text := findText(span, filterKey); len(text) > 0 {
			data.filters = [2]Filter{
				{Text: string(span.Envelope.FindServiceName()), MinDurationNanos: int64(span.EndUnixNanos - span.StartUnixNanos)},
				{Attribute: filterKey, Text: string(text)},
			}
		}
	})
	block := builder.Finish()[0]
	input, err := sortedtable.OpenBytes(block)
	fixture.RequireNoError(tb, err)
	data.input, data.s2Bytes = input, len(block)
	return data
}

func generateDataset(tb testing.TB, keptSpanCount, rate int) *dataset {
	config := workload.NewDefaultConfig()
	config.Rate = rate
	requests := fixture.GenerateRequests(tb, config, 6*keptSpanCount)
	return buildDataset(tb, requests, fixture.FindErrorTraces(tb, requests), keptSpanCount, "http.route")
}

func readSampleDataset(tb testing.TB, name string, maxSpanCount int) *dataset {
	var requests [][]byte
	fixture.RequireNoError(tb, otlpfile.ReadFile(otlptest.FindSample(tb, "../..", name), func(request []byte) error {
		requests = append(requests, request)
		return nil
	}))
	return buildDataset(tb, requests, nil, maxSpanCount, "rpc.method")
}

func findText(span *otlp.Span, key string) []byte {
	for _, attribute := range span.Attributes {
		if actualKey, anyValue := otlp.SplitAttribute(attribute); string(actualKey) == key {
			if value := otlp.DecodeValue(anyValue); value.Type == otlp.ValueString {
				return value.Bytes
			}
			break
		}
	}
	return nil
}

// searchRows is Block.SearchTraces for the product's format. It decodes only spans that can match.
func searchRows(block *sortedtable.Reader, filter Filter) (traceIDs []otlp.TraceID, err error) {
	var span otlp.Span
	text, services := []byte(filter.Text), map[*otlp.Envelope][]byte{}
	err = traceblock.ScanTraces(block, func(id otlp.TraceID, spans []traceblock.StoredSpan) error {
		for _, stored := range spans {
			if filter.Attribute == "" {
				if services[stored.Envelope] == nil {
					services[stored.Envelope] = stored.Envelope.FindServiceName()
				}
				if !bytes.Equal(services[stored.Envelope], text) {
					continue
				}
			} else if !bytes.Contains(stored.Encoded, text) {
				continue
			}
			if err := span.Decode(stored.Encoded); err != nil {
				return err
			}
			if int64(span.EndUnixNanos-span.StartUnixNanos) >= filter.MinDurationNanos && (filter.Attribute == "" || bytes.Equal(findText(&span, filter.Attribute), text)) {
				traceIDs = append(traceIDs, id)
				break
			}
		}
		return nil
	})
	return traceIDs, err
}

// countingReader counts the reads that would be network calls in a cluster.
type countingReader struct {
	*bytes.Reader
	readCount, byteCount int
}

func (reader *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	reader.readCount, reader.byteCount = reader.readCount+1, reader.byteCount+len(buffer)
	return reader.Reader.ReadAt(buffer, offset)
}

type format struct {
	name         string
	source       *countingReader
	writeBlock   func() ([]byte, error)
	findTrace    func(otlp.TraceID) ([]traceblock.StoredSpan, error)
	searchTraces func(Filter) ([]otlp.TraceID, error)
}

func newFormat(tb testing.TB, name string, writeBlock func() ([]byte, error)) *format {
	stored, err := writeBlock()
	fixture.RequireNoError(tb, err)
	return &format{name: name, source: &countingReader{Reader: bytes.NewReader(stored)}, writeBlock: writeBlock}
}

// openFormats returns the product's format, then Parquet with each row group size.
func openFormats(tb testing.TB, data *dataset, rowGroupSpanCounts ...int) []*format {
	rows := newFormat(tb, "rows", func() ([]byte, error) {
		return traceblock.Merge([]*sortedtable.Reader{data.input}, codec.CompressionZstd, nil)
	})
	table, err := sortedtable.Open(rows.source, rows.source.Size())
	fixture.RequireNoError(tb, err)
	rows.findTrace = func(id otlp.TraceID) ([]traceblock.StoredSpan, error) { return traceblock.FindTrace(table, id) }
	rows.searchTraces = func(filter Filter) ([]otlp.TraceID, error) { return searchRows(table, filter) }
	schema, err := InferSchema(data.input)
	fixture.RequireNoError(tb, err)
	formats := []*format{rows}
	for _, spanCount := range rowGroupSpanCounts {
		writer := NewWriter(schema, spanCount)
		columns := newFormat(tb, fmt.Sprint("parquet", spanCount), func() ([]byte, error) { return writer.ConvertBlock(data.input) })
		block, err := Open(columns.source, columns.source.Size())
		fixture.RequireNoError(tb, err)
		columns.findTrace, columns.searchTraces = block.FindTrace, block.SearchTraces
		formats = append(formats, columns)
	}
	return formats
}
