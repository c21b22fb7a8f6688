package store

import (
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

func TestBatchEndsBeforeOutputThatExceedsRun(t *testing.T) {
	const halfBytes = targetRunBytes / defaultExpansionRatio / 2
	for name, test := range map[string]struct {
		sizes           []int64
		partialRevision meta.Revision
		expected        int64
	}{
		"all outputs fit":            {[]int64{10, 0, 10, 0}, 0, 21},
		"the third does not fit":     {[]int64{halfBytes, halfBytes, 10}, 0, 2 * halfBytes},
		"the first is too large":     {[]int64{0, 5 * halfBytes, 10}, 0, 5 * halfBytes},
		"the first is partly stored": {[]int64{10, 10}, 1, 10},
	} {
		var outputs []*state.Output
		for index, size := range test.sizes {
			outputs = append(outputs, &state.Output{StoreOffsets: []int64{0, size}})
			outputs[index].Revision = meta.Revision(index + 1)
		}
		cursor := &state.StoreCursor{PartialOutput: state.PartialOutput{Revision: test.partialRevision}}
		if actual := new(Partition).selectInputBytes(cursor, outputs); actual != test.expected {
			t.Errorf("%s: selectInputBytes returned %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestWatermarkPassesOnlyConsumedOffers(t *testing.T) {
	partition := &Partition{}
	for _, cut := range []int64{10, 20, 30} {
		partition.recordOffer(meta.Revision(10*cut), &state.StoreCursor{}, task.Offer{Watermark: state.Watermark{Cut: cut}, Progress: state.Progress{Cut: cut + 5}})
	}
	for nextRevision, expected := range map[meta.Revision][2]int64{100: {}, 101: {10, 15}, 300: {20, 25}, 301: {30, 35}} {
		cursor := &state.StoreCursor{}
		cursor.Responsive = &state.Progress{}
		partition.applyMarks(cursor, nextRevision)
		if actual := [2]int64{cursor.Cut, cursor.Responsive.Cut}; actual != expected {
			t.Errorf("before revision %d, the cuts of watermark and progress are %v, expected %v", nextRevision, actual, expected)
		}
	}
}
