package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/export"
	"github.com/spanfold/spanfold/internal/state"
)

func (run *exportRun) checkProblem(expected string) error {
	status, err := run.getQueryService().GetStatus(context.Background())
	if !strings.Contains(strings.Join(status.Problems, "\n"), expected) {
		return errors.Join(err, fmt.Errorf("problems are %q, expected one with %q", status.Problems, expected))
	}
	return err
}

func runWorkersWithoutDestinations(cluster *cluster) {
	noDestinations := cluster.newDestinations
	run := startExportRun(cluster)
	cluster.newDestinations = noDestinations
	workers := cluster.listMachines(state.RoleWorker)
	for _, worker := range workers[1:] {
		cluster.restartNode(worker)
	}
	cluster.waitUntil(recoveryTimeout, cluster.checkRedundant)
	for range 20 {
		cluster.sleep(3 * time.Second)
		run.sendErrorSpan()
	}
	run.waitUntilReceived()
	cluster.failures = append(cluster.failures, run.checkProblem("lacks the destination"))
	cluster.restartNode(workers[0], func() {
		cluster.waitUntil(2*time.Minute, func() error { return run.checkProblem("no reachable worker has its destination") })
	})
}

func runExportScenario(t *testing.T, scenario func(*cluster)) {
	t.Helper()
	t.Parallel()
	if err := errors.Join(newCluster(1).runToCompletion(scenario)...); err != nil { // That seed has 3 partitions.
		t.Fatal(err)
	}
}

func TestExportsContinueIfWorkersLackTheDestination(t *testing.T) {
	runExportScenario(t, runWorkersWithoutDestinations)
}

func TestRemoteWriteSkipsOnlyTheWindowsThatAreTooOld(t *testing.T) {
	runExportScenario(t, func(cluster *cluster) {
		run := startExportRun(cluster)
		run.backend.isDown = true
		run.sendCustomers(3, 4*time.Minute)
		// The receiver's own scrapes have moved its limit into the backlog.
		minTime := cluster.Now().Add(-2 * time.Minute).Unix()
		run.backend.isDown, run.backend.headTime = false, minTime+3600
		run.isOptional = func(key sampleKey) bool { return key.time < minTime }
		run.waitUntilReceived()
		cluster.failures = append(cluster.failures, run.checkProblem("windows have expired unsent"))
	})
}

func TestRefusedGroupsCostNoOtherSample(t *testing.T) {
	runExportScenario(t, func(cluster *cluster) {
		run := &exportRun{cluster: cluster, backend: cluster.startExportBackend(), sealedBits: map[sampleKey]uint64{}}
		cluster.waitUntil(recoveryTimeout, run.applyUnequalRules)
		run.isOptional = func(key sampleKey) bool {
			return strings.Contains(key.series, `"short`) && strings.HasSuffix(key.series, `7"}`)
		}
		run.backend.isInvalid, run.backend.failureRate = run.isOptional, 0.1
		run.sendCustomers(400, 80*time.Second)
		cluster.waitUntil(recoveryTimeout, run.checkSealed)
		// The backend takes 0.3 s for a request, so the refused groups of one window take a minute.
		run.sendCustomers(1, 5*time.Minute)
		cluster.failures = append(cluster.failures, run.checkSmallRuleOnTime())
		cluster.sleep(10 * time.Minute)
		cluster.waitUntil(export.MaxLead, run.checkReceived)
		var actual, expected int64
		cursors := run.readSnapshot().Cursors.Exports
		for _, cursor := range slices.Concat(cursors[state.KindWrite], cursors[state.KindWriteLarge]) {
			actual += cursor.Export.Rejection.TotalCount
		}
		for key := range run.sealedBits {
			if run.isOptional(key) {
				expected++
			}
		}
		if actual != expected {
			cluster.failures = append(cluster.failures, fmt.Errorf("%d samples count as rejected, expected %d", actual, expected))
		}
	})
}
