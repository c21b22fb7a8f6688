package member

import (
	"os"
	"testing"
)

func TestInodesAreReleasedOnlyWhenScarce(t *testing.T) {
	reserve, availableCount := openInodeReserve(t.TempDir()), 0
	countFiles := func() int {
		entries, _ := os.ReadDir(reserve.path) // It is absent after a release.
		return len(entries)
	}
	reserve.countFreeInodes = func() (int, error) { return availableCount - countFiles(), nil }
	for index, step := range []struct {
		run                           func() error
		availableCount, expectedCount int
	}{
		{reserve.createFiles, workingInodeCount + 5, 5},
		{reserve.createFiles, 1000, reservedInodeCount},
		{reserve.releaseFiles, 1000, reservedInodeCount},
		{reserve.createFiles, reservedInodeCount, reservedInodeCount},
		{reserve.releaseFiles, reservedInodeCount, 0},
	} {
		availableCount = step.availableCount
		if err := step.run(); err != nil || countFiles() != step.expectedCount {
			t.Fatalf("step %d: %d files with error %v, expected %d", index, countFiles(), err, step.expectedCount)
		}
	}
}
