package export

import (
	"errors"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// newDeferringPartitions returns partitions with the cursors of release 0.3.0, which has sent the rules a and b up to
// the window end 60.
func newDeferringPartitions(t *testing.T) (mainPartition, largePartition *Partition) {
	environment := newEnvironment()
	environment.Settings.Window, environment.Scheduler = time.Minute, &manualScheduler{Scheduler: environment.Scheduler}
	createPartition := func(kind state.Kind, position state.ExportPosition) *Partition {
		partition := NewResultPartition(environment, object.NewClient(environment, nil), kind, 0, Destinations{}, nil)
		_, err := partition.commitCursor(&state.ExportCursor{}, position)
		otlptest.CheckNoError(t, err)
		return partition
	}
	deferred := []state.DeferredRule{{Name: "a", FirstEnd: 60, LastEnd: 6000}, {Name: "b", FirstEnd: 60, LastEnd: 6000}}
	return createPartition(state.KindWrite, state.ExportPosition{Sequence: 6060, DeferredRules: deferred}),
		createPartition(state.KindWriteLarge, state.ExportPosition{Sequence: 120})
}

func TestLanesCommitIndependentlyAndFenceTheirPredecessors(t *testing.T) {
	_, partition := newDeferringPartitions(t)
	original := readSnapshot(t, partition.environment)
	for _, name := range []string{"a", "b"} {
		lane := partition.lanes.newLane(name)
		for _, expected := range []struct {
			unsentEnd int64
			err       error
		}{{120, nil}, {180, meta.ErrConflict}} {
			unsentEnd := findOldestDeferredEnd(readSnapshot(t, partition.environment), state.KindWrite, name)
			_, err := lane.commitCursor(lane.getCursor(original), state.ExportPosition{Sequence: 180})
			if unsentEnd != expected.unsentEnd || !errors.Is(err, expected.err) {
				t.Errorf("rule %s: unsentEnd is %d, and the commit returned %v, expected %v", name, unsentEnd, err, expected)
			}
		}
	}
}

func TestOnlyBacklogWaitsForLanesAndOnlyBriefly(t *testing.T) {
	partition, _ := newDeferringPartitions(t)
	for _, test := range []struct {
		uptime                time.Duration
		windowEnd, lagSeconds int64
		expected              bool
	}{
		{0, 3120, 60, false}, {0, 3180, 60, true}, {14 * time.Second, 3180, 60, true},
		{15 * time.Second, 3180, 60, false}, {15 * time.Second, 3240, 0, false},
	} {
		partition.environment.Scheduler.(*manualScheduler).uptime = test.uptime
		next := &unit{sequence: test.windowEnd, lagSeconds: test.lagSeconds}
		actual := partition.source.(*windowSource).awaitsLanes(readSnapshot(t, partition.environment), next)
		if actual != test.expected {
			t.Errorf("%+v: awaitsLanes returned %t", test, actual)
		}
	}
}

func TestOldSamplesAreSkippedByType(t *testing.T) {
	for truncationSequence, expectedSkipCount := range map[int64]int64{0: 1, 6240: 3} {
		partition, _ := newDeferringPartitions(t)
		var actual []byte
		partition.send = func(request []byte) error {
			for _, id := range request {
				if sampleType(id%2) == histogramSample {
					return &RejectedError{Message: "out of bounds", IsTooOld: true}
				}
			}
			actual = append(actual, request...)
			return nil
		}
		next := &unit{nextSequence: 6120, truncationSequence: truncationSequence}
		next.visitItems = func(visit itemVisitor) (err error) {
			for _, id := range []byte("123456") {
				err = errors.Join(err, visit(itemKey{id: uint64(id), sampleType: sampleType(id % 2)}, []byte{id}, 1))
			}
			return err
		}
		otlptest.CheckNoError(t, partition.sendUnit(readSnapshot(t, partition.environment), next))
		position := partition.getCursor(readSnapshot(t, partition.environment)).Export
		if string(actual) != "246" || position.SkippedWindows.TotalCount != expectedSkipCount ||
			position.Sequence != 6060+60*expectedSkipCount {
			t.Errorf("received %q with position %+v, expected the floats and %d skipped windows",
				actual, position, expectedSkipCount)
		}
	}
}
