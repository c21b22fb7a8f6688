package compact

import (
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestSelectIndexedBlocks(t *testing.T) {
	const blockBytes, maxTime = maxIndexedBytes / 16, 100
	for name, test := range map[string]struct {
		change    func(block *state.Object)
		maxPeriod time.Duration
		expected  int
	}{
		"the size limit":      {func(*state.Object) {}, time.Hour, 16},
		"the count limit":     {func(block *state.Object) { block.Size = maxInputBytes }, time.Hour, maxIndexedBlockCount},
		"small blocks":        {func(block *state.Object) { block.Size = maxInputBytes - 1 }, time.Second, 0},
		"uploaded blocks":     {func(block *state.Object) { block.BucketDirectory = "a" }, time.Second, 0},
		"a recent index":      {func(block *state.Object) { block.IndexedSince = max(91-block.MaxTime, 0) }, time.Hour, 0},
		"an index that's due": {func(block *state.Object) { block.IndexedSince = max(91-block.MaxTime, 0) }, 9 * time.Second, 10},
	} {
		var blocks []*state.Object
		for second := range int64(2 * maxTime) {
			blocks = append(blocks, &state.Object{Size: blockBytes, Contents: state.Contents{MaxTime: second}})
			test.change(blocks[second])
		}
		actual := selectIndexedBlocks(blocks, maxTime, test.maxPeriod)
		if len(actual) != test.expected || len(actual) > 0 && actual[0].MaxTime != maxTime {
			t.Errorf("%s: %d blocks are selected, expected the %d up to MaxTime=%d", name, len(actual), test.expected, maxTime)
		}
	}
}
