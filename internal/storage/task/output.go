package task

import (
	"encoding/binary"
	"fmt"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const outputVersion = 2

// Item is one element of an output.
//
// For merge, Data is a run of residuals and Time is the end of their rule window. For store, Data
// is a trace block if Time is 0, and otherwise raw spans of the window Time that await evaluation.
type Item struct {
	Time int64
	Data []byte
}

// OutputBuilder collects the items of one output, by consuming step and partition.
type OutputBuilder struct {
	StoreItems, MergeItems [][]Item
	Counts                 state.WindowCounts
	Rejections             state.Rejections
	FromStore              bool
}

// NewOutputBuilder returns an empty builder.
func NewOutputBuilder(partitionCount int) *OutputBuilder {
	return &OutputBuilder{StoreItems: make([][]Item, partitionCount), MergeItems: make([][]Item, partitionCount), Counts: state.WindowCounts{}}
}

func measureItems(partitions [][]Item) int {
	size := 0
	for _, items := range partitions {
		for _, item := range items {
			size += 1 + 2*binary.MaxVarintLen64 + len(item.Data)
		}
	}
	return size
}

func (builder *OutputBuilder) findFirstDeferredWindow() int64 {
	firstWindow := int64(state.NoWindow)
	for _, items := range builder.StoreItems {
		for _, item := range items {
			if item.Time != 0 {
				firstWindow = min(firstWindow, item.Time)
			}
		}
	}
	return firstWindow
}

// AddOutput writes the builder's items as one object, and publishes them at the commit.
func (attempt *Attempt) AddOutput(builder *OutputBuilder) error {
	data := make([]byte, 0, measureItems(builder.StoreItems)+measureItems(builder.MergeItems))
	appendPartitions := func(partitions [][]Item) []int64 {
		offsets := []int64{int64(len(data))}
		for _, items := range partitions {
			for _, item := range items {
				data = codec.AppendBytes(codec.AppendVarints(append(data, outputVersion), item.Time), item.Data)
			}
			offsets = append(offsets, int64(len(data)))
		}
		return offsets
	}
	output := state.Output{
		Name:      state.KindOutput.FormatName(fmt.Sprintf("%s-%d", attempt.guard.Record, attempt.guard.Revision)),
		FromStore: builder.FromStore, Counts: builder.Counts, Rejections: builder.Rejections,
		StoreOffsets: appendPartitions(builder.StoreItems), MergeOffsets: appendPartitions(builder.MergeItems),
	}
	output.FirstDeferredWindow = builder.findFirstDeferredWindow()
	if len(data) > 0 {
		priority := object.PriorityNewData
		if builder.FromStore {
			priority = object.PriorityCompletion
		}
		var err error
		if output.Object, err = attempt.addObject(state.CollectionOutputs, data, state.Contents{}, priority); err != nil {
			return err
		}
	}
	attempt.Put(output.Name.Key(), output)
	return nil
}
