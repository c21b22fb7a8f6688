package store

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/traceblock"
	"github.com/spanfold/spanfold/internal/transport"
)

type buildNetwork struct {
	transport.Network
	err error
}

func (network buildNetwork) Call(_ string, _ transport.Method, _ time.Duration, parts ...[]byte) ([]byte, error) {
	if network.err != nil {
		return nil, network.err
	}
	return handleBuild(slices.Concat(parts...))
}

// encodeChunks returns an item with one chunk of one span for each of the windows 1 to count.
func encodeChunks(t *testing.T, count int64) []byte {
	batch, builder := spanbatch.NewBatch(), traceblock.NewBuilder(1)
	otlptest.CheckNoError(t, new(otlp.Scanner).Scan(otlptest.EncodeTraces(t, otlptest.BuildTraces(1)), func(span *otlp.Span) error {
		batch.AppendSpan(span)
		return nil
	}))
	for window := range count {
		builder.AddRows(batch, []traceblock.KeptRow{{Reason: traceblock.ReasonError, WindowStart: window + 1}})
	}
	return builder.Finish()[0]
}

func TestPlannedBlockIsUsedOnlyIfItFitsItsBatch(t *testing.T) {
	item := encodeChunks(t, 3)
	parts := traceblock.SplitItems([][]byte{item}, len(item)/3*2)
	if len(parts) != 2 || !bytes.Equal(slices.Concat(slices.Concat(parts...)...), item) {
		t.Fatalf("the item has %d parts, expected 2 with all its bytes", len(parts))
	}
	for name, test := range map[string]struct {
		mayStop         bool
		err             error
		expectedWindows []int64
	}{
		"prefix of one output":      {true, nil, []int64{1, 2}},
		"prefix of several outputs": {false, nil, []int64{1, 2, 3}},
		"failed call":               {true, errors.New("the call has timed out"), []int64{1, 2, 3}},
	} {
		partition := &Partition{}
		partition.Environment = &state.Environment{
			Scheduler: platform.NewSystemScheduler(), Network: buildNetwork{err: test.err}, Logger: slog.New(slog.DiscardHandler),
		}
		var actual []int64
		batch := &cursorBatch{planned: &plannedBuild{remoteBuild: partition.startRemoteBuild(parts[0])}}
		built, err := partition.buildNextBlock(batch, [][]byte{item}, test.mayStop, func(_ traceblock.Reason, window int64) { actual = append(actual, window) })
		otlptest.CheckNoError(t, err)
		expected, err := traceblock.BuildBlock([][]byte{item[:built.ItemBytes]}, func(traceblock.Reason, int64) {})
		otlptest.CheckNoError(t, err)
		if !slices.Equal(actual, test.expectedWindows) || built.IsPartial != (len(actual) < 3) || !bytes.Equal(built.Block, expected) {
			t.Errorf("%s: the block has the windows %v and isPartial=%t, expected that of the windows %v", name, actual, built.IsPartial, test.expectedWindows)
		}
	}
}

func TestOnlyPartitionFarAboveOthersIsHot(t *testing.T) {
	for _, test := range []struct {
		offsets  []int64
		expected bool
	}{{[]int64{5, 105}, false}, {[]int64{5, 105, 205, 305}, false}, {[]int64{5, 305, 405, 505}, false}, {[]int64{5, 306, 406, 506}, true}} {
		if actual := new(Partition).isHot([]*state.Output{{StoreOffsets: test.offsets}}); actual != test.expected {
			t.Errorf("offsets %v: isHot is %t, expected %t", test.offsets, actual, test.expected)
		}
	}
}
