package promapi

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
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
