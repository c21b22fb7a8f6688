package localcluster

import (
	"slices"
	"testing"
)

func TestPortsBelowEphemeralRangeAreSearchedFirst(t *testing.T) {
	const expectedCount = 62 // The last range of 200 ports below 16,384 starts at 16,100.
	blocks := shuffleBlocks(2, 16384)
	if len(blocks) != searchedBlockCount-1 || slices.Max(blocks[:expectedCount]) >= expectedCount {
		t.Errorf("the blocks are %v, expected all, and those below %d first", blocks, expectedCount)
	}
}
