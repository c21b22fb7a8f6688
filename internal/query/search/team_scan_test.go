package search

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/query/tracemetrics"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
	"github.com/spanfold/spanfold/internal/teams"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
	"github.com/spanfold/spanfold/internal/testkit/searchtest"
	"github.com/spanfold/spanfold/internal/traceblock"
)

// teamScanner restricts a scanner as a worker does for a job with a reader.
type teamScanner struct {
	blockScanner
	reader *teams.Reader
}

func (scanner teamScanner) getCondition() *traceblock.Condition {
	return &newJobRun(nil, jobScope{Reader: scanner.reader}, scanner.blockScanner, 0).condition
}

func (scanner teamScanner) scanBlock(scan *blockScan) error {
	scan.setReader(scanner.reader)
	return scanner.blockScanner.scanBlock(scan)
}

func newTeamReader(tb testing.TB, teamsFile, name string) *teams.Reader {
	set, err := teams.Parse("teams.yaml", teamsFile)
	otlptest.CheckNoError(tb, err)
	return set.NewReader(name)
}

// generateTeamTraces returns traces whose hidden values alone depend on markerSeed.
func generateTeamTraces(traceCount int, markerSeed uint64) []ptrace.Traces {
	parts := searchtest.GenerateTraces(rand.New(rand.NewPCG(1, 0)), traceCount, 3, time.UnixMilli(testEndMillis))
	searchtest.PlantMarkers(rand.New(rand.NewPCG(markerSeed, 0)), parts)
	return parts
}

func TestTeamQueriesEqualReferenceOverMaskedTraces(t *testing.T) {
	random, parts, reader := rand.New(rand.NewPCG(2, 0)), generateTeamTraces(200, 1), newTeamReader(t, searchtest.TeamsFile, "shop")
	tables, traces := storeParts(t, parts), slices.Collect(maps.Values(searchtest.GroupTraces(searchtest.MaskTraces(parts))))
	if len(traces) > 180 {
		t.Fatalf("%d of 200 traces are visible, expected at most 180", len(traces))
	}
	grid, resultCount := tracemetrics.NewGrid(testEndMillis-2000, testEndMillis+1000, 250), 0
	for range 150 {
		query := searchtest.GenerateQuery(random, random.IntN(3))
		scanner, err := newTraceScanner(traceParameters{Filter: query.Text, Limit: MaxTraceLimit}, allTimes)
		otlptest.CheckNoError(t, err)
		scanTables(t, teamScanner{blockScanner: scanner, reader: reader}, allTimes, tables)
		var actualIDs []string
		for _, matched := range scanner.getResult().Overlapping {
			actualIDs = append(actualIDs, matched.ID.String())
		}
		slices.Sort(actualIDs)
		if expectedIDs := slices.Sorted(maps.Keys(query.ListResults(traces))); !slices.Equal(actualIDs, expectedIDs) {
			t.Fatalf("%s matches the traces %v, expected %v", query.Text, actualIDs, expectedIDs)
		}
		metrics, actual := searchtest.GenerateMetricsQuery(random), searchtest.Results{}
		for key, point := range indexPoints(aggregateAsTeam(t, metrics.Text, grid, 1, reader, tables), grid) {
			actual[key] = point.Value
		}
		if difference := actual.FindDifference(metrics.Evaluate(traces, grid.StartMillis, grid.EndMillis, grid.StepMillis)); difference != "" {
			t.Fatalf("%s: %s", metrics.Text, difference)
		}
		resultCount += min(len(actualIDs), 1) + min(len(actual), 1)
	}
	if resultCount < 150 {
		t.Errorf("%d of 300 queries have a result, expected at least half", resultCount)
	}
}

func aggregateAsTeam(tb testing.TB, text string, grid tracemetrics.Grid, stride int, reader *teams.Reader, tables []*sortedtable.Reader) []tracemetrics.Series {
	expression, err := ParseMetrics(text)
	otlptest.CheckNoError(tb, err)
	aggregation := traceql.ListAggregations(expression)[0]
	scanner, err := newMetricsScanner(metricsParameters{Query: aggregation.Text, Grid: grid, MayBeExact: true, Stride: stride}, allTimes)
	otlptest.CheckNoError(tb, err)
	scanTables(tb, teamScanner{scanner, reader}, TimeRange{Start: grid.StartMillis / 1000, End: grid.EndMillis / 1000}, tables)
	series, _, err := scanner.(*metricsScanner).tally.BuildSeries(grid, float64(stride))
	otlptest.CheckNoError(tb, err)
	return tracemetrics.Evaluate(expression, map[*traceql.Aggregation][]tracemetrics.Series{aggregation: series}, grid)
}

func TestTeamTagsEqualThoseOfMaskedTraces(t *testing.T) {
	parts, reader := generateTeamTraces(200, 1), newTeamReader(t, searchtest.TeamsFile, "shop")
	tables, maskedTables := storeParts(t, parts), storeParts(t, searchtest.MaskTraces(parts))
	queries := []TagQuery{{Scopes: slices.Collect(maps.Keys(partsByScope))}}
	for _, text := range []string{
		"span.tier", ".tier", "resource.tier", "resource.service.name", ".service.name", "resource.service.namespace", "name", "statusMessage",
		"event:name", "event.type", "link.tier", "link:traceID", "instrumentation:name", "instrumentation.tier", "span:id",
	} {
		field, err := ParseField(text)
		otlptest.CheckNoError(t, err)
		queries = append(queries, TagQuery{Field: &field})
	}
	listTags := func(query TagQuery, reader *teams.Reader, tables []*sortedtable.Reader) []Tag {
		scanner, err := newTagScanner(query, allTimes)
		otlptest.CheckNoError(t, err)
		scanTables(t, teamScanner{blockScanner: scanner, reader: reader}, allTimes, tables)
		return scanner.getResult()
	}
	for _, query := range queries {
		for _, query.Filter = range []string{"", `{ resource.tier = nil }`, `{ resource.service.name = "db" }`, `{ statusMessage = "" }`, `{ !(span.size > 2) }`} {
			query.Limit = 1000
			if actual, expected := listTags(query, reader, tables), listTags(query, nil, maskedTables); !slices.Equal(actual, expected) {
				t.Errorf("field %v with the filter %q has the tags %v, expected %v", query.Field, query.Filter, actual, expected)
			}
		}
	}
}

func TestTruncatedTagsIgnoreOrderOfHiddenValues(t *testing.T) {
	field, err := ParseField("duration")
	otlptest.CheckNoError(t, err)
	for limit := 1; limit < 10; limit++ {
		var results [2][]Tag
		for index := range results {
			scanner, err := newTagScanner(TagQuery{Field: &field, Limit: limit}, allTimes)
			otlptest.CheckNoError(t, err)
			restricted := teamScanner{blockScanner: scanner, reader: newTeamReader(t, searchtest.TeamsFile, "shop")}
			scanTables(t, restricted, allTimes, storeParts(t, generateTeamTraces(20, uint64(index))))
			results[index] = scanner.getResult()
		}
		if len(results[0]) <= limit || !slices.Equal(results[0], results[1]) {
			t.Errorf("limit=%d gives the tags %v, expected two equal lists that exceed it", limit, results)
		}
	}
}

// The row groups that a scan reads determine its response time, its sample and its plan.
func TestHiddenValuesSelectNoRowGroupsAndNoPlan(t *testing.T) {
	tables, reader := storeParts(t, generateTeamTraces(2000, 1)), newTeamReader(t, searchtest.TeamsFile, "shop")
	type scanWork struct {
		groupCount, rowCount int
		cost                 float64
	}
	measureScan := func(text string) (work scanWork) {
		filter, err := ParseFilter(text)
		otlptest.CheckNoError(t, err)
		scanner, err := newTraceScanner(traceParameters{Filter: text, Limit: 20}, allTimes)
		otlptest.CheckNoError(t, err)
		selection, err := traceblock.SelectGroups(tables[0], teamScanner{scanner, reader}.getCondition(), 0, nil)
		otlptest.CheckNoError(t, err)
		scan := newUnboundedScan(tables[0])
		scan.setReader(reader)
		scan.addFields(traceql.AppendFields(nil, filter))
		options := traceblock.ScanOptions{
			Projection: &scan.projection, CheckProgress: scan.checkDeadline,
			CompileTest: func(filter traceql.Expression) func(*otlp.Span) bool { return compileTest(filter, nil) },
		}
		otlptest.CheckNoError(t, selection.ScanSpans(options, func(*traceblock.Cursor) error {
			work.rowCount++
			return nil
		}))
		work.cost, err = estimateCost(scan, filter)
		otlptest.CheckNoError(t, err)
		work.groupCount = selection.CountGroups()
		return work
	}
	for _, format := range []string{
		`{ span.tier = "%s-1" }`, `{ span.tier =~ "%s.*" }`, `{ .tier = "%s-1" || name = "absent" }`, `{ statusMessage = "%s-1" }`, `{ event.tier = "%s-1" }`,
	} {
		hidden, absent := measureScan(fmt.Sprintf(format, searchtest.Marker)), measureScan(fmt.Sprintf(format, "absent"))
		if hidden.rowCount == 0 || hidden != absent {
			t.Errorf("%s: the work is %+v for a hidden value and %+v for an absent one, expected equal positive numbers", format, hidden, absent)
		}
	}
}

func TestTeamLeavesScanSlotsToOthers(t *testing.T) {
	environment := &state.Environment{Scheduler: timeoutScheduler{platform.NewSystemScheduler()}}
	environment.View.Update(new(state.View))
	searcher := NewSearcher(environment, object.NewClient(environment, nil), func() (*state.Snapshot, error) {
		return new(state.Snapshot), nil
	})
	// runScans nests one operation for each of names, so that all hold their slots at once.
	var runScans func(names ...string) error
	runScans = func(names ...string) error {
		if len(names) == 0 {
			return nil
		}
		ctx := teams.WithReader(t.Context(), newTeamReader(t, searchtest.TeamsFile, names[0]))
		_, err := runOperation(ctx, searcher, func(*operation) (bool, error) { return true, runScans(names[1:]...) })
		return err
	}
	err := runScans("shop", "shop", "shop")
	if failure, hasStatus := errors.AsType[*api.Error](err); !hasStatus || failure.StatusCode != http.StatusTooManyRequests {
		t.Errorf("the third scan of a team has the error %v, expected status 429", err)
	}
	otlptest.CheckNoError(t, runScans("shop", "shop", "backend", "backend"))
}

// timeoutScheduler has signals whose waits time out at once.
type timeoutScheduler struct{ platform.Scheduler }

type timeoutSignal struct{ platform.Signal }

func (scheduler timeoutScheduler) NewSignal() platform.Signal {
	return timeoutSignal{scheduler.Scheduler.NewSignal()}
}

func (signal timeoutSignal) Wait(time.Duration) bool { return signal.Signal.Wait(0) }
