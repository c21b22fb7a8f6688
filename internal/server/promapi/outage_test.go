package promapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/query"
	"github.com/spanfold/spanfold/internal/state"
)

// setOutages is setProgress with outages of all collectors. Each has its first and its last second after midnight.
func setOutages(source *results, settleDelay, now int64, outages ...[2]int64) {
	cursor := state.MergeCursor{SealedBefore: (midnight + now - settleDelay - 600) / 60 * 60}
	cursor.CoveredTime = midnight + now - settleDelay + state.SettleDelaySeconds
	snapshot := &state.Snapshot{
		Settings: state.Settings{
			Window: time.Minute, Lateness: 10 * time.Minute, Hold: state.DefaultHold, FlushInterval: 10 * time.Second,
		},
		Cursors: state.Cursors{Merge: []state.MergeCursor{cursor}},
	}
	for _, outage := range outages {
		if outage[0] <= now {
			snapshot.Coordinator.Interruptions = append(snapshot.Coordinator.Interruptions, state.Interruption{
				Cause: state.CauseNoCollector, IsOngoing: now <= outage[1],
				Start: midnight + outage[0], End: midnight + min(outage[1], now),
			})
		}
	}
	source.Coverage = query.NewCoverage(snapshot, midnight+now)
}

// makeOutageResults has one span per second, except in (900, 1260]. Clients have retried 30 of those.
func makeOutageResults(t *testing.T) *results {
	listValues := func(minuteEnd int64) []int64 {
		if minuteEnd <= 900 || minuteEnd > 1260 {
			return make([]int64, 60)
		}
		return make([]int64, 30*(minuteEnd/1260))
	}
	return makeSpanResults(t, listValues, makePeriod(t, countFunction, 60, 0, 7200),
		renamePeriod("hourly", makePeriod(t, countFunction, 3600, 0, 7200)))
}

func TestOutageResolvesNoAlert(t *testing.T) {
	source := makeOutageResults(t)
	for now := int64(900); now < 1800; now += 5 {
		setOutages(source, 15, now, [2]int64{900, 1259})
		expectedStatus, expected := http.StatusOK, `,"1"]`
		if 960+300 <= now && now < 1320+20 { // The first complete window ends at 1320.
			expectedStatus, expected = http.StatusServiceUnavailable, "results are stalled"
		}
		for _, expression := range []string{"sum(rate(calls_total[1m]))", "rate(calls_total[5m])", "calls / 60"} {
			checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery(expression, now),
				expectedStatus, expected)
		}
	}
}

func TestOutageResolvesNoAlertOfADelayedClient(t *testing.T) {
	const clientDelay = 30
	source := makeOutageResults(t)
	for queryTime := int64(900); queryTime < 1800; queryTime += 5 {
		setOutages(source, 15, queryTime+clientDelay, [2]int64{900, 1259})
		expectedStatus, expected := http.StatusOK, `,"1"]`
		if 960+300 <= queryTime && queryTime < 1320 {
			expectedStatus, expected = http.StatusServiceUnavailable, "results are stalled"
		}
		for _, expression := range []string{"sum(rate(calls_total[1m]))", "rate(calls_total[5m])", "calls / 60"} {
			checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery(expression, queryTime),
				expectedStatus, expected)
		}
	}
}

func TestRateOmitsInterruptedWindows(t *testing.T) {
	source := makeOutageResults(t)
	setOutages(source, 45, 3700, [2]int64{900, 1259})
	checkFromEveryStart(t, source, "rate(calls_total[2m])", 900, "1 1 _ _ _ _ _ 1 1", "incomplete")
	checkFromEveryStart(t, source, "increase(calls_total[2m])", 900, "120 60 0 0 0 0 30 90 120", "incomplete")
	handler := newTestHandler(source, defaultLimits)
	for expression, expected := range map[string]string{
		"rate(calls_total[1h])": "1", "increase(calls_total[1h])": "3270", "3600 * rate(hourly_total[1h])": "3270",
	} {
		checkResponse(t, handler, formatInstantQuery(expression, 3700),
			http.StatusOK, `"`+expected+`"]}]},"warnings":["results are incomplete`)
	}
}

func TestMissingCollectorsWarnOnlyInTheirUnsealedWindows(t *testing.T) {
	source := makeResults(t, 1, selectAllWindows, makePeriod(t, countFunction, 60, 0, secondsPerDay))
	cursor := state.MergeCursor{ConsumerCursor: state.ConsumerCursor{StepCursor: state.StepCursor{Responsive: &state.Progress{CoveredTime: midnight + 1210}}}, SealedBefore: midnight + 600}
	snapshot := &state.Snapshot{
		Settings: state.Settings{Window: time.Minute, Lateness: 10 * time.Minute, FlushInterval: 10 * time.Second},
		Cursors:  state.Cursors{Merge: []state.MergeCursor{cursor}},
	}
	snapshot.Coordinator.Interruptions.Add(state.Interruption{
		Cause: state.CauseMissing, Collectors: []string{"a", "b"}, Start: midnight + 300, End: midnight + 1230,
	})
	source.Coverage = query.NewCoverage(snapshot, midnight+1230)
	handler := newTestHandler(source, defaultLimits)
	for _, expected := range []string{`"60"`, "missing collectors: a, b"} {
		checkResponse(t, handler, formatInstantQuery("increase(calls_total[1m])", 1230), http.StatusOK, expected)
	}
	checkWithoutWarning(t, handler, formatInstantQuery("increase(calls_total[1m])", 600), `"60"`)
}

func TestWindowIsInterruptedOnlyByAFifthOfOutages(t *testing.T) {
	// The window that ends at 960 has ten spans per second, and every other has one.
	source := makeSpanResults(t, func(minuteEnd int64) []int64 {
		if minuteEnd == 960 {
			return make([]int64, 600)
		}
		return make([]int64, 60)
	}, makePeriod(t, countFunction, 60, 0, 7200))
	for name, test := range map[string]struct {
		outages  [][2]int64
		expected string
	}{
		"the last 11 s":           {[][2]int64{{949, 965}}, "10"},
		"the last 12 s":           {[][2]int64{{948, 965}}, "1"},
		"the first 11 s":          {[][2]int64{{895, 910}}, "10"},
		"5 s at each end":         {[][2]int64{{893, 904}, {955, 966}}, "10"},
		"6 s at each end":         {[][2]int64{{894, 905}, {954, 965}}, "1"},
		"two records of the same": {[][2]int64{{950, 965}, {951, 965}}, "10"},
	} {
		t.Run(name, func(t *testing.T) {
			setOutages(source, 15, 1000, test.outages...)
			for _, expression := range []string{"irate(calls_total[2m])", "rate(calls_total[1m])", "calls / 60"} {
				checkResponse(t, newTestHandler(source, defaultLimits), formatInstantQuery(expression, 1000),
					http.StatusOK, `,"`+test.expected+`"]`)
			}
		})
	}
}
