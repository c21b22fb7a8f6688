package search

import (
	"cmp"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/spanfold/spanfold/internal/state"
)

// relatedSeconds is the greatest time between the storage of two spans that a scan evaluates together.
const relatedSeconds = 15 * 60

// findBlockPartition returns the partition in a block's name.
func findBlockPartition(name string) string {
	partition, _, _ := strings.Cut(strings.TrimPrefix(name, string(state.CollectionBlocks)+"."), ".")
	return partition
}

// relatedBlocks finds the blocks that may hold other spans of a block's traces.
type relatedBlocks struct {
	seconds int64 // The greatest time between the storage of related blocks.
	// layout is nil if each partition is related only to itself.
	layout state.Layout
	// byPartition is in the order of MinTime. maxTimes has, for each of its blocks, the highest MaxTime up to it.
	byPartition map[string][]*state.Object
	maxTimes    map[string][]int64
}

// readRelatedBlocks returns the means to find those of any of blocks.
func (current *operation) readRelatedBlocks(blocks []*state.Object, seconds int64) (*relatedBlocks, error) {
	if len(blocks) == 0 {
		return newRelatedBlocks(nil, seconds), nil
	}
	firstTime, lastTime := blocks[0].MinTime, blocks[0].MaxTime
	for _, block := range blocks {
		firstTime, lastTime = min(firstTime, block.MinTime), max(lastTime, block.MaxTime)
	}
	snapshot, err := current.readBlocksByTime(state.CollectionBlocks, firstTime-seconds, lastTime+seconds)
	if err != nil {
		return nil, err
	}
	related := newRelatedBlocks(snapshot.ListObjects(state.CollectionBlocks), seconds)
	related.layout = snapshot.Settings.GetLayout()
	return related, nil
}

func newRelatedBlocks(blocks []*state.Object, seconds int64) *relatedBlocks {
	related := &relatedBlocks{seconds: seconds, byPartition: map[string][]*state.Object{}, maxTimes: map[string][]int64{}}
	compareStarts := func(left, right *state.Object) int { return cmp.Compare(left.MinTime, right.MinTime) }
	for _, block := range slices.SortedStableFunc(slices.Values(blocks), compareStarts) {
		partition, maxTime := findBlockPartition(block.Name), block.MaxTime
		if times := related.maxTimes[partition]; len(times) > 0 {
			maxTime = max(maxTime, times[len(times)-1])
		}
		related.byPartition[partition] = append(related.byPartition[partition], block)
		related.maxTimes[partition] = append(related.maxTimes[partition], maxTime)
	}
	return related
}

// listBlocks omits block itself.
func (related *relatedBlocks) listBlocks(block *state.Object) (blocks []*state.Object) {
	if len(related.layout) <= 1 {
		return related.listPartitionBlocks(block, findBlockPartition(block.Name))
	}
	for _, partition := range related.layout.ListRelatives(state.ParseObjectPartition(block.Name)) {
		blocks = append(blocks, related.listPartitionBlocks(block, strconv.Itoa(partition))...)
	}
	return related.layout.SelectObjects(blocks, related.layout.GetObjectRange(block.Name, &block.Contents))
}

func (related *relatedBlocks) listPartitionBlocks(block *state.Object, partition string) (blocks []*state.Object) {
	firstTime := block.MinTime - related.seconds
	times := related.maxTimes[partition]
	first := sort.Search(len(times), func(index int) bool { return times[index] >= firstTime })
	for _, other := range related.byPartition[partition][first:] {
		if other.MinTime > block.MaxTime+related.seconds {
			break
		}
		if other.MaxTime >= firstTime && other.Name != block.Name {
			blocks = append(blocks, other)
		}
	}
	return blocks
}

// addToJob sets the related blocks of scope, whose own are blocks.
func (related *relatedBlocks) addToJob(scope *jobScope, blocks []*pendingBlock) {
	indexes := map[*state.Object]int{}
	for position, block := range blocks {
		for _, other := range related.listBlocks(block.Object) {
			if _, isListed := indexes[other]; !isListed {
				indexes[other], scope.RelatedBlocks = len(scope.RelatedBlocks), append(scope.RelatedBlocks, describeBlock(other))
			}
			scope.Blocks[position].RelatedIndexes = append(scope.Blocks[position].RelatedIndexes, indexes[other])
		}
	}
}
