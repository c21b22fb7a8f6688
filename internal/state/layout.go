package state

import (
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
)

// maxSplitFactor lets one transaction create the four cursors of each child of a partition.
const maxSplitFactor = 24

// HashRange is one of Count equal, consecutive parts of the trace hashes. The zero value holds all of them.
type HashRange struct{ Index, Count int }

// SelectHashRange returns the index of the range, among rangeCount, that holds hash.
func SelectHashRange(hash uint64, rangeCount int) int {
	index, _ := bits.Mul64(hash, uint64(rangeCount))
	return int(index)
}

// ContainsHash reports whether hash is in the range.
func (hashes HashRange) ContainsHash(hash uint64) bool {
	return SelectHashRange(hash, hashes.Count) == hashes.Index
}

// ContainsRange reports whether every hash of other is in the range.
func (hashes HashRange) ContainsRange(other HashRange) bool {
	count, otherCount := max(hashes.Count, 1), max(other.Count, 1)
	return hashes.Index*otherCount <= other.Index*count && (other.Index+1)*count <= (hashes.Index+1)*otherCount
}

// OverlapsRange reports whether the two ranges have a common hash.
func (hashes HashRange) OverlapsRange(other HashRange) bool {
	count, otherCount := max(hashes.Count, 1), max(other.Count, 1)
	return hashes.Index*otherCount < (other.Index+1)*count && other.Index*count < (hashes.Index+1)*otherCount
}

// Layout holds a cluster's number of partitions at its creation, and after each split. Each is a multiple of the
// previous one. A Layout is immutable.
//
// A split from count partitions divides the hash range of each partition p. That keeps the first part, and its index,
// cursors and objects. Its children p+count, p+2*count and so on get the other parts. So the traces of partition i were
// in partition i%count, its ancestor, whose older objects still hold them. See docs/internals/splitting.md.
type Layout []int

// CountPartitions returns the number of partitions after the last split.
func (layout Layout) CountPartitions() int { return layout[len(layout)-1] }

// CountSplits returns the number of splits.
func (layout Layout) CountSplits() int { return len(layout) - 1 }

// SelectPrefix returns the layout after splitCount of the splits.
func (layout Layout) SelectPrefix(splitCount int) Layout {
	return slices.Clip(layout[:min(splitCount+1, len(layout))])
}

// CheckSplit returns the reason why a split cannot result in partitionCount partitions, or nil.
func (layout Layout) CheckSplit(partitionCount int) error {
	count := layout.CountPartitions()
	maxCount := min(count*maxSplitFactor, MaxPartitionCount/count*count)
	if partitionCount < count || partitionCount > maxCount || partitionCount%count != 0 {
		return fmt.Errorf("--partitions=%d: expected a multiple of the present count, from %d to %d", partitionCount, count, maxCount)
	}
	return nil
}

// AddSplit returns the layout after a split into partitionCount partitions. It returns layout if that count is the
// present one, or CheckSplit refuses it.
func (layout Layout) AddSplit(partitionCount int) Layout {
	if partitionCount == layout.CountPartitions() || layout.CheckSplit(partitionCount) != nil {
		return layout
	}
	return append(slices.Clip(layout), partitionCount)
}

// Validate reports a layout that no sequence of splits produces.
func (layout Layout) Validate() error {
	for index, count := range layout {
		if count < 1 || count > MaxPartitionCount || index > 0 && len(layout[:index].AddSplit(count)) == index {
			return fmt.Errorf("the partition counts are %v, expected ascending multiples from 1 to %d", layout, MaxPartitionCount)
		}
	}
	return nil
}

// SelectPartition returns the partition whose range holds hash.
func (layout Layout) SelectPartition(hash uint64) int {
	partition := SelectHashRange(hash, layout[0])
	for index := 1; index < len(layout); index++ {
		factor := layout[index] / layout[index-1]
		partition += SelectHashRange(hash, layout[index]) % factor * layout[index-1]
	}
	return partition
}

// GetHashRange returns the range of a partition.
func (layout Layout) GetHashRange(partition int) HashRange {
	hashes := HashRange{Index: partition % layout[0], Count: layout[0]}
	for _, count := range layout[1:] {
		hashes = HashRange{Index: hashes.Index*(count/hashes.Count) + partition%count/hashes.Count, Count: count}
	}
	return hashes
}

// ListLineage returns the ancestors of a partition, oldest first, and then the partition.
func (layout Layout) ListLineage(partition int) []int {
	lineage := make([]int, len(layout))
	for index, count := range layout {
		lineage[index] = partition % count
	}
	return slices.Compact(lineage)
}

// ListRelatives returns, in ascending order, the lineage of a partition and its descendants. Only their objects can
// share a trace with its own.
func (layout Layout) ListRelatives(partition int) []int {
	relatives, step := layout.ListLineage(partition), layout[layout.countSplitsAtCreation(partition)]
	for descendant := partition + step; descendant < layout.CountPartitions(); descendant += step {
		relatives = append(relatives, descendant)
	}
	return relatives
}

func (layout Layout) countSplitsAtCreation(partition int) int {
	splitCount, _ := slices.BinarySearch(layout, partition+1)
	return min(splitCount, layout.CountSplits())
}

// GetObjectRange returns a range that holds every trace of an object of decide or store.
func (layout Layout) GetObjectRange(name string, contents *Contents) HashRange {
	partition := ParseObjectPartition(name)
	return layout.SelectPrefix(max(contents.SplitCount, layout.countSplitsAtCreation(partition))).GetHashRange(partition)
}

// SelectObjects returns, in a new slice, those of objects that may hold a trace in hashes.
func (layout Layout) SelectObjects(objects []*Object, hashes HashRange) []*Object {
	return slices.DeleteFunc(slices.Clone(objects), func(object *Object) bool {
		return len(layout) > 1 && !layout.GetObjectRange(object.Name, &object.Contents).OverlapsRange(hashes)
	})
}

// ParseObjectPartition returns the partition in an object's name, or -1.
func ParseObjectPartition(name string) int {
	_, suffix, _ := strings.Cut(name, ".")
	text, _, _ := strings.Cut(suffix, ".")
	if partition, err := strconv.Atoi(text); err == nil && partition >= 0 && strconv.Itoa(partition) == text {
		return partition
	}
	return -1
}

// GetLayout returns the layout of the partitions of decide, store, compact and forwarding.
func (settings Settings) GetLayout() Layout {
	if settings.change != nil && len(settings.change.Layout) > 0 {
		return settings.change.Layout
	}
	return Layout{max(settings.PartitionCount, 1)}
}

// GetNextLayout returns the layout after the split that the coordinator prepares, or else the present one.
func (settings Settings) GetNextLayout() Layout {
	return settings.GetLayout().AddSplit(settings.GetChange().Values.PartitionCount)
}

// CountMergePartitions returns the number of partitions of merge, join, results and remote write. No split changes it.
func (settings Settings) CountMergePartitions() int { return settings.GetLayout()[0] }

// GetLayout returns the layout in the node's latest view.
func (environment *Environment) GetLayout() Layout {
	return environment.Settings.WithChange(environment.View.Get().SettingsChange).GetLayout()
}
