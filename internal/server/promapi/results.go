package promapi

import (
	"context"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/teams"
)

// results is what one request reads. All of it is from one revision, so a window that seals during
// the request is neither missed nor read twice. Times are Unix seconds.
type results struct {
	*query.Coverage
	ruleNames []string
	versions  map[string][]*rules.Rule
	// teamNames are those to whose rule versions the request is restricted, or nil.
	teamNames []string
	// tracesRetainedFrom is the time before which a stored span may have expired with the first spans of its trace.
	tracesRetainedFrom int64

	listPeriods, listSuspensions func(ctx context.Context, name string, start, end int64) ([]ruleset.Period, error)

	listVersionPeriods func(ctx context.Context, rule *rules.Rule, start, end int64) ([]ruleset.Period, error)
	scanRows           func(ctx context.Context, selection query.RowSelection, visit func(key merge.ResultKey, value []byte) error) error
	release            func()
}

func openResults(source *query.ResultSource, reader *teams.Reader) (*results, error) {
	snapshot, err := source.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	retentionSeconds := state.ToSeconds(snapshot.FindRetention().TraceRetention)
	retainedFrom := snapshot.Coordinator.ClusterTime - retentionSeconds + retentionSeconds/state.RetentionDivisor
	snapshot.Timeline = snapshot.Timeline.Restrict(reader)
	return &results{
		Coverage: snapshot.Coverage, ruleNames: snapshot.Timeline.Names, versions: snapshot.Timeline.Versions,
		teamNames:          reader.ListTeams(),
		tracesRetainedFrom: max(retainedFrom, snapshot.FindTraceExpiry().WindowsBefore),
		listPeriods:        snapshot.Timeline.ListPeriods, listSuspensions: snapshot.Timeline.ListSuspensions,
		listVersionPeriods: snapshot.Timeline.ListVersionPeriods,
		scanRows:           snapshot.ScanRows, release: snapshot.Release,
	}, nil
}
