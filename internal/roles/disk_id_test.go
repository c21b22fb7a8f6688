package roles

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/state"
)

func TestOnlyUpgradedDiskHoldsStreamsWithoutDiskID(t *testing.T) {
	for _, random := range []uint64{0, math.MaxUint64} {
		for _, isUpgraded := range []bool{false, true} {
			disk, err := platform.OpenDirectory(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			for startIndex := range 2 {
				if isUpgraded || startIndex > 0 {
					if _, err := disk.OpenSubdirectory(StreamDirectory); err != nil {
						t.Fatal(err)
					}
				}
				var node state.Node
				node.DiskID, err = getOrCreateDiskID(disk, random)
				if actual := node.HasDiskOf(state.Process{}); err != nil || actual != isUpgraded {
					t.Errorf("start %d: HasDiskOf is %t with error %v, expected %t", startIndex, actual, err, isUpgraded)
				}
			}
		}
	}
}

func TestInterruptedReplacementOfDiskIDIsRepeated(t *testing.T) {
	disk, err := platform.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range []state.DiskID{1, state.DiskIDNewBit | 2} {
		if err := createEmptyFile(disk, fmt.Sprintf(diskIDFileFormat, id)); err != nil {
			t.Fatal(err)
		}
	}
	const expectedID = state.DiskIDNewBit | 3
	for _, random := range []uint64{3, 4} {
		if id, err := getOrCreateDiskID(disk, random); err != nil || id != expectedID {
			t.Errorf("with random=%d, the ID is %08x with error %v, expected %08x", random, id, err, expectedID)
		}
	}
	expectedNames := []string{fmt.Sprintf(diskIDFileFormat, expectedID)}
	if names, err := disk.List(); err != nil || !slices.Equal(names, expectedNames) {
		t.Errorf("the files are %v with error %v, expected %v", names, err, expectedNames)
	}
}
