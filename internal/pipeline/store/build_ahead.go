package store

import (
	"slices"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// A commit adds one block, which one core builds. A hot trace ID can give a partition more than that core's capacity,
// and the flow-control window would then stop all results. Such a partition plans its next batches, and has other
// workers build their blocks at once. The commits stay as they are. See journal/hot-traces.md.
const (
	// A partition is hot if its input is hotFactor times the mean of the others'. With a general backlog none is, because
	// no worker has time to spare.
	hotFactor = 3
	// maxPlannedBuilds bounds the memory, except for the parts of one output.
	maxPlannedBuilds = 8
)

// plannedBuild is the block of a future batch.
type plannedBuild struct {
	// The batch starts after storedBytes of the kept spans in first, and ends with the output at lastRevision or within it.
	first        *state.Output
	storedBytes  int
	lastRevision meta.Revision
	// inputBytes is the batch's MaxInputBytes, and inputs holds what it would read.
	inputBytes int64
	inputs     task.Inputs
	*remoteBuild
}

func (partition *Partition) measureInput(output *state.Output) int64 {
	return output.MeasureStoreItems(partition.Partition)
}

func (partition *Partition) isHot(outputs []*state.Output) bool {
	var ownBytes, otherBytes int64
	for _, output := range outputs {
		offsets := output.StoreOffsets
		ownBytes += partition.measureInput(output) * int64(len(offsets)-2)
		otherBytes += offsets[len(offsets)-1] - offsets[0] - partition.measureInput(output)
	}
	return ownBytes > hotFactor*otherBytes
}

// ReleaseInputs frees the prefetched outputs and the planned blocks.
func (partition *Partition) ReleaseInputs() {
	partition.Consumer.ReleaseInputs()
	partition.planned = nil
}

// planBuilds starts the builds of the full blocks in offer, and of the last one too once its flush is complete. It returns
// the one of the next batch, or nil.
func (partition *Partition) planBuilds(snapshot *state.Snapshot, cursor *state.StoreCursor, offer task.Offer) *plannedBuild {
	if !partition.IsCurrent(snapshot) {
		return nil
	}
	outputs := slices.DeleteFunc(slices.Clone(offer.Outputs), func(output *state.Output) bool { return partition.measureInput(output) == 0 })
	nextIndex := slices.IndexFunc(partition.planned, func(build *plannedBuild) bool {
		return len(outputs) > 0 && build.first.Object == outputs[0].Object && build.storedBytes == cursor.PartialOutput.StoredBytes
	})
	if nextIndex >= 0 {
		partition.planned = slices.Delete(partition.planned, 0, nextIndex)
	} else if partition.planned = nil; cursor.PartialOutput.StoredBytes > 0 {
		return nil
	}
	if partition.isHot(outputs) {
		partition.extendPlan(snapshot, outputs, offer.Watermark.Cut > cursor.Cut)
	}
	if len(partition.planned) == 0 {
		return nil
	}
	return partition.planned[0]
}

func (partition *Partition) extendPlan(snapshot *state.Snapshot, outputs []*state.Output, isComplete bool) {
	if count := len(partition.planned); count > 0 {
		outputs = slices.DeleteFunc(outputs, func(output *state.Output) bool { return output.Revision <= partition.planned[count-1].lastRevision })
	}
	maxBytes := partition.findMaxBlockBytes()
	for len(partition.planned) < maxPlannedBuilds && len(outputs) > 0 {
		count, inputBytes := 1, partition.measureInput(outputs[0])
		for ; count < len(outputs) && inputBytes+partition.measureInput(outputs[count]) <= maxBytes; count++ {
			inputBytes += partition.measureInput(outputs[count])
		}
		if count == len(outputs) && inputBytes <= maxBytes && (!isComplete || len(partition.planned) == 0) {
			return // Further outputs may fit, or there is only one block to build.
		}
		items, inputs, err := partition.ReadAhead(snapshot, outputs[:count])
		if err != nil {
			return // The batch reports it.
		}
		parts := traceblock.SplitItems(listKeptItems(items, 0), int(maxBytes))
		if len(parts) == 0 {
			return
		}
		storedBytes := 0
		for _, part := range parts {
			build := &plannedBuild{
				first: outputs[0], storedBytes: storedBytes, lastRevision: outputs[count-1].Revision, inputBytes: inputBytes, inputs: inputs,
				remoteBuild: partition.startRemoteBuild(part),
			}
			partition.planned, storedBytes = append(partition.planned, build), storedBytes+build.itemBytes
		}
		outputs = outputs[count:]
	}
}
