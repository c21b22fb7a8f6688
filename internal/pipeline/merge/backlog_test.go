package merge

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// Nothing limits the unmerged shards of a rule whose residuals arrive faster than one goroutine merges them.
func TestLargeWindowWithMergeBacklogIsReadable(t *testing.T) {
	snapshot, window := newSnapshot(), &state.LargeWindow{Version: 1, End: 120, Rule: "traces"}
	snapshot.Cursors[state.KindMerge] = []state.Cursor{{SealedBefore: window.End}}
	for index := range 100 {
		snapshot.Objects = append(snapshot.Objects, &state.Object{
			Name: fmt.Sprintf("%s.%03d", window.SelectShards(), index), Size: 8 << 20,
			Contents: state.Contents{Shard: state.ShardPosition{Run: fmt.Sprint(index)}},
		})
	}
	reader := LargeReader{Window: window, Rule: &rules.Rule{Query: &traceql.Query{Function: traceql.FunctionCountDistinct}}}
	_, err := reader.ReadRows(snapshot)
	knownbug.ExpectFailure(t, err)
}
