// Package blocktest builds trace blocks for tests.
package blocktest

import (
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// BuildBlock returns a block with all spans of batch, as error traces with windows of one minute.
func BuildBlock(batch *spanbatch.Batch) ([]byte, error) {
	return buildBlock(batch, traceblock.ReasonError, 0)
}

// BuildSampledBlock is BuildBlock for traces that were sampled with sampleRatio.
func BuildSampledBlock(batch *spanbatch.Batch, sampleRatio float32) ([]byte, error) {
	return buildBlock(batch, traceblock.ReasonSample, sampleRatio)
}

func buildBlock(batch *spanbatch.Batch, reason traceblock.Reason, sampleRatio float32) ([]byte, error) {
	keptRows := make([]traceblock.KeptRow, len(batch.Rows))
	for index, row := range batch.Rows {
		keptRows[index] = traceblock.KeptRow{
			RowIndex: uint32(index), Reason: reason, SampleRatio: sampleRatio, WindowStart: int64(row.EndUnixNanos/60e9) * 60,
		}
	}
	builder := traceblock.NewBuilder(1)
	builder.AddRows(batch, keptRows)
	return traceblock.BuildBlock(builder.Finish(), func(traceblock.Reason, int64) {})
}
