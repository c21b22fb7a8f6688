package promapi

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"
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

// measureAllocation returns the bytes that runQuery allocates.
func measureAllocation(runQuery func()) uint64 {
	runtime.GC()
	runtime.GC() // The second collection empties the engine's pools of sample slices.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	runQuery()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// checkAllocation fails if runQuery allocates more than maxJoinLabelBytes.
func checkAllocation(runQuery func()) error {
	if byteCount := measureAllocation(runQuery); byteCount > maxJoinLabelBytes {
		return fmt.Errorf("the query allocated %d bytes, expected at most %d", byteCount, maxJoinLabelBytes)
	}
	return nil
}

func TestLabelsOfJoinWithChangingMatchAreBounded(t *testing.T) {
	source := makeResults(t, 30, selectAllWindows, makePeriod(t, countFunction+" by (name)", 60, 0, 6000))
	handler := newTestHandler(source, defaultLimits)
	const changing = `count_values("v", vector(time()))`
	for _, format := range []string{
		`count(calls * on() group_left() (` + changing + ` * on() group_left(a) absent(missing{a=%q})))`,
		`count(` + changing + ` * ignoring(a, name, v) group_right() label_replace(calls, "a", %.50000q, "", ""))`,
	} {
		checkResponse(t, handler, formatRangeQuery(fmt.Sprintf(format, "x"), 60, 6000), http.StatusOK, `"30"`)
		query := formatRangeQuery(fmt.Sprintf(format, strings.Repeat("x", 100_000)), 60, 6000)
		requireNoError(t, checkAllocation(func() { checkResponse(t, handler, query, http.StatusUnprocessableEntity, "pairs of series") }))
	}
	for _, expression := range []string{
		fmt.Sprintf(`absent(missing{a=%q}) * on() %s`, strings.Repeat("x", 100_000), changing),
		`vector(1) * on() group_left(v) ` + changing, // Each result series is charged 80 KB.
	} {
		query := formatRangeQuery("count(last_over_time(("+expression+")[5s:1ms]))", 60, 60)
		checkResponse(t, handler, query, http.StatusUnprocessableEntity, "pairs of series")
	}
}

func TestRepeatedPairsOfJoinAreChargedOnce(t *testing.T) {
	const format = `count(absent(missing{a=%q}) * on() count_values("v", vector(time() %% 120)))`
	query := formatRangeQuery(fmt.Sprintf(format, strings.Repeat("x", 100_000)), 60, 120_000)
	checkResponse(t, newTestHandler(makeResults(t, 1, selectAllWindows), defaultLimits), query, http.StatusOK, `"1"`)
}

// A selector has 1,000 samples. Each limit is slightly above what the engine needs without hooks.
func TestHooksDoNotCountTowardsSampleLimit(t *testing.T) {
	source := makeResults(t, 10, selectAllWindows, makePeriod(t, countFunction+" by (name)", 60, 0, 6000))
	for expression, maxSampleCount := range map[string]int{
		`calls > calls`:                      2400,
		`calls > on() group_left max(calls)`: 2400,
		`sum(label_replace(calls, "b", "$1", "name", "(.*)|(?:stuvwxyz){1000}")) / on() group_left vector(1)`: 1400,
	} {
		limits := defaultLimits
		limits.MaxSamples = maxSampleCount
		checkResponse(t, newTestHandler(source, limits), formatRangeQuery(expression, 60, 6000), http.StatusOK, "success")
	}
}
