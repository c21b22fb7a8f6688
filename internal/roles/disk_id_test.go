package roles

import (
	"math"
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
