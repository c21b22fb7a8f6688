package promapi

import (
	"context"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/pipeline/query"
	"github.com/spanfold/spanfold/internal/pipeline/ruleset"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/state"
)

// results is what one request reads. All of it is from one revision, so a window that seals during
// the request is neither missed nor read twice. Times are Unix seconds.
type results struct {
	ruleNames []string
	versions  map[string][]*rules.Rule
	// A window is sealed or settled if it ends by the respective boundary.
	sealedBoundary, settledBoundary int64
	// tracesRetainedFrom is the time before which a stored span may have expired with the first spans of its trace.
	tracesRetainedFrom int64

	hasLoss     func(start, end int64) bool
	listPeriods func(ctx context.Context, name string, start, end int64) ([]ruleset.Period, error)
	scanRows    func(ctx context.Context, selection query.RowSelection, visit func(key merge.ResultKey, value []byte) error) error
	release     func()
}

func openResults(source *query.ResultSource) (*results, error) {
	snapshot, err := source.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	retentionSeconds := state.ToSeconds(snapshot.FindRetention().TraceRetention)
	return &results{
		ruleNames: snapshot.Timeline.Names, versions: snapshot.Timeline.Versions,
		sealedBoundary: snapshot.FindSealedBoundary(), settledBoundary: snapshot.FindSettledBoundary(),
		tracesRetainedFrom: snapshot.Coordinator.ClusterTime - retentionSeconds + retentionSeconds/state.RetentionDivisor,
		hasLoss:            snapshot.HasLoss, listPeriods: snapshot.Timeline.ListPeriods, scanRows: snapshot.ScanRows, release: snapshot.Release,
	}, nil
}

func (source *results) isPartial(rule *rules.Rule, windowEnd int64) bool {
	return windowEnd > source.sealedBoundary || source.hasLoss(windowEnd-rule.IntervalSeconds, windowEnd)
}
