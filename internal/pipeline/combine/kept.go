package combine

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// A member sends its kept spans in chunks that are neither divided by partition nor compressed. That takes a quarter of
// the CPU time of 60 compressed chunks, and no more bytes. The combiner divides the spans of all members at once, so
// they share each partition's dictionary (journal/combiners.md).
const (
	// maxBatchBytes of decoded spans are divided at once. Store decodes each resulting chunk as a whole.
	maxBatchBytes = 48 << 20
	// maxDividedBytes bounds the result, in which each partition has its own copy of the values that spans share.
	maxDividedBytes = 192 << 20
)

// KeptEncoder encodes kept spans for Flush.Kept. The zero value is usable, and it is not safe for concurrent use.
type KeptEncoder struct {
	encoder    spanbatch.Encoder
	rowIndexes []uint32
	encoded    []byte
}

// AppendChunk appends the encoded rows as bytes, and then each row's partition, reason and window difference,
// and its ratio if the reason has one.
func (kept *KeptEncoder) AppendChunk(buffer []byte, batch *spanbatch.Batch, rows []traceblock.KeptRow) []byte {
	kept.rowIndexes = kept.rowIndexes[:0]
	for _, row := range rows {
		kept.rowIndexes = append(kept.rowIndexes, row.RowIndex)
	}
	kept.encoded = kept.encoder.AppendRows(kept.encoded[:0], batch, kept.rowIndexes, codec.CompressionNone)
	buffer = codec.AppendBytes(buffer, kept.encoded)
	var window int64
	var ratioBits uint32
	for _, row := range rows {
		buffer = append(binary.AppendUvarint(buffer, uint64(row.Partition)), byte(row.Reason))
		buffer, window = binary.AppendVarint(buffer, row.WindowStart-window), row.WindowStart
		if row.Reason.HasSampleRatio() {
			bits := math.Float32bits(row.SampleRatio)
			buffer, ratioBits = binary.AppendUvarint(buffer, uint64(bits^ratioBits)), bits
		}
	}
	return buffer
}

// keptDivider converts chunks to the items of store's partitions.
type keptDivider struct {
	batch   *spanbatch.Batch
	decoder spanbatch.Decoder
	// rows holds the rows of batch by partition. Each has the Partition 0 of a builder with one partition.
	rows     [][]traceblock.KeptRow
	builders [concurrency]*traceblock.Builder
}

var dividerPool = sync.Pool{New: func() any {
	divider := &keptDivider{batch: spanbatch.NewBatch()}
	for index := range divider.builders {
		divider.builders[index] = traceblock.NewBuilder(1)
	}
	return divider
}}

// divideKeptSpans appends the kept spans of flushes to the items of their partitions.
func divideKeptSpans(scheduler platform.Scheduler, flushes []*Flush, items [][]task.Item) error {
	divider := dividerPool.Get().(*keptDivider)
	divider.rows = make([][]traceblock.KeptRow, len(items))
	var dividedBytes atomic.Int64
	remainingBytes, batchInputBytes := 0, 0
	for _, flush := range flushes {
		remainingBytes += len(flush.Kept)
	}
	for _, flush := range flushes {
		for chunks := codec.NewDecoder(flush.Kept); chunks.HasMore(); {
			chunkBytes := chunks.CountRemaining()
			err := divider.readChunk(&chunks)
			chunkBytes -= chunks.CountRemaining()
			remainingBytes, batchInputBytes = remainingBytes-chunkBytes, batchInputBytes+chunkBytes
			divider.batch.Reserve(1+float64(remainingBytes)/float64(batchInputBytes), maxBatchBytes)
			if err == nil && divider.batch.Size() >= maxBatchBytes {
				err, batchInputBytes = divider.writeItems(scheduler, items, &dividedBytes), 0
			}
			if err != nil {
				return err
			}
		}
	}
	if err := divider.writeItems(scheduler, items, &dividedBytes); err != nil {
		return err
	}
	dividerPool.Put(divider) // Only a success leaves it empty.
	return nil
}

func (divider *keptDivider) readChunk(chunks *codec.Decoder) error {
	firstRow := len(divider.batch.Rows)
	if err := divider.decoder.DecodeRows(divider.batch, chunks.ReadBytes()); err != nil {
		return cmp.Or(chunks.Err(), err)
	}
	var window int64
	var ratioBits uint32
	for index := firstRow; index < len(divider.batch.Rows); index++ {
		partition, reason := chunks.ReadUvarint(), traceblock.Reason(chunks.ReadUint8())
		if partition >= uint64(len(divider.rows)) || reason >= traceblock.ReasonCount {
			return fmt.Errorf("a kept span has partition=%d and reason=%d, expected less than %d and %d", partition, reason, len(divider.rows), traceblock.ReasonCount)
		}
		window += chunks.ReadVarint()
		row := traceblock.KeptRow{RowIndex: uint32(index), Reason: reason, WindowStart: window}
		if reason.HasSampleRatio() {
			ratioBits ^= uint32(chunks.ReadUvarint())
			row.SampleRatio = math.Float32frombits(ratioBits)
		}
		divider.rows[partition] = append(divider.rows[partition], row)
	}
	return chunks.Err()
}

// writeItems empties the batch.
func (divider *keptDivider) writeItems(scheduler platform.Scheduler, items [][]task.Item, dividedBytes *atomic.Int64) error {
	defer divider.batch.Reset()
	return platform.Workers{Scheduler: scheduler, Count: concurrency}.Run(concurrency, func(builderIndex int) error {
		builder := divider.builders[builderIndex]
		for partition := builderIndex; partition < len(items); partition += concurrency {
			builder.AddRows(divider.batch, divider.rows[partition])
			divider.rows[partition] = divider.rows[partition][:0]
			data := builder.Finish()[0]
			if data != nil {
				items[partition] = append(items[partition], task.Item{Data: data})
			}
			if dividedBytes.Add(int64(len(data))) > maxDividedBytes {
				return fmt.Errorf("the kept spans exceed %d bytes in %d partitions", maxDividedBytes, len(items))
			}
		}
		return nil
	})
}
