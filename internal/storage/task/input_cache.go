package task

import (
	"time"

	"github.com/spanfold/spanfold/internal/base/steptime"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// prefetchInterval lets one call per holder carry several outputs, and leaves few for the commit to wait for.
const prefetchInterval = 200 * time.Millisecond

// LocateItems returns the bytes of output that one partition of step consumes. snapshot needs the outputs' objects.
func LocateItems(snapshot *state.Snapshot, output *state.Output, step state.Kind, partition int) object.Range {
	name, section := output.LocateItems(step, partition)
	return object.Range{Object: snapshot.FindObject(name), Offset: section.Offset, Size: section.Size}
}

// listRanges returns the partition's part of each output, for the longest prefix that fits MaxInputBytes.
func (consumer *Consumer) listRanges(snapshot *state.Snapshot, outputs []*state.Output) (ranges []object.Range) {
	var totalBytes int64
	for _, output := range outputs {
		located := LocateItems(snapshot, output, consumer.Step, consumer.Partition)
		ranges = append(ranges, located)
		if totalBytes += located.Size; totalBytes >= consumer.MaxInputBytes {
			break
		}
	}
	return ranges
}

// prefetchInputs reads the outputs that a later commit will consume. That commit reports a failure.
func (consumer *Consumer) prefetchInputs(snapshot *state.Snapshot, outputs []*state.Output) {
	if len(outputs) == 0 {
		consumer.ReleaseInputs()
	} else if now := consumer.Environment.Scheduler.Uptime(); now >= consumer.nextPrefetchTime {
		consumer.nextPrefetchTime = now + prefetchInterval
		_, _ = consumer.fetchInputs(consumer.listRanges(snapshot, outputs))
	}
}

// fetchInputs returns the data of ranges, and makes them the only cached inputs.
func (consumer *Consumer) fetchInputs(ranges []object.Range) ([][]byte, error) {
	defer consumer.Environment.StartWait(steptime.Step(consumer.Step), steptime.Fetching)()
	inputs := make([][]byte, len(ranges))
	var missing []object.Range
	var missingIndexes []int
	for index, selected := range ranges {
		if selected.Object != nil {
			inputs[index] = consumer.inputs[selected.Object.Name]
		}
		if inputs[index] == nil && selected.Size > 0 {
			missing, missingIndexes = append(missing, selected), append(missingIndexes, index)
		}
	}
	fetched, err := consumer.Objects.ReadRanges(missing)
	for position, index := range missingIndexes {
		inputs[index] = fetched[position]
	}
	consumer.inputs = make(map[string][]byte, len(ranges))
	for index, data := range inputs {
		if data != nil {
			consumer.inputs[ranges[index].Object.Name] = data
		}
	}
	return inputs, err
}

// ReleaseInputs frees the prefetched outputs.
func (consumer *Consumer) ReleaseInputs() { consumer.inputs = nil }
