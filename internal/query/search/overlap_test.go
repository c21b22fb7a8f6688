package search

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
)

func TestMeasureGap(t *testing.T) {
	times := TimeRange{Start: 10, End: 20}
	for interval, expected := range map[[2]uint64]int64{
		{0, 10e9 - 1}: -1, {0, 10e9}: 0, {20e9 - 1, 30e9}: 0, {20e9, 30e9}: 1, {0, math.MaxUint64}: 0,
		{30e9, 15e9}: 0, // A span that starts after its end is a point at its end.
	} {
		if actual := times.measureGap(interval[0], interval[1]); actual != expected {
			t.Errorf("interval=%d: gap is %d, expected %d", interval, actual, expected)
		}
	}
}

func TestAdjacentUploadedBlocksAreLimited(t *testing.T) {
	const blockCount = 700
	snapshot := &state.Snapshot{}
	snapshot.Settings.PartitionCount, snapshot.Settings.Window = 1, time.Second
	for index := range int64(blockCount) {
		snapshot.Objects = append(snapshot.Objects, &state.Object{
			Name: fmt.Sprintf("%s.%03d", state.CollectionBlocks.SelectPartition(0), index), Size: 1, BucketDirectory: "a",
			Contents: state.Contents{MinTime: index, MaxTime: index},
		})
	}
	for start, expected := range map[int64]int{blockCount - 1: 32, blockCount: 0} {
		actual := selectNearestBlocks(snapshot, nil, TimeRange{Start: start, End: start + 10}, minAdjacentBytes)
		if len(actual.all) != expected || !actual.isTruncated {
			t.Errorf("start=%d: %d blocks with isTruncated=%t, expected %d and true",
				start, len(actual.all), actual.isTruncated, expected)
		}
	}
}

func TestAdjacentBlocksAreNearestWithinBudget(t *testing.T) {
	const start = 10 * adjacentSeconds
	snapshot := &state.Snapshot{}
	snapshot.Settings.PartitionCount = 1
	for index, offset := range []int64{5, -300, 30, 110, -2 * adjacentSeconds} {
		snapshot.Objects = append(snapshot.Objects, &state.Object{
			Name: fmt.Sprintf("%s.%d", state.CollectionBlocks.SelectPartition(0), index), Size: 1,
			Contents: state.Contents{MinTime: start + offset, MaxTime: start + offset},
		})
	}
	for maxBytes, expected := range map[int64][]int64{2: {30, 110}, 9: {30, 110, -300}} {
		times := TimeRange{Start: start, End: start + 10}
		selection := selectNearestBlocks(snapshot, snapshot.Objects[:1], times, maxBytes)
		var actual []int64
		for _, block := range selection.adjacent {
			actual = append(actual, block.MinTime-start)
		}
		if !slices.Equal(actual, expected) || selection.isTruncated != (len(expected) < 3) {
			t.Errorf("maxBytes=%d: offsets are %d with isTruncated=%t, expected %d",
				maxBytes, actual, selection.isTruncated, expected)
		}
	}
}
