package promapi

import (
	"net/http"
	"testing"
)

func TestDeletedRuleHidesNoCounterView(t *testing.T) {
	handler := newConstantHandler(t, 2, makePeriod(t, countFunction, 60, 600, 7200),
		renamePeriod("calls_total", makePeriod(t, "sum_over_time(span.v)", 60, 0, 600)))
	checkWithoutWarning(t, handler, formatInstantQuery("increase(calls_total[5m])", 900), `"300"`)
	checkWithoutWarning(t, handler, formatInstantQuery("increase(sum(calls_total)[5m:])", 900), `"300"`)
	checkWithoutWarning(t, handler, formatInstantQuery("calls_total", 300), `"120"`)
	checkResponse(t, handler, formatRangeQuery("calls_total", 300, 900), http.StatusOK, "omits the windows of rule")
}

func TestPatternsSelectCounters(t *testing.T) {
	handler := newConstantHandler(t, 1, makePeriod(t, countFunction, 60, 0, 7200))
	for expression, expected := range map[string]string{
		`sum({__name__=~".*calls_total"})`:        `"300"`,
		`increase({__name__=~".*_total"}[2m])`:    `"120"`,
		`calls_total{rule_version=~""}`:           `"300"`,
		`sum({__name__=~"calls.*"})`:              `"60"`,
		`sum({__name__=~".+",__name__!="calls"})`: `"result":[]`,
	} {
		checkWithoutWarning(t, handler, formatInstantQuery(expression, 300), expected)
	}
}
