package simulation_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/spanfold/spanfold/internal/state"
)

// setLongLateness keeps the outages in the coordinator's record until the test ends.
func setLongLateness(settings *state.Settings) { settings.Lateness = 10 * time.Minute }

// separateRoles restarts each worker without the collector role.
func (cluster *cluster) separateRoles() {
	for _, target := range cluster.listMachines(state.RoleWorker) {
		target.roles = []string{state.RoleWorker}
		target.killNode()
		cluster.startNode(target)
	}
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	cluster.sleep(20 * time.Second)
}

// checkOutage expects that the only recorded outage that ends after since lasts from start to end, within 5 s.
func (cluster *cluster) checkOutage(since, start, end time.Time) {
	outages := slices.DeleteFunc(slices.Clone(cluster.readSnapshot().Coordinator.Interruptions),
		func(entry state.Interruption) bool { return !entry.IsOutage() || entry.End <= since.Unix() })
	isNear := func(actual int64, expected time.Time) bool {
		return time.Unix(actual, 0).Sub(expected).Abs() <= 5*time.Second
	}
	if len(outages) != 1 || !isNear(outages[0].Start, start) || !isNear(outages[0].End, end) {
		cluster.failures = append(cluster.failures, fmt.Errorf("at %d, the outages are %v, expected one from %d to %d",
			cluster.Now().Unix(), outages, start.Unix(), end.Unix()))
	}
}

// waitUntilAccepting returns the time at which some collector accepts requests.
func (cluster *cluster) waitUntilAccepting() time.Time {
	cluster.waitUntil(recoveryTimeout, func() (err error) {
		for _, target := range cluster.listMachines(state.RoleCollector) {
			if target.node == nil {
				continue
			}
			if err = target.node.CheckReady(state.RoleCollector); err == nil {
				break
			}
		}
		return err
	})
	return cluster.Now()
}

func TestRestartWithoutQuorumRecordsOnlyItsOwnOutage(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		since := cluster.Now()
		cluster.meta.OutageCount++
		cluster.sleep(90 * time.Second)
		start := cluster.Now()
		for _, target := range cluster.machines {
			target.killNode()
		}
		cluster.sleep(20 * time.Second)
		cluster.meta.OutageCount--
		for _, target := range cluster.machines {
			cluster.startNode(target)
		}
		end := cluster.waitUntilAccepting()
		cluster.sleep(20 * time.Second)
		cluster.checkOutage(since, start, end)
	}, setLongLateness)
}

func TestGradualStartRecordsTheOutage(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{35 * time.Second, 100 * time.Second} {
		t.Run(downtime.String(), func(t *testing.T) {
			runScenario(t, func(cluster *cluster) {
				for range 6 {
					cluster.addMachine(state.RoleCollector) // The workers and one collector are a minority.
				}
				cluster.separateRoles()
				start := cluster.Now()
				for _, target := range cluster.machines {
					target.killNode()
					delay := downtime + time.Minute
					if slices.Contains(target.roles, state.RoleWorker) || target == cluster.machines[0] {
						delay = downtime
					}
					cluster.startActivity(delay, func() { cluster.startNode(target) })
				}
				cluster.sleep(downtime + time.Second)
				end := cluster.waitUntilAccepting()
				for range 2 { // Before and after the other collectors start.
					cluster.sleep(40 * time.Second)
					cluster.checkOutage(start, start, end)
				}
			}, setLongLateness)
		})
	}
}

// Each peer closes the streams of a collector that fails alone, so no stream keeps the windows from being merged.
func TestOutageStopsSettlingAndPartialRemoteWrite(t *testing.T) {
	t.Parallel()
	failures := newClusterWithHold(1, state.DefaultHold, setLongLateness).runToCompletion(func(cluster *cluster) {
		cluster.addMachine(state.RoleCollector)
		run := startExportRun(cluster)
		cluster.separateRoles()
		collectors := cluster.listMachines(state.RoleCollector)
		survivor := collectors[len(collectors)-1]
		for index := range 200 { // The client drops what it cannot deliver.
			cluster.startActivity(time.Duration(index)*time.Second*3/2, func() {
				cluster.exportSpans(survivor, []testSpan{{traceID: [16]byte{1, byte(index)}, endTime: cluster.Now()}})
			})
		}
		cluster.sleep(time.Minute)
		for _, target := range collectors {
			cluster.sleep(8 * time.Second)
			target.killNode()
		}
		start := cluster.Now().Add(cluster.settings.Window / 5).Unix() // A window that ends by then is not interrupted.
		cluster.sleep(90 * time.Second)
		if boundary := cluster.readSnapshot().FindSettledBoundary(); boundary > start {
			t.Errorf("the settled boundary is %d, expected at most %d", boundary, start)
		}
		findLastSampleTime := func() (lastTime int64, isStale bool) {
			for key, bits := range run.backend.sampleBits {
				if strings.Contains(key.series, "short:partial") && key.time > lastTime {
					lastTime, isStale = key.time, bits == value.StaleNaN
				}
			}
			return lastTime, isStale
		}
		if lastTime, isStale := findLastSampleTime(); isStale || lastTime > start || lastTime < start-30 {
			t.Errorf("the last partial sample has time=%d is_stale=%t, expected a value shortly before %d",
				lastTime, isStale, start)
		}
		cluster.startNode(survivor)
		end := cluster.waitUntilAccepting().Unix()
		cluster.waitUntil(time.Minute, func() error {
			lastTime, isStale := findLastSampleTime()
			if boundary := cluster.readSnapshot().FindSettledBoundary(); lastTime > start && boundary <= end {
				t.Errorf("the sample of %d was sent with settled_boundary=%d, before %d", lastTime, boundary, end)
			}
			if isStale || lastTime <= end {
				return fmt.Errorf("the last partial sample has time=%d, expected a value after %d", lastTime, end)
			}
			return nil
		})
	})
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestWindowsSealOnceTheStoppedCollectorsAreDrained(t *testing.T) {
	runScenario(t, func(cluster *cluster) {
		cluster.separateRoles()
		collectors, stopTime := cluster.listMachines(state.RoleCollector), cluster.Now().Unix()
		for _, target := range collectors {
			target.process.Go(target.node.Stop)
			cluster.startActivity(5*time.Second, target.killNode)
		}
		cluster.sleep(3 * time.Minute)
		if floor := cluster.readSnapshot().Coordinator.Floor; floor > stopTime {
			t.Errorf("the floor is %d, expected at most stop_time=%d", floor, stopTime)
		}
		for _, node := range cluster.readSnapshot().Nodes { // Only the last collector has stayed registered.
			if node.HasRole(state.RoleCollector) {
				_, err := cluster.getQueryService().DrainNode(t.Context(), node.ID)
				cluster.failures = append(cluster.failures, err)
			}
		}
		cluster.waitUntil(recoveryTimeout, func() error {
			if boundary := cluster.readSnapshot().FindSealedBoundary(); boundary <= stopTime {
				return fmt.Errorf("the sealed boundary is %d, expected more than stop_time=%d", boundary, stopTime)
			}
			return nil
		})
	})
}
