package state

// Output is the result of one commit of reduce, a combiner or store. Consumers take outputs in revision order.
type Output struct {
	Versioned
	Name RecordName `json:"name"`
	// Object is empty if the output consists of Counts only.
	Object string `json:"object,omitempty"`
	// OtherObjects is empty unless the output has one object for each zone of its consumers. ObjectIndexes then holds an
	// index in ListObjects for each partition of store, and then of merge.
	OtherObjects  []string `json:"other_objects,omitempty"`
	ObjectIndexes []uint8  `json:"object_indexes,omitempty"`
	// FromStore distinguishes the aggregates of raw spans from a collector's output.
	FromStore bool `json:"from_store,omitempty"`
	// PartStreams holds the streams of which the output's commit has deleted a part.
	PartStreams []StreamID `json:"part_streams,omitempty"`
	// Partition p has the bytes [offsets[p], offsets[p+1]) of the output. See LocateItems.
	StoreOffsets []int64 `json:"store_offsets"`
	MergeOffsets []int64 `json:"merge_offsets"`
	// FirstDeferredWindow is a lower bound of the windows of the spans that store must evaluate, or NoWindow.
	FirstDeferredWindow int64 `json:"first_deferred,omitempty"`
	// Counts holds Folded and Evaluated.
	Counts     WindowCounts `json:"counts"`
	Rejections Rejections   `json:"rejections,omitzero"`
}

// ListObjects returns the names of the output's objects.
func (output *Output) ListObjects() []string {
	if output.Object == "" {
		return nil
	}
	return append([]string{output.Object}, output.OtherObjects...)
}

// CountStorePartitions returns the count of the layout in which the output was built. It stays valid after a split:
// the parents store its spans, and the children have none in it.
func (output *Output) CountStorePartitions() int { return len(output.StoreOffsets) - 1 }

// MeasureStoreItems returns the size in bytes of the items of one partition of store.
func (output *Output) MeasureStoreItems(partition int) int64 {
	if partition >= output.CountStorePartitions() {
		return 0
	}
	return output.StoreOffsets[partition+1] - output.StoreOffsets[partition]
}

// LocateItems returns the bytes that hold the items of one partition. step is KindStore or KindMerge.
func (output *Output) LocateItems(step Kind, partition int) (object string, section Section) {
	storeCount := output.CountStorePartitions()
	if step == KindStore && partition >= storeCount {
		return output.Object, Section{}
	}
	selectSection := func(index int) Section {
		offsets := output.StoreOffsets
		if index >= storeCount {
			offsets, index = output.MergeOffsets, index-storeCount
		}
		return Section{Offset: offsets[index], Size: offsets[index+1] - offsets[index]}
	}
	index := partition
	if step == KindMerge {
		index += storeCount
	}
	if section = selectSection(index); len(output.OtherObjects) == 0 {
		return output.Object, section
	}
	for earlier, objectIndex := range output.ObjectIndexes[:index] {
		if objectIndex != output.ObjectIndexes[index] {
			section.Offset -= selectSection(earlier).Size
		}
	}
	return output.ListObjects()[output.ObjectIndexes[index]], section
}
