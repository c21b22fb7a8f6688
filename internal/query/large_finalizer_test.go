package query

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/state"
)

const stubMergeDuration = 10 * time.Second

// largeFixture has a largeFinalizer whose merges take stubMergeDuration, and return their number.
type largeFixture struct {
	server     *largeFinalizer
	mergeCount atomic.Int64
}

func newLargeFixture() *largeFixture {
	fixture := &largeFixture{server: newLargeFinalizer(newMergeFixture().service, 1<<20)}
	fixture.server.finalize = func(ctx context.Context, _ *largeRequest) (largeRows, error) {
		number := fixture.mergeCount.Add(1)
		time.Sleep(stubMergeDuration)
		return largeRows{statusComplete, byte(number)}, ctx.Err()
	}
	return fixture
}

// windowState is one state of a large window.
type windowState struct {
	cursorRevision, recordRevision meta.Revision
	shardCount                     int
	runName, groupPrefix           string
	isFinal                        bool
}

// findMergeNumber returns which merge has computed the rows of current.
func (fixture *largeFixture) findMergeNumber(ctx context.Context, current windowState) (int, error) {
	snapshot, window := &state.Snapshot{}, &state.LargeWindow{Merges: []state.ShardMerge{{IsFinal: current.isFinal}}}
	snapshot.Cursors.Merge = make([]state.MergeCursor, 1)
	snapshot.Cursors.Merge[0].Revision, window.Revision = current.cursorRevision, current.recordRevision
	inputs := merge.LargeInputs{Shards: make([]*state.Object, current.shardCount), SharedRuns: []merge.StoredRun{{Object: &state.Object{Name: current.runName}}}}
	prefixes := [][]byte{[]byte(current.groupPrefix)}
	request := state.Encode(largeRequest{Window: window, Keys: buildLargeKeys(snapshot, window, inputs, prefixes), GroupPrefixes: prefixes})
	for {
		rows, err := fixture.server.handleCall(ctx, request)
		if err != nil {
			return 0, err
		}
		if rows[0] != statusPending {
			return int(rows[1]), nil
		}
	}
}

func TestLargeWindowIsMergedOncePerContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture, current := newLargeFixture(), windowState{}
		for _, step := range []struct {
			name     string
			change   func()
			expected int
		}{
			{"first read", func() {}, 1},
			{"merge of shards", func() { current.recordRevision++; current.shardCount++ }, 1},
			{"commit for other windows", func() { current.cursorRevision++ }, 1},
			{"second merge of shards", func() { current.recordRevision++ }, 1},
			{"late span in a run", func() { current.cursorRevision++; current.runName = "late" }, 2},
			{"late span in a shard", func() { current.cursorRevision++; current.shardCount++ }, 3},
			{"other groups", func() { current.groupPrefix = "a" }, 4},
			{"first step of the final merge", func() { current.recordRevision++; current.isFinal = true }, 5},
			{"second step of the final merge", func() { current.recordRevision++ }, 6},
		} {
			step.change()
			if actual, err := fixture.findMergeNumber(t.Context(), current); err != nil || actual != step.expected {
				t.Errorf("%s: mergeNumber=%d error=%v, expected %d", step.name, actual, err, step.expected)
			}
		}
	})
}

func TestLargeMergeOutlivesCanceledRequestAndRunsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture, startTime := newLargeFixture(), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := fixture.findMergeNumber(ctx, windowState{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the error is %v, expected %v", err, context.DeadlineExceeded)
		}
		var requests sync.WaitGroup
		actual := make([]int, 6)
		for index := range actual {
			requests.Go(func() {
				actual[index], _ = fixture.findMergeNumber(t.Context(), windowState{cursorRevision: meta.Revision(index % 2), shardCount: index % 2})
			})
		}
		requests.Wait()
		if expected := []int{1, 2, 1, 2, 1, 2}; !slices.Equal(actual, expected) || time.Since(startTime) != 2*stubMergeDuration {
			t.Errorf("the merge numbers are %v after %s, expected %v after %s", actual, time.Since(startTime), expected, 2*stubMergeDuration)
		}
	})
}
