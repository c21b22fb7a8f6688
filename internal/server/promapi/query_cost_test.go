package promapi

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"syscall"
	"testing"
	"time"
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
		`max_over_time(vector(1)[1001s:1ms])`:                            "steps of the subqueries",
		`max_over_time((absent_over_time(none[1m]) or none)[834s:1ms])`:  "steps of the subqueries",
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

func readCPUTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Error(err)
	}
	return time.Duration(usage.Utime.Nano())
}

// measureIdleTime returns a lower bound of the time until stop in which all other goroutines were blocked. A goroutine
// whose thread waits for a core counts as running, so load only lowers the result.
func measureIdleTime(stop <-chan struct{}) (idleTime time.Duration) {
	const interval = 10 * time.Millisecond
	counts := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	for {
		select {
		case <-stop:
			return idleTime
		case <-time.After(interval):
			if metrics.Read(counts); counts[0].Value.Uint64()+counts[1].Value.Uint64() <= 1 {
				idleTime += interval
			}
		}
	}
}

// After its timeout, a query may use a fifth of the CPU time of the cheapest match on one of its 50 series.
// That ratio depends on neither the speed nor the load of the machine. The query may also be blocked for one more timeout.
// Together they bound the elapsed time, except for that in which the machine does not run the process.
func TestMatchesOfManySeriesEndAtTheTimeout(t *testing.T) {
	period := makePeriod(t, countFunction+" by (name)", 60, 0, 60)
	period.Rule.Labels = map[string]string{"a": strings.Repeat("x", 80_000)}
	handler := newTestHandler(makeResults(t, 50, selectAllWindows, period), defaultLimits)
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // The CPU time of a collection depends on the number of idle cores.
	startCPUTime := readCPUTime(t)
	regexp.MustCompile("^(?s:(?:.*x){1000})$").FindStringSubmatchIndex(period.Rule.Labels["a"][:16_000])
	maxCPUTime := readCPUTime(t) - startCPUTime
	const timeout = 300 * time.Millisecond
	for _, expression := range []string{
		`label_replace(calls, "b", "y", "a", "(?:.*x){1000}")`,
		fmt.Sprintf(`calls{a=~%q}`, strings.Repeat("(?:.*x){1000}", 20)),
		fmt.Sprintf(`absent(calls{a!~%q})`, strings.Repeat("(?:.*x){1000}", 20)+`\Qx`),
	} {
		cpuTimeAtTimeout := make(chan time.Duration, 1)
		responded, idleTime := make(chan struct{}), make(chan time.Duration, 1)
		time.AfterFunc(timeout, func() {
			cpuTimeAtTimeout <- readCPUTime(t)
			idleTime <- measureIdleTime(responded)
		})
		query := formatRangeQuery(expression, 60, 60) + "&timeout=" + timeout.String()
		checkResponse(t, handler, query, http.StatusServiceUnavailable, "timeout")
		close(responded)
		if actual := <-idleTime; actual > timeout {
			t.Errorf("%.30s was blocked for %s after its timeout, expected at most %s", expression, actual, timeout)
		}
		startCPUTime = <-cpuTimeAtTimeout
		if cpuTime := readCPUTime(t) - startCPUTime; cpuTime > maxCPUTime {
			t.Errorf("%.30s used %s of CPU time after its timeout, expected at most %s", expression, cpuTime, maxCPUTime)
		}
	}
}

// An alternative that never matches makes a pattern costly enough to be interruptible.
func TestInterruptibleMatchesChangeNoResponse(t *testing.T) {
	period := makePeriod(t, countFunction+" by (name)", 60, 0, 600)
	period.Rule.Labels = map[string]string{"a": "é\n" + strings.Repeat("x", 10_000)}
	handler := newTestHandler(makeResults(t, 3, selectAllWindows, period), defaultLimits)
	for _, format := range []string{
		`calls{a=~"é.x+|%s"}`, `calls{a!~"é.x+|%s"}`, `calls{a=~"x+|%s"}`, `calls{a!~"x+|%s"}`,
		`label_replace(calls, "b", "$1-${rest}", "a", "(..)x*(?P<rest>x)|%s")`,
		`label_replace(calls, "b", "y", "a", "x+|%s")`,
		`label_replace(calls, "a", "", "a", ".*|%s")`,
		`label_replace(calls, "", "y", "a", ".*|%s")`,
		`label_replace(calls, "name", "same", "a", ".*|%s")`,
		`label_replace(sum_over_time(calls[2m]), "__name__", "renamed", "a", ".*|%s")`,
		`label_replace(label_replace(calls, "b", "y", "a", ".*|%s"), "c", "<$1>", "name", "([01])")`,
		`label_replace(count_values without () ("v", timestamp(calls)), "v", "", "a", ".*|%s")`,
	} {
		for _, end := range []int64{120, 600} {
			expected := sendRequest(handler, formatRangeQuery(fmt.Sprintf(format, "z"), 120, end))
			actual := sendRequest(handler, formatRangeQuery(fmt.Sprintf(format, "(?:yz){1000}"), 120, end))
			if actual.Body.String() != expected.Body.String() {
				t.Errorf("%s until %d: the response is %.200s, expected %.200s", format, end, actual.Body, expected.Body)
			}
		}
	}
}

// Each of the 5,000 series has one sample, but would reserve 80 KB.
func TestSparseSeriesReserveNoSamples(t *testing.T) {
	period := makePeriod(t, "histogram_over_time(span.v, 30)", 60, 0, 60)
	handler := newTestHandler(makeResults(t, 1, selectAllWindows, period), defaultLimits)
	const values = `count_values("v", vector(time()))`
	for _, expression := range []string{values, `sum by (v) (abs(` + values + `))`, `(calls * on() group_right() ` + values + `)`} {
		query := formatRangeQuery(`count(last_over_time(`+expression+`[5s:1ms]))`, 70, 70)
		requireNoError(t, checkAllocation(func() { checkResponse(t, handler, query, http.StatusOK, `"5000"`) }))
	}
}

func TestSeriesOfCountValuesAreBounded(t *testing.T) {
	period := makePeriod(t, countFunction+" by (name)", 60, 0, 60)
	period.Rule.Labels = map[string]string{"a": strings.Repeat("x", 100_000)}
	handler := newTestHandler(makeResults(t, 1, selectAllWindows, period), defaultLimits)
	formatQuery := func(expression, rangeText string) string {
		return formatRangeQuery(fmt.Sprintf(`count(last_over_time(%s[%s:1ms]))`, expression, rangeText), 70, 70)
	}
	for expression, rangeText := range map[string]string{
		`count_values("v", vector(time()))`:             "530s",
		`count_values by (a) ("v", calls * 0 + time())`: "2700ms",
		`count_values without () ("v", calls * time())`: "2700ms",
	} {
		checkResponse(t, handler, formatQuery(expression, rangeText), http.StatusUnprocessableEntity, "series of count_values")
	}
	checkResponse(t, handler, formatQuery(`count_values by (a) ("v", calls)`, "2700ms"), http.StatusOK, `"1"`)
}
