package simulation_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/pipeline/digest"
	"github.com/spanfold/spanfold/internal/state"
)

// exportRun compares what a backend receives with the native API's results and the acknowledged error spans.
type exportRun struct {
	*cluster
	backend            *exportBackend
	sealedBits         map[sampleKey]uint64
	acknowledgedTraces []pcommon.TraceID
	// isOptional, unless nil, selects the samples that may be absent.
	isOptional func(sampleKey) bool
	// withheldEnds holds the window ends at which the counters may have no sample.
	withheldEnds map[int64]bool
}

func startExportRun(cluster *cluster) *exportRun {
	run := &exportRun{cluster: cluster, backend: cluster.startExportBackend(), sealedBits: map[sampleKey]uint64{}}
	cluster.waitUntil(recoveryTimeout, run.applyNewVersions)
	return run
}

// applyNewVersions changes no result, but moves the series to other partitions.
func (run *exportRun) applyNewVersions() error {
	var filter string
	if run.drawExportFilter != nil {
		filter = run.drawExportFilter()
	}
	content := fmt.Sprintf(`groups:
- {name: short, rules: [{record: short, expr: '{ name != "%[1]d"%[3]s } | count_over_time() by (span.customer)'}]}
- {name: long, interval: %[2]s, rules: [{record: long, expr: '{ name != "%[1]d"%[3]s } | count_over_time() by (span.customer)'}]}`, run.Random.Uint64(), 3*run.settings.Window, filter)
	_, err := run.getQueryService().ApplyRules(context.Background(), api.ApplyRequest{
		Files: []api.RuleFile{{Name: "rules.yaml", Content: content}}, OverlapSeconds: drawElement[int64](run.cluster, 0, 20),
	})
	return err
}

func (run *exportRun) sendErrorSpan() {
	span := testSpan{endTime: run.Now(), customer: run.Random.IntN(6), isError: true}
	binary.BigEndian.PutUint64(span.traceID[8:], run.Random.Uint64())
	if run.exportSpans(drawElement(run.cluster, run.listMachines(state.RoleCollector)...), []testSpan{span}) {
		run.acknowledgedTraces = append(run.acknowledgedTraces, span.traceID)
	}
}

// recordSealedResults adds each sealed result, and a stale marker in the next window unless that has a result.
func (run *exportRun) recordSealedResults() error {
	intervals := map[string]int64{"short": run.settings.WindowSeconds(), "long": 3 * run.settings.WindowSeconds()}
	intervals["other"] = intervals["short"]
	return run.getQueryService().StreamResults(context.Background(), api.ResultQuery{}, func(result api.Result) error {
		if result.State != api.StateSealed {
			return nil
		}
		count, err := strconv.ParseFloat(result.Value, 64)
		key := sampleKey{labels.FromStrings("__name__", result.Rule, "customer", result.Group["span.customer"]).String(), result.WindowStart + intervals[result.Rule]}
		run.sealedBits[key] = math.Float64bits(count)
		if key.time += intervals[result.Rule]; run.sealedBits[key] == 0 {
			run.sealedBits[key] = value.StaleNaN
		}
		return err
	})
}

// checkSealedOrder expects ascending times over all partitions and rules. Only with deferred rules may samples follow
// newer ones of another rule.
func (run *exportRun) checkSealedOrder() error {
	hasDeferredRules := run.largeRules.LargeRuleBytes > 0 || run.backend.isInvalid != nil || run.drawExportFilter != nil
	var newestTime int64
	newestTimesByRule := map[string]int64{}
	for _, key := range run.backend.sealedKeys {
		rule, _, _ := strings.Cut(key.series, ",")
		minTime := newestTime
		if hasDeferredRules {
			minTime = newestTimesByRule[rule]
		}
		if key.time < minTime {
			return fmt.Errorf("the sealed sample %v arrived after one with the time %d", key, minTime)
		}
		newestTime, newestTimesByRule[rule] = max(newestTime, key.time), key.time
	}
	return nil
}

func (run *exportRun) checkReceived() error {
	if err := run.recordSealedResults(); err != nil {
		return err
	}
	actual := maps.Clone(run.backend.sampleBits)
	maps.DeleteFunc(actual, func(key sampleKey, _ uint64) bool { return strings.Contains(key.series, ":partial") })
	expected := maps.Clone(run.sealedBits)
	maps.DeleteFunc(expected, func(key sampleKey, _ uint64) bool {
		return run.isOptional != nil && run.isOptional(key) && actual[key] == 0
	})
	if len(actual) == 0 || !maps.Equal(actual, expected) {
		return fmt.Errorf("the backend has %d sealed samples that differ from the %d expected", len(actual), len(expected))
	}
	if err := run.checkSealedOrder(); err != nil {
		return err
	}
	if len(actual) == len(run.backend.sampleBits) {
		return errors.New("the backend has no partial sample")
	}
	for key, bits := range run.backend.sampleBits {
		key.series = strings.Replace(key.series, ":partial", "", 1)
		if isAtMostSealed := math.Float64frombits(bits) <= math.Float64frombits(run.sealedBits[key]); !isAtMostSealed && bits != value.StaleNaN {
			return fmt.Errorf("the partial count of %v exceeds the sealed count", key)
		}
	}
	for _, id := range run.acknowledgedTraces {
		if run.backend.arrivalIndexes[id] == 0 {
			return fmt.Errorf("trace %s was not forwarded", id)
		}
	}
	return nil
}

func (run *exportRun) waitUntilReceived() {
	run.waitUntil(recoveryTimeout, run.checkSealed)
	run.waitUntil(recoveryTimeout, run.checkReceived)
	cursors := run.readSnapshot().Cursors.Exports
	largeCursors := slices.Concat(cursors[state.KindWriteLarge], cursors[state.KindWritePartialLarge])
	for _, cursor := range slices.Concat(cursors[state.KindWrite], cursors[state.KindWritePartial], largeCursors) {
		if rejection := cursor.Export.Rejection; rejection.TotalCount > 0 {
			run.failures = append(run.failures, fmt.Errorf("a cursor reports rejected samples: %+v", rejection))
		}
	}
}

func runExportUnderFaults(cluster *cluster) {
	run := startExportRun(cluster)
	run.backend.failureRate = 0.1
	cluster.sleep(5 * time.Second)
	run.sendErrorSpan()
	for range 100 {
		cluster.startActivity(cluster.DrawDuration(2*trafficDuration), run.sendErrorSpan)
	}
	for range 4 {
		// An apply may fail during a fault.
		cluster.startActivity(cluster.DrawDuration(trafficDuration), func() { _ = run.applyNewVersions() })
	}
	for cluster.startFaults(3 * trafficDuration); cluster.runningCount > 0; {
		cluster.sleep(time.Second)
	}
	run.waitUntilReceived()
}

func TestExportsAreExactUnderFaults(t *testing.T) {
	t.Parallel()
	runSeedRange(t, (*seedCount+3)/4, runExportUnderFaults)
}

func TestForwardedStatusCoversEarlierBlocks(t *testing.T) {
	t.Parallel()
	var actual []string
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		run := startExportRun(cluster)
		// The second span is in the hold when the first is forwarded. The third follows a compaction.
		for index, delay := range []time.Duration{5 * time.Second, 20 * time.Second, 12 * time.Minute} {
			cluster.sleep(delay)
			cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{{traceID: pcommon.TraceID{1}, index: index, endTime: cluster.Now(), isError: index == 0}})
		}
		cluster.sleep(2 * time.Minute)
		actual = run.backend.statuses
	})
	if expected := []string{api.TracePending, api.TraceComplete, api.TraceComplete}; !slices.Equal(actual, expected) || len(failures) > 0 {
		t.Errorf("statuses are %q with failures %v, expected %q", actual, failures, expected)
	}
}

func TestTraceThatIsNotKeptIsNeverForwardedAsComplete(t *testing.T) {
	t.Parallel()
	var actual []string
	failures := newCluster(1).runToCompletion(func(cluster *cluster) {
		run := startExportRun(cluster)
		// The root is stored because it is out of window. Its child arrives after it was forwarded, and is folded.
		for index, offset := range []time.Duration{time.Hour, 0} {
			cluster.sleep(5 * time.Second)
			cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{{traceID: pcommon.TraceID{1}, index: index, endTime: cluster.Now().Add(offset)}})
			cluster.sleep(2 * time.Minute)
		}
		actual = run.backend.statuses
	})
	if expected := []string{api.TraceIncomplete}; !slices.Equal(actual, expected) || len(failures) > 0 {
		t.Errorf("statuses are %q with failures %v, expected %q", actual, failures, expected)
	}
}

func (run *exportRun) checkOutageStatus() error {
	status, err := run.getQueryService().GetStatus(context.Background())
	if delay := status.ClusterTime - status.LatenessSeconds - status.SealedBefore; delay > 70 {
		return fmt.Errorf("sealing is %d s behind the lateness, expected at most 70", delay)
	}
	for _, expected := range [][2]string{{": trace forwarding", "connection refused"}, {": trace forwarding", "s behind"}, {": remote write", "connection refused"}, {": remote write", "s behind"}} {
		if !slices.ContainsFunc(status.Problems, func(actual string) bool {
			return strings.Contains(actual, expected[0]) && strings.Contains(actual, expected[1])
		}) {
			return fmt.Errorf("problems are %q, expected one with %q", status.Problems, expected)
		}
	}
	return err
}

func (run *exportRun) checkTraceOrder() error {
	lastIndexes := make([]int, run.settings.PartitionCount)
	for _, id := range run.acknowledgedTraces {
		partition := digest.HashTrace((*otlp.TraceID)(&id)).SelectRange(len(lastIndexes))
		if run.backend.arrivalIndexes[id] < lastIndexes[partition] {
			return fmt.Errorf("trace %s arrived before an older trace of partition %d", id, partition)
		}
		lastIndexes[partition] = run.backend.arrivalIndexes[id]
	}
	return nil
}

func (run *exportRun) checkExpired() error {
	for _, stored := range run.readSnapshot().Objects {
		isExported := strings.HasPrefix(stored.Name, "blocks.") || strings.HasPrefix(stored.Name, "results.")
		if isExported && run.Now().Sub(time.Unix(stored.MaxTime, 0)) > run.retention.TraceRetention+2*time.Minute {
			return fmt.Errorf("object %s has outlived its retention", stored.Name)
		}
	}
	return nil
}

// checkBacklogCompacted allows for the blocks after each cursor, and for the objects of the periods that have not ended.
func (run *exportRun) checkBacklogCompacted() error {
	for collection, expected := range map[state.Collection]int{state.CollectionBlocks: 50, state.CollectionResults: 50} {
		if actual := len(run.readSnapshot().ListObjects(collection)) / run.settings.PartitionCount; actual > expected {
			return fmt.Errorf("the catalog has %d %s per partition, expected at most %d", actual, collection, expected)
		}
		if !slices.ContainsFunc(run.readSnapshot().ListObjects(collection), (*state.Object).IsUploaded) {
			return fmt.Errorf("no object of %s is uploaded, expected the backlog to leave the workers", collection)
		}
	}
	return nil
}

// checkExpiryReported requires each span and sealed sample to be either received or counted as expired.
func (run *exportRun) checkExpiryReported() error {
	var expiredSpanCount, skippedWindowCount int64
	for partition := range run.settings.PartitionCount {
		expiredSpanCount += run.readSnapshot().GetExportExpiry(state.KindForward, partition).TotalCount
		skippedWindowCount = max(skippedWindowCount, run.readSnapshot().GetExportExpiry(state.KindWrite, partition).TotalCount)
	}
	if expected := len(run.acknowledgedTraces) - len(run.backend.arrivalIndexes); int(expiredSpanCount) != expected {
		return fmt.Errorf("%d spans are counted as expired, expected %d", expiredSpanCount, expected)
	}
	var missingTimes []int64
	for key, bits := range run.sealedBits {
		if run.backend.sampleBits[key] != bits && bits != value.StaleNaN {
			missingTimes = append(missingTimes, key.time)
		}
	}
	if len(missingTimes) == 0 || slices.Max(missingTimes)-slices.Min(missingTimes) >= skippedWindowCount*run.settings.WindowSeconds() {
		return fmt.Errorf("samples are missing at %v, expected some within %d consecutive windows", missingTimes, skippedWindowCount)
	}
	status, err := run.getQueryService().GetStatus(context.Background())
	for _, expected := range []string{"spans have expired unsent", "windows have expired unsent"} {
		if !strings.Contains(strings.Join(status.Problems, "\n"), expected) {
			return fmt.Errorf("problems are %q, expected one with %q", status.Problems, expected)
		}
	}
	return err
}

// startOutageRun returns after the backend has been down for outageDuration.
func startOutageRun(cluster *cluster, outageDuration, retention time.Duration) *exportRun {
	const spanInterval = 20 * time.Second
	cluster.retention = state.Retention{TraceRetention: retention, SpanRetention: retention / 2, ResultRetention: retention}
	run := startExportRun(cluster)
	for elapsed := -3 * time.Minute; elapsed < outageDuration; elapsed += spanInterval {
		cluster.sleep(spanInterval)
		run.sendErrorSpan()
		if run.backend.isDown = elapsed >= 0; elapsed%(20*time.Minute) == 0 {
			cluster.failures = append(cluster.failures, run.recordSealedResults(), run.applyNewVersions())
			cluster.restartNode(drawElement(cluster, cluster.listMachines(state.RoleWorker)...), func() { cluster.sleep(spanInterval) })
		}
	}
	cluster.waitUntil(time.Minute, run.checkOutageStatus)
	return run
}

func TestExportsDuringOutageOfBackend(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*cluster){
		"everything arrives after 70 minutes": func(cluster *cluster) {
			cluster.startBucket(10 * time.Minute)
			run := startOutageRun(cluster, 70*time.Minute, 24*time.Hour)
			cluster.failures = append(cluster.failures, run.checkBacklogCompacted())
			run.backend.isDown = false
			cluster.sleep(10 * time.Minute)
			run.waitUntilReceived()
			if actual, expected := len(run.backend.statuses), len(run.acknowledgedTraces); actual != expected {
				cluster.failures = append(cluster.failures, fmt.Errorf("the backend received %d spans, expected %d", actual, expected))
			}
		},
		"retention deletes unsent data and reports it": func(cluster *cluster) {
			run := startOutageRun(cluster, 10*time.Minute, 6*time.Minute)
			cluster.failures = append(cluster.failures, run.recordSealedResults())
			// This span is out of window, so it reaches the span retention during the outage.
			span := testSpan{traceID: pcommon.TraceID{1}, endTime: cluster.Now().Add(time.Hour)}
			cluster.exportSpans(cluster.listMachines(state.RoleCollector)[0], []testSpan{span})
			cluster.sleep(6 * time.Minute)
			run.sendErrorSpan()
			cluster.sleep(2 * time.Minute)
			cluster.failures = append(cluster.failures, run.checkExpired(), run.recordSealedResults())
			run.backend.isDown, run.acknowledgedTraces = false, append(run.acknowledgedTraces, span.traceID)
			cluster.waitUntil(recoveryTimeout, run.checkExpiryReported)
		},
		"only windows above the maximum age are skipped": func(cluster *cluster) {
			run := startOutageRun(cluster, 10*time.Minute, time.Hour)
			run.backend.maxResultAge = 6 * time.Minute
			cluster.restartAllNodes()
			clear(run.backend.sampleBits)
			run.backend.isDown = false
			expected, actual := cluster.Now().Add(-run.backend.maxResultAge).Unix(), int64(math.MaxInt64)
			cluster.sleep(2 * time.Minute)
			for key := range run.backend.sampleBits {
				actual = min(actual, key.time)
			}
			cluster.failures = append(cluster.failures, run.checkTraceOrder())
			if actual < expected-60 || actual > expected+60 {
				cluster.failures = append(cluster.failures, fmt.Errorf("the oldest sample after the outage is at %d, expected within 60 s of %d", actual, expected))
			}
		},
		"removing the destinations deletes the cursors": func(cluster *cluster) {
			noDestinations := cluster.newDestinations
			startOutageRun(cluster, 5*time.Minute, time.Hour)
			cluster.newDestinations = noDestinations
			cluster.restartAllNodes()
			cluster.sleep(time.Minute)
			for _, kind := range state.ExportKinds {
				if actual := cluster.readSnapshot().Cursors.Exports[kind]; slices.ContainsFunc(actual, func(cursor state.ExportCursor) bool { return cursor.Revision != 0 }) {
					cluster.failures = append(cluster.failures, fmt.Errorf("the cursors of %s are %+v, expected none", kind, actual))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newCluster(1)
			if cluster.settings.PartitionCount < 3 {
				t.Fatalf("the seed gives %d partitions, expected 3", cluster.settings.PartitionCount)
			}
			if err := errors.Join(cluster.runToCompletion(scenario)...); err != nil {
				t.Fatal(err)
			}
		})
	}
}
