package promapi

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/common/model"

	"github.com/spanfold/spanfold/internal/ruleset"
)

var seedCount = flag.Uint64("seed-count", 100, "number of random histories to compare with the model")

// The model follows docs/querying.md, second by second. Its times are seconds after midnight.
const historyStart, historyEnd = -3600, 3600

var modelBounds = [][]int64{{10, 20}, {20, 30}}

type modelWindow struct {
	rule       string
	start, end int64
	layout     int // An index of modelBounds.
}

// history is two histogram rules, "a" and "b", that read the same spans.
type history struct {
	windows []modelWindow // By rule, and then by time.
	values  map[int64][]int64
	outages [][2]int64 // Each is whole minutes.
	// A window seals 600 s after it settles.
	now, settleDelay int64
	source           *results
	// defect names a rule that the model ignores, or is "".
	defect string
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func alignToMinute(second int64) int64 { return (midnight+second)/60*60 - midnight }

func drawHistory(t *testing.T, random *rand.Rand) *history {
	drawn := &history{values: map[int64][]int64{}, now: random.Int64N(2400), settleDelay: 11 + random.Int64N(9)}
	for minuteEnd := int64(historyStart); minuteEnd < 2*historyEnd; minuteEnd += 60 {
		for range random.IntN(4) {
			drawn.values[minuteEnd] = append(drawn.values[minuteEnd], drawElement[int64](random, 5, 25))
		}
	}
	for start := drawn.now - 2400 + random.Int64N(3000); start < drawn.now; start += 600 + random.Int64N(1200) {
		first := alignToMinute(start)
		drawn.outages = append(drawn.outages, [2]int64{first, first + 59 + 60*random.Int64N(7)})
	}
	var periods []ruleset.Period
	for _, rule := range []string{"a", "b"} {
		for start := int64(historyStart); start < historyEnd; start += drawElement[int64](random, 0, 0, 0, 600) {
			interval, layout := drawElement[int64](random, 60, 60, 120, 300), drawElement(random, 0, 0, 0, 1)
			start += (interval - (midnight+start)%interval) % interval
			end := start + interval*(1+random.Int64N(3600/interval))
			bounds := modelBounds[layout]
			function := fmt.Sprintf("histogram_over_time(span.v, %d, %d)", bounds[0], bounds[1])
			periods = append(periods, renamePeriod(rule, makePeriod(t, function, interval, start, end)))
			for ; start < end; start += interval {
				drawn.windows = append(drawn.windows, modelWindow{rule, start, start + interval, layout})
			}
		}
	}
	drawn.source = makeSpanResults(t, func(minuteEnd int64) []int64 { return drawn.values[minuteEnd] }, periods...)
	setOutages(drawn.source, drawn.settleDelay, drawn.now, drawn.outages...)
	return drawn
}

func (drawn *history) isInterrupted(start, end int64) bool {
	return slices.ContainsFunc(drawn.outages, func(outage [2]int64) bool {
		return 5*(min(end, outage[1]+1)-max(start, outage[0])) >= end-start
	})
}

func (drawn *history) listWindows(start, end int64) []modelWindow {
	isOutside := func(window modelWindow) bool { return window.end <= start || window.end > end }
	return slices.DeleteFunc(slices.Clone(drawn.windows), isOutside)
}

// findSettledEnd returns the end of the newest settled minute. None settles from an outage until 10 s after it.
func (drawn *history) findSettledEnd() int64 {
	for _, outage := range drawn.outages {
		if drawn.now-drawn.settleDelay < outage[1] && drawn.defect != "unsettled outage" {
			return min(outage[0], alignToMinute(drawn.now-drawn.settleDelay))
		}
	}
	return alignToMinute(drawn.now - drawn.settleDelay)
}

// modelQuery applies one function to the buckets of both rules. It is an instant query if first equals last.
type modelQuery struct {
	*history
	function                            string
	duration, offset, first, last, step int64
	// isSplit says, for each second since historyStart, whether it is inside a window for which isAligned is true.
	isSplit [2*historyEnd - historyStart + 600]bool
}

// modelResponse omits zeros, because the model does not say when a series without spans exists.
type modelResponse struct {
	points                                              map[string]float64 // By rule, bound, partial label and time.
	isUnavailable, hasCoverageWarning, hasLayoutWarning bool
}

func drawQuery(drawn *history, random *rand.Rand) *modelQuery {
	call := &modelQuery{
		history: drawn, function: drawElement(random, "rate", "rate", "irate", "increase", "sum_over_time"),
		duration: drawElement(random, 60, 300, 1+random.Int64N(1500)),
		offset:   drawElement[int64](random, 0, 0, 300, 690),
		first:    drawn.now, last: drawn.now, step: 20 + random.Int64N(400),
	}
	if random.IntN(2) == 0 {
		call.last = drawn.now - 60 - random.Int64N(1200)
		call.first = call.last - random.Int64N(4)*call.step
	}
	for _, window := range drawn.windows {
		for second := window.start + 1; second < window.end && call.isAligned(window); second++ {
			call.isSplit[second-historyStart] = true
		}
	}
	return call
}

func (call *modelQuery) isRate() bool { return strings.HasSuffix(call.function, "rate") }

func (call *modelQuery) isAligned(window modelWindow) bool {
	return call.isRate() || window.end-window.start <= call.duration && call.defect != "shared period"
}

// findBoundary returns the nearest boundary in a direction, which is 1 or -1.
func (call *modelQuery) findBoundary(second, direction int64) int64 {
	for second > historyStart && call.isSplit[second-historyStart] {
		second += direction
	}
	return second
}

// findEnd returns the time at which a step's range ends, or false if the query fails.
func (call *modelQuery) findEnd(step int64) (end int64, isAvailable bool) {
	end = step - call.offset
	isCurrent := end == call.now
	if isCurrent && call.defect == "constant delay" {
		end = alignToMinute(step - call.settleDelay)
	} else if isCurrent {
		end = step - 20
	}
	if unsettled := call.listWindows(call.findSettledEnd(), end); len(unsettled) > 0 {
		isOverdue := func(window modelWindow) bool { return step-call.offset >= window.end+300 }
		isInstant, isTooOld := call.first == call.last, slices.ContainsFunc(unsettled, isOverdue)
		if isInstant && isTooOld {
			return 0, false
		}
		if !isTooOld && (isInstant || call.isRate() || call.function == "increase" && call.duration > call.step) {
			end = call.findSettledEnd()
		}
	}
	if !isCurrent {
		return end, true
	}
	for previous := step; end < previous && call.defect != "last complete window"; {
		previous = end
		newestByRule := map[string]modelWindow{}
		for _, window := range call.listWindows(historyStart, previous) {
			newestByRule[window.rule] = window
		}
		for _, window := range newestByRule {
			isStale := previous-window.end >= window.end-window.start
			if isStale || !call.isInterrupted(window.start, window.end) {
				continue
			}
			if step >= window.end+300 {
				return 0, false
			}
			end = min(end, window.start)
		}
	}
	return end, true
}

// findLayoutChange returns the last time in (start, end] at which a rule changes its bounds.
func (call *modelQuery) findLayoutChange(start, end int64) (change int64, exists bool) {
	windows := call.listWindows(start, end)
	for index := 1; index < len(windows) && call.defect != "one layout"; index++ {
		before, after := windows[index-1], windows[index]
		if before.rule == after.rule && before.layout != after.layout && (!exists || after.start > change) {
			change, exists = after.start, true
		}
	}
	return change, exists
}

func (call *modelQuery) findPeriod(rangeEnd int64, expected *modelResponse) (start, end int64) {
	start, end = call.findBoundary(rangeEnd-call.duration, -1), call.findBoundary(rangeEnd, -1)
	if call.isRate() {
		start = min(start, call.findBoundary(end-1, -1))
	}
	if settledEnd := call.findSettledEnd(); alignToMinute(rangeEnd) > settledEnd {
		end = call.findBoundary(settledEnd, -1)
	}
	for ; call.function == "irate" && start < end; end = call.findBoundary(end-1, -1) {
		previous := call.findBoundary(end-1, -1)
		if end-previous > 1 && !call.isInterrupted(previous, end) {
			start = previous
			break
		}
	}
	for {
		change, exists := call.findLayoutChange(start, end)
		if !exists {
			return start, end
		}
		expected.hasLayoutWarning = true
		if next := call.findBoundary(change, 1); next < end {
			return next, end
		}
		end = call.findBoundary(change, -1)
		if call.isRate() {
			start = min(start, call.findBoundary(end-1, -1))
		}
	}
}

// roundPeriod extends the aligned windows in (start, end] by whole windows, to where the rules have none.
func (call *modelQuery) roundPeriod(start, end int64) (first, last int64) {
	var interval int64
	first, last = end, start
	for _, window := range call.listWindows(start, end) {
		if call.isAligned(window) {
			first, last = min(first, window.start), max(last, window.end)
			interval = max(interval, window.end-window.start)
		}
	}
	for interval > 0 && first > start {
		first -= interval
	}
	for interval > 0 && last+interval <= end {
		last += interval
	}
	return first, last
}

func (call *modelQuery) isOmitted(second int64) bool {
	return call.isRate() && call.defect != "omitted windows" &&
		call.isInterrupted(call.findBoundary(second-1, -1), call.findBoundary(second, 1))
}

func (call *modelQuery) addStep(expected *modelResponse, step, rangeEnd int64, partial string) {
	start, end := call.findPeriod(rangeEnd, expected)
	first, last := call.roundPeriod(start, end)
	sums, uncoveredSeconds, divisor := map[string]float64{}, map[string]int64{}, 0.0
	for _, window := range call.listWindows(start, end) {
		uncoveredSeconds[window.rule] = last - first
		for minuteEnd := window.start + 60; minuteEnd <= window.end && !call.isOmitted(window.end); minuteEnd += 60 {
			for _, value := range call.values[minuteEnd] {
				sums[fmt.Sprintln(window.rule, "+Inf", partial, step)]++
				for _, bound := range modelBounds[window.layout] {
					if value <= bound {
						sums[fmt.Sprintln(window.rule, bound, partial, step)]++
					}
				}
			}
		}
	}
	for _, window := range call.windows {
		uncoveredSeconds[window.rule] -= max(min(window.end, last)-max(window.start, first), 0)
	}
	for _, seconds := range uncoveredSeconds {
		expected.hasCoverageWarning = expected.hasCoverageWarning || seconds > 0
	}
	for minuteEnd := first + 60; minuteEnd <= last; minuteEnd += 60 {
		isCovered := call.findBoundary(minuteEnd-1, 1) >= minuteEnd
		if !call.isOmitted(minuteEnd) && (isCovered || call.defect != "whole range") {
			divisor += 60
		}
	}
	for key, sum := range sums {
		expected.points[key] = sum
		if call.isRate() {
			expected.points[key] /= divisor
		}
	}
}

func (call *modelQuery) computeExpected() modelResponse {
	expected, partial := modelResponse{points: map[string]float64{}}, ""
	reachesUnsealed := alignToMinute(call.last-call.offset) > alignToMinute(call.now-call.settleDelay-600)
	if reachesUnsealed || call.last == call.now && call.offset < 660 {
		partial = "true"
	}
	for step := call.first; step <= call.last; step += call.step {
		end, isAvailable := call.findEnd(step)
		if !isAvailable {
			return modelResponse{isUnavailable: true}
		}
		if call.defect == "one series" && end < call.now-720 {
			call.addStep(&expected, step, end, "")
		} else {
			call.addStep(&expected, step, end, partial)
		}
	}
	return expected
}

func (call *modelQuery) formatRequest() string {
	view := "_bucket"
	if call.function == "sum_over_time" {
		view = ":bucket"
	}
	operand := fmt.Sprintf(`label_replace(%s(RULE%s[%ds] offset %ds), "rule", "RULE", "", "")`,
		call.function, view, call.duration, call.offset)
	expression := strings.ReplaceAll(operand, "RULE", "a") + " or " + strings.ReplaceAll(operand, "RULE", "b")
	if call.first == call.last {
		return formatInstantQuery(expression, call.last)
	}
	return fmt.Sprintf("query_range?start=%d&end=%d&step=%d&query=%s",
		midnight+call.first, midnight+call.last, call.step, url.QueryEscape(expression))
}

func (call *modelQuery) fetchActual(t *testing.T, handler http.Handler) modelResponse {
	recorder := sendRequest(handler, call.formatRequest())
	text := recorder.Body.String()
	if recorder.Code == http.StatusServiceUnavailable {
		return modelResponse{isUnavailable: true}
	} else if recorder.Code != http.StatusOK {
		t.Fatalf("%s: the response is %s", call.formatRequest(), text)
	}
	var body struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  model.SamplePair
				Values []model.SamplePair
			}
		}
	}
	requireNoError(t, json.Unmarshal([]byte(text), &body))
	actual := modelResponse{
		points:             map[string]float64{},
		hasCoverageWarning: strings.Contains(text, "not evaluated"),
		hasLayoutWarning:   strings.Contains(text, "bounds of"),
	}
	for _, series := range body.Data.Result {
		for _, point := range append(series.Values, series.Value) {
			if names := series.Metric; point.Value != 0 {
				key := fmt.Sprintln(names["rule"], names["le"], names["partial"], point.Timestamp.Unix()-midnight)
				actual.points[key] = float64(point.Value)
			}
		}
	}
	return actual
}

// compareWithModel returns the first difference in the random queries of one random history.
func compareWithModel(t *testing.T, seed uint64, defect string) error {
	random := rand.New(rand.NewPCG(seed, 0))
	drawn := drawHistory(t, random)
	drawn.defect = defect
	handler := newTestHandler(drawn.source, defaultLimits)
	mayBeStalled := slices.ContainsFunc(drawn.outages, func(outage [2]int64) bool { return outage[1] > drawn.now-840 })
	for range 20 {
		call := drawQuery(drawn, random)
		actual, expected := call.fetchActual(t, handler), call.computeExpected()
		isEmptyStall := actual.isUnavailable && len(expected.points) == 0 && mayBeStalled
		if !isEmptyStall && fmt.Sprint(actual) != fmt.Sprint(expected) {
			return fmt.Errorf("seed=%d now=%d outages=%v: %s: the response is %#v, expected %#v",
				seed, drawn.now, drawn.outages, call.formatRequest(), actual, expected)
		}
	}
	return nil
}

func TestRandomHistoriesMatchTheModel(t *testing.T) {
	for seed := range *seedCount {
		if err := compareWithModel(t, seed, ""); err != nil {
			t.Error(err)
		}
	}
}

func TestComparisonDetectsAModelWithoutEachRule(t *testing.T) {
	for _, defect := range []string{
		"one series", "whole range", "constant delay", "shared period", "last complete window", "omitted windows",
		"one layout", "unsettled outage",
	} {
		for seed := uint64(0); compareWithModel(t, seed, defect) == nil; seed++ {
			if seed == 300 {
				t.Fatalf("no seed detects the defect %q", defect)
			}
		}
	}
}
