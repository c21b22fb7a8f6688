package store

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

func TestPartitionsShareTheLimitOfConcurrentBuilds(t *testing.T) {
	batch, request := spanbatch.NewBatch(), otlptest.EncodeTraces(t, otlptest.BuildTraces(1))
	otlptest.CheckNoError(t, new(otlp.Scanner).Scan(request, func(span *otlp.Span) error {
		batch.AppendSpan(span)
		return nil
	}))
	builder := traceblock.NewBuilder(1)
	builder.AddRows(batch, []traceblock.KeptRow{{Reason: traceblock.ReasonError}})
	inputs := builder.Finish()
	var activeCount atomic.Int64
	var partitions sync.WaitGroup
	for range 8 {
		partitions.Go(func() {
			built, err := buildBlock(inputs, false, func(traceblock.Reason, int64) {
				defer activeCount.Add(-1)
				if count := activeCount.Add(1); count > maxConcurrentBuilds {
					t.Errorf("%d builds run at once, expected at most %d", count, maxConcurrentBuilds)
				}
				time.Sleep(20 * time.Millisecond)
			})
			if built.Block == nil || err != nil {
				t.Errorf("buildBlock returned %d bytes and error %v, expected a block", len(built.Block), err)
			}
		})
	}
	partitions.Wait()
}
