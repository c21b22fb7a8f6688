package promapi

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// Each refused query is just above the limit, so that it cannot exhaust the memory if the limit is missing.
func TestLabelsOfJoinsAreBounded(t *testing.T) {
	source := makeResults(t, 3000, selectAllWindows, makePeriod(t, countFunction+" by (name)", 60, 0, 60))
	handler, longValue := newTestHandler(source, defaultLimits), strings.Repeat("x", 100_000)
	for _, format := range []string{
		`count(calls * on() group_left(a) absent(missing{a=%q}))`,
		`count(calls * on() group_left() absent(missing{a=%q}))`,
		`count(absent_over_time(missing{%q="a"}[1m]) * on() group_right() calls)`,
		`count(calls * on() group_left(a) label_replace(vector(1), "a", %.50000q, "", ""))`,
		`count(calls * on() group_left() (vector(1) * on() group_left(a) absent(missing{a=%q})))`,
		`count(last_over_time(count_values("v", vector(time()))[3s:1ms]) * on() group_left() absent(missing{a=%q}))`,
	} {
		checkResponse(t, handler, formatRangeQuery(fmt.Sprintf(format, "x"), 60, 60), http.StatusOK, `"3000"`)
		query := formatRangeQuery(fmt.Sprintf(format, longValue), 60, 60)
		checkResponse(t, handler, query, http.StatusUnprocessableEntity, "group_left and group_right")
	}
}

func TestJoinsAreChargedForLoadedLabelsOfTheirOneSide(t *testing.T) {
	period := makePeriod(t, countFunction+" by (name)", 60, 0, 60)
	period.Rule.Labels = map[string]string{"a": strings.Repeat("x", 100_000)}
	handler := newTestHandler(makeResults(t, 1, selectAllWindows, period), defaultLimits)
	formatJoin := func(oneSide string) string {
		const manySide = `last_over_time(count_values("v", vector(time()))[3s:1ms])`
		return formatRangeQuery("count("+manySide+" * on() group_left() "+oneSide+")", 60, 60)
	}
	checkResponse(t, handler, formatJoin("sum by (name) (calls)"), http.StatusOK, `"3000"`)
	for _, oneSide := range []string{"calls", "topk(1, calls)", "sum by (a) (calls)", "sum_over_time(calls[1m])"} {
		checkResponse(t, handler, formatJoin(oneSide), http.StatusUnprocessableEntity, "group_left and group_right")
	}
}

// The estimate assumes that a series has the same match at every step.
func TestLabelsOfJoinWithChangingMatchAreBounded(t *testing.T) {
	source := makeResults(t, 30, selectAllWindows, makePeriod(t, countFunction+" by (name)", 60, 0, 6000))
	const format = `count(calls * on() group_left() ` +
		`(count_values("v", vector(time())) * on() group_left(a) absent(missing{a=%q})))`
	query := formatRangeQuery(fmt.Sprintf(format, strings.Repeat("x", 100_000)), 60, 6000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	sendRequest(newTestHandler(source, defaultLimits), query)
	runtime.ReadMemStats(&after)
	var violation error
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > maxJoinLabelBytes {
		violation = fmt.Errorf("the query allocated %d bytes, expected at most %d", byteCount, maxJoinLabelBytes)
	}
	knownbug.ExpectFailure(t, violation)
}
