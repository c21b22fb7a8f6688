package promapi

import (
	"net/http"
	"testing"
)

func TestShortRangeOfARatioCoversOnePeriod(t *testing.T) {
	source := makeSpanResults(t, listGrowingValues, makePeriod(t, countFunction, 60, 0, 7200),
		renamePeriod("slow", makePeriod(t, countFunction, 240, 0, 7200)))
	for _, expression := range []string{
		"sum(increase(slow_total[1m])) / sum(increase(calls_total[1m]))",
		"sum_over_time(slow[1m]) / scalar(sum_over_time(calls[1m]))",
	} {
		checkFromEveryStart(t, source, expression, 720, "1 _ _ _ 1", "different intervals", "is shorter than")
	}
}

func TestOperandsRepeatTheSameUnsettledSteps(t *testing.T) {
	source := makeSpanResults(t, listGrowingValues, makePeriod(t, countFunction, 60, 0, 7200))
	setProgress(source, 600, 1200, 1270)
	checkRangeQuery(t, source, "increase(calls_total[3m]) / sum_over_time(calls[3m])", 1140, "1 1 1", "not settled")
}

func TestRangeStartsAtAChangeOfFunctionOrArgument(t *testing.T) {
	for _, test := range []struct{ before, after, expression, expected string }{
		{"avg_over_time(duration / 1ms)", "avg_over_time(duration / 1s)", "count_over_time(calls[5m])", "1"},
		{countFunction, "sum_over_time(span.bytes)", "increase(calls_total[5m])", "120"},
		{countFunction, "rate()", "max_over_time(calls[5m])", "1"},
	} {
		handler := newConstantHandler(t, 2,
			makePeriod(t, test.before, 60, 0, 600), makePeriod(t, test.after, 60, 600, 7200))
		checkResponse(t, handler, formatInstantQuery(test.expression, 660), http.StatusOK,
			`"`+test.expected+`"]}]},"warnings":["the type, unit or bounds`)
		checkWithoutWarning(t, handler, formatInstantQuery("increase(calls_count[5m])", 660), `"300"`)
	}
}

func TestUnrelatedOperandsEmptyNoSelector(t *testing.T) {
	source := makeSpanResults(t, listGrowingValues, makePeriod(t, countFunction, 60, 0, 7200),
		renamePeriod("slow", makePeriod(t, countFunction, 240, 0, 7200)))
	const fast, slow = "sum(increase(calls_total[1m]))", "sum(increase(slow_total[1m]))"
	for _, expression := range []string{
		fast + " / " + fast + " or " + slow + " / " + slow,
		fast + " > bool scalar(vector(0)) or " + slow,
	} {
		checkRangeQuery(t, source, expression, 720, "1 1 1 1 1", "is shorter than")
	}
}
