package simulation_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/simulation"
	"github.com/spanfold/spanfold/internal/transport"
)

// maxConfirmationDuration is less than a wait for the next polls would take.
const maxConfirmationDuration = 200 * time.Millisecond

func TestCoordinatorProbesNodesOfLargeCluster(t *testing.T) {
	checkConfirmation(t, 30, 0)
}

func TestWorkersRelayProbesOfStatus(t *testing.T) {
	checkConfirmation(t, minRelayedNodeCount, 3)
}

func checkConfirmation(t *testing.T, collectorCount, expectedRelayCount int) {
	t.Helper()
	t.Parallel()
	runIdleCluster(t, 3, func(run *loadedCluster) {
		for range collectorCount {
			run.addMachine(state.RoleCollector)
		}
		run.sleep(10 * time.Second)
		run.waitUntil(time.Minute, run.checkRedundant)
		run.network.Traffic = map[string]simulation.Traffic{}
		startTime := run.Elapsed()
		status, err := run.getQueryService().GetConfirmedStatus(context.Background())
		if traffic := run.network.Traffic[transport.MethodConfirmNodes.String()]; err != nil || !status.Redundant || traffic.CallCount != 1 {
			t.Errorf("redundant=%t error=%v traffic=%+v, expected a confirmation by the coordinator", status.Redundant, err, traffic)
		}
		duration, relayCount := run.Elapsed()-startTime, run.network.Traffic[transport.MethodRelayProbes.String()].CallCount
		if duration > maxConfirmationDuration || relayCount != expectedRelayCount {
			t.Errorf("duration=%s relayCount=%d, expected at most %s and %d", duration, relayCount, maxConfirmationDuration, expectedRelayCount)
		}
		target := run.machines[len(run.machines)-1]
		target.killNode()
		status, err = run.getQueryService().GetConfirmedStatus(context.Background())
		if err != nil || status.Redundant || !strings.Contains(strings.Join(status.Problems, "\n"), target.id+": failed the probe") {
			t.Errorf("redundant=%t problems=%q error=%v, expected the failed probe of %s", status.Redundant, status.Problems, err, target.id)
		}
	})
}

func TestRelayedProbesReportEachFaultAtOnce(t *testing.T) {
	t.Parallel()
	runIdleCluster(t, 3, func(run *loadedCluster) {
		for range minRelayedNodeCount {
			run.addMachine(state.RoleCollector)
		}
		run.sleep(10 * time.Second)
		for faultIndex, startFault := range []func(*cluster, []*machine) func(){killGroup, pauseGroup, isolateGroup} {
			for _, target := range append(run.listMachines(state.RoleWorker), run.machines[len(run.machines)-1-faultIndex]) {
				run.waitUntil(3*time.Minute, run.checkRedundant)
				endFault := startFault(run.cluster, []*machine{target})
				if status, err := run.getQueryService().GetConfirmedStatus(context.Background()); err == nil && status.Redundant {
					t.Errorf("redundant=true after fault %d of %s, expected false", faultIndex, target.id)
				}
				endFault()
				run.sleep(10 * time.Second)
			}
		}
	})
}
