package simulation_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/state"
)

var counterNamePattern = regexp.MustCompile(`_(total|count|bucket|sum)$|^spanfold_counters_`)

func isCounterSeries(series prompb.TimeSeries) bool {
	return counterNamePattern.MatchString(series.Labels[0].Value)
}

// storeCounters stores all samples or none. Like Prometheus, it accepts a repetition only of a series' newest sample.
func (backend *exportBackend) storeCounters(seriesList []prompb.TimeSeries) error {
	accepted := map[string]prompb.Sample{}
	for _, series := range seriesList {
		name, sample := series.ToLabels(&labels.ScratchBuilder{}, nil).String(), series.Samples[0]
		stored := backend.counters[name]
		switch {
		case sample.Timestamp/1000 < backend.headTime-3600:
			return &export.RejectedError{Message: "out of bounds", IsTooOld: true}
		case len(stored) == 0 || stored[len(stored)-1].Timestamp < sample.Timestamp:
			accepted[name] = sample
		case stored[len(stored)-1].Timestamp > sample.Timestamp:
			return &export.RejectedError{Message: "out of order sample"}
		case math.Float64bits(stored[len(stored)-1].Value) != math.Float64bits(sample.Value):
			return &export.RejectedError{Message: "a sample has changed"}
		}
	}
	for name, sample := range accepted {
		backend.counters[name], backend.headTime = append(backend.counters[name], sample), max(backend.headTime, sample.Timestamp/1000)
	}
	return nil
}

func startCounterRun(cluster *cluster, maxSeries int) *exportRun {
	run := startExportRun(cluster)
	run.backend.counters, run.backend.maxCounterSeries = map[string][]prompb.Sample{}, maxSeries
	cluster.restartAllNodes()
	cluster.waitUntil(recoveryTimeout, run.checkCountersAreCurrent)
	cluster.sleep(cluster.settings.Lateness + 3*cluster.settings.Window) // No late span precedes the counters.
	return run
}

func (run *exportRun) checkCountersAreCurrent() error {
	snapshot := run.readSnapshot()
	for _, cursor := range snapshot.Cursors.Exports[state.KindWriteCounters] {
		if cursor.Export.Sequence < snapshot.FindSettledBoundary() {
			return fmt.Errorf("the counters are at %+v, expected the window end %d", cursor.Export, snapshot.FindSettledBoundary())
		}
	}
	return nil
}

func (run *exportRun) sendCustomerSpans(customers []int, lateness time.Duration) {
	var spans []testSpan
	for _, customer := range customers {
		span := testSpan{endTime: run.Now().Add(-lateness), customer: customer}
		binary.BigEndian.PutUint64(span.traceID[8:], run.Random.Uint64())
		spans = append(spans, span)
	}
	run.exportSpans(drawElement(run.cluster, run.listMachines(state.RoleCollector)...), spans)
}

// checkCounters expects each counter to start at 0, to have a sample at every window end that was not withheld, never to
// decrease, never to exceed the sum of the sealed results up to its time, and to reach their total.
func (run *exportRun) checkCounters() error {
	if err := run.recordSealedResults(); err != nil {
		return err
	}
	sumResults := func(series string, seconds int64) (sum float64) {
		for key, bits := range run.sealedBits {
			if key.series == series && key.time <= seconds && bits != value.StaleNaN {
				sum += math.Float64frombits(bits)
			}
		}
		return sum
	}
	seriesNames := map[string]bool{}
	for key := range run.sealedBits {
		seriesNames[key.series] = true
	}
	if len(seriesNames) == 0 {
		return errors.New("no result is sealed")
	}
	for _, series := range slices.Sorted(maps.Keys(seriesNames)) {
		for _, suffix := range []string{"_total", "_count"} {
			samples := run.backend.counters[strings.Replace(series, `", `, suffix+`", `, 1)]
			if expected := sumResults(series, math.MaxInt64); len(samples) == 0 || samples[0].Value != 0 || samples[len(samples)-1].Value != expected {
				return fmt.Errorf("%s of %s has the samples %v, expected them to rise from 0 to %v", suffix, series, samples, expected)
			}
			for index, sample := range samples[1:] {
				seconds, previous := sample.Timestamp/1000, samples[index]
				isInRange := previous.Value <= sample.Value && sample.Value <= sumResults(series, seconds)
				nextEnd := previous.Timestamp/1000 + run.settings.WindowSeconds()
				for nextEnd < seconds && run.withheldEnds[nextEnd] {
					nextEnd += run.settings.WindowSeconds()
				}
				if !isInRange || seconds != nextEnd {
					return fmt.Errorf("%s of %s has %v after %v, and the results add up to %v", suffix, series, sample, previous, sumResults(series, seconds))
				}
			}
		}
	}
	return run.checkNoCounterIsRefused()
}

func (run *exportRun) checkNoCounterIsRefused() error {
	for _, cursor := range run.readSnapshot().Cursors.Exports[state.KindWriteCounters] {
		if cursor.Export.Rejection.TotalCount > 0 || cursor.Export.SkippedWindows.TotalCount > 0 {
			return fmt.Errorf("a cursor reports lost samples: %+v", cursor.Export)
		}
	}
	return nil
}

func (run *exportRun) waitUntilCountersAreExact() {
	run.waitUntil(recoveryTimeout, run.checkSealed)
	run.waitUntil(recoveryTimeout, run.checkCounters)
}

func TestCountersAreExactUnderFaults(t *testing.T) {
	t.Parallel()
	runSeedRange(t, (*seedCount+3)/4, func(cluster *cluster) {
		if cluster.DrawChance(0.5) {
			cluster.largeRules.LargeRuleBytes = 1 // Every window is read from shards.
		}
		run := startCounterRun(cluster, 1000)
		run.backend.failureRate, run.withheldEnds = 0.1, map[int64]bool{}
		run.sendCustomerSpans([]int{0}, 0)
		for range 100 {
			cluster.startActivity(cluster.DrawDuration(2*trafficDuration), func() {
				run.sendCustomerSpans([]int{run.Random.IntN(6)}, cluster.DrawDuration(cluster.settings.Lateness+time.Second))
			})
		}
		for range 4 {
			// An apply may fail during a fault.
			cluster.startActivity(cluster.DrawDuration(trafficDuration), func() { _ = run.applyNewVersions() })
		}
		for cluster.startFaults(3 * trafficDuration); cluster.runningCount > 0; {
			for _, times := range cluster.readSnapshot().ListWithheldTimes() {
				for end := times.Start; end <= min(times.End, cluster.Now().Unix()); end += cluster.settings.WindowSeconds() {
					run.withheldEnds[end] = true
				}
			}
			cluster.sleep(time.Second)
		}
		run.waitUntilCountersAreExact()
	})
}

func TestCountersAddLateSpansBeforeTheSeal(t *testing.T) {
	t.Parallel()
	setLateness := func(settings *state.Settings) { settings.Lateness = 10 * time.Minute }
	failures := newClusterWithHold(1, state.DefaultHold, setLateness).runToCompletion(func(cluster *cluster) {
		run := startCounterRun(cluster, 1000)
		for count, lateness := range []time.Duration{0, 3 * time.Minute, time.Minute} {
			run.sendCustomerSpans([]int{0}, lateness)
			cluster.waitUntil(45*time.Second, run.checkNewestCounter(float64(count+1)))
		}
		cluster.sleep(cluster.settings.Lateness)
		run.waitUntilCountersAreExact()
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestCountersLoseNothingWhileTheBackendIsDown(t *testing.T) {
	runExportScenario(t, func(cluster *cluster) {
		run := startCounterRun(cluster, 1000)
		run.backend.isDown = true
		for range 70 {
			run.sendCustomerSpans([]int{0, 1}, 0)
			cluster.sleep(time.Minute)
		}
		run.backend.isDown = false
		cluster.waitUntil(time.Hour, run.checkCountersAreCurrent)
		run.waitUntilCountersAreExact()
	})
}

// checkNewestCounter returns a check of the newest sample of the rule short for customer 0.
func (run *exportRun) checkNewestCounter(expected float64) func() error {
	return func() error {
		samples := run.backend.counters[`{__name__="short_total", customer="0"}`]
		if len(samples) == 0 || math.Float64bits(samples[len(samples)-1].Value) != math.Float64bits(expected) {
			return fmt.Errorf("the samples are %v, expected %v at the end", samples, expected)
		}
		return nil
	}
}

func TestCountersOfALargeRuleEndAndAreReported(t *testing.T) {
	runExportScenario(t, func(cluster *cluster) {
		run := startCounterRun(cluster, 30)
		run.sendCustomerSpans([]int{0, 0}, 0)
		cluster.waitUntil(time.Minute, run.checkNewestCounter(2))
		var customers []int
		for customer := range 100 {
			customers = append(customers, customer)
		}
		run.sendCustomerSpans(customers, 0)
		cluster.waitUntil(time.Minute, func() error { return run.checkProblem("--remote-write-max-counters") })
		cluster.waitUntil(time.Minute, run.checkNewestCounter(math.Float64frombits(value.StaleNaN)))
		cluster.waitUntil(recoveryTimeout, cluster.checkSealed)
		run.sendCustomerSpans([]int{0}, 0)
		cluster.waitUntil(time.Minute, run.checkNewestCounter(1))
		if actual := run.backend.counters[`{__name__="short_total", customer="1"}`]; len(actual) > 0 {
			cluster.failures = append(cluster.failures, fmt.Errorf("a group of the omitted window has the samples %v, expected none", actual))
		}
	})
}

func (run *exportRun) listCounterObjects() []*state.Object {
	return run.readSnapshot().ListObjects(state.CollectionCounters)
}

// checkRestartFromZero counts 2 spans, calls loseState, and counts 3 more.
func (run *exportRun) checkRestartFromZero(loseState func()) {
	run.sendCustomerSpans([]int{0, 0}, 0)
	run.waitUntil(time.Minute, run.checkNewestCounter(2))
	run.waitUntil(recoveryTimeout, run.checkSealed)
	run.restartAcross(loseState)
	run.sleep(3 * time.Minute)
	run.sendCustomerSpans([]int{0, 0, 0}, 0)
	run.waitUntil(recoveryTimeout, run.checkNewestCounter(3))
	var values []float64
	for _, sample := range run.backend.counters[`{__name__="short_total", customer="0"}`] {
		values = append(values, sample.Value)
	}
	if actual, expected := slices.Compact(values), []float64{0, 2, 0, 3}; !slices.Equal(actual, expected) {
		run.failures = append(run.failures, fmt.Errorf("the values are %v, expected %v", actual, expected))
	}
	run.failures = append(run.failures, run.checkNoCounterIsRefused())
}

func TestCountersRestartAfterTheLossOfTheirObjects(t *testing.T) {
	runExportScenario(t, func(cluster *cluster) {
		startCounterRun(cluster, 1000).checkRestartFromZero(func() {
			cluster.deleteFiles(roles.ObjectDirectory + "/counters.")
			_, err := cluster.meta.Commit(nil, []meta.Write{state.BuildDiscardWrite()})
			cluster.failures = append(cluster.failures, err)
		})
		if losses := cluster.readSnapshot().Losses; len(losses) > 0 {
			cluster.failures = append(cluster.failures, fmt.Errorf("the losses are %+v, expected none", losses))
		}
	})
}

func TestCountersRestartAfterTheMetadataHasLostWrites(t *testing.T) {
	runExportScenario(t, func(cluster *cluster) {
		run := startCounterRun(cluster, 1000)
		run.checkRestartFromZero(cluster.meta.CaptureLog())
	})
}

func TestCountersLeaveNoObjectsWhenTheyAreTurnedOff(t *testing.T) {
	runExportScenario(t, func(cluster *cluster) {
		noDestinations := cluster.newDestinations
		run := startCounterRun(cluster, 1000)
		run.sendCustomerSpans([]int{0}, 0)
		cluster.waitUntil(time.Minute, run.checkNewestCounter(1))
		cluster.newDestinations = noDestinations
		cluster.restartAllNodes()
		cluster.waitUntil(time.Minute, func() error {
			cursors := run.readSnapshot().Cursors.Exports[state.KindWriteCounters]
			if slices.ContainsFunc(cursors, func(cursor state.ExportCursor) bool { return cursor.Revision != 0 }) || len(run.listCounterObjects()) > 0 {
				return fmt.Errorf("the cursors are %+v with %d objects, expected neither", cursors, len(run.listCounterObjects()))
			}
			return nil
		})
	})
}
