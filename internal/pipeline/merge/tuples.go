package merge

import (
	"fmt"

	"github.com/spanfold/spanfold/internal/rules/neighborhood"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
)

// maxSortedBytes bounds the memory of CombineTuples. A larger input gives several tables per window.
const maxSortedBytes = 128 << 20

// CombineTuples separates the merge items of one partition. It merges the tables of tuples, whose Time is the negated
// window, and returns the other items unchanged.
func CombineTuples(items []task.Item) (runs, tuples []task.Item, _ error) {
	var merger neighborhood.TableMerger
	for index, item := range items {
		if item.Time >= 0 {
			runs = append(runs, item)
		} else if err := merger.AddTable(-item.Time, item.Data); err != nil {
			return nil, nil, fmt.Errorf("read the tuples of window %d: %w", -item.Time, err)
		}
		if merger.Size() >= maxSortedBytes || (index == len(items)-1 && merger.Size() > 0) {
			tables, err := merger.Finish()
			if err != nil {
				return nil, nil, fmt.Errorf("merge tuples: %w", err)
			}
			for _, table := range tables {
				tuples = append(tuples, task.Item{Time: -table.Window, Data: table.Data})
			}
		}
	}
	return runs, tuples, nil
}

// addTuples moves the batch's tuples to an object for package join, with one section per table.
func (partition *Partition) addTuples(batch *cursorBatch) error {
	runs, tuples, err := CombineTuples(batch.Items)
	if err != nil {
		return err
	}
	for index := range tuples {
		tuples[index].Time = -tuples[index].Time
	}
	batch.Items = runs
	return batch.AddSections(state.CollectionTuples.SelectPartition(partition.Partition), tuples)
}
