package promapi

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/testkit/knownbug"
)

// Each query is just above its limit, so that it cannot exhaust the memory if the limit is missing.
func TestCostlyQueriesAreRefusedBeforeEvaluation(t *testing.T) {
	source := makeResults(t, 10, selectAllWindows, makePeriod(t, countFunction+" by (name)", 60, 0, 3600))
	handler := newTestHandler(source, defaultLimits)
	repeatLabel := func(operand, source string, copyCount int) string {
		return fmt.Sprintf(`label_replace(%s, "a", %q, %q, "(.*)")`, operand, strings.Repeat("${1}", copyCount), source)
	}
	longLabel := fmt.Sprintf(`label_replace(vector(1), "a", %q, "", "")`, strings.Repeat("x", 100_000))
	distinctValues := fmt.Sprintf(`count_values(%q, vector(time()))`, strings.Repeat("x", 100_000))
	for expression, expected := range map[string]string{
		`max_over_time((vector(0) > 1)[2h:1ms])`:                         "steps of the subqueries",
		`max_over_time(max_over_time((vector(0) > 1)[1ms:1ms])[3h:10m])`: "steps of the subqueries",
		`last_over_time(` + distinctValues + `[3s:1ms])`:                 "256 MiB of labels",
		repeatLabel(longLabel, "a", 3000):                                "256 MiB of labels",
		repeatLabel(repeatLabel("calls", "__name__", 2500), "a", 2500):   "256 MiB of labels",
		fmt.Sprintf(`label_join(%s, "a", ""%s)`, repeatLabel(longLabel, "a", 10),
			strings.Repeat(`, "a"`, 300)): "256 MiB of labels",
	} {
		query := formatRangeQuery("count("+expression+")", 60, 60)
		checkResponse(t, handler, query, http.StatusUnprocessableEntity, expected)
	}
	ordinary := `label_join(count_values by (name) ("v", calls), "b", "-", "name", "v")`
	for range 50 {
		ordinary = repeatLabel(ordinary, "b", 1)
	}
	checkResponse(t, handler, formatRangeQuery("max_over_time("+ordinary+"[1h:])", 60, 3600), http.StatusOK, `"a":"9-60"`)
}

func TestDeepQueriesAreRefusedBeforeParsing(t *testing.T) {
	handler := newTestHandler(makeResults(t, 1, selectAllWindows), defaultLimits)
	for path, maxDepth := range map[string]int{"query": 1024, "format_query": 128} {
		for _, affixes := range [][2]string{{"(", ")"}, {"a+", ""}, {"-", ""}, {"abs(", ")"}} {
			formatQuery := func(depth int) string {
				expression := strings.Repeat(affixes[0], depth) + "a" + strings.Repeat(affixes[1], depth)
				return path + "?query=" + url.QueryEscape(expression)
			}
			checkResponse(t, handler, formatQuery(maxDepth), http.StatusOK, "success")
			checkResponse(t, handler, formatQuery(maxDepth+1), http.StatusBadRequest, fmt.Sprint(maxDepth, " levels"))
		}
	}
	leftNested := strings.Repeat("(", 40) + "a" + strings.Repeat(strings.Repeat("*a", 40)+")", 40)
	for _, expression := range []string{leftNested, "a" + strings.Repeat("[1m:]", 1100)} {
		checkResponse(t, handler, "query?query="+url.QueryEscape(expression), http.StatusBadRequest, "1024 levels")
	}
}

func TestCostlyPatternsAreRefused(t *testing.T) {
	handler := newTestHandler(makeResults(t, 1, selectAllWindows), defaultLimits)
	formatMatch := func(labelBytes int, pattern string) string {
		const format = `label_replace(label_replace(vector(1), "a", %q, "", ""), "b", "y", "a", %q)`
		return formatRangeQuery(fmt.Sprintf(format, strings.Repeat("x", labelBytes), pattern), 60, 60)
	}
	foldedRanges := "(?i)" + strings.Repeat(`[B-\x{1e942}]`, 40)
	checkResponse(t, handler, formatMatch(1, foldedRanges), http.StatusBadRequest, "case-insensitive ranges")
	checkResponse(t, handler, formatMatch(1, strings.Repeat("(.?)", 2000)), http.StatusBadRequest, "64 MiB")
	checkResponse(t, handler, formatMatch(100_000, "(?:.*x){1000}"), http.StatusUnprocessableEntity, "instructions")
	checkResponse(t, handler, formatMatch(100_000, "(x)(.*)"), http.StatusOK, `"b":"y"`)
}

func TestValueOfCountValuesCanBeCopiedAtEveryStep(t *testing.T) {
	source := makeResults(t, 100, selectAllWindows, makePeriod(t, countFunction+" by (name)", 60, 0, 60))
	query := formatRangeQuery(`label_replace(count_values("v", calls), "a", "$1 calls", "v", "(.*)")`, 60, 600_000)
	checkResponse(t, newTestHandler(source, defaultLimits), query, http.StatusOK, `"a":"60 calls"`)
}

// The engine checks its deadline neither during a match nor between the series of label_replace.
func TestMatchesOfManySeriesEndAtTheTimeout(t *testing.T) {
	source := makeResults(t, 20, selectAllWindows, makePeriod(t, countFunction+" by (name)", 60, 0, 60))
	const format = `label_replace(label_replace(calls, "a", %q, "", ""), "b", "y", "a", "(?:.*x){1000}")`
	query := formatRangeQuery(fmt.Sprintf(format, strings.Repeat("x", 2000)), 60, 60) + "&timeout=100ms"
	var violation error
	// On a busy machine, the timeout may end an attempt before its first match.
	for attempt := 0; attempt < 10 && violation == nil; attempt++ {
		startTime := time.Now()
		sendRequest(newTestHandler(source, defaultLimits), query)
		if elapsed := time.Since(startTime); elapsed > 300*time.Millisecond {
			violation = fmt.Errorf("the query took %s, expected about 100ms", elapsed)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
