package sortedtable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/spanfold/spanfold/internal/base/codec"
)

const benchmarkRowCount = 120_000

// generateResidualRows returns sorted rows that resemble residuals: a rule version, labels and a count.
func generateResidualRows(rowCount int) []testRow {
	rows := make([]testRow, rowCount)
	for index := range rows {
		rows[index] = testRow{fmt.Sprintf("version1customer-%08d/checkout", index), strconv.Itoa(index * 7919 % 100_000)}
	}
	return rows
}

func reportRowCost(b *testing.B) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/benchmarkRowCount, "ns/row")
}

func consumeRows(b *testing.B, rows Iterator) {
	rowCount := 0
	for rows.Next() {
		rowCount++
	}
	if rowCount != benchmarkRowCount {
		b.Fatalf("row count is %d with error %v, expected %d", rowCount, rows.Err(), benchmarkRowCount)
	}
}

func BenchmarkWrite(b *testing.B) {
	var rows [][2][]byte
	for _, row := range generateResidualRows(benchmarkRowCount) {
		rows = append(rows, [2][]byte{[]byte(row.key), []byte(row.value)})
	}
	for compression, name := range compressionNames {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				writer := NewWriter(Options{Compression: codec.Compression(compression)})
				for _, row := range rows {
					writer.Add(row[0], row[1])
				}
				writer.Finish()
			}
			reportRowCost(b)
		})
	}
}

func BenchmarkScan(b *testing.B) {
	for compression, name := range compressionNames {
		b.Run(name, func(b *testing.B) {
			writer := NewWriter(Options{Compression: codec.Compression(compression)})
			reader, _ := openSource(b, writeRows(writer, generateResidualRows(benchmarkRowCount)))
			b.ReportAllocs()
			for b.Loop() {
				consumeRows(b, reader.Scan(nil, nil))
			}
			reportRowCost(b)
		})
	}
}

func BenchmarkMerge(b *testing.B) {
	for _, inputCount := range []int{8, 600} {
		b.Run(fmt.Sprintf("input_count=%d", inputCount), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			inputRows := make([][]testRow, inputCount)
			for _, row := range generateResidualRows(benchmarkRowCount) {
				index := random.IntN(inputCount)
				inputRows[index] = append(inputRows[index], row)
			}
			var readers []*Reader
			for _, rows := range inputRows {
				readers = append(readers, openTable(b, writeRows(NewWriter(Options{Compression: codec.CompressionS2}), rows)))
			}
			iterators := make([]Iterator, inputCount)
			b.ReportAllocs()
			for b.Loop() {
				for index, reader := range readers {
					iterators[index] = reader.Scan(nil, nil)
				}
				consumeRows(b, Merge(iterators))
			}
			reportRowCost(b)
		})
	}
}

// BenchmarkSingleRowTable measures the fixed cost to write, open and scan a table.
func BenchmarkSingleRowTable(b *testing.B) {
	key, value := []byte("version1/checkout"), []byte("40")
	b.ReportAllocs()
	for b.Loop() {
		writer := NewWriter(Options{Compression: codec.CompressionS2})
		writer.Add(key, value)
		reader, err := OpenBytes(writer.Finish())
		if err != nil {
			b.Fatal(err)
		}
		if rows := reader.Scan(nil, nil); !rows.Next() || !bytes.Equal(rows.Key(), key) || rows.Next() {
			b.Fatal("table does not hold exactly the expected row")
		}
	}
}
