package simulation_test

import (
	"errors"
	"fmt"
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
