package compact

import (
	"cmp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/task"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// A large trace block gets a block index of the large blocks since the last one that has such an index. The index
// needs no object of its own: it is copied, uploaded and backed up with its block, which outlives those that it covers.
const (
	// An index covers up to maxIndexedBlockCount blocks, of up to maxIndexedBytes. The latter bounds its memory.
	maxIndexedBlockCount, maxIndexedBytes = 63, 2 << 30
	// After maxIndexedPeriod, or half of the upload age, minIndexedBlockCount suffice.
	minIndexedBlockCount, maxIndexedPeriod = 3, 24 * time.Hour
)

// selectIndexedBlocks returns the blocks that a new block with the given MaxTime indexes, newest first. It overwrites
// blocks, which must not include those that the new one replaces.
func selectIndexedBlocks(blocks []*state.Object, maxTime int64, maxPeriod time.Duration) (selected []*state.Object) {
	slices.SortStableFunc(blocks, func(left, right *state.Object) int { return cmp.Compare(right.MaxTime, left.MaxTime) })
	var totalBytes int64
	for _, block := range blocks {
		// Compaction never waits for object storage, and a small block may be merged again.
		if block.MaxTime > maxTime || block.Size < maxInputBytes || block.IsUploaded() && block.IndexedSince == 0 {
			continue
		}
		if block.IndexedSince != 0 {
			break
		}
		if selected, totalBytes = append(selected, block), totalBytes+block.Size; len(selected) == maxIndexedBlockCount || totalBytes >= maxIndexedBytes {
			return selected
		}
	}
	if len(selected) < minIndexedBlockCount || maxTime-selected[len(selected)-1].MaxTime < state.ToSeconds(maxPeriod) {
		return nil
	}
	return selected
}

// addRewritten adds the object that replaces inputs to attempt, unless data is empty.
func (partition *Partition) addRewritten(
	attempt *task.Attempt, current policy, inputs []*state.Object, data []byte, contents state.Contents,
) (err error) {
	if len(data) == 0 {
		return nil
	}
	if current.collection == state.CollectionBlocks && len(data) >= maxInputBytes && !contents.HasOnlySingleSpans {
		// Without the index, searches only read more. So an unreadable earlier block must not stop compaction.
		if indexed, since, err := partition.addBlockIndex(data, inputs, contents.MaxTime); err == nil {
			data, contents.IndexedSince = indexed, since
		}
	}
	_, err = attempt.AddObject(current.collection.SelectPartition(partition.index), data, contents)
	return err
}

// addBlockIndex returns block and its IndexedSince, with a block index if one is due.
func (partition *Partition) addBlockIndex(block []byte, inputs []*state.Object, maxTime int64) (indexed []byte, since int64, err error) {
	collection, maxPeriod := state.CollectionBlocks.SelectPartition(partition.index), limitToUploadAge(maxIndexedPeriod, partition.uploadAge/2)
	catalog, err := partition.environment.NewReader().Read(collection.SelectTimes(maxTime-2*state.ToSeconds(maxPeriod), maxTime)...)
	if err != nil {
		return nil, 0, err
	}
	others := slices.DeleteFunc(slices.Clone(catalog.Objects), func(other *state.Object) bool {
		return slices.ContainsFunc(inputs, func(input *state.Object) bool { return input.Name == other.Name })
	})
	var named []traceblock.NamedBlock
	for _, other := range selectIndexedBlocks(others, maxTime, maxPeriod) {
		table, err := partition.objects.OpenTableForScan(other, other.SelectWhole())
		if err != nil {
			return nil, 0, err
		}
		named, since = append(named, traceblock.NamedBlock{ID: traceblock.ComputeBlockID(other.Name), Table: table}), other.MaxTime
	}
	indexed, err = traceblock.AddBlockIndex(block, named)
	return indexed, since, err
}
