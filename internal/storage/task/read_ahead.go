package task

import (
	"maps"

	"github.com/spanfold/spanfold/internal/state"
)

// Inputs holds a partition's part of some outputs, by object name.
type Inputs map[string][]byte

// IsCurrent reports whether snapshot has the consumer's latest commit.
func (consumer *Consumer) IsCurrent(snapshot *state.Snapshot) bool {
	return !consumer.isOutdated(snapshot)
}

// ReadAhead returns the items of outputs that a later batch will consume, and the inputs that spare it their read.
func (consumer *Consumer) ReadAhead(snapshot *state.Snapshot, outputs []*state.Output) ([]Item, Inputs, error) {
	reader := &Consumer{
		Environment: consumer.Environment, Objects: consumer.Objects, Step: consumer.Step, Partition: consumer.Partition,
		MaxInputBytes: 1 << 62, inputs: consumer.inputs,
	}
	batch := &Batch{consumer: reader, Outputs: outputs}
	err := batch.readItems(reader.listRanges(snapshot, outputs))
	return batch.Items, reader.inputs, err
}

// SetInputs replaces the prefetched outputs with a result of ReadAhead.
func (consumer *Consumer) SetInputs(inputs Inputs) { consumer.inputs = maps.Clone(inputs) }
