package task

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

const (
	outputVersion = 2
	// An output of a combiner, or a large one of reduce, has one object for each zone of its consumers, with a copy in
	// that zone. Each byte then crosses one zone boundary for its second copy, and none for its read.
	minDividedBytes = 256 << 10
	// MaxOutputObjects limits them. The consumers in further zones read the first.
	MaxOutputObjects = 4
)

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
	// IsCombined is true if the output replaces those of at least MaxOutputObjects flushes.
	IsCombined bool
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

// listReaderZones returns the zone of each partition of store, and then of merge, or only "" for one object.
func (builder *OutputBuilder) listReaderZones(view *state.View) (zones []string) {
	isLarge := measureItems(builder.StoreItems)+measureItems(builder.MergeItems) >= minDividedBytes
	isDivided := builder.IsCombined || isLarge && !builder.FromStore
	for _, section := range builder.listSections() {
		for partition := range *section {
			var zone string
			if isDivided && partition < len(view.Assignments) {
				zone = cmp.Or(view.FindWorker(view.Assignments[partition]), &state.Worker{}).Zone
			}
			zones = append(zones, zone)
		}
	}
	return zones
}

// layOutObjects returns the nonempty objects of the output, without their names. It sets the offsets and object indexes
// of output.
func (builder *OutputBuilder) layOutObjects(output *state.Output, zones []string) (objects []newObject) {
	partitions, indexes := slices.Concat(builder.StoreItems, builder.MergeItems), make([]uint8, len(zones))
	var capacities [MaxOutputObjects]int
	for position, items := range partitions {
		if len(items) == 0 {
			continue
		}
		index := slices.IndexFunc(objects, func(added newObject) bool { return added.readerZone == zones[position] })
		if index < 0 && len(objects) < MaxOutputObjects {
			index, objects = len(objects), append(objects, newObject{readerZone: zones[position]})
		}
		indexes[position] = uint8(max(index, 0))
		capacities[indexes[position]] += measureItems(partitions[position:][:1])
	}
	for index := range objects {
		objects[index].data = make([]byte, 0, capacities[index])
	}
	offsets := make([]int64, len(partitions)+1)
	for position, items := range partitions {
		offsets[position+1] = offsets[position]
		for _, item := range items {
			data := &objects[indexes[position]].data
			start := len(*data)
			*data = codec.AppendBytes(codec.AppendVarints(append(*data, outputVersion), item.Time), item.Data)
			offsets[position+1] += int64(len(*data) - start)
		}
	}
	output.StoreOffsets, output.MergeOffsets = offsets[:len(builder.StoreItems)+1], offsets[len(builder.StoreItems):]
	if len(objects) > 1 {
		output.ObjectIndexes = indexes
	}
	return objects
}

// AddOutput writes the builder's items, and publishes them at the commit.
func (attempt *Attempt) AddOutput(builder *OutputBuilder) error {
	output := state.Output{
		Name:      state.KindOutput.FormatName(fmt.Sprintf("%s-%d", attempt.guard.Record, attempt.guard.Revision)),
		FromStore: builder.FromStore, Counts: builder.Counts, Rejections: builder.Rejections,
		FirstDeferredWindow: builder.findFirstDeferredWindow(), PartStreams: attempt.partStreams,
	}
	objects := builder.layOutObjects(&output, builder.listReaderZones(attempt.environment.View.Get()))
	for index := range objects {
		objects[index].name = attempt.objects.GenerateName(state.CollectionOutputs, attempt.guard)
		if index == 0 {
			output.Object = objects[index].name
		} else {
			output.OtherObjects = append(output.OtherObjects, objects[index].name)
		}
	}
	priority := object.PriorityNewData
	if builder.FromStore {
		priority = object.PriorityCompletion
	}
	if err := attempt.addObjects(state.CollectionOutputs, priority, objects...); err != nil {
		return err
	}
	attempt.Put(output.Name.Key(), output)
	return nil
}
