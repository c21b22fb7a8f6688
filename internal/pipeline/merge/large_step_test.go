package merge

import (
	"reflect"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

func TestPlanMerges(t *testing.T) {
	type merges = []state.ShardMerge
	newMerge := func(inputs, output string, level int) state.ShardMerge {
		return state.ShardMerge{Inputs: strings.Fields(inputs), Output: output, Level: level, IsFinal: level == 0}
	}
	low, high := newMerge("a0 b0", "c1", 1), newMerge("a1 b1", "c2", 2)
	for name, test := range map[string]struct {
		runs              string // The digit in a run's ID is its level.
		isComplete        bool
		running, expected merges
	}{
		"too few runs":       {runs: "a0 a1 a2"},
		"lowest level first": {runs: "a0 b0 c0 a1 b1", expected: merges{newMerge("a0 b0", "7", 1)}},
		"same level waits":   {runs: "a0 b0 c0 d0 c1", running: merges{low}, expected: merges{low}},
		"higher level waits": {runs: "a0 b0 a1 b1 c1", running: merges{low}, expected: merges{low}},
		"lower level interrupts": {
			runs: "a0 b0 a1 b1", running: merges{high}, expected: merges{high, newMerge("a0 b0", "7", 1)},
		},
		"final":                 {runs: "a0 a1", isComplete: true, expected: merges{newMerge("a0 a1", "7", 0)}},
		"final after a backlog": {runs: "a0 b0", isComplete: true, expected: merges{newMerge("a0 b0", "7", 1)}},
		"final after a merge":   {runs: "a1 c2", isComplete: true, running: merges{high}, expected: merges{high}},
	} {
		runs := shardRuns{}
		for id := range strings.FieldsSeq(test.runs) {
			runs[id] = []*state.Object{{Contents: state.Contents{Shard: state.ShardPosition{Level: int(id[1] - '0')}}}}
		}
		window := &state.LargeWindow{Versioned: state.Versioned{Revision: 7}, Merges: test.running}
		if actual := planMerges(window, runs, 2, test.isComplete); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: the merges are %+v, expected %+v", name, actual, test.expected)
		}
	}
}
