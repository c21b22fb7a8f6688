package query

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
)

// newRestartView returns the view of node a in a healthy cluster. Nodes a and b are meta nodes, and c is only a worker.
func newRestartView() restartView {
	view := restartView{Snapshot: &state.Snapshot{}, reports: map[string]*state.Report{}}
	for _, id := range []string{"a", "b", "c"} {
		node := &state.Node{Process: state.Process{ID: id, Incarnation: 2}, Roles: []string{state.RoleWorker}}
		if id != "c" {
			node.Roles = append(node.Roles, state.RoleMeta)
		}
		view.Nodes, view.reports[id] = append(view.Nodes, node), &state.Report{Incarnation: 2}
	}
	view.self = view.Nodes[0]
	return view
}

func TestStopWaitsForOtherNodes(t *testing.T) {
	for name, test := range map[string]struct {
		changeView func(restartView)
		holder     state.Process
		expected   string
	}{
		"holder has restarted": {holder: state.Process{ID: "c", Incarnation: 1}, expected: "<nil>"},
		"holder was removed":   {holder: state.Process{ID: "d", Incarnation: 2}, expected: "<nil>"},
		"holder is stopping":   {holder: state.Process{ID: "c", Incarnation: 2}, expected: "c holds the restart lock"},
		"outdated report":      {changeView: func(view restartView) { view.reports["c"].Incarnation = 1 }, expected: "c does not answer"},
		"crashed worker":       {changeView: func(view restartView) { view.Coordinator.Unreachable = []string{"c"} }, expected: "c does not answer"},
		"missing copies":       {changeView: func(view restartView) { view.reports["c"].HasUnverifiedCopies = true }, expected: "c has not verified"},
		"own missing copies":   {changeView: func(view restartView) { view.reports["a"].HasUnverifiedCopies = true }, expected: "<nil>"},
		"missing voter":        {changeView: func(view restartView) { view.reports["b"].MetadataProblem = "no vote" }, expected: "b: no vote"},
	} {
		view := newRestartView()
		if test.changeView != nil {
			test.changeView(view)
		}
		if actual := fmt.Sprint(view.checkStopIsSafe(state.RestartLock{Holder: test.holder})); !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%s: the error is %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestStopWaitsForStoppedNodeUntilItsDrainHasEnded(t *testing.T) {
	for name, test := range map[string]struct {
		objectCounts map[string]int
		expectsError bool
	}{"no audit": {nil, true}, "remaining objects": {map[string]int{"c": 7}, true}, "drained": {map[string]int{"a": 7}, false}} {
		view := newRestartView()
		view.Draining, view.Coordinator.Unreachable, view.Coordinator.Leader = []string{"c"}, []string{"c"}, view.Nodes[1].Process
		view.reports["b"].HeldObjectCounts = test.objectCounts
		for _, holder := range []state.Process{{}, view.Nodes[2].Process} {
			if err := view.checkStopIsSafe(state.RestartLock{Holder: holder}); (err != nil) != test.expectsError {
				t.Errorf("%s: with holder=%q the error is %v, expected an error: %t", name, holder.ID, err, test.expectsError)
			}
		}
	}
}

func TestClusterIsStoppingOnlyIfAllRunningProcessesRequestedTheLock(t *testing.T) {
	view := newRestartView()
	lock := state.RestartLock{Requesters: []state.Process{view.Nodes[0].Process, view.Nodes[1].Process, {ID: "c", Incarnation: 1}}}
	if view.isClusterStopping(lock) {
		t.Error("the cluster is stopping, expected the request of an earlier process to be void")
	}
	if view.Coordinator.Unreachable = []string{"c"}; !view.isClusterStopping(lock) {
		t.Error("the cluster is not stopping, expected an unreachable node to be ignored")
	}
}

func TestUnverifiedNodeIsReadyOnlyWithoutReplacement(t *testing.T) {
	view := newRestartView()
	if view.reports["a"].HasUnverifiedCopies = true; view.checkReadiness() == nil {
		t.Error("node a is ready, expected it to wait while b can replace it")
	}
	if view.reports["b"].HasUnverifiedCopies = true; view.checkReadiness() != nil {
		t.Errorf("the error is %v, expected none, because c lacks a role of a", view.checkReadiness())
	}
}
