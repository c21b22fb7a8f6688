package state

import (
	"fmt"
	"maps"
	"strings"
	"testing"
)

// addZone adds nodes named like "a-collector-000".
func addZone(snapshot *Snapshot, zone string, collectorCount, workerCount int) {
	for index := range collectorCount + workerCount {
		role := RoleCollector
		if index >= collectorCount {
			role, index = RoleWorker, index-collectorCount
		}
		snapshot.Nodes = append(snapshot.Nodes, &Node{Process: Process{ID: fmt.Sprintf("%s-%s-%03d", zone, role, index)}, Zone: zone, Roles: []string{role}})
	}
}

func countMembers(combiners map[string]string) map[string]int {
	counts := map[string]int{}
	for _, worker := range combiners {
		counts[worker]++
	}
	return counts
}

func TestCombinersAreBalancedWithinZones(t *testing.T) {
	snapshot := &Snapshot{}
	addZone(snapshot, "a", 50, 2)
	addZone(snapshot, "b", 20, 5)
	addZone(snapshot, "c", MinCombinedCollectors-1, 2)
	addZone(snapshot, "d", 20, 0)
	expected := map[string]int{"a-worker-000": 25, "a-worker-001": 25, "b-worker-000": 10, "b-worker-001": 10}
	if actual := countMembers(snapshot.AssignCombiners()); !maps.Equal(actual, expected) {
		t.Errorf("the member counts are %v, expected %v", actual, expected)
	}
}

func TestOnlyMembersOfUnusableCombinerMove(t *testing.T) {
	snapshot := &Snapshot{}
	addZone(snapshot, "a", 60, 3)
	addZone(snapshot, "b", 20, 4)
	before := snapshot.AssignCombiners()
	snapshot.Coordinator.Unreachable, snapshot.Coordinator.SlowWorkers = []string{"a-worker-001"}, []string{"b-worker-000"}
	snapshot.Draining = []string{"b-worker-002"}
	after := snapshot.AssignCombiners()
	expected := map[string]int{"a-worker-000": 30, "a-worker-002": 30, "b-worker-001": 10, "b-worker-003": 10}
	if actual := countMembers(after); !maps.Equal(actual, expected) {
		t.Errorf("the member counts are %v, expected %v", actual, expected)
	}
	for collector, worker := range before {
		if expected[worker] > 0 && after[collector] != worker {
			t.Errorf("the combiner of %s is %s, expected %s", collector, after[collector], worker)
		}
	}
}

func TestWorkersWithAddedPartitionsAreNoCombiners(t *testing.T) {
	for assignments, expected := range map[string][4]int{
		"0 1 2":           {12, 12, 12, 12},
		"0 0 1 1 2 2 3 3": {12, 12, 12, 12},
		"0 1 1 2 3":       {16, 0, 16, 16},
		"0 0 1 1 2 2 3":   {0, 0, 24, 24},
	} {
		snapshot := &Snapshot{}
		addZone(snapshot, "a", 48, 4)
		for index := range strings.FieldsSeq(assignments) {
			snapshot.Coordinator.Assignments = append(snapshot.Coordinator.Assignments, "a-worker-00"+index)
		}
		counts := countMembers(snapshot.AssignCombiners())
		for index, expectedCount := range expected {
			if actual := counts[fmt.Sprint("a-worker-00", index)]; actual != expectedCount {
				t.Errorf("with the assignments %s, worker %d has %d members, expected %d", assignments, index, actual, expectedCount)
			}
		}
	}
}
