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

func TestCoordinatorProbesNodesOfLargeCluster(t *testing.T) {
	checkConfirmation(t, 30, transport.MethodConfirmNodes, ": failed the probe")
}

func TestRelayedPollsConfirmNodesForStatus(t *testing.T) {
	checkConfirmation(t, minRelayedNodeCount, transport.MethodAwaitAnswers, " has answered no poll")
}

func checkConfirmation(t *testing.T, collectorCount int, method transport.Method, expectedProblem string) {
	t.Helper()
	t.Parallel()
	runIdleCluster(t, 3, func(run *loadedCluster) {
		for range collectorCount {
			run.addMachine(state.RoleCollector)
		}
		run.sleep(10 * time.Second)
		run.waitUntil(time.Minute, run.checkRedundant)
		run.network.Traffic = map[string]simulation.Traffic{}
		status, err := run.getQueryService().GetConfirmedStatus(context.Background())
		if traffic := run.network.Traffic[method.String()]; err != nil || !status.Redundant || traffic.CallCount != 1 {
			t.Errorf("redundant=%t error=%v traffic=%+v, expected a confirmation by the coordinator", status.Redundant, err, traffic)
		}
		target := run.machines[len(run.machines)-1]
		target.killNode()
		status, err = run.getQueryService().GetConfirmedStatus(context.Background())
		if err != nil || status.Redundant || !strings.Contains(strings.Join(status.Problems, "\n"), target.id+expectedProblem) {
			t.Errorf("redundant=%t problems=%q error=%v, expected the failed probe of %s", status.Redundant, status.Problems, err, target.id)
		}
	})
}
