package traceblock

import (
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// Builder encodes the kept spans of one flush as one item per partition. It leaves the sorting to BuildBlock. It is
// reusable, and not safe for concurrent use.
type Builder struct {
	partitions []partitionItem
	encoder    spanbatch.Encoder
	encoded    []byte
}

type partitionItem struct {
	item []byte
	// The other fields describe the rows of one call of AddRows.
	rowIndexes  []uint32
	keeps       []byte
	keepEncoder keepEncoder
}

// KeptRow selects one row of a batch for storage.
type KeptRow struct {
	RowIndex    uint32
	Partition   uint16
	Reason      Reason
	WindowStart int64
	SampleRatio float32 // See StoredSpan.
}

// NewBuilder returns an empty Builder for the partitions [0, partitionCount).
func NewBuilder(partitionCount int) *Builder {
	return &Builder{partitions: make([]partitionItem, partitionCount)}
}

// AddRows adds one chunk to the item of each partition that has a kept row. A reader decodes a chunk at once, so the
// size of batch bounds its memory.
func (builder *Builder) AddRows(batch *spanbatch.Batch, keptRows []KeptRow) {
	for _, kept := range keptRows {
		partition := &builder.partitions[kept.Partition]
		partition.rowIndexes = append(partition.rowIndexes, kept.RowIndex)
		partition.keeps = partition.keepEncoder.appendKeep(partition.keeps, kept.Reason, kept.WindowStart, kept.SampleRatio)
	}
	for index := range builder.partitions {
		partition := &builder.partitions[index]
		if len(partition.rowIndexes) == 0 {
			continue
		}
		builder.encoded = builder.encoder.AppendRows(
			builder.encoded[:0], batch, partition.rowIndexes, codec.CompressionZstd)
		item := codec.AppendBytes(append(partition.item, formatVersion), builder.encoded)
		item = codec.AppendSection(item, partition.keeps, codec.CompressionZstd)
		*partition = partitionItem{item: item, rowIndexes: partition.rowIndexes[:0], keeps: partition.keeps[:0]}
	}
}

// Size returns the bytes of the items since the last Finish.
func (builder *Builder) Size() (byteCount int) {
	for index := range builder.partitions {
		byteCount += len(builder.partitions[index].item)
	}
	return byteCount
}

// Finish returns one item per partition, nil for a partition without spans, and resets the Builder. The caller owns
// the result.
func (builder *Builder) Finish() [][]byte {
	items := make([][]byte, len(builder.partitions))
	for index := range builder.partitions {
		items[index], builder.partitions[index].item = builder.partitions[index].item, nil
	}
	return items
}
