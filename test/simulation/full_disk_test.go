package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/state"
)

const (
	// diskHeadroomBytes is the headroom of every simulated node.
	diskHeadroomBytes = 1 << 20
	smallDiskBytes    = 6 * diskHeadroomBytes
	payloadBytes      = 16 << 10
	// refusalTimeout includes the time in which the objects of a full cluster reach their upload age.
	refusalTimeout  = 30 * time.Minute
	forecastProblem = "the retention will outgrow the disks"
)

// checkProblem returns a check that status has a problem that contains expected.
func (cluster *cluster) checkProblem(expected string) func() error {
	return func() error {
		status, err := cluster.getQueryService().GetStatus(context.Background())
		if err == nil && !strings.Contains(strings.Join(status.Problems, "\n"), expected) {
			return fmt.Errorf("problems are %q, expected one with %q", status.Problems, expected)
		}
		return err
	}
}

// diskScenario sends error spans that do not compress, and counts those that are acknowledged.
type diskScenario struct {
	*cluster
	payloads  *rand.ChaCha8
	spanCount uint64
}

func newDiskScenario(cluster *cluster) *diskScenario {
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	cluster.waitUntil(recoveryTimeout, cluster.applyRandomRules)
	return &diskScenario{cluster: cluster, payloads: rand.NewChaCha8([32]byte{})}
}

// sendLargeSpan offers one span to the collectors in turn.
func (scenario *diskScenario) sendLargeSpan() error {
	span := testSpan{endTime: scenario.Now(), isError: true, payload: make([]byte, payloadBytes)}
	_, _ = scenario.payloads.Read(span.payload) // It never fails.
	span.traceID = pcommon.TraceID(span.payload)
	collectors := scenario.listMachines(state.RoleCollector)
	for _, index := range scenario.Random.Perm(len(collectors)) {
		if scenario.exportSpans(collectors[index], []testSpan{span}) {
			scenario.spanCount++
			return nil
		}
	}
	status, err := scenario.getQueryService().GetStatus(context.Background())
	return errors.Join(fmt.Errorf("no collector has accepted the span: %q", status.Problems), err)
}

func (scenario *diskScenario) sendLargeSpans(spanCount int) {
	for range spanCount {
		if !scenario.waitUntil(refusalTimeout, scenario.sendLargeSpan) {
			return
		}
		scenario.sleep(time.Second)
	}
}

// watchHeadroom records a failure once any disk has less than the headroom free. Only the probe's file may use it.
func (scenario *diskScenario) watchHeadroom() {
	const probeBytes = 4 << 10
	for ; ; scenario.sleep(100 * time.Millisecond) {
		for _, target := range scenario.machines {
			if actual := target.disk.ComputeFreeBytes(); actual < diskHeadroomBytes-probeBytes {
				failure := fmt.Errorf("%s has %d bytes free, expected at least %d", target.id, actual, diskHeadroomBytes)
				scenario.failures = append(scenario.failures, failure)
				return
			}
		}
	}
}

// fillDisks sends spans until the workers stay full, and requires the forecast before they are half full.
func (scenario *diskScenario) fillDisks() {
	for _, worker := range scenario.listMachines(state.RoleWorker) {
		worker.disk.CapacityBytes = smallDiskBytes
	}
	scenario.driver.Go(scenario.watchHeadroom)
	scenario.sendLargeSpans(100)
	scenario.failures = append(scenario.failures, scenario.checkProblem(forecastProblem)())
	for lastAcceptedAt := scenario.Elapsed(); scenario.Elapsed()-lastAcceptedAt < 2*time.Minute; {
		if scenario.sendLargeSpan() == nil {
			lastAcceptedAt = scenario.Elapsed()
		}
		scenario.sleep(time.Second)
	}
	scenario.failures = append(scenario.failures, scenario.checkProblem("collectors refuse spans: the disks")())
}

func (scenario *diskScenario) checkSpanCount() error {
	var actual uint64
	query := api.ResultQuery{Rule: "total"}
	err := scenario.getQueryService().StreamResults(context.Background(), query, func(result api.Result) error {
		if result.State == api.StateSealed {
			actual += result.Count
		}
		return nil
	})
	if err == nil && actual != scenario.spanCount {
		return fmt.Errorf("the sealed results count %d spans, expected %d", actual, scenario.spanCount)
	}
	return err
}

// TestFullClusterResumes applies each remedy of the runbook's section SpanfoldDiskFull.
func TestFullClusterResumes(t *testing.T) {
	t.Parallel()
	for name, applyRemedy := range map[string]func(*cluster){
		"one worker": func(cluster *cluster) { cluster.addMachine(state.RoleWorker) },
		"two workers that are collectors": func(cluster *cluster) {
			cluster.addMachine(state.RoleWorker, state.RoleCollector)
			cluster.addMachine(state.RoleWorker, state.RoleCollector)
		},
		"larger disks": func(cluster *cluster) {
			for _, worker := range cluster.listMachines(state.RoleWorker) {
				worker.disk.CapacityBytes *= 2
			}
		},
		// No object has reached this age when the refusal stops the admission floor.
		"object storage": func(cluster *cluster) { cluster.startBucket(cluster.Elapsed() - 3*time.Minute) },
		"shorter retention": func(cluster *cluster) {
			cluster.retention.TraceRetention = time.Minute
			cluster.restartAllNodes()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeedRange(t, 1, func(cluster *cluster) {
				scenario := newDiskScenario(cluster)
				scenario.fillDisks()
				applyRemedy(cluster)
				scenario.sendLargeSpans(60)
				cluster.waitUntil(recoveryTimeout, scenario.checkSpanCount)
				cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
				if cluster.retention.TraceRetention > cluster.Elapsed() {
					cluster.checkPromises()
				}
			})
		})
	}
}

func TestFullWorkerGetsNoObject(t *testing.T) {
	t.Parallel()
	runSeedRange(t, 1, func(cluster *cluster) {
		scenario, full := newDiskScenario(cluster), cluster.listMachines(state.RoleWorker)[0]
		full.disk.CapacityBytes = 2*diskHeadroomBytes - 1
		cluster.waitUntil(recoveryTimeout, cluster.checkProblem(full.id+": check disk space: disk is full"))
		fullSince := cluster.readSnapshot().Revision
		for range 90 {
			scenario.sendLargeSpans(1)
			for _, object := range cluster.readSnapshot().Objects {
				if object.Revision > fullSince && slices.Contains(object.Holders, full.id) {
					cluster.failures = append(cluster.failures, fmt.Errorf("%s was placed on the full %s", object.Name, full.id))
					return
				}
			}
		}
		cluster.checkPromises()
	})
}

// TestForecastMatchesSteadyState compares an early forecast with what the workers store after two retentions.
func TestForecastMatchesSteadyState(t *testing.T) {
	const retention = 8 * time.Minute
	retentions := state.Retention{TraceRetention: retention, SpanRetention: retention, ResultRetention: retention}
	runWithRetention(t, retentions, func(cluster *cluster, _ func(...testSpan)) {
		scenario := newDiskScenario(cluster)
		var measurements []api.Storage
		for _, spanCount := range []int{300, 700} {
			scenario.sendLargeSpans(spanCount)
			status, err := cluster.getQueryService().GetStatus(context.Background())
			if err != nil || status.Storage == nil || len(status.Problems) > 0 {
				t.Errorf("status is %+v with the error %v, expected storage and no problem", status, err)
				return
			}
			measurements = append(measurements, *status.Storage)
		}
		forecast, actual := measurements[0].RequiredBytes, measurements[1].StoredBytes
		t.Logf("forecast_bytes=%d stored_bytes=%d", forecast, actual)
		if forecast < actual*3/4 || forecast > actual*5/4 {
			t.Errorf("the forecast was %d bytes, expected %d within 25%%", forecast, actual)
		}
	})
}

func TestMergeWithoutSpaceDoesNotBlockExpiry(t *testing.T) {
	retention := state.Retention{TraceRetention: 16 * time.Minute, SpanRetention: time.Hour, ResultRetention: 5 * time.Minute}
	runWithRetention(t, retention, func(cluster *cluster, _ func(...testSpan)) {
		newDiskScenario(cluster).sendLargeSpans(100)
		results := cluster.readSnapshot().ListObjects(state.CollectionResults)
		for _, worker := range cluster.listMachines(state.RoleWorker) {
			worker.disk.FullCount++
		}
		cluster.waitUntil(recoveryTimeout, cluster.checkProblem("objects of blocks.0: put object"))
		cluster.waitUntil(2*retention.ResultRetention, func() error {
			if actual := cluster.readSnapshot().ListObjects(state.CollectionResults); len(actual) > 0 || len(results) == 0 {
				return fmt.Errorf("%d of %d results objects remain, expected that all expire", len(actual), len(results))
			}
			return nil
		})
	})
}
