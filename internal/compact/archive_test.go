package compact

import (
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
)

func TestLargeArchiveObjectsAreMergedOncePerDay(t *testing.T) {
	const daySeconds = 24 * 3600
	var objects []*state.Object
	addObject := func(revision, maxTime, size int64) {
		name := state.FormatObjectName(state.CollectionArchive.SelectPartition(0), state.Guard{Record: "compact-0", Revision: meta.Revision(revision)}, uint64(len(objects)))
		objects = append(objects, &state.Object{Name: name, Size: size, Contents: state.Contents{MaxTime: maxTime}})
	}
	addObject(100, daySeconds-1, maxOutputBytes)
	addObject(100, daySeconds-1, 1)
	for hour := range int64(30) {
		addObject(hour, daySeconds+hour*3600, maxInputBytes)
	}
	if actual := selectArchiveInputs(objects, 2*daySeconds-1, 24*time.Hour); len(actual) > 0 {
		t.Errorf("selected %d objects before the end of the second day, expected none", len(actual))
	}
	if actual, expected := selectArchiveInputs(objects, 2*daySeconds, 24*time.Hour), objects[2:26]; !slices.Equal(actual, expected) {
		t.Errorf("selected %d objects, expected the %d of the second day", len(actual), len(expected))
	}
}
