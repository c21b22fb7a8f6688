package search

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/tracemetrics"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// measureTeamReads compares the read scope with a team that owns the service of one span in table.
func measureTeamReads(b *testing.B, table *sortedtable.Reader, id otlp.TraceID, spanCount int) {
	spans, err := traceblock.FindTrace(table, id)
	otlptest.CheckNoError(b, err)
	teamsFile := fmt.Sprintf(`teams: [{name: a, selector: '{ resource.service.name = %q }'}]`, spans[0].Envelope.FindServiceName())
	endMillis := (spans[0].WindowStart + 3600) * 1000
	grid, tables := tracemetrics.NewGrid(endMillis-7200_000, endMillis, 0), []*sortedtable.Reader{table}
	for _, reader := range []*teams.Reader{nil, newTeamReader(b, teamsFile, "a")} {
		prefix := fmt.Sprintf("teams %v: ", reader.ListTeams())
		for _, text := range []string{`{span.http.route = "/absent"}`, `{span.http.route != nil}`, `{status = error}`, `{}`} {
			measureCPUTime(b, prefix+text, "query", 1, func() [][]byte {
				scanner, err := newTraceScanner(traceParameters{Filter: text, Limit: 20}, allTimes)
				otlptest.CheckNoError(b, err)
				scanTables(b, teamScanner{blockScanner: scanner, reader: reader}, allTimes, tables)
				return nil
			})
		}
		measureCPUTime(b, prefix+"count", "span", spanCount, func() [][]byte {
			aggregateAsTeam(b, "{} | count_over_time() by (name)", grid, 1, reader, tables)
			return nil
		})
	}
}
