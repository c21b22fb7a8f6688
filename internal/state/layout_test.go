package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

func TestLayoutSelectsThePartitionOfAHashAndItsAncestors(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, layout := range []Layout{{1}, {6}, {1, 2}, {6, 12, 24}, {2, 6, 30, 60}, {5, 120, 240}} {
		hashes := []uint64{0, math.MaxUint64, 1<<63 - 1, 1 << 63}
		for range 2000 {
			hashes = append(hashes, random.Uint64())
		}
		for _, hash := range hashes {
			partition := layout.SelectPartition(hash)
			if !layout.GetHashRange(partition).ContainsHash(hash) {
				t.Fatalf("layout=%v: the range of partition %d lacks its hash %x", layout, partition, hash)
			}
			var expected []int
			for splitCount := range layout {
				expected = append(expected, layout.SelectPrefix(splitCount).SelectPartition(hash))
			}
			if actual := layout.ListLineage(partition); !slices.Equal(actual, slices.Compact(expected)) {
				t.Fatalf("layout=%v: the lineage of hash %x is %v, expected %v", layout, hash, actual, expected)
			}
		}
	}
}

func TestOnlyRelativesCanShareATrace(t *testing.T) {
	layout := Layout{2, 6, 12}
	getWidestRange := func(partition int) HashRange {
		return layout.GetObjectRange(string(CollectionBlocks.SelectPartition(partition))+".name", &Contents{})
	}
	for partition := range layout.CountPartitions() {
		var expected []int
		for other := range layout.CountPartitions() {
			if getWidestRange(partition).OverlapsRange(getWidestRange(other)) {
				expected = append(expected, other)
			}
		}
		if actual := layout.ListRelatives(partition); !slices.Equal(actual, expected) {
			t.Errorf("the relatives of partition %d are %v, expected %v", partition, actual, expected)
		}
	}
}

func TestChildSelectsOnlyTheObjectsFromBeforeItsSplit(t *testing.T) {
	layout := Layout{2, 4, 8}
	var objects []*Object
	for _, partition := range layout.ListLineage(7) {
		for splitCount := range layout {
			objects = append(objects, &Object{Name: fmt.Sprintf("blocks.%d.%d", partition, splitCount), Contents: Contents{SplitCount: splitCount}})
		}
	}
	var actual []string
	for _, selected := range layout.SelectObjects(objects, layout.GetHashRange(7)) {
		actual = append(actual, selected.Name)
	}
	if expected := strings.Fields("blocks.1.0 blocks.3.0 blocks.3.1 blocks.7.0 blocks.7.1 blocks.7.2"); !slices.Equal(actual, expected) {
		t.Errorf("the objects are %q, expected %q", actual, expected)
	}
}

func TestLayoutValidation(t *testing.T) {
	for _, layout := range []Layout{{0}, {257}, {2, 2}, {2, 3}, {4, 2}, {1, 25}, {128, 384}, {2, 0, 4}} {
		if layout.Validate() == nil {
			t.Errorf("layout=%v is valid, expected an error", layout)
		}
	}
	if err := (Layout{1, 24, 240}).Validate(); err != nil {
		t.Error(err)
	}
}

// Partition 3 has cursors while partition 2 has none.
func TestChildAwaitsItsForkAfterALaterParentHasForked(t *testing.T) {
	snapshot := newSnapshot(Settings{PartitionCount: 2})
	applyWrites := func(values map[string]any) {
		var entries []meta.Entry
		for key, value := range values {
			entries = append(entries, meta.Entry{Key: key, Value: Encode(value), Revision: snapshot.Revision + 1})
		}
		changes := recordGroups{}
		changes.addFollowed(entries, 0)
		var err error
		if snapshot, err = snapshot.applyChanges(snapshot.Revision+1, changes); err != nil {
			t.Fatal(err)
		}
	}
	writeCursors := func(partition int) {
		cursor := StepCursor{Watermark: Watermark{Cut: 5}}
		applyWrites(map[string]any{
			KindDecide.FormatName(partition).Key(): cursor, KindStore.FormatName(partition).Key(): cursor,
			KindCompact.FormatName(partition).Key(): CompactCursor{},
		})
	}
	writeCursors(0)
	writeCursors(1)
	applyWrites(map[string]any{CoordinatorRecord.Key(): Coordinator{SettingsChange: &SettingsChange{Layout: Layout{2, 4}}}})
	writeCursors(3)
	if !snapshot.AwaitsFork(2) || snapshot.AwaitsFork(3) || snapshot.Cursors.Store[2].Cut != 5 {
		t.Errorf("the cursors are %+v, expected only those of partition 2 to be derived from its parent's", snapshot.Cursors)
	}
}
