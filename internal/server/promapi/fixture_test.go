package promapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/rules/match"
	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
)

// midnight is the origin of the tests' times.
const midnight = 20000 * secondsPerDay

var defaultLimits = Limits{MaxSamples: 5_000_000, MaxSeries: 100_000, Timeout: time.Minute, MaxConcurrency: 1}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// makePeriod returns a version of the rule "calls". start and end are seconds after midnight.
func makePeriod(tb testing.TB, function string, intervalSeconds, start, end int64) ruleset.Period {
	content := fmt.Sprintf(`groups: [{name: test, rules: [{record: calls, expr: '{} | %s'}]}]`, function)
	ruleList, err := rules.Parse([]api.RuleFile{{Name: "rules.yaml", Content: content}}, intervalSeconds)
	requireNoError(tb, err)
	return ruleset.Period{Rule: ruleList[0], Start: midnight + start, End: midnight + end}
}

// encodeResult returns the result of stored spans with the values 1 to 60.
func encodeResult(tb testing.TB, rule *rules.Rule) []byte {
	var numbers []traceql.Number
	for value := range int64(60) {
		numbers = append(numbers, traceql.Number{Int: value + 1})
	}
	return encodeNumbers(tb, rule, numbers...)
}

func encodeNumbers(tb testing.TB, rule *rules.Rule, numbers ...traceql.Number) []byte {
	table, program := aggregate.NewTable(), match.Compile([]*rules.Rule{rule})
	for _, number := range numbers {
		table.Fold(program, midnight, []match.Match{{Number: number}},
			aggregate.FoldOptions{Exemplar: &otlp.TraceID{1}})
	}
	run, err := sortedtable.OpenBytes(table.Flush(1)[0].Data)
	requireNoError(tb, err)
	rows := aggregate.FinalizeRows(run.Scan(nil, nil), func(rules.Version) *rules.Rule { return rule })
	rows.Next()
	return rows.Value()
}

// makeResults returns results in which each of groupCount groups has encodeResult in every window for which hasRow is true.
func makeResults(tb testing.TB, groupCount int, hasRow func(secondsAfterMidnight int64) bool, periods ...ruleset.Period) *results {
	source := &results{
		ruleNames: []string{"calls"}, versions: map[string][]*rules.Rule{}, release: func() {},
		listPeriods:     func(context.Context, string, int64, int64) ([]ruleset.Period, error) { return periods, nil },
		listSuspensions: func(context.Context, string, int64, int64) ([]ruleset.Period, error) { return nil, nil },
		listVersionPeriods: func(_ context.Context, rule *rules.Rule, _, _ int64) ([]ruleset.Period, error) {
			return slices.DeleteFunc(slices.Clone(periods),
				func(period ruleset.Period) bool { return period.Rule != rule }), nil
		},
	}
	setProgress(source, secondsPerDay, secondsPerDay, secondsPerDay+50)
	values := map[*rules.Rule][]byte{}
	for _, period := range periods {
		source.versions["calls"], values[period.Rule] = append(source.versions["calls"], period.Rule), encodeResult(tb, period.Rule)
	}
	source.scanRows = func(ctx context.Context, selection query.RowSelection, visit func(merge.ResultKey, []byte) error) error {
		for group := range groupCount {
			key, interval := merge.ResultKey{}, selection.Rule.IntervalSeconds
			for range selection.Rule.Query.GroupBy {
				key.GroupKey = codec.AppendBytes(key.GroupKey, []byte(strconv.Itoa(group)))
			}
			for key.WindowEnd = selection.LastWindowEnd / interval * interval; key.WindowEnd >= selection.FirstWindowEnd; key.WindowEnd -= interval {
				if hasRow(key.WindowEnd - midnight) {
					if err := visit(key, values[selection.Rule]); err != nil {
						return err
					}
				}
			}
		}
		return ctx.Err()
	}
	return source
}

// setProgress sets the boundaries and the current time, in seconds after midnight, of a cluster with default settings.
func setProgress(source *results, sealed, settled, now int64, losses ...*state.Loss) {
	cursor := state.MergeCursor{SealedBefore: midnight + sealed}
	cursor.CoveredTime = midnight + settled + state.SettleDelaySeconds
	source.Coverage = query.NewCoverage(&state.Snapshot{
		Settings: state.Settings{Window: time.Minute, Lateness: 10 * time.Minute, Hold: state.DefaultHold, FlushInterval: 10 * time.Second},
		Cursors:  state.Cursors{Merge: []state.MergeCursor{cursor}}, Losses: losses,
	}, midnight+now)
}

func selectAllWindows(int64) bool { return true }

func newTestHandler(source *results, limits Limits) http.Handler {
	return newHandler(func(context.Context) (*results, error) { return source, nil }, limits, nil, getWindow)
}

func sendRequest(handler http.Handler, pathAndQuery string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, PathPrefix+"api/v1/"+pathAndQuery, nil))
	return recorder
}

func formatRangeQuery(expression string, start, end int64) string {
	return fmt.Sprintf("query_range?step=60&start=%d&end=%d&query=%s", midnight+start, midnight+end, url.QueryEscape(expression))
}

// checkRangeQuery compares the values of at most one series at each minute. "_" is an absent value.
// Each warning must contain one of allowedWarnings.
func checkRangeQuery(
	t *testing.T, source *results, expression string, start int64, expected string, allowedWarnings ...string,
) {
	t.Helper()
	actual := strings.Fields(strings.Repeat("_ ", len(strings.Fields(expected))))
	recorder := sendRequest(newTestHandler(source, defaultLimits), formatRangeQuery(expression, start, start+60*int64(len(actual)-1)))
	var body struct {
		Data     struct{ Result model.Matrix }
		Warnings []string
	}
	err := json.Unmarshal(recorder.Body.Bytes(), &body)
	for _, allowed := range allowedWarnings {
		body.Warnings = slices.DeleteFunc(body.Warnings,
			func(text string) bool { return strings.Contains(text, allowed) })
	}
	if err != nil || recorder.Code != http.StatusOK || len(body.Data.Result) > 1 || len(body.Warnings) > 0 {
		t.Fatalf("%s: error=%v response=%s, expected at most one series", expression, err, recorder.Body)
	}
	for _, series := range body.Data.Result {
		for _, point := range series.Values {
			actual[(point.Timestamp.Unix()-midnight-start)/60] = fmt.Sprintf("%.9g", float64(point.Value))
		}
	}
	if joined := strings.Join(actual, " "); joined != expected {
		t.Errorf("%s from second %d is %q, expected %q", expression, start, joined, expected)
	}
}

func checkResponse(t *testing.T, handler http.Handler, pathAndQuery string, expectedStatus int, expectedText string) {
	t.Helper()
	if actual := sendRequest(handler, pathAndQuery); actual.Code != expectedStatus || !strings.Contains(actual.Body.String(), expectedText) {
		t.Errorf("%.200s: the response is %d %s, expected %d with %s", pathAndQuery, actual.Code, actual.Body, expectedStatus, expectedText)
	}
}

func getWindow() time.Duration { return time.Minute }
