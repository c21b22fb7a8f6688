package object

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

// slowDisk records the files that are read, each of which takes readDuration.
type slowDisk struct {
	platform.Disk
	scheduler    *stoppedScheduler
	readDuration time.Duration
	readNames    []string
}

func (disk *slowDisk) OpenReadOnly(name string) (platform.File, error) {
	disk.scheduler.uptime += disk.readDuration
	disk.readNames = append(disk.readNames, name)
	return disk.Disk.OpenReadOnly(name)
}

// runFirstPass returns the files that a new process reads in its first pass over 20 blocks and one results object.
// Any one of them exceeds the pass's budget in bytes.
func runFirstPass(t *testing.T, incarnation meta.Revision, readDuration time.Duration) []string {
	holder, directory := openFaultyHolder(t, fixedNetwork{})
	scheduler := &stoppedScheduler{Scheduler: holder.environment.Scheduler}
	holder.environment.Scheduler = scheduler
	var objects []*state.Object
	var names []string
	for index := range 20 {
		names = append(names, fmt.Sprintf("blocks.0.%02d", index))
	}
	names = append(names, "results.0.00")
	for _, name := range names {
		objects = append(objects, &state.Object{Name: name, Size: 1, Holders: []string{"self", "other"}})
		if err := holder.writeCopy(name, []byte{1}, PriorityCompletion); err != nil {
			t.Fatal(err)
		}
		holder.copies.setEntry(name, copyEntry{})
	}
	disk := &slowDisk{Disk: directory, scheduler: scheduler, readDuration: readDuration}
	holder.disk, holder.environment.Self.Incarnation = disk, incarnation
	maintainer := &Maintainer{client: NewClient(holder.environment, holder), remainingBytes: 1}
	if err := maintainer.verifyCopies(objects, names, &PassSummary{}); err != nil {
		t.Fatal(err)
	}
	return disk.readNames
}

func TestOnlyTheDiskLimitsVerificationAfterStart(t *testing.T) {
	if actual := runFirstPass(t, 1, time.Millisecond); len(actual) != 21 {
		t.Errorf("the first pass has read %v, expected all 21 files", actual)
	}
}

func TestEachStartVerifiesResultsFirstAndThenOtherBlocks(t *testing.T) {
	first, second := runFirstPass(t, 1, 2*time.Second), runFirstPass(t, 2, 2*time.Second)
	if !strings.HasPrefix(first[0], "results.") || len(first) == 21 || slices.Equal(first, second) {
		t.Errorf("two processes have read %v and %v, expected the results and then some different blocks", first, second)
	}
}
